package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/placing"
)

// stackable reports whether the request may share a backend. Its cost may have changed while it was queued.
func (w *work) stackable() bool { return w.plan.MayShare(w.replica) && w.shape.Quick() }

// attachAndStack gives a backend to a request, and if that is a short read to others that
// are waiting anyway. They go out in one write and come back in few.
func (r *Relay) attachAndStack(s *Session, b *Backend) {
	b.checks.Gather(b.Line.Waiting() > 0)
	r.attach(s, b, placing.Alone)
	for last := b.last(); last != nil && b.takesRead(last); last = b.last() {
		next := r.sched.Behind(&b.Backend, pool.BehindReads)
		if next == nil {
			break
		}
		if len(b.users) == 1 {
			r.watchStack(b)
		}
		last.w.seat = placing.AmongReads
		r.counters.Stacked++
		r.attach(sessionOf(next), b, placing.AmongReads)
	}
	if b.checkReads(); b.replica {
		b.endStack()
		b.endSharedSync()
	}
}

func (r *Relay) watchStack(b *Backend) {
	if !slices.Contains(r.stacks, b) {
		r.stacks = append(r.stacks, b)
	}
}

// takesRead reports whether a read may go behind all that the backend has been sent.
func (b *Backend) takesRead(last *Session) bool {
	w := last.w
	return len(b.users) < b.r.cfg.StackDepth && w.stackable() && w.flight.Draining() && !w.flight.Open() && b.cancels == 0 && !b.reuse.Private()
}

// markStart sends a Sync ahead of a read that is too costly to stack, if others
// are queued. Its answer bears the round trip, so the read is timed without it.
// Otherwise a busy server would make every shape look slow, and stay busy for want of stacks.
func (b *Backend) markStart(s *Session) {
	if w := s.w; w.plan.Read() && !w.shape.Quick() && b.queue.Len() == 0 && b.Line.Waiting() > 0 {
		b.sendAlone(syncMessage, expect{role: exchange.Support})
	}
}

// observeCost tells the scheduler how long the attempt has kept a backend.
func (w *work) observeCost(b *pool.Backend, now time.Duration) {
	if w.shape != nil {
		if b.Learn(&w.request, w.sentAt, now, w.seat.Shared()); w.plan.Read() && w.journal.Told() {
			w.shape.Unstack() // its result was too large to hold
		}
	}
}

// observeCostEarly is for a read that is over, and stays on its backend for a check. That time is not its own.
func (w *work) observeCostEarly(b *pool.Backend, now time.Duration) {
	w.observeCost(b, now)
	w.shape = nil
}

// unblockStacks moves reads from behind one that is slow, or has a slow reader.
func (r *Relay) unblockStacks() {
	for i := 0; i < len(r.stacks); {
		b := r.stacks[i]
		if b.State == pool.Busy && b.queue.Len() > 0 && len(b.users) > 0 {
			if !b.paused && !b.blocked() {
				i++
				continue
			}
			b.evict()
		}
		r.stacks = slices.Delete(r.stacks, i, i+1)
	}
}

// blocked gives reads that share a Sync more time, since the first is answered only with the last.
func (b *Backend) blocked() bool {
	now := b.r.now
	return b.Blocked(now) && b.Blocked(now-time.Duration(b.sharingSync())*b.Line.Patience()/8)
}

// running returns the session on whose messages the backend is at work, if that is known.
func (b *Backend) running() *Session {
	if b.sharingSync() > 0 {
		return nil
	}
	return b.queue.Front().s
}

// evict reruns elsewhere every read but the one that the backend is working on.
func (b *Backend) evict() {
	paused, running := b.paused, b.running()
	for _, s := range snapshot(b.users) {
		if s != running && s.backend == b && s.w.plan.Read() && !s.skipsCheck() {
			b.r.counters.Evicted++
			s.w.avoid.Evicted(s.w.proof.Ticket())
			s.rerun()
		}
	}
	if running != nil && running.backend == b && running.splitTrain() {
		return
	}
	if paused && running != nil {
		b.pause()
	}
}
