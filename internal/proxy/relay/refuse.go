package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/shared/wire"
)

// raise fails the current request, which no backend is working on.
func (s *Session) raise(e *wire.Error) {
	w, told := s.w, s.report(s.request.Word(e))
	w.out.Add(told.Append(nil))
	s.dropUnnamedAfter(w.unread(), 0)
	looksUp := w.Script.LooksUp()
	w.SkipRequest(w.Script.Active())
	s.unheard.Lose(w.lost.Raise(&w.Client, e, looksUp))
	if s.deliver() && !w.journal.Verifying() {
		s.endJournal()
	}
}

// dropUnnamedAfter follows the failure of a batch at a place in its input. A Parse that fails on a server
// has dropped the unnamed statement, so that no Bind which is meant for the new one runs the old.
func (s *Session) dropUnnamedAfter(input []byte, place int) {
	if !s.w.Script.Active() && frontend.ParsesUnnamed(input, place) {
		s.statements.Put("", nil)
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
		s.raise(e)
	case s.caughtUp():
		s.sendRefusal(e)
	}
}

// sendRefusal aborts the backend's transaction with e, unless something already sent fails first.
func (s *Session) sendRefusal(e *wire.Error) {
	s.w.refusal = e
	s.send(s.r.scratch.Named(wire.Describe, 'S', exchange.NoStatement), exchange.Support).readAs(exchange.Refusal)
	s.endSegment()
}

func (s *Session) wakeToRefuse(e *wire.Error) {
	s.w.pumping = true
	s.refuse(e)
	s.w.pumping = false
	s.wake()
}

// report counts and logs an error of the proxy's that the client is being sent, and returns it.
func (s *Session) report(e *wire.Error) *wire.Error {
	switch {
	case s.hub != nil, s.serves != nil, s.retakes != nil, e.Repeated:
	case s.told == nil, !failure.HasKind(e):
		s.r.counters.Errors.Add(e.Code)
	default:
		application, _ := s.settings.Get("application_name")
		s.r.ReportFailure(e, "user", s.class.User, "database", s.class.Database, "application", application, "pid", s.key.PID)
	}
	return e
}

// ReportFailure counts and logs an error that has a failure.Kind. The relay does so itself for the sessions that it has.
func (r *Relay) ReportFailure(e *wire.Error, who ...any) {
	kind, message := failure.KindOf(e)
	r.counters.Errors.Add(e.Code)
	r.counters.Failures.Add(kind)
	r.log.Info(message, append([]any{"sqlstate", e.Code, "cause", string(kind.Cause)}, who...)...)
}
