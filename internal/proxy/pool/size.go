package pool

import (
	"cmp"
	"math"
	"time"
)

const (
	// loadOver is the time over which a line's load is averaged.
	loadOver = time.Second
	// usualOver is how many times longer its usual load is.
	usualOver = 5
	// headroom is a line's target against that average.
	headroom = 1.5
	// burst is how many further backends a line asks for, one for each who waits.
	burst = 32
)

// plan samples each line's load, which is the backends in use and those that its queue could use, and divides the share.
func (s *Scheduler) plan() {
	f := &s.facts
	weight := min(1, float64(f.Now-s.plannedAt)/float64(loadOver))
	if s.plannedAt = f.Now; !f.Serving || f.Now-f.Heard >= Stall || s.backlog {
		weight = 0 // an outage's queue says nothing of the load
	}
	s.sampled += weight
	for _, c := range s.classes {
		for _, l := range [...]*Line{&c.Primary, &c.Replicas} {
			l.usual += weight / usualOver * (l.load - l.usual)
			l.load += weight * (min(s.want(l), float64(f.Share)) - l.load)
		}
	}
	for _, b := range s.backends {
		b.Line.load += weight * b.load
	}
	each := s.equalPart()
	for _, c := range s.classes {
		part := each * c.weight()
		if q := c.quota; q != nil {
			part = max(part, float64(s.part(q.Least)))
		}
		s.samplePeak(c, weight)
		primary := s.demand(&c.Primary)
		c.Replicas.target = max(0, min(s.demand(&c.Replicas), part-min(primary, max(1, part/2))))
		c.Primary.target = min(primary, part-c.Replicas.target)
	}
}

func (s *Scheduler) demand(l *Line) float64 {
	if l.askedAt != 0 && s.facts.Now-l.askedAt < recently {
		return max(1, headroom*l.load)
	}
	return headroom * l.load
}

// equalPart returns the most that a class may have of the share for each unit of its weight, if those that want less get what they want.
func (s *Scheduler) equalPart() (part float64) {
	for {
		left, others := float64(s.facts.Share), 0.0
		for _, c := range s.classes {
			if demand := s.demand(&c.Primary) + s.demand(&c.Replicas); demand <= part*c.weight() {
				left -= demand
			} else {
				others += c.weight()
			}
		}
		if others == 0 || left/others <= part {
			return part
		}
		part = left / others
	}
}

// rising reports whether the line's load is well above what it has been.
func (l *Line) rising() bool { return l.load > 1.4*l.usual }

// deficit is how many whole backends the line is below its target.
func (l *Line) deficit() int { return max(0, int(l.target)-l.open) }

// weight is how much of a backend a request needs.
func (s *Scheduler) weight(r *Request) float64 {
	if r.Kind == ShortRead && r.Shape.Quick() {
		return 1 / float64(s.facts.StackDepth)
	}
	return 1
}

// want returns how many backends the line's queue could use, going by its first request.
func (s *Scheduler) want(l *Line) float64 {
	r, waiting := s.head(l, false), l.Waiting()-l.picky.len()
	if older := l.passed.first(); older != nil && s.awaitsAllowance(older) {
		waiting -= l.passed.len()
	}
	if r != nil && !r.Urgent && len(s.quotas) > 0 { // a line that has no backend could not take its turn
		waiting = min(waiting, int(float64(max(s.quotaRoom(l.class), 1-l.open))/s.weight(r)))
	}
	switch {
	case r == nil:
		return 0
	case s.windowed(r):
		return float64(min(waiting, s.windowRoom(), s.roomFor(r)))
	default:
		return min(float64(waiting)*s.weight(r), float64(s.roomFor(r)))
	}
}

// shortage returns how many more backends the line should open for those whom the turn has left waiting.
// An outage's queue would have it open the whole share, which a new primary pays for just
// when it has the least to spare. The longer the queue lasts, the more it may have. A proxy that has
// only just started does not know its load, and has no such ceiling.
func (s *Scheduler) shortage(l *Line) int {
	f := &s.facts
	n, ceiling := int(math.Ceil(s.want(l)))-l.opening, max(1, float64(f.Share/4), l.target)
	if !f.Serving && l.expected > 0 {
		n = min(l.expected, int(ceiling)) - l.open
	} else if s.onlyBursts(l) {
		n = 0
	} else if s.backlog && s.sampled > 3 && l.isPrimary() && !s.stalled(l) && l.urgent.len() == 0 {
		n = min(n, int(math.Ceil(ceiling*(1+2*float64(f.Now-s.resumedAt)/float64(backlogFor))))-l.open)
	}
	return max(0, n)
}

