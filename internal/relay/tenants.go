package relay

import (
	"math/bits"
	"slices"
)

// With a schema for each tenant, a backend that serves them all keeps preparing
// statements that it has had to close, and holds every tenant's part of the
// catalog. So once that happens, tenants and backends are each put in groups, and a
// session goes to a backend of its group where there is a choice. Nobody waits for one.

const (
	maxGroups = 8
	// maxPassed is how many reads in a queue one may pass, to join a stack of its group.
	maxPassed = 128
)

// groupMask keeps as many bits of a group's number as the pool has backends for.
func (p *pool) groupMask() uint32 {
	return 1<<(bits.Len(uint(min(max(p.count-p.opening, 1), maxGroups)))-1) - 1
}

// inGroup reports whether the session's tenant is of a group.
func (s *Session) inGroup(group, mask uint32) bool { return (group^s.eager.schemas)&mask == 0 }

// group gives a backend that has none the group with the fewest.
func (b *Backend) group() uint32 {
	if !b.grouped {
		var sizes [maxGroups]int
		for _, other := range b.r.backends {
			if other.pool == b.pool && other.grouped && other.state < retiring {
				sizes[other.tenants]++
			}
		}
		b.tenants, b.grouped = uint8(slices.Index(sizes[:], slices.Min(sizes[:]))), true
	}
	return uint32(b.tenants)
}

// pickInGroup returns an idle backend of the session's group, or nil.
func (p *pool) pickInGroup(s *Session) *Backend {
	if !p.class.manyTenants || s.migrating {
		return nil
	}
	mask := p.groupMask()
	for _, b := range slices.Backward(p.idle) {
		if s.inGroup(b.group(), mask) {
			return b
		}
	}
	return nil
}

// gatherFor moves the best read for a backend's stack to the head of the queue: one of
// the backend's group, or else of the group of the read that began the stack. It returns
// false if there is neither, and the head is better off on another idle backend.
func (p *pool) gatherFor(b *Backend) bool {
	if !p.class.manyTenants || b.r.next(p) != &p.lanes[normalLane] {
		return true
	}
	last := len(b.users) - 1
	ranOut := last > 0 && !b.users[last].inGroup(b.group(), p.groupMask())
	return !ranOut && b.r.bringForward(p, b.group()) || b.r.bringForward(p, b.users[0].eager.schemas) || len(p.idle) == 0
}

// bringForward puts the first read of a group at the head of the queue, if there is one that need pass only other short reads.
func (r *Relay) bringForward(p *pool, group uint32) bool {
	lane, mask := &p.lanes[normalLane], p.groupMask()
	for i := range min(lane.len(), maxPassed) {
		switch found := *lane.at(i); {
		case !found.valid():
		case !found.s.w.stackable():
			return false
		case found.s.inGroup(group, mask):
			if !r.wouldBeNext(p, found) {
				return false
			}
			for ; i > 0; i-- {
				*lane.at(i) = *lane.at(i - 1)
			}
			*lane.front() = found
			return true
		}
	}
	return false
}

// wouldBeNext reports whether a read at the head of the queue would go before the slow request that has waited longest.
func (r *Relay) wouldBeNext(p *pool, read waiter) bool {
	lane := &p.lanes[normalLane]
	head := *lane.front()
	*lane.front() = read
	next := r.next(p)
	*lane.front() = head
	return next == lane
}
