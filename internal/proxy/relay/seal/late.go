package seal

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

// NeedsCheck follows a statement that needs the schema check.
func (d *Draws) NeedsCheck(st *effects.Statement, read bool) {
	if !read && (len(st.WritesTo) > 0 || st.RunsCode || st.Traits&effects.ReadsView != 0) {
		d.late = max(d.late, mayDrawLate)
	}
	if st.Traits&effects.ReturnsNoRows == 0 {
		d.late.reach(willShowLateDraw)
	}
}

func (d *lateDraw) reach(step lateDraw) {
	if *d != noLateDraw {
		*d = max(*d, step)
	}
}

// Checked follows the check, which has vouched for the statements so far.
func (d *Draws) Checked() { d.late = noLateDraw }

// MayDrawLate reports whether a statement since the last check may have drawn such a value.
func (d *Draws) MayDrawLate() bool { return d.late != noLateDraw }

// WillShowLate reports whether one that could show it has been sent too.
func (d *Draws) WillShowLate() bool { return d.late >= willShowLateDraw }

// ShowsLate reports whether its rows or notices have come.
func (d *Draws) ShowsLate() bool { return d.late == showsLateDraw }

// AssumeLate takes the attempt to have drawn. running says that more replies are to come.
func (d *Draws) AssumeLate(running bool) {
	if d.late, d.drew, d.unreadable = mayDrawLate, true, true; !running {
		d.late = noLateDraw
	}
}
