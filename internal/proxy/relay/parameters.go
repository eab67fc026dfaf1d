package relay

import (
	"cmp"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// noteParameters arranges to tell the client of reported values that have changed.
func (s *Session) noteParameters() {
	w, b := s.w, s.backend
	if w.paramsFixed {
		return
	}
	switch w.params = nil; {
	case s.told != nil && s.told.Hash == b.reported.Hash():
	case w.sets.Borrower() != nil:
		w.params = s.eagerSettings().Agree(s.told, s.backend.reported.Values(), s.backend.reported.Hash())
	default:
		w.params = b.parameters()
	}
	if w.params != nil && w.flags&effects.Opaque == 0 {
		w.toRevise.Reloaded(&s.statements, w.params, &w.delta, func(st *session.Statement) { s.kept.Revised(st, &s.statements) })
	}
	w.toRevise.Revise(s.reported())
	w.sets.Reported()
}

// fixParameters comes ahead of a report. A session that has had all its replies may still be on
// the backend, waiting for a cancel to land, and what is reported from now on is of those behind it.
// A read may also wait for its stack's check, which comes behind the messages of a session that has left.
func (b *Backend) fixParameters() {
	for _, s := range b.users {
		w := s.w
		if b.queue.Len() == 0 || w == nil || !w.started {
			continue
		}
		answered := w.plan.Read() && w.flight.Draining() && w.flight.Asked() == 0 && w.backendStatus == wire.Idle
		if w.flight.Pending() == 0 || answered && b.queue.Front().s != s {
			s.noteParameters()
			w.paramsFixed = true
		}
	}
}

// parameters returns what the backend has reported, as a value that sessions share.
func (b *Backend) parameters() *session.Parameters {
	return b.r.reported.Of(b.reported.Values(), b.reported.Hash())
}

// oweParameters takes the values that the next ReadyForQuery reports, where no backend's word gives them.
func (w *work) oweParameters(params *session.Parameters) { w.params = params }

// takeBackParameters follows an attempt that has left nothing.
func (w *work) takeBackParameters() { w.params = cmp.Or(w.initial, w.params) }

// tellParameters follows the report of those that were owed, and returns them.
func (s *Session) tellParameters() *session.Parameters {
	s.told, s.w.params = s.w.params, nil
	return s.told
}
