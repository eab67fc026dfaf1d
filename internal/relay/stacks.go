package relay

import (
	"slices"
	"time"

	"holdfast/internal/wire"
)

// Thresholds of a shape's Cost, which rises fast and falls slowly.
const (
	unstackableCost = 16
	maxReadCost     = 32
	slowCost        = 48
	maxCost         = 64

	slowHold = 50 * time.Millisecond
)

// stackable reports whether the request may share a backend. Its cost may have changed while it was queued.
func (w *work) stackable() bool { return w.short && (w.first == nil || w.first.Cost < unstackableCost) }

// unblockStacks moves reads from behind one that is slow, or has a slow reader.
func (r *Relay) unblockStacks() {
	for i := 0; i < len(r.stacks); {
		b := r.stacks[i]
		if b.state == busy && b.queue.len() > 0 && len(b.users) > 0 {
			// Where there is a queue, a second run takes the turn of others.
			if !b.paused && r.now-b.progress < b.pool.patience()+min(b.pool.delay, 2*slowHold) {
				i++
				continue
			}
			b.evict()
		}
		r.stacks = slices.Delete(r.stacks, i, i+1)
	}
}

// patience is how long a read may take before it counts as slow.
func (p *pool) patience() time.Duration { return 2*time.Millisecond + 4*p.typical }

// evict reruns elsewhere every read but the one that the backend is working on.
func (b *Backend) evict() {
	paused, running := b.paused, b.queue.front().s
	for _, s := range snapshot(b.users) {
		if s != running && s.backend == b && s.w.read {
			b.r.counters.Evicted++
			w := s.w
			w.unstacked, w.evicted, w.missed = w.unstacked || w.evicted, true, w.fresh
			s.rerun()
		}
	}
	if paused && running != nil {
		b.pause()
	}
}

// markStart sends a Sync ahead of a read that is too costly to stack, if others
// are queued. Its answer bears the round trip, so the read is timed without it.
// Otherwise a busy server would make every shape look slow, and stay busy for want of stacks.
func (b *Backend) markStart(s *Session) {
	if w := s.w; w.read && w.first != nil && w.first.Cost >= unstackableCost && b.queue.len() == 0 && b.pool.waiting() > 0 {
		b.link.Write(syncMessage)
		*b.queue.push() = expect{sent: wire.Sync, role: support}
	}
}

// stopWastedReads cancels long reads whose result nobody will get. Only reads
// are ever sent behind a read, so the cancel can hit nothing else.
func (r *Relay) stopWastedReads() {
	for i := 0; i < len(r.backends); i++ {
		b := r.backends[i]
		if b.state != busy || b.queue.len() == 0 || b.cancels > 0 || r.now-b.progress < max(slowHold, b.pool.patience()) {
			continue
		}
		if s := b.queue.front().s; s != nil && b.replica && b.probes.answered >= s.w.probe {
			s.checkFresh() // no more evidence can come
		}
		if b.state == busy && b.queue.len() > 0 && b.queue.front().wasted {
			b.evict()
			b.signal()
			b.progress = r.now
		}
	}
}

// observeCost notes how long the attempt kept its backend.
func (s *Session) observeCost() {
	w, b := s.w, s.backend
	if w.first == nil {
		return
	}
	took, cost := s.r.now-w.sentAt, w.first.Cost
	ledStack := false // then it may only have waited for the server, and others will show if the shape is slow
	if !w.read {
		took = s.r.now - max(w.sentAt, b.freedAt) // it may have been behind others
	} else {
		p, first := b.pool, b.progress <= w.sentAt // it bore the round trip
		switch {
		case first:
			p.typical += (min(took, p.patience()) - p.typical) / 16
		case !w.shared: // the Sync ahead of it did
			p.typical += (b.progress - w.sentAt - p.typical) / 16
		}
		took, ledStack = s.r.now-max(w.sentAt, b.progress), first && w.shared
	}
	switch {
	case took > slowHold && !ledStack:
		cost = min(maxCost, cost+unstackableCost)
	case w.read && (took > b.pool.patience() || !w.digests.Empty()) && cost < maxReadCost:
		cost = min(maxReadCost, cost+unstackableCost/2)
	default:
		cost = max(0, cost-1)
	}
	w.first.Cost = cost
}
