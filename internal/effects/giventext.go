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
	callOrEscape = regexp.MustCompile(`(?i)(\w*)\s*\(|;\s*\S|\\|u&|\bset\b`)
	beforeGroups = setOf("and or not in any all lower upper coalesce")
)

// CallsIn counts what may be a call in a text, or may hide one.
func CallsIn(text []byte) (calls int) {
	for _, match := range callOrEscape.FindAllSubmatch(text, -1) {
		if !beforeGroups[strings.ToLower(string(match[1]))] {
			calls++
		}
	}
	return calls
}
