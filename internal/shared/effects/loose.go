package effects

import (
	"bytes"
	"slices"
	"strings"
)

// loosely analyses a statement from its words alone, for when the parser cannot
// take it: every word may be a relation, a type or a function. It returns false
// for the kinds of statement that need more than that.
func (w *walker) loosely(s scanner) bool {
	first := s.code()
	if s.is(first, "set") && w.top == nil {
		for t := s.code(); t.kind != tokenEnd; t = s.code() {
			if s.is(t, "=", "to") {
				return w.sql(string(s.text[first.start:t.end]) + " unknown")
			}
		}
	}
	if s.is(first, "explain") {
		for first.kind != tokenEnd && !s.is(first, "select", "insert", "update", "delete", "with", "execute") {
			first = s.code()
		}
	}
	ddl := s.is(first, "create", "alter", "drop", "grant", "revoke", "comment")
	if !ddl && !s.is(first, "select", "insert", "update", "delete", "merge", "with", "values", "(", "truncate", "analyze", "lock") {
		return false
	}
	inner := *w
	inner.src, inner.inDDL = &source{scanner: s}, ddl || w.inDDL
	inner.Flags |= notProven | TransactionTime
	inner.use(w.catalog.Always)
	if ddl {
		inner.Flags, inner.Changes = inner.Flags|changesSchema, append(inner.Changes, hole)
		inner.use(w.catalog.DDL)
	}
	actions := inner.looseActions(s, first)
	type mention struct {
		name              string
		isTable, isCalled bool
	}
	seen := map[mention]bool{}
	for previous, t := first, s.code(); t.kind != tokenEnd; previous, t = t, s.code() {
		if t.kind == tokenOperator {
			inner.looseOperator(s.bytes(t))
		}
		if !t.isName() {
			continue
		}
		if s.is(t, "limit", "offset", "fetch", "skip", "tablesample") {
			inner.Flags |= leans | wavers
		}
		ahead := s
		m := mention{name: s.name(t), isTable: s.is(previous, "from", "join", "into", "update", "table", "truncate", "only", ".")}
		m.isCalled = ahead.peekByte() == '(' && !s.is(previous, "into", "as", "with", "recursive", "table", "on", "::", ")")
		if seen[m] {
			continue
		}
		seen[m] = true
		if m.isTable || !strings.HasPrefix(m.name, hole) {
			inner.act("", m.name, actions...)
			inner.useType(m.name)
		}
		_, builtin := w.catalog.builtins[m.name]
		exists := builtin || len(w.find(m.name).functions) > 0
		if exists && ahead.peekByte() == '(' || m.isCalled && (t.kind == tokenQuoted || !isKeyword(m.name)) {
			inner.function("", m.name, nil)
		} else if s.is(previous, ".") {
			inner.field(m.name, false)
		}
	}
	w.facts = inner.facts
	return true
}

// looseActions returns the ways in which the words of a statement may use a relation.
func (w *walker) looseActions(s scanner, t token) []action {
	actions := []action{actRead}
	for previous := t; t.kind != tokenEnd; previous, t = t, s.code() {
		var more []action
		switch {
		case s.is(t, "insert"):
			more = []action{actInsert, actDefaults}
		case s.is(t, "update"):
			more = []action{actUpdate}
		case s.is(t, "delete"):
			more = []action{actDelete}
		case s.is(t, "truncate"):
			more = []action{actTruncate}
		case s.is(t, "default") && !w.inDDL:
			more = []action{actDefaults}
		case s.is(t, "into") && !s.is(previous, "insert", "merge"):
			w.Flags |= changesSchema
		case s.is(t, "concurrently") && w.nesting == 0:
			w.Flags |= commits
		case s.is(t, "temp", "temporary", "pg_temp") && w.Flags&Holds != 0:
			w.Flags |= Acquires
		case s.is(t, "lock"):
			w.Flags |= Locks
		case s.is(t, "table") && s.is(previous, "foreign"):
			w.Flags |= Outside
		case s.is(t, "unlogged"):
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
