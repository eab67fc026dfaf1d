package pool

import (
	"slices"
	"time"

	"holdfast/internal/shared/control"
)

// near reports whether a replica is in the proxy's zone. All count as such if none is.
func (s *Scheduler) near(node string) bool {
	return len(s.facts.Near) == 0 || slices.Contains(s.facts.Near, node)
}

// zoned reports whether some of the line's nodes are nearer than others.
func (s *Scheduler) zoned(l *Line) bool { return len(s.facts.Near) > 0 && !l.isPrimary() }

// nearCount is the number of replicas over which reads are spread.
func (s *Scheduler) nearCount() int {
	if len(s.facts.Near) > 0 {
		return len(s.facts.Near)
	}
	return len(s.facts.Frontier.Replicas)
}

// staysNear reports whether a read should wait for a backend in the proxy's zone. One that has
// queued for half of ReplicaWait takes the zone to have no room.
func (s *Scheduler) staysNear(r *Request) bool {
	return s.zoned(r.Line) && s.zoneWillDo(r, s.facts.ReplicaWait/2, func(n *Node) bool { return n.open > 0 || s.facts.Now >= n.restUntil })
}

// zoneWillDo reports whether a read can wait longer for a fit replica in the zone, and one has caught up with it.
func (s *Scheduler) zoneWillDo(r *Request, patience time.Duration, fit func(*Node) bool) bool {
	return !r.Urgent && !r.Picky && s.facts.Now-r.queuedAt < patience && slices.ContainsFunc(s.facts.Frontier.Replicas, func(replica control.Replica) bool {
		return replica.Replayed >= r.After && s.near(replica.Name) && fit(r.Line.class.Node(replica.Name))
	})
}

// mayOpen reports whether the line's next backend may be on the node. One in another zone gets a backend while there is
// room to spare, as a way out. It gets more only for a queue that the zone cannot shorten, or reads that have left would never come back.
func (s *Scheduler) mayOpen(l *Line, n *Node) bool {
	switch r := l.First(); {
	case !s.zoned(l) || s.near(n.Name):
		return true
	case r == nil:
		return n.open == 0 && len(s.backends) < Most(s.facts.Share)
	default:
		return !s.zoneWillDo(r, 2*s.facts.ReplicaWait, func(n *Node) bool { return s.facts.Now >= n.restUntil })
	}
}

// mayCrossZones reports whether a backend should give its room to a node on the other side of the zone's border. A long queue
// spreads the backends evenly, and a short one brings them back slowly. In between, none moves.
func (s *Scheduler) mayCrossZones(b *Backend, to *Node, first *Request) bool {
	f := &s.facts
	switch waited := f.Now - first.queuedAt; {
	case f.Now-b.Since > forgottenAfter:
		return true
	case s.near(to.Name) && waited < 2*f.ReplicaWait:
		return waited < f.ReplicaWait && f.Now-b.openedAt > forgottenAfter && f.Now-b.Line.dialedAt > reserveEvery
	}
	return b.Node.open > to.open+1
}
