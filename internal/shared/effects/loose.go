package effects

import (
	"bytes"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// loosely analyses a statement from its words alone, for when the parser cannot
// take it: every word may be a relation, a type or a function. It returns false
// for the kinds of statement that need more than that.
func (w *walker) loosely(s sqltext.Scanner) bool {
	first := s.Code()
	if s.Is(first, "set") && w.top == nil {
		for t := s.Code(); t.Kind != sqltext.End; t = s.Code() {
			if s.Is(t, "=", "to") {
				return w.sql(string(s.Text[first.Start:t.End]) + " unknown")
			}
		}
	}
	if s.Is(first, "explain") {
		for first.Kind != sqltext.End && !s.Is(first, "select", "insert", "update", "delete", "with", "execute") {
			first = s.Code()
		}
	}
	ddl := s.Is(first, "create", "alter", "drop", "grant", "revoke", "comment")
	if !ddl && !s.Is(first, "select", "insert", "update", "delete", "merge", "with", "values", "(", "truncate", "analyze", "lock") {
		return false
	}
	inner := *w
	inner.src, inner.inDDL = &source{Scanner: s}, ddl || w.inDDL
	inner.Flags |= notProven | TransactionTime
	inner.use(w.catalog.Always)
	if ddl {
		inner.Flags, inner.Changes = inner.Flags|changesSchema, append(inner.Changes, sqltext.Hole)
		inner.use(w.catalog.DDL)
	}
	actions := inner.looseActions(s, first)
	type mention struct {
		name              string
		isTable, isCalled bool
	}
	seen := map[mention]bool{}
	for previous, t := first, s.Code(); t.Kind != sqltext.End; previous, t = t, s.Code() {
		if t.Kind == sqltext.Operator {
			inner.looseOperator(s.Bytes(t))
		}
		if !t.IsName() {
			continue
		}
		if s.Is(t, "limit", "offset", "fetch", "skip", "tablesample") {
			inner.Flags |= leans | wavers
		}
		ahead := s
		m := mention{name: s.Name(t), isTable: s.Is(previous, "from", "join", "into", "update", "table", "truncate", "only", ".")}
		m.isCalled = ahead.PeekByte() == '(' && !s.Is(previous, "into", "as", "with", "recursive", "table", "on", "::", ")")
		if seen[m] {
			continue
		}
		seen[m] = true
		if m.isTable || !strings.HasPrefix(m.name, sqltext.Hole) {
			inner.act("", m.name, actions...)
			inner.useType(m.name)
		}
		_, builtin := w.catalog.builtins[m.name]
		exists := builtin || len(w.find(m.name).functions) > 0
		if exists && ahead.PeekByte() == '(' || m.isCalled && (t.Kind == sqltext.Quoted || !isKeyword(m.name)) {
			inner.function("", m.name, nil)
		} else if s.Is(previous, ".") {
			inner.field(m.name, false)
		}
	}
	w.facts = inner.facts
	return true
}

// looseActions returns the ways in which the words of a statement may use a relation.
func (w *walker) looseActions(s sqltext.Scanner, t sqltext.Token) []action {
	actions := []action{actRead}
	for previous := t; t.Kind != sqltext.End; previous, t = t, s.Code() {
		var more []action
		switch {
		case s.Is(t, "insert"):
			more = []action{actInsert, actDefaults}
		case s.Is(t, "update"):
			more = []action{actUpdate}
		case s.Is(t, "delete"):
			more = []action{actDelete}
		case s.Is(t, "truncate"):
			more = []action{actTruncate}
		case s.Is(t, "default") && !w.inDDL:
			more = []action{actDefaults}
		case s.Is(t, "into") && !s.Is(previous, "insert", "merge"):
			w.Flags |= changesSchema
		case s.Is(t, "concurrently") && w.nesting == 0:
			w.Flags |= commits
		case s.Is(t, "temp", "temporary", "pg_temp") && w.Flags&Holds != 0:
			w.Flags |= Acquires
		case s.Is(t, "lock"):
			w.Flags |= Locks
		case s.Is(t, "table") && s.Is(previous, "foreign"):
			w.Flags |= Outside
		case s.Is(t, "unlogged"):
			w.Flags |= Unlogged
		}
		for _, a := range more {
			if !slices.Contains(actions, a) {
				actions = append(actions, a)
			}
		}
	}
	return actions
}

// looseOperator notes the operators that a run of operator characters may hold.
func (w *walker) looseOperator(run []byte) {
	w.usesUnnamed()
	w.useAll(w.catalog.operators[string(run)])
	if trimmed := bytes.TrimRight(run, "+-"); len(trimmed) < len(run) {
		w.useAll(w.catalog.operators[string(trimmed)])
		w.useAll(w.catalog.operators["+"])
		w.useAll(w.catalog.operators["-"])
	}
}
