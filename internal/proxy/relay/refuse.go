package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/wire"
)

// raise fails the current request, which no backend is working on.
func (s *Session) raise(e *wire.Error) {
	w, told := s.w, s.report(s.request.Word(e))
	w.out.Add(told.Append(nil))
	looksUp := w.Script.LooksUp()
	w.SkipRequest(w.Script.Active())
	s.unheard.Lose(w.lost.Raise(&w.Client, e, looksUp))
	if s.deliver() && !w.journal.Verifying() {
		s.endJournal()
	}
}

// raisesLoss gives the error of a lost implicit transaction to a message of that kind, and reports whether it has.
func (s *Session) raisesLoss(kind byte) bool {
	e := s.w.lost.TakeImplicit(&s.w.Client, kind)
	if e != nil {
		s.raise(e)
	}
	return e != nil
}

// refuse fails the current request as PostgreSQL would: after the replies to
// earlier messages, and with the transaction aborted.
func (s *Session) refuse(e *wire.Error) {
	switch w := s.w; {
	case w.lost.Cause() != nil:
		s.raise(w.lost.Cause())
	case !w.started:
		if s.pin == 0 {
			s.release()
		}
		if !w.onlyResets() || !s.resetsInPlaceOf(e) {
			s.raise(e)
		}
	case s.caughtUp():
		s.sendRefusal(e)
	}
}

// sendRefusal aborts the backend's transaction with e, unless something already sent fails first.
func (s *Session) sendRefusal(e *wire.Error) {
	s.w.refusal = e
	s.send(s.r.named(wire.Describe, 'S', noStatement), exchange.Support).reads = exchange.Refusal
	s.endSegment()
}

func (s *Session) wakeToRefuse(e *wire.Error) {
	s.w.pumping = true
	s.refuse(e)
	s.w.pumping = false
	s.wake()
}
