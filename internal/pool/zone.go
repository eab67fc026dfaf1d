package pool

import (
	"slices"

	"holdfast/internal/control"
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
	f := &s.facts
	if !s.zoned(r.Line) || r.Urgent || r.Picky || f.Now-r.queuedAt >= f.ReplicaWait/2 {
		return false
	}
	return slices.ContainsFunc(f.Frontier.Replicas, func(replica control.Replica) bool {
		if replica.Replayed < r.After || !s.near(replica.Name) {
			return false
		}
		n := r.Line.class.Node(replica.Name)
		return n.open > 0 || f.Now >= n.restUntil
	})
}

// mayOpen reports whether the line's next backend may be on the node. One in another zone is only for a read that may go there.
func (s *Scheduler) mayOpen(l *Line, n *Node) bool {
	return !s.zoned(l) || s.near(n.Name) || l.First() != nil && !s.staysNear(l.First())
}
