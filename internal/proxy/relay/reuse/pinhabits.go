package reuse

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// A pinned session cannot move, so it had better begin on a backend that has no other session's settings or compiled
// functions. But that replaces a warm backend with a cold one, which costs the server as much as hundreds of statements.
// So of a stream of pins only the first few get that, and one now and then. From those the proxy learns what such sessions read. See journal/primary-cpu.md.

const pinLessons, pinLessonEvery = 6, 20 * time.Second

// pinHabits is what the pinned sessions of a database have done.
type pinHabits struct {
	paidTo time.Duration // when the latest lesson would have been, had there been no burst
	// unforeseeable says that one has read a setting by a computed name, or has run code under another dialect than before.
	unforeseeable bool
}

func (h *pinHabits) lessonDue(now time.Duration) bool {
	return h.paidTo <= now+(pinLessons-1)*pinLessonEvery
}

// pinsForAnything reports whether statements make a temporary object, or may leave what nobody can name. Such a session's pin is no habit.
func pinsForAnything(stmts []effects.Statement) bool {
	return effects.AnyOf(stmts, effects.Opaque) || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return mayMakeTemporary(&st) })
}

// PinsRoutinely reports whether the statements, which pin the session, may do so on any backend that would do for a block.
func (r *Request) PinsRoutinely(stmts []effects.Statement) bool {
	db := r.DB
	_, computed := r.Analyzer.StoredReads()
	return !db.pins.unforeseeable && !computed && !pinsForAnything(stmts) && !db.pins.lessonDue(r.Now)
}

// Pins reports whether a session has a pin, or will have one for its transaction's flags or its next statements.
func Pins(pin session.Holdings, flags effects.Flags, stmts []effects.Statement) bool {
	return pin != 0 || flags&effects.Acquires != 0 || effects.AnyOf(stmts, effects.Acquires)
}

// NotePinHabits follows such statements, as they are being sent.
func (b *Backend) NotePinHabits(r *Request, stmts []effects.Statement, bind []byte) {
	h, pins := &r.DB.pins, effects.AnyOf(stmts, effects.Acquires)
	if bind != nil && len(bind) == 0 {
		return
	}
	readsAny := slices.ContainsFunc(stmts, func(st effects.Statement) bool { return outline.ReadsComputed(&st, []string{""}) })
	if readsAny && !r.Server.Hides(stmts, bind) || b.compiled.dialect.hash == UnknownChoice {
		h.unforeseeable = true
	}
	if pins && r.Pin == 0 && !pinsForAnything(stmts) && h.lessonDue(r.Now) {
		h.paidTo = max(h.paidTo, r.Now) + pinLessonEvery
	}
}
