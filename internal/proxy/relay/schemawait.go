package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/placing"
)

// refreshForCheck asks for the refresh that the attempt's analyses need. If it returns false, the session is waiting.
func (s *Session) refreshForCheck() bool {
	r, w, b, db := s.r, s.w, s.backend, s.class.db
	if b.checks.Pending(w.judgement.Check()) && !w.judgement.GaveUpCheck() {
		r.rejudging = append(r.rejudging, s.park(flow.ForReplies)) // it is behind another's read
		return false
	}
	answered := b.checks.Answered(w.judgement.Check())
	if w.overran || !answered && w.commit.Failed() && !s.differsInSettings() && !w.plansLate() {
		s.leaveUnjudged() // the rollback has undone nearly all that it can have done
		w.judgement.Abandon()
		return true
	}
	if !answered {
		w.judgement.GiveUpCheck(db.Copy)
	}
	if !answered && w.plansLate() && !b.checks.Invalidated(w.judgement.Check()) {
		b.invalidate(w.judgement.Check()) // the worst is assumed
	}
	if b.checks.WorthWaiting(&r.frontier, r.visibility.Visible(), db.Refreshes().Next(), r.now) {
		waiting := s.park(flow.ForTask)
		r.awaitVisible(waiting)
		r.rejudging = append(r.rejudging, waiting)
		return false
	}
	w.judgement.CheckEnded(db.Copy, &b.checks)
	return true
}

// mayPassPart reports whether the client may be given the start of a large result, whose check is yet to come.
// If not, the backend is paused, or the session has left it.
func (s *Session) mayPassPart() bool {
	r, w, db := s.r, s.w, s.class.db
	if !w.judgement.Unchecked() || !w.judgement.GaveUpCheck() && !s.differsInSettings() {
		return true
	}
	if w.judgement.HoldsPart(db.Copy, r.now) {
		s.backend.pause()
		r.refreshing = append(r.refreshing, s.backend)
		return false
	}
	for _, on := range w.judgement.Relied() {
		if !on.Fresh() || !on.Changed(s.class.db.Copy) {
			continue
		}
		switch q := s.quick(on.Text()); {
		case q != nil && !s.lacksSettings(judgement.MoreThan(on.Query(), q)), w.commit.Ending() && !w.plan.Read():
			continue
		case s.movable() && (q == nil || repeats(q)):
			s.rerunAlone()
		default:
			s.fail(judgement.ErrChanged)
		}
		return false
	}
	return true
}

// noteEnd follows a ReadyForQuery. It takes down what would be lost while the session waits to be judged, and others run.
func (s *Session) noteEnd() {
	w := s.w
	if w.seat != placing.Alone {
		s.noteParameters()
	}
	if w.plan.Read() && (w.judgement.Unchecked() || s.backend.users[0] != s) { // see followsSuspect
		w.observeCostEarly(&s.backend.Backend, s.r.now)
	}
}

// skipsCheck has a read that is over stop waiting for its check, which is behind a slow one, and reports whether it is such a read.
func (s *Session) skipsCheck() bool {
	w := s.w
	over := w.judgement.Unchecked() && w.flight.Pending() == 0 && w.flight.Draining() && !w.flight.Open()
	if over && !w.judgement.GaveUpCheck() {
		w.judgement.SkipCheck(s.class.db.Copy)
		s.class.db.Advance()
	}
	return over
}

// leaveUnjudged is for a session that leaves its backend without waiting to know what its statements were.
func (s *Session) leaveUnjudged() {
	b := s.backend
	if !s.w.judgement.Unchecked() {
		return
	}
	if !s.w.judgement.Leave(s.class.db.Copy, &b.checks) {
		b.reuse.LeftUnjudged()
	}
	for _, behind := range b.users[slices.Index(b.users, s)+1:] {
		behind.w.judgement.LeaderLeft()
	}
}

// followsSuspect holds a read until those ahead of it have been judged, and runs it again if one of them never will be.
func (s *Session) followsSuspect() bool {
	switch b := s.backend; {
	case !s.w.plan.Read() || s.pin != 0:
		return false
	case s.w.judgement.BehindLeaver() && b.reuse.WasLeftUnjudged():
		s.rerun()
	case b.users[0] != s && b.users[0].w.judgement.Unchecked():
		s.r.rejudging = append(s.r.rejudging, s.park(flow.ForReplies))
	default:
		return false
	}
	return true
}

// plansLate reports whether the attempt is a replica's read that may plan queries long after it has taken its snapshot.
func (w *work) plansLate() bool { return w.replica && w.plan.CallsCode() && !w.cutShort }