// onlyBursts reports whether a line that has several times its load will be through its queue before a new backend could pay for itself.
func (s *Scheduler) onlyBursts(l *Line) bool {
	r, now := l.normal.first(), s.facts.Now
	if r == nil || l.normal.len() < l.Waiting() || !l.isPrimary() || s.backlog || l.load < 1 || l.rising() || float64(l.open) < 2*l.load+2 || s.stalled(l) {
		return false
	}
	capacity := l.normal.throughput.perSecond * float64(l.open) / l.load
	return (now-r.queuedAt).Seconds()+float64(l.Waiting())/capacity < 2*Stall.Seconds()
}

// stalled reports whether all of a primary's line is held by work that does not end.
func (s *Scheduler) stalled(l *Line) bool { return l.isPrimary() && s.facts.Now-l.movedAt >= Stall }

// Wanted returns how many backends the proxy could keep busy, as of the last turn. A long queue must ask for more
// than a short one, or the proxies would get equal shares whatever their load. But much of it is only a burst.
// A line that is starved wants more than the share, since whatever room is left in that is being kept for others.
func (s *Scheduler) Wanted() int {
	wanted := s.census[Busy] + s.census[Dialing] + s.census[Unconfirmed]
	for _, l := range s.hungry {
		if l.lacks > 0 && wanted < s.facts.Share && s.starved(l) > 0 && !s.AtQuota(l.class) {
			wanted = s.facts.Share
		}
	}
	for _, l := range s.hungry {
		wanted += min(l.lacks, burst+(l.lacks-burst)/4) + min(l.picky.len(), 1)
	}
	return wanted + min(wanted, 1)*s.keptForOthers(nil)
}

// dial opens a backend for the line that is furthest below its target. A class that reads also gets one on each replica in its zone.
func (s *Scheduler) dial() (d Decision) {
	room, least := s.facts.Share-len(s.backends), math.Inf(1)
	for _, l := range s.hungry {
		if l.lacks = s.shortage(l); room <= 0 || !s.facts.Serving && l.expected == 0 {
			continue
		}
		has, n := float64(l.open)/max(l.target, 1), s.toDial(l)
		switch {
		case n == nil, l.lacks == 0 && (l.isPrimary() || n.open > 0):
			continue
		case l.isPrimary() && l.open == 0:
			has = -1
		case l.deficit() == 0 && l.urgent.len() == 0 && !s.mayBreakIn(l) && room <= s.claimed():
			continue
		case l.lacks == 0:
			has = math.MaxFloat64
		}
		if has < least {
			d, least = Dial{n}, has
		}
	}
	return d
}

// claimed is the room that lines below their targets may yet want.
func (s *Scheduler) claimed() (n int) {
	for _, c := range s.classes {
		n += c.Primary.deficit() + c.Replicas.deficit()
	}
	return n
}

// toDial returns the node for the line's next login, or nil if it may start none. One costs its server as much as hundreds
// of statements, and a busy server then serves the queue later than it would have with the backends that it had.
func (s *Scheduler) toDial(l *Line) *Node {
	f, opening := &s.facts, l.opening
	if !f.Serving {
		opening = s.census[Dialing] // the others only wait for the lease
	}
	if !f.Serving || f.Now-l.dialedAt > 5*Stall {
		l.extraLogins = 0 // the server was idle then, and may not be now
	}
	if most := max(2, f.Share/20)*(1+s.distance) + l.extraLogins; opening >= most && (!l.isPrimary() || opening >= l.urgent.len()) { // the fleet waits for all replays
		return nil
	}
	rested := func(n *Node) bool { return f.Now >= n.restUntil && s.mayOpen(l, n) && s.couldUseAnother(n, l) }
	if c := l.class; !l.isPrimary() && c.lacksReserve() && rested(c.successor) && (l.First() == nil || s.serves(c.successor.Name, l.First())) {
		return c.successor
	}
	return s.emptiest(l, l.First(), rested)
}

// emptiest returns the line's node with the fewest backends, of those that are fit and have caught up with r. Either may be nil.
func (s *Scheduler) emptiest(l *Line, r *Request, fit func(*Node) bool) (best *Node) {
	if n := l.class.Node(s.primary); l.isPrimary() && fit(n) {
		return n
	}
	replicas := s.facts.Frontier.Replicas
	for i := 0; i < len(replicas) && !l.isPrimary(); i++ {
		replica := replicas[(i+int(s.plannedAt/brief))%len(replicas)] // so that proxies differ
		if n := l.class.Node(replica.Name); (r == nil || replica.Replayed >= r.After) && fit(n) && (best == nil || n.open < best.open) {
			best = n
		}
	}
	return best
}

func (b *Backend) loggedIn(took time.Duration) {
	if b.Node.fastestLogin = min(cmp.Or(b.Node.fastestLogin, took), took); took <= 2*b.Node.fastestLogin {
		b.Line.extraLogins = min(b.Line.extraLogins+1, burst)
	} else {
		b.Line.extraLogins /= 2
	}
}
