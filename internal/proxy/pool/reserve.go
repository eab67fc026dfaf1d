package pool

import (
	"math"
	"time"
)

const (
	// reserveEvery is the pause between two logins for the reserve.
	reserveEvery = 100 * time.Millisecond
	// leastLoad is that of a primary's line that is worth a reserve.
	leastLoad = 0.05
	// unneededAfter is how long a backend must idle, and its line open none, before the reserve may have its room.
	unneededAfter = 10 * time.Second
)

// reserving is the work of bringing backends to the successor.
type reserving struct {
	at   time.Duration
	owed *Node // a backend has been closed for it
}

// successor returns the class's node that will most likely be the next primary, if that is a replica now.
func (s *Scheduler) successor(c *Class) *Node {
	for _, replica := range s.facts.Frontier.Replicas {
		if replica.Name == s.facts.Successor {
			return c.Node(replica.Name)
		}
	}
	return nil
}

// planReserves gives each class as many backends on the successor as a backlog would start with, if it has ever needed
// those. They come out of what no target claims, and what the other replicas can spare.
func (s *Scheduler) planReserves() {
	slack, writing := float64(s.facts.Share), 0.0
	for _, c := range s.classes {
		slack, writing = slack-c.Primary.target-c.Replicas.target, writing+c.Primary.target
	}
	for _, c := range s.classes {
		others := float64(min(2, s.nearCount()-1))
		kept := math.Ceil(max(min(others, c.Replicas.target), min(others, 1)*c.Replicas.load/2))
		if !s.near(s.facts.Successor) {
			kept = math.Ceil(c.Replicas.target) // its backends would take reads out of the zone
		}
		wanted := math.Ceil(c.peak)
		if wanted == 0 {
			wanted = max(c.Primary.target, float64(min(c.Primary.open, s.facts.Share/4)))
		}
		reserve := min(wanted, c.Replicas.target-kept+slack*c.Primary.target/max(1, writing))
		if c.successor, c.kept, c.reserve = s.successor(c), int(kept), int(reserve); c.successor == nil || c.reserve < 2 || c.Primary.load < leastLoad {
			c.successor, c.reserve = nil, 0
		}
	}
}

// reserved reports whether the backend is kept for a failover. One too many is, so that a wavering target moves none.
func (b *Backend) reserved() bool {
	c := b.Node.Class
	return b.Node == c.successor && b.Node.open <= c.reserve+1
}

// elsewhere is the number of the class's backends on replicas other than the successor.
func (c *Class) elsewhere() int { return c.Replicas.open - c.successor.open }

// lacksReserve reports whether the next backend for the class's reads should be on the successor.
func (c *Class) lacksReserve() bool {
	return c.successor != nil && c.successor.open < c.reserve && c.elsewhere() >= c.kept
}

// crowded reports whether the node is a successor that already runs its part of the reads.
func (s *Scheduler) crowded(n *Node) bool {
	c := n.Class
	return n == c.successor && n.busy*s.nearCount() > c.Replicas.open-c.Replicas.opening-len(c.Replicas.idle)
}

// fillReserve opens a backend on the successor, or closes one that nobody needs to make room for that.
func (s *Scheduler) fillReserve() Decision {
	f, r, room := &s.facts, &s.reserving, s.facts.Share-len(s.backends)
	if n := r.owed; n != nil && room > 0 {
		if r.owed = nil; n == s.successor(n.Class) {
			return Dial{n}
		}
	}
	if f.Now-r.at < reserveEvery || !s.calm() {
		return nil
	}
	r.at, r.owed = f.Now, nil
	var c *Class
	for _, other := range s.classes {
		if n := other.successor; n != nil && n.open < other.reserve && f.Now >= n.restUntil && f.Now-other.Primary.askedAt < reserveEvery &&
			(c == nil || n.open*c.reserve < c.successor.open*other.reserve) {
			c = other
		}
	}
	switch {
	case c == nil || c.Replicas.opening > 0 || s.census[Closing] > 0:
		return nil
	case room > s.claimed()-c.Replicas.deficit():
		return Dial{c.successor}
	}
	d := s.closeOldest(func(b *Backend) bool {
		if b.Line == &c.Replicas {
			return b.Node != c.successor && c.elsewhere() > c.kept+1
		}
		if l := b.Line; l.isPrimary() && 2*c.successor.open < c.reserve+1 && f.Now-b.Since > forgottenAfter && float64(l.open-1) >= max(l.target, l.class.peak) {
			return true // it is left from a burst, and a failover would have far too few
		}
		return f.Now-max(b.Since, b.Line.dialedAt) > unneededAfter && float64(b.Line.open-1) >= b.Line.target && !b.reserved()
	})
	if d != nil {
		r.owed = c.successor
	}
	return d
}

// Reserves reports whether the class keeps backends on the successor.
func (c *Class) Reserves() bool { return c.successor != nil }

// Spares lists the successor's idle backends, if nobody is about to need them or its cores. One may be made Busy for a moment.
func (s *Scheduler) Spares() (spares []*Backend) {
	for _, c := range s.classes {
		if l, n := &c.Replicas, c.successor; n != nil && s.calm() && l.Waiting() == 0 && len(l.idle) > 1 && !s.isFull(n.server) {
			for _, b := range l.idle {
				if b.Node == n {
					spares = append(spares, b)
				}
			}
		}
	}
	return spares
}

// calm reports whether there is no outage, nor the backlog of one.
func (s *Scheduler) calm() bool {
	return s.facts.Serving && !s.backlog && s.facts.Now-s.facts.Heard < Stall
}
