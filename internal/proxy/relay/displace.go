package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// mayBeTakenBack reports whether a rollback would leave nothing of the attempt, and its client has seen nothing that a second run could contradict.
func (s *Session) mayBeTakenBack() bool {
	const lasting = effects.SeesTimeout | effects.Holds | effects.Opaque | effects.Schema
	w := s.w
	return s.rollbackUndoesAll() && w.flags&lasting == 0 && w.basis.Locks() == replay.Unlocked && !w.journal.Dropped() && !w.journal.Verifying() &&
		!w.flight.Copying() && (!w.journal.Told() || !w.displacement.ShowsData())
}

// mayMakeWay reports whether the backend is working for one client, who could start over.
func (b *Backend) mayMakeWay() bool {
	if b.State != pool.Busy || len(b.users) != 1 || b.queue.Len() == 0 || b.queue.Front().s != b.users[0] || b.cancels > 0 {
		return false
	}
	s := b.users[0]
	w := s.w
	return s.isClients() && s.told != nil && !s.request.PartlyDone() && !s.locks.Any() && !placing.EndsWaits(w.first) &&
		!w.seat.Limited() && !w.seat.Followed() && !w.cancelled() && !w.erred && s.mayBeTakenBack()
}

// isClients is false for the proxy's own sessions.
func (s *Session) isClients() bool { return s.hub == nil && s.serves == nil && s.retakes == nil }

func (r *Relay) findWaiters(q pool.FindWaiters) {
	askedAt := r.now
	r.world.LockWaits(q.Node, func(waits []control.LockWait) {
		r.now = r.world.Now()
		able := slices.DeleteFunc(slices.Clone(q.Backends), func(pb *pool.Backend) bool {
			b := backendOf(pb)
			return b.Progress >= askedAt || !slices.Contains(waits, control.LockWait{PID: b.id.PID, MostlyWaited: true}) || !b.mayMakeWay()
		})
		for _, pb := range r.sched.Displace(q, len(waits), able, r.now) {
			b := backendOf(pb)
			b.users[0].w.displacement.Signal()
			r.counters.Displaced++
			b.signal()
		}
	})
}

// madeWay takes the error of a cancel. It reports whether that was the proxy's, and the transaction is to start over.
func (s *Session) madeWay() bool {
	w := s.w
	if !w.displacement.Signalled() || !s.mayBeTakenBack() {
		return false
	}
	if w.respite.Owe(); w.HasBlock() {
		w.endBlockBy(placing.ErrDisplaced) // which counts only if it does not run again after all
	}
	return true
}
