package effects

import "reflect"

// OrdinaryFlags are those that an ordinary statement may have.
const OrdinaryFlags = Writes | PrimaryOnly | ForceMarker | TransactionTime

// Ordinary reports whether the query is one statement that only reads or writes rows, and runs no code of a user's. It is worked out once.
func (q *Query) Ordinary() bool {
	const yes, no = 1, 2
	verdict := q.ordinary.Load()
	if verdict == 0 {
		if verdict = no; len(q.Statements) == 1 && isOrdinary(q.Statements[0]) {
			verdict = yes
		}
		q.ordinary.Store(verdict)
	}
	return verdict == yes
}

// isOrdinary names what such a statement may have, so that a new field, flag or trait rules it out.
func isOrdinary(st Statement) bool {
	st.Flags, st.Traits = st.Flags&^OrdinaryFlags, st.Traits&^(ReadsView|ReturnsNoRows)
	st.Timeless, st.ReadsRows, st.Tables, st.Detachable, st.Into = 0, false, nil, false, ""
	st.Keepable, st.MakesUUID, st.Sequences, st.Clocks = false, false, nil, 0
	st.Dependency, st.Fresh, st.RestsOn, st.IfCut, st.Guards, st.WritesTo = 0, 0, nil, nil, nil, nil
	return st.Kind == Plain && reflect.ValueOf(&st).Elem().IsZero()
}
