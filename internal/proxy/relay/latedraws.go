package relay

import (
	"holdfast/internal/shared/effects"
)

// DDL that has bypassed the event trigger can make a write, a function or a view draw on a sequence that its analysis lacks.
// So rows that follow one are not answered ahead of the schema check. Where there can be no check first, as for
// an error, a notice or the start of a large result, the attempt is taken to have drawn. See journal/own-statements.md.

// lateDraw is how near an attempt has come, since its last check, to showing such a value.
type lateDraw uint8

const (
	noLateDraw lateDraw = iota
	mayDrawLate
	willShowLateDraw // a statement that returns rows has been sent
	showsLateDraw    // rows or notices have come
)

// noteLateDraw follows a statement that needs a check.
func (w *work) noteLateDraw(st *effects.Statement) {
	if !w.read && (len(st.WritesTo) > 0 || st.RunsCode || st.Traits&effects.ReadsView != 0) {
		w.late = max(w.late, mayDrawLate)
	}
	if st.Traits&effects.ReturnsNoRows == 0 {
		w.late.reach(willShowLateDraw)
	}
}

func (d *lateDraw) reach(step lateDraw) {
	if *d != noLateDraw {
		*d = max(*d, step)
	}
}

// assumeLateDraw has the output so far wait for the quorum, if it may show such a value. What a replay only matches is not shown.
func (w *work) assumeLateDraw() {
	if w.late != showsLateDraw || w.journal.Unverified() >= w.out.Len() && w.journal.Verifying() {
		return
	}
	if w.late, w.drew, w.unreadable = mayDrawLate, true, true; w.pending == 0 {
		w.late = noLateDraw
	}
}

// mayQuoteValue reports whether an error can tell of a row: one of data, of a constraint or a view's check, or a function's own.
func mayQuoteValue(code []byte) bool {
	class := string(code[:min(2, len(code))])
	return !worthRetrying(code) && class != "08" && class != "42" && class != "57"
}
