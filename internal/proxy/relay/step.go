package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
)

// take carries a step out. If it returns false, the session is parked or starts over, or the request has failed.
func (s *Session) take(next flow.Step) bool { return next.Kind == flow.Proceed || s.carryOut(next) }

func (s *Session) carryOut(next flow.Step) bool {
	switch next.Kind {
	case flow.WaitFor:
		switch next.Until {
		case flow.ForReplies:
			return s.caughtUp()
		case flow.ForNews:
			return s.hasNews()
		}
		s.park(next.Until)
	case flow.WaitAtGate:
		s.waitAtGate()
	case flow.WaitForVisible:
		s.timing().BeginWait()
		s.r.awaitVisible(s.park(flow.ForPrimary))
		s.r.frontier.ReadTicket()
	case flow.Expose:
		kinds, n := next.Exposing.Kinds()
		return !slices.ContainsFunc(kinds[:n], s.awaitsExposure)
	case flow.FindBackend:
		s.route()
	case flow.FinishRow:
		if (s.w.out.Offered() || s.deliverAhead()) && s.client.Torn() {
			s.awaitProof()
		}
	case flow.Compare:
		if w := s.w; s.caughtUp() && s.mayAnswer() && s.deliverAhead() && w.journal.Verifying() {
			s.diverged()
		}
	case flow.Raise:
		s.raise(next.Err)
	case flow.Restart:
		s.restart(next.Needs)
	case flow.RestartAsWrite:
		s.w.avoid.Note(placing.Misjudged)
		s.rerunAlone()
	case flow.RestartUnstacked:
		s.w.avoid.Note(placing.Unfit)
		s.rerun()
	case flow.RestartWithCursor:
		s.r.cursors.Refuse(s.w.holdings.cursor)
		s.w.cursorUnfit = true
		s.rerun()
	case flow.Refuse:
		s.refuse(next.Err)
	case flow.GiveUp:
		s.fail(next.Err)
	}
	return false
}

// restart has the transaction begin again, on a backend that meets more needs.
func (s *Session) restart(more flow.Needs) {
	w := s.w
	w.doubts.ForeseeAgain()
	if w.started && !s.caughtUp() {
		return
	}
	if s.require(more); w.started {
		s.rerun()
		return
	}
	if b := s.backend; s.needing().Picky() && s.r.sched.Shun(&b.Backend) {
		b.reuse.Taint()
	}
	w.plan.LeaveSeat(&w.seat, &w.avoid)
	s.release()
	s.route()
}
