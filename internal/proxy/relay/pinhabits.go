package relay

import (
	"slices"
	"time"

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

// pinsRoutinely reports whether the statements, which pin the session, may do so on any backend that would do for a block.
func (s *Session) pinsRoutinely(stmts []effects.Statement) bool {
	db := s.class.db
	_, computed := db.analyzer.StoredReads()
	return !db.pins.unforeseeable && !computed && !pinsForAnything(stmts) && !db.pins.lessonDue(s.r.now)
}

// notePinHabits follows statements that are being sent.
func (s *Session) notePinHabits(stmts []effects.Statement, bind []byte) {
	h, pins := &s.class.db.pins, effects.AnyOf(stmts, effects.Acquires)
	if s.pin == 0 && !pins && s.w.flags&effects.Acquires == 0 || bind != nil && len(bind) == 0 {
		return
	}
	readsAny := slices.ContainsFunc(stmts, func(st effects.Statement) bool { return readsComputed(&st, []string{""}) })
	if readsAny && !s.hides(stmts, bind) || s.backend.compiled.dialect.hash == unknownChoice {
		h.unforeseeable = true
	}
	if pins && s.pin == 0 && !pinsForAnything(stmts) && h.lessonDue(s.r.now) {
		h.paidTo = max(h.paidTo, s.r.now) + pinLessonEvery
	}
}
