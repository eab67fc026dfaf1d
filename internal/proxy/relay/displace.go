package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// undo gathers what decides whether the attempt can start over.
func (s *Session) undo() placing.Undo {
	w := s.w
	return placing.Undo{Commit: &w.commit, Journal: &w.journal, Basis: &w.basis, Displacement: &w.displacement, Flags: w.flags,
		Snapshot: w.asRun().Snapshot, RanText: w.holdings.text.ran, Pinned: s.pin != 0, Copying: w.flight.Copying()}
}

// mayMakeWay reports whether the backend is working for one client, who could start over.
func (b *Backend) mayMakeWay() bool {
	if b.State != pool.Busy || len(b.users) != 1 || b.queue.Len() == 0 || b.queue.Front().s != b.users[0] || b.cancels > 0 {
		return false
	}
	s := b.users[0]
	w := s.w
	return s.isClients() && s.told != nil && !s.request.PartlyDone() && !s.locks.Any() && !placing.EndsWaits(w.first) &&
		!w.seat.Limited() && !w.seat.Followed() && !w.cancelled() && !w.erred && s.undo().MayTakeBack() && b.keepsTimeouts(s)
}

// keepsTimeouts reports whether the session's timeouts could run on while it is queued. Only a server
// can time a lock or a transaction, and the proxy knows when a statement began only if that has run alone.
func (b *Backend) keepsTimeouts(s *Session) bool {
	has := func(name string) bool { return s.class.logins.Timeout(&s.settings, name) > 0 }
	if s.w.delta.Touches(effects.IsTimeout) || has(control.LockTimeout) || has(control.TransactionTimeout) {
		return false
	}
	running := 0
	for i := range b.queue.Len() {
		if e := b.queue.At(i); e.role == exchange.Client && (e.sent == wire.Query || e.sent == wire.Execute) {
			running += len(e.fx)
		}
	}
	return !has(control.StatementTimeout) || running == 1 && s.w.displacement.Silent()
}

// isClients is false for the proxy's own sessions.
func (s *Session) isClients() bool { return s.hub == nil && s.serves == nil && s.retakes == nil }

func (r *Relay) findWaiters(q pool.FindWaiters) {
	askedAt := r.now
	r.world.LockWaits(q.Node, func(waits []control.LockWait) {
		r.tick()
		able := slices.DeleteFunc(slices.Clone(q.Backends), func(pb *pool.Backend) bool {
			b := backendOf(pb)
			return b.Progress >= askedAt || !slices.Contains(waits, control.LockWait{PID: b.id.PID, MostlyWaited: true}) || !b.mayMakeWay()
		})
		for _, pb := range r.sched.Displace(q, len(waits), able, r.now) {
			b := backendOf(pb)
			s := b.users[0]
			if limit := s.class.logins.Timeout(&s.settings, control.StatementTimeout); limit > 0 {
				s.w.respite.Limit(max(b.Progress, s.w.clock.Began()) + limit)
			}
			s.w.displacement.Signal()
			r.counters.Displaced++
			b.signal()
		}
	})
}

// madeWay takes the error of a cancel. It reports whether that was the proxy's, and the transaction is to start over.
func (s *Session) madeWay() bool {
	w := s.w
	if !w.displacement.Signalled() || !s.undo().MayTakeBack() {
		return false
	}
	if w.respite.Owe(); w.HasBlock() {
		w.endBlockBy(placing.ErrDisplaced) // which counts only if it does not run again after all
	}
	return true
}

// noteStatementOver follows the last reply to one of the client's.
func (w *work) noteStatementOver(e *expect) {
	if len(e.fx) > 0 && effects.AnyQuery(e.fx[:1]) {
		w.respite.Over()
	}
}
