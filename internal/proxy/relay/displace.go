package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// A statement that waits for a lock makes way when others get no backend: package pool says when. It is cancelled, and then takes the
// path of a stacked write that has overrun: its transaction is rolled back, and queued again. Its client notices nothing.

// displacement is an attempt's part in that.
type displacement struct {
	showsData bool // a statement other than a SET or its like has replied
	signalled bool // a cancel that comes now is the proxy's
}

func (d *displacement) noteReply(e *expect) {
	d.showsData = d.showsData || len(e.fx) == 0 || effects.AnyQuery(e.fx[:1])
}

// answered follows the last reply to all that has been sent, with no cancel on its way.
func (d *displacement) answered() { d.signalled = false }

func (d *displacement) signal(b *Backend) {
	d.signalled = true
	b.r.counters.Displaced++
	b.signal()
}

// respite is the time in the queue that follows.
type respite struct{ owed bool }

func (r *respite) owe() { r.owed = true }

func (r *respite) take() (owed bool) {
	owed, r.owed = r.owed, false
	return owed
}

var errDisplaced = failure.Explained(failure.Because(replay.OverLimit, failure.New(failure.CodeSerialization, "could not serialize access due to a shortage of backends")),
	"The transaction was rolled back to make way for others, just as its wait for a lock ended.", "Run the transaction again.")

// mayBeTakenBack reports whether a rollback would leave nothing of the attempt, and its client has seen nothing that a second run could contradict.
func (s *Session) mayBeTakenBack() bool {
	const lasting = effects.SeesTimeout | effects.Holds | effects.Opaque | effects.Schema
	w := s.w
	return s.rollbackUndoesAll() && w.flags&lasting == 0 && w.basis.Locks() == replay.Unlocked && !w.journal.Dropped() && !w.journal.Verifying() &&
		!w.flight.Copying() && (!w.journal.Told() || !w.displacement.showsData)
}

// mayMakeWay reports whether the backend is working for one client, who could start over.
func (b *Backend) mayMakeWay() bool {
	if b.State != pool.Busy || len(b.users) != 1 || b.queue.Len() == 0 || b.queue.Front().s != b.users[0] || b.cancels > 0 {
		return false
	}
	s := b.users[0]
	w := s.w
	return s.isClients() && s.told != nil && !s.request.PartlyDone() && !s.locks.Any() && !endsWaits(w.first) &&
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
			b.users[0].w.displacement.signal(b)
		}
	})
}

// madeWay takes the error of a cancel. It reports whether that was the proxy's, and the transaction is to start over.
func (s *Session) madeWay() bool {
	w := s.w
	if !w.displacement.signalled || !s.mayBeTakenBack() {
		return false
	}
	if w.respite.owe(); w.HasBlock() {
		w.endBlockBy(errDisplaced) // which counts only if it does not run again after all
	}
	return true
}
