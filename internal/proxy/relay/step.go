package relay

import (
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/shared/wire"
)

// A step is what a check says must happen before statements are sent. Checks only answer, and take acts.
type step struct {
	kind  stepKind
	until wait        // of a wait
	needs reuse.Needs // that a restart adds to the transaction's
	err   *wire.Error // of a refusal
}

type stepKind uint8

const (
	proceed stepKind = iota
	waitFor
	restart          // on another backend
	restartAsWrite   // at once, on the primary
	restartUnstacked // at once, on a backend of its own
	refuse           // the statement
	giveUp           // the transaction
)

func waitUntil(event wait) step         { return step{kind: waitFor, until: event} }
func restartWith(more reuse.Needs) step { return step{kind: restart, needs: more} }
func refuseWith(e *wire.Error) step     { return step{kind: refuse, err: e} }
func giveUpWith(e *wire.Error) step     { return step{kind: giveUp, err: e} }

// take carries a step out. If it returns false, the session is parked or starts over, or the request has failed.
func (s *Session) take(next step) bool {
	switch next.kind {
	case proceed:
		return true
	case waitFor:
		if next.until == forReplies {
			return s.caughtUp()
		}
		s.park(next.until)
	case restart:
		s.restart(next.needs)
	case restartAsWrite:
		s.w.avoid.Note(placing.Misjudged)
		s.rerunAlone()
	case restartUnstacked:
		s.w.avoid.Note(placing.Unfit)
		s.rerun()
	case refuse:
		s.refuse(next.err)
	case giveUp:
		s.fail(next.err)
	}
	return false
}

// restart has the transaction begin again, on a backend that meets more reuse.Needs.
func (s *Session) restart(more reuse.Needs) {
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
