package effects

import (
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// On a backend that lacks the session's value, currval and lastval raise 55000.
// Code that traps the error would go on as if the session had drawn nothing.

// readsSequence notes a call that may be of currval or lastval.
func (w *walker) readsSequence(n *pg.FuncCall, schema, function string, args arguments) {
	if function != "currval" && function != "lastval" {
		return
	}
	if w.top != nil {
		w.top.Overloads = w.top.Overloads || schema == "" && w.catalog.Builtins != "" && len(w.find(function).functions) > 0
		var arg *pg.Node
		if len(n.Args) == 1 {
			arg = n.Args[0]
		}
		w.noteCurrval(function, arg)
		return
	}
	for _, text := range args.texts(0) {
		schema, name, ok := sqltext.SplitQualified(text, w.src.Dialect)
		found, complete := w.relations(schema, name)
		if !ok || !complete {
			w.Currvals = append(w.Currvals, 0)
		}
		for _, r := range found {
			if id := r.Actions[actAdvance]; id != 0 {
				w.Currvals = append(w.Currvals, uint32(id.key()))
			}
		}
	}
}

// namesUndefined reports whether t may be the condition of a handler that traps 55000.
func (c *cutter) namesUndefined(t sqltext.Token) bool {
	return c.Is(t, "others", "object_not_in_prerequisite_state") || t.Kind == sqltext.String && c.Value(t) == "55000"
}

// noteTrap follows the analysis of a PL/pgSQL body, before which so many calls had been noted.
// One that draws a value only if it finds none keeps that value in its backend.
func (w *walker) noteTrap(body *cutter, calls int) {
	if !body.trapsUndefined {
		return
	}
	w.Flags |= traps.hidden()
	handler := slices.IndexFunc(body.tokens, body.namesUndefined)
	draws := func(t sqltext.Token) bool { return t.IsName() && strings.EqualFold(body.Name(t), "nextval") }
	if len(w.Currvals) > calls && slices.ContainsFunc(body.tokens[handler:], draws) {
		w.Flags |= Opaque
	}
}

// Drawing returns the Sequences of a nextval with this name or OID, as far as the catalog has that.
func (a *Analyzer) Drawing(sequence string, lexing Lexing) (st Statement) {
	if oid, err := strconv.ParseUint(sequence, 10, 32); err == nil {
		if u := a.catalog.unit(nodeOf(ofRelation, oid, 0)); u != nil && u.Sequence {
			st.Sequences = []uint32{uint32(oid)}
		}
	} else if schema, name, ok := sqltext.SplitQualified(sequence, lexing.Dialect()); ok {
		for _, r := range a.catalog.named(name).relations {
			if id := r.Actions[actAdvance]; id != 0 && (schema == "" || r.Schema == "" || schema == r.Schema) {
				st.Sequences = append(st.Sequences, a.catalog.unit(id).node(id).Sequences...)
			}
		}
	}
	st.Namesakes = len(st.Sequences) > 1
	return st
}

// RunsDo tells whether any user may run a DO block.
func (a *Analyzer) RunsDo() bool { return a.catalog.RunsDo }

// HasSequence tells whether the catalog has a sequence of this OID.
func (a *Analyzer) HasSequence(oid uint32) bool {
	return a.Builtin() || a.catalog.unit(nodeOf(ofRelation, oid, 0)) != nil
}
