package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/pacing"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/effects"
)

// An analysis is vouched for on a backend if the catalog has been refreshed for its names since the backend's
// last invalidation. No transaction is answered, or leaves its backend, on any other.

// vouched reports whether the attempt's analyses hold, as far as the backend has been checked.
func (s *Session) vouched() bool {
	db := s.class.db
	needed, known := s.backend.checks.Needed()
	return known && !slices.ContainsFunc(s.w.relied, func(on relied) bool {
		return !db.Refreshes().Cover(on.query, needed) || db.NeedsWholePass(on.query, needed) || db.Analyzer().ChangedSince(on.query, on.version)
	})
}

// refreshForCheck asks for the refresh that the attempt's analyses need. If it returns false, the session is waiting.
func (s *Session) refreshForCheck() bool {
	r, w, b, db := s.r, s.w, s.backend, s.class.db
	if b.checks.Pending(w.check) && w.unchecked == 0 {
		r.rejudging = append(r.rejudging, s.park(flow.ForReplies)) // it is behind another's read
		return false
	}
	answered := b.checks.Answered(w.check)
	if w.overran || !answered && w.commit.Failed() && !s.differsInSettings() && !w.plansLate() {
		s.leaveUnjudged() // the rollback has undone nearly all that it can have done
		w.check = 0
		return true
	}
	if !answered && w.unchecked == 0 {
		w.unchecked = db.Refreshes().Next()
	}
	if !answered && w.plansLate() && !b.checks.Invalidated(w.check) {
		b.invalidate(w.check) // the worst is assumed
	}
	if b.checks.WorthWaiting(&r.frontier, r.visibility.Visible(), db.Refreshes().Next(), r.now) {
		waiting := s.park(flow.ForTask)
		r.awaitVisible(waiting)
		r.rejudging = append(r.rejudging, waiting)
		return false
	}
	needed, _ := b.checks.Needed()
	s.needRefresh(max(needed, w.unchecked))
	return true
}

// needRefresh has the attempt wait for a refresh, unless its names are known as they were at that one or later. It is asked again afterwards.
func (s *Session) needRefresh(earliest schemawatch.Refresh) {
	db := s.class.db
	for _, on := range s.w.relied {
		needed := db.Refreshes().Needed(on.query, earliest)
		if needed == 0 && db.NeedsWholePass(on.query, earliest) {
			needed = db.Refreshes().Request(effects.Changes{All: true})
		}
		s.w.refreshAfter = max(s.w.refreshAfter, needed)
	}
}

// mayPassPart reports whether the client may be given the start of a large result, whose check is yet to come. The
// statement has its locks by now, so a refresh can stand for that. If not, the backend is paused, or the session has left it.
func (s *Session) mayPassPart() bool {
	r, w, db := s.r, s.w, s.class.db
	if w.check == 0 || w.unchecked == 0 && !s.differsInSettings() {
		return true
	}
	if w.unchecked == 0 {
		w.unchecked = db.Refreshes().Next()
	}
	if s.needRefresh(w.unchecked); !db.Current(w.refreshAfter) {
		s.backend.pause()
		r.refreshing, w.partSince = append(r.refreshing, s.backend), cmp.Or(w.partSince, r.now)
		return false
	}
	w.partSince = 0
	for _, on := range w.relied {
		if !on.fresh || !db.Analyzer().ChangedSince(on.query, on.version) {
			continue
		}
		switch q := s.quick(on.text); {
		case q != nil && !s.lacksSettings(moreThan(on.query, q)), w.commit.Ending() && !w.plan.Read():
			continue
		case s.movable() && (q == nil || !effects.AnyOf(q.Statements, effects.Outside|effects.SetsSequence)):
			s.rerunAlone()
		default:
			s.fail(errSchemaChanged)
		}
		return false
	}
	return true
}

// holdsEnoughUnjudged reports whether a backend that mayPassPart has paused stays so. That has
// a limit, since the refresh may be waiting for a lock that only the statement's end will free.
func (s *Session) holdsEnoughUnjudged() bool {
	r, w := s.r, s.w
	return w != nil && w.out.Len() >= pacing.HoldBackUnproven && w.partSince != 0 && r.now-w.partSince < r.longWait() &&
		!s.class.db.Current(w.refreshAfter)
}

// noteEnd follows a ReadyForQuery. It takes down what would be lost while the session waits to be judged, and others run.
func (s *Session) noteEnd() {
	w := s.w
	if w.seat != placing.Alone {
		s.noteParameters()
	}
	if w.plan.Read() && w.check != 0 {
		w.observeCostEarly(&s.backend.Backend, s.r.now)
	}
}

// skipsCheck has a read that is over stop waiting for its check, which is behind a slow one, and reports whether it is such a read.
func (s *Session) skipsCheck() bool {
	w := s.w
	over := w.check != 0 && w.flight.Pending() == 0 && w.flight.Draining() && !w.flight.Open()
	if over && w.unchecked == 0 {
		w.unchecked = s.class.db.Refreshes().Next()
		s.needRefresh(w.unchecked)
		s.class.db.Advance()
	}
	return over
}

// leaveUnjudged is for a session that leaves its backend without waiting to know what its statements were.
func (s *Session) leaveUnjudged() {
	b := s.backend
	if s.w.check == 0 {
		return
	}
	if b.checks.left = b.checks.left || !b.checks.Answered(s.w.check); !s.vouched() {
		b.reuse.LeftUnjudged()
	}
	for _, behind := range b.users[slices.Index(b.users, s)+1:] {
		behind.w.behindLeaver = true
	}
}

// mayLeadUnjudged reports whether another session may be sent behind the session's commit.
func (s *Session) mayLeadUnjudged() bool {
	checks, n := &s.backend.checks, s.w.check
	return n == 0 || (checks.Answered(n) || checks.Fails(n)) && s.vouched()
}

// followsSuspect holds a read until those ahead of it have been judged, and runs it again if one of them never will be.
func (s *Session) followsSuspect() bool {
	switch b := s.backend; {
	case !s.w.plan.Read() || s.pin != 0:
		return false
	case s.w.behindLeaver && b.reuse.WasLeftUnjudged():
		s.rerun()
	case b.users[0] != s && b.users[0].w.check != 0:
		s.r.rejudging = append(s.r.rejudging, s.park(flow.ForReplies))
	default:
		return false
	}
	return true
}
