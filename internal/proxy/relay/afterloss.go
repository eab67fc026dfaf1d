package relay

import (
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/replay"
)

// judgedAfterLoss is for a transaction that has committed, and lost its backend before it was judged again.
// A refresh stands for its check. If that is yet to come it returns false, and decide runs again.
func (s *Session) judgedAfterLoss() bool {
	r, w, db := s.r, s.w, s.class.db
	if !w.judgement.Unchecked() || w.commit.Phase() != replay.Proven {
		return true
	}
	current := db.Current(w.judgement.AfterLoss(db.Copy))
	lost := w.judgement.Lost(s.told.Lexing, s.sight())
	late := lost.FirstUnanalysed(db.Copy)
	if current && late < 0 || r.now >= w.clock.Due() {
		return true
	}
	waiting := s.park(flow.ForVerdict)
	resume := func() {
		if waiting.valid() {
			s.guarded(func() { s.decide(nil) })
		}
	}
	if current {
		s.analyzeAfterLoss(lost, late, waiting, resume)
	} else {
		r.afterLoss = append(r.afterLoss, resume)
	}
	return false
}

func (s *Session) analyzeAfterLoss(lost *judgement.Lost, i int, waiting waiter, resume func()) {
	r := s.r
	lost.Analyze(i, s.class.db.Copy, r.world, func(analysed bool) bool {
		r.tick()
		valid := waiting.valid()
		if valid && !analysed {
			s.endAfterPanic(nil)
		}
		return valid && analysed
	}, resume)
}

// leftUnjudged follows judgedAfterLoss. It reports whether the transaction is known to have run a definition that may have left state.
func (s *Session) leftUnjudged() bool {
	w, db := s.w, s.class.db
	if !w.judgement.Unchecked() || w.commit.Phase() == replay.Void {
		return false
	}
	lost := w.judgement.Lost(s.told.Lexing, s.sight())
	if db.Refreshes().Ended(lost.Refresh()) && lost.FirstUnanalysed(db.Copy) < 0 {
		return lost.LeftState(s.drawing().Note)
	}
	lost.Detach()
	s.unjudged = lost
	return false
}

// judgedLate comes ahead of the session's next statement. If it returns false, the session is waiting or has ended.
func (s *Session) judgedLate() bool {
	u, db := s.unjudged, s.class.db
	if !db.Current(u.Refresh()) {
		s.waitAtGate()
		return false
	}
	if late := u.FirstUnanalysed(db.Copy); late >= 0 {
		waiting := s.park(flow.ForParser)
		s.analyzeAfterLoss(u, late, waiting, waiting.wake)
		return false
	}
	s.unjudged = nil
	left := u.LeftState(judgement.LoseDraws(&s.sequences))
	if left {
		s.fail(judgement.ErrLeftState)
	}
	return !left
}
