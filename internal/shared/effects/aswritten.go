package effects

import (
	"math"
	"slices"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A text that may call current_query() goes as it is written, or not at all. This file tells which values of sequences its backend must then have.

// AnyCurrval stands in Statement.Currvals for a sequence that the text does not settle.
const AnyCurrval = math.MaxUint32

// noteCurrval takes a call in the client's own text. arg is its only argument, or nil.
func (w *walker) noteCurrval(function string, arg *pg.Node) {
	switch function {
	case "lastval":
		w.ownCurrvals = append(w.ownCurrvals, 0)
	case "currval":
		oids := w.sequencesNamedBy(arg)
		if oids == nil {
			oids = []uint32{AnyCurrval}
		}
		w.ownCurrvals = append(w.ownCurrvals, oids...)
	}
}

// sequencesNamedBy returns those that a constant or a call of pg_get_serial_sequence may mean, or nil if it cannot tell.
func (w *walker) sequencesNamedBy(arg *pg.Node) (oids []uint32) {
	if arg == nil {
		return nil
	}
	var columns []string
	if call := w.withoutCasts(arg).GetFuncCall(); len(call.GetArgs()) == 2 {
		if _, name := w.qualified(call.Funcname); name == "pg_get_serial_sequence" {
			arg, columns = call.Args[0], w.texts(call.Args[1])
		}
	}
	for _, text := range w.texts(arg) {
		schema, name, ok := sqltext.SplitQualified(text, w.src.Dialect)
		found, complete := w.relations(schema, name)
		if !ok || !complete {
			return nil
		}
		for _, r := range found {
			if id := r.Actions[actAdvance]; id != 0 {
				oids = append(oids, uint32(id.key()))
			} else if u := w.catalog.unit(r.Actions[actInsert]); u != nil && u.Layout != nil {
				for _, c := range u.Layout.Generated {
					if c.Sequence != 0 && slices.Contains(columns, c.Name) {
						oids = append(oids, c.Sequence)
					}
				}
			}
		}
	}
	return oids
}

// AsksForEarlier reports whether statements call currval or lastval for a wanted value that they may not have drawn by then.
// wanted gets elements of Statement.Currvals.
func AsksForEarlier(statements []Statement, wanted func(oid uint32) bool) bool {
	drawn := map[uint32]bool{} // 0 is any, as in Sequences
	for i := range statements {
		st := &statements[i]
		for _, oid := range st.Sequences {
			drawn[oid] = true
		}
		if slices.ContainsFunc(st.Currvals, func(oid uint32) bool { return !drawn[0] && !drawn[oid] && (oid != 0 || len(drawn) == 0) && wanted(oid) }) {
			return true
		}
	}
	return false
}
