package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A commit spends most of its time waiting for the standbys, and its answer then
// travels to the proxy while the backend has nothing to do. So when writers are
// queued, the next one is sent behind a commit that is under way. It cannot be
// taken back, so it follows only a commit that can wait for nothing but the
// standbys, and that will leave the backend as it is.

// followCommits hands committing backends to waiting writers, the oldest commit first.
func (r *Relay) followCommits() {
	if !r.sched.Hungry() || r.cfg.StackDepth < 2 || !r.serving() {
		return
	}
	leaders := r.leaders[:0]
	for _, b := range r.backends {
		if b.State == pool.Busy && b.Line.Waiting() > 0 && b.mayBeFollowed() {
			leaders = append(leaders, b)
		}
	}
	slices.SortFunc(leaders, func(a, b *Backend) int { return cmp.Compare(a.users[0].w.commit.Token, b.users[0].w.commit.Token) })
	for _, b := range leaders {
		if follower := r.sched.Behind(&b.Backend, pool.BehindCommit); follower != nil {
			b.users[0].lead()
			r.counters.Followed++
			r.attach(sessionOf(follower), b, placing.Alone)
		}
	}
	clear(leaders)
	r.leaders = leaders
}

func (b *Backend) mayBeFollowed() bool {
	if b.replica || b.queue.Len() == 0 || len(b.users) != 1 {
		return false
	}
	s := b.users[0]
	if s.w == nil || s.w.flight.Asked() > 0 || !b.needsNothingMore(s, 0) || mayTimeOut(s) {
		return false
	}
	for i := range b.queue.Len() {
		if e := b.queue.At(i); e.role != exchange.Closing && e.role != exchange.Optional {
			return false
		}
	}
	return true
}

// mayTimeOut reports whether a timeout may well fail what comes ahead of the session's COMMIT. The server would
// skip that, and the follower would find the block open. It then costs the backend, and the follower a second run.
func mayTimeOut(s *Session) bool {
	const name = "statement_timeout"
	limit := s.class.logins.Timeout(&s.settings, name)
	return limit > 0 && limit < s.r.longWait() || s.w.delta.Has(session.Changed, name)
}

// needsNothingMore reports whether the queue from one place on is all that the
// session's commit needs of the backend, and will leave it fit for the next.
func (b *Backend) needsNothingMore(s *Session, from int) bool {
	w := s.w
	if b.cancels > 0 || b.paused || !b.reuse.Shared() ||
		w.commit.Token == 0 && (w.closedBy == nil || !w.reads.OnlyLocked()) || w.flight.Pending() == 0 || from+w.flight.Pending() != b.queue.Len() || w.erred || w.flags&effects.Deferred != 0 || !s.leavesNothing() || !s.w.judgement.MayLead(s.class.db.Copy, &s.backend.checks) {
		return false
	}
	for i := from; i < b.queue.Len(); i++ {
		// The follower would count on a statement whose Parse may yet be skipped.
		if e := b.queue.At(i); e.st != nil && e.name != "" {
			return false
		}
	}
	return !w.delta.Any(session.Loans) // the backend's settings are yet to be noted
}

// lead notes that another session is about to be given the backend, behind a commit or in a stack.
func (s *Session) lead() {
	w := s.w
	w.ownedSequences = s.ownsSequences()
	w.seat.Lead()
}

// crowded reports whether the session needs its backend again after a commit
// that others have been sent behind.
func (s *Session) crowded() bool {
	w, b := s.w, s.backend
	return w.seat.Followed() && (len(b.users) > 1 || b.queue.Len() > 0) && (w.backendStatus != wire.Idle || w.commit.Risk().Barrier || s.nextPin() != 0)
}
