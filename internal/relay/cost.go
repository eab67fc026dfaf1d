package relay

import (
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

// patience is how long a read may take before it counts as slow.
func (p *pool) patience() time.Duration { return 2*time.Millisecond + 4*p.typical }

// markStart sends a Sync ahead of a read that is too costly to stack, if others
// are queued. Its answer bears the round trip, so the read is timed without it.
// Otherwise a busy server would make every shape look slow, and stay busy for want of stacks.
func (b *Backend) markStart(s *Session) {
	if w := s.w; w.read && w.first != nil && w.first.Cost >= unstackableCost && b.queue.len() == 0 && b.pool.waiting() > 0 {
		b.link.Write(syncMessage)
		*b.queue.push() = expect{sent: wire.Sync, role: support}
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
