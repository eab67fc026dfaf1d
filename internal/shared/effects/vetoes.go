package effects

import (
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A BEFORE row trigger that returns NULL takes its row out of the count and of RETURNING, whatever it has done with it.
// So can a rule, or a view's trigger. This file proves that a write's reply tells of every row that it found.

// passingTriggers are written in C, and return the row that they are given.
var passingTriggers = setOf("insert_username lo_manage moddatetime tsvector_update_trigger tsvector_update_trigger_column")

// noteVeto takes a trigger of one action's node, by its tgtype and its function.
func (l *loader) noteVeto(node nodeID, triggerType, function uint32) {
	const beforeEachRow = 3
	if triggerType&beforeEachRow == beforeEachRow && !passingTriggers[l.functions[function].name] {
		l.node(node).Vetoes = append(l.node(node).Vetoes, nodeOf(ofFunction, function, functionCall))
	}
}

// countsAll reports whether an UPDATE or a DELETE of a table surely counts each row that it finds.
func (w *walker) countsAll(table *pg.RangeVar, a action) bool {
	if w.catalog.Builtins == "" { // that engine has neither triggers nor rules
		return true
	}
	found := w.leaningOn(table, AnyChange).reads
	all := w.withChildren(found)
	actions := []action{a}
	if a == actUpdate && len(all) > len(found) {
		actions = append(actions, actDelete, actInsert) // it can move a row to another partition
	}
	for id := range all {
		u := w.catalog.unit(id)
		if u == nil || u.Layout == nil || slices.ContainsFunc(actions, func(a action) bool { return w.mayVeto(u.node(id.at(a))) }) {
			return false
		}
	}
	return true
}

func (w *walker) mayVeto(n *node) bool {
	if n == nil {
		return false
	}
	triggers := n.Vetoes
	if !w.catalog.TellsVetoes {
		triggers = n.Uses
	}
	return slices.ContainsFunc(triggers, func(id nodeID) bool { return id.kind() == ofFunction && !w.passesRow(id, n.ID.slot()) })
}

// passesRow reports whether a trigger's function surely returns a row.
func (w *walker) passesRow(function nodeID, a action) bool {
	u := w.catalog.unit(function)
	if u == nil || u.node(function) == nil {
		return false
	}
	for _, id := range u.node(function).Uses {
		if body := w.catalog.unit(id); id.kind() == ofBody {
			return body != nil && w.mayTakeTime() && neverReturnsNull(w.scan(body.node(id).PLpgSQL), a)
		}
	}
	return passingTriggers[u.Name]
}

// triggerRows are the variables that are not NULL in a trigger for each action.
var triggerRows = map[action][]string{actInsert: {"new"}, actUpdate: {"new", "old"}, actDelete: {"old"}}

// neverReturnsNull reports whether each RETURN of a PL/pgSQL body gives one of those, and nothing can have assigned to it as a whole.
func neverReturnsNull(s sqltext.Scanner, a action) bool {
	body := cutter{Scanner: s, variables: variables{"new": {}, "old": {}}}
	if !body.cut() {
		return false
	}
	isRow := func(t sqltext.Token) bool { return slices.Contains(triggerRows[a], body.variableName(t)) }
	for i, t := range body.tokens {
		rest := body.tokens[i+1:]
		switch {
		case body.Is(t, "return"):
			if len(rest) < 2 || !isRow(rest[0]) || !body.Is(rest[1], ";") {
				return false
			}
		case body.Is(t, "call"):
			return false // it assigns to its INOUT arguments
		case !isRow(t) || body.starts(rest, "."):
		case body.starts(rest, ":="), i == 0,
			body.Is(body.tokens[i-1], ";", ">>", "declare", "begin", "then", "else", "loop", "into", "strict", "for", "foreach"):
			return false
		}
	}
	return true
}

// withoutCopyOfNew takes a trigger's body. If that begins by copying NEW to its only variable, and never speaks of NEW again, it returns one that uses NEW itself.
func withoutCopyOfNew(body string) string {
	s := sqltext.Scanner{Text: []byte(body)}
	var head [9]sqltext.Token
	for i := range head {
		head[i] = s.Code()
	}
	variable := strings.ToLower(string(s.Bytes(head[1])))
	for i, words := range []string{"declare", variable, "record", ";", "begin", variable, ":= =", "new", ";"} {
		if !s.Is(head[i], strings.Fields(words)...) || head[1].Kind != sqltext.Word {
			return body
		}
	}
	same, copied := "begin", s.Pos
	for before, t := head[8], s.Code(); t.Kind != sqltext.End; before, t = t, s.Code() {
		switch named := t.IsName() && s.Name(t) == variable; {
		case t.IsName() && s.Name(t) == "new", s.Is(t, "declare", "for", "foreach"), named && s.Is(before, "."):
			return body
		case named:
			same, copied = same+body[copied:t.Start]+"new", t.End
		}
	}
	return same + body[copied:]
}
