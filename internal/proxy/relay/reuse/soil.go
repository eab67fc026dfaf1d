package reuse

import "holdfast/internal/shared/effects"

// What a function does to its session is predicted from its text, as of the catalog at
// hand. A function that has just been replaced is found by the schema check. But one may build its SQL,
// or be written in C. Once a backend has run such code, nothing on it is trusted for another session.

// NoteSoil follows a statement that is being sent. madeAnything says that its transaction has made objects which no analysis names.
func (b *Backend) NoteSoil(r *Request, st *effects.Statement, madeAnything bool) {
	unseen := r.Source.Unseen(st)
	if st.Traits&effects.Unread != 0 || st.RunsCode && r.mayLeaveMore(st) || unseen || st.Flags&(effects.Holds|effects.Opaque) != 0 {
		b.Soil(r.User)
		b.ranUnseen = b.ranUnseen || unseen && r.Unbounded(st)
	}
	b.noteTemporary(r, st, madeAnything)
}

// mayLeaveMore reports whether code that has been analysed may leave more than is read back: a setting
// that it changes with another role's rights or that only seems to be local, or whatever a definition does that is just being changed.
func (r *Request) mayLeaveMore(st *effects.Statement) bool {
	return r.Stale || len(st.Sets) > 0
}

// history is what a backend has run since it was last scrubbed.
type history struct {
	any   bool
	since effects.Version // the catalog by which the first statement was judged
	only  *User           // nil if there have been several
}

// NoteUse follows the checkout, under that catalog.
func (b *Backend) NoteUse(by *User, now effects.Version) {
	if u := &b.use; !u.any {
		*u = history{true, now, by}
	} else if u.only != by {
		u.only = nil
	}
}

// somebody stands for a session that has left a backend without its statements having been vouched for.
var somebody = new(User)

// Soil notes that a session may have left more on the backend than is read back.
func (b *Backend) Soil(by *User) { b.soiledBy, by.leftTraces = by, true }

// SoilStatements is Soil for one that may also have left prepared statements.
func (b *Backend) SoilStatements(by *User) {
	b.Soil(by)
	b.ranUnseen = true
}

// LeftUnjudged follows a session that has left before its statements were vouched for.
func (b *Backend) LeftUnjudged() { b.soiledBy = somebody }

// WasLeftUnjudged reports whether that is the latest to have soiled it.
func (b *Backend) WasLeftUnjudged() bool { return b.soiledBy == somebody }

// HandOver gives a session a backend on which the proxy's own has acted for it.
func (b *Backend) HandOver(from, to *User) {
	if b.Soil(to); b.use.only == from {
		b.use.only = to
	}
}

// Scrub makes the backend anyone's again, and reports whether its prepared statements must go too.
func (b *Backend) Scrub(a *effects.Analyzer) (deallocates bool) {
	b.soiledBy, b.use = nil, history{}
	b.temp.changeHands()
	if a.Builtin() {
		return false // it has no code that could prepare a statement
	}
	deallocates, b.ranUnseen = b.ranUnseen, false
	return deallocates
}
