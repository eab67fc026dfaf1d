package effects

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Free text can make a setting whose name nothing spells only if it was stored or computed, or calls something.
// This file tells when all of it is in plain sight: the client's constants and parameters, which one function splices as they are.

// noteArguments takes those of any call.
func (w *walker) noteArguments(schema, name string, args []*pg.Node) {
	hidden := func(arg *pg.Node) bool {
		if named := arg.GetNamedArgExpr(); named != nil {
			arg = named.Arg
		}
		return w.top == nil || !isGiven(arg)
	}
	if _, builtin := w.catalog.builtins[name]; (!builtin || schema != "pg_catalog") && slices.ContainsFunc(args, hidden) && len(w.find(name).functions) > 0 {
		w.use(hidesText)
	}
}

// splicesInSight takes the functions that the statement runs.
func (w *walker) splicesInSight(running []*node) bool {
	return len(running) == 1 && slices.Contains(w.Uses, running[0].ID.unit()) && !w.reached.hidesText && len(w.Spliced) == 0 &&
		w.top.Kind == Plain && w.Flags&(Opaque|setsAny) == 0
}

var (
	// disguise matches a second statement, a prepared one, and all that can keep a name or a call from being read off as plain words.
	disguise     = regexp.MustCompile(`(?i);\s*\S|[\\"]|\bexecute\b|u&|--|/\*|'\s+'|[^\t\n\r -~]`)
	wordOrCall   = regexp.MustCompile(`([a-z_][\w$]*)(\s*\()?`)
	beforeGroups = setOf("and or not in any all lower upper coalesce")
)

// CallsIn counts what may run code or change a setting in a text, or may hide that. Any word may name a view, a domain or a function of a row.
func (a *Analyzer) CallsIn(text []byte) (calls int) {
	const enough = 2
	if disguise.Match(text) {
		return enough
	}
	for _, match := range wordOrCall.FindAllStringSubmatch(strings.ToLower(string(text)), -1) {
		word := match[1]
		// A dollar may be that of a quote, with another word behind it.
		if match[2] != "" && !beforeGroups[word] || word == "set" || word == "reset" || strings.Contains(word, "$") || a.catalog.mayLeadToCode(word) {
			calls++
		}
	}
	return calls
}

func (c *catalog) mayLeadToCode(name string) bool {
	acts := func(id nodeID) bool {
		u := c.unit(id)
		return u != nil && (u.Also != 0 || u.node(id) != nil)
	}
	found := c.named(name)
	return len(found.functions) > 0 || slices.ContainsFunc(found.relations, func(r *relation) bool { return acts(r.Actions[actRead]) }) ||
		slices.ContainsFunc(found.types, func(o object) bool { return acts(o.Node) })
}
