package pool

import (
	"math"
	"slices"
	"time"

	"holdfast/internal/shared/control"
)

// A server whose cores are all in use does no more with more backends. It does less, since each has its own caches
// and plans to fill, and is off the processor while it holds its locks. So a class has a limit on the backends that it
// keeps at work on each node, which follows how many of the fleet's are runnable there. Every limit gains
// by the same step and loses by the same factor, so those of proxies and classes that want more converge.

const (
	// A server needs a few runnable backends for each core, and some more to gather commits into groups.
	runnablePerCore, runnableBeside = 3, 8

	// ownPart is how much of a server's cores the backends must get for a crowd to be of their own making.
	ownPart = 0.4

	// strainedFrom is the part of a server's cores in use from which requests begin to wait for one.
	strainedFrom = 0.7
	// fullPart is what the backends get of a server that they have filled. Under a quota nothing else tells.
	fullPart = 0.5

	leastLimit = 2
	limitStep  = 0.25
	// idleEnough is the part of its cores that a server may leave unused. Backends that wake together, as after a commit, can crowd one that does.
	idleEnough = 0.03
	// A node that is in use is measured in each measureEvery, and sooner while a limit holds back work that it has room for.
	measureEvery, measureSoon = 100 * time.Millisecond, 20 * time.Millisecond
	// measureRetry is the pause after an agent has given no figure.
	measureRetry = time.Second
	// countsFor is how long a request keeps its place within a limit. It may be waiting for one that is still in the queue.
	countsFor = 5 * Stall
)

// Measure asks how many backends are runnable on a server. It is answered with Measured.
type Measure struct {
	Node        string
	Quick, Slow []*Backend // the latter have work that no limit holds back
}

// server is a node, for all classes.
type server struct {
	full           bool // its cores have next to no idle time
	asked          bool
	trips          int // the round trip to it, in times that a login takes there
	askedAt, retry time.Duration
	findWaitersAt  time.Duration
	stretch        float64       // how many times longer a statement takes for want of a core
	covers         time.Duration // the time that the answer is of
	busy           float64       // the part of its cores that is in use
	strain         float64       // see PrimaryStrain
	crowding       float64       // over 1, it has more runnable backends than it needs
}

// limit is a Node's.
type limit struct {
	most    float64 // zero while nothing is known
	running []*Backend
	pressed uint8 // a bit for each of the latest times between measurements in which it has held back a request
	used    bool  // since the last, by as many as the least limit allows
}

// limited is false for replays, which everything waits for, and for slow shapes, which have a rule of their own.
func (r *Request) limited() bool { return !r.Urgent && !r.Picky && !r.Shape.slow() }

// room returns how many more backends the class may put to work on the node.
func (s *Scheduler) room(n *Node) int {
	if n.limit.most == 0 {
		return math.MaxInt32
	}
	running := n.limit.running
	for len(running) > 0 && s.facts.Now-running[0].seatedAt >= min(4*countsFor, s.stretched(countsFor, n)) {
		running = slices.Delete(running, 0, 1)
	}
	n.limit.running = running
	return max(0, int(n.limit.most)-len(running))
}

func (s *Scheduler) admits(n *Node, r *Request) bool { return !r.limited() || s.room(n) > 0 }

// countAgainstLimit follows a grant.
func (s *Scheduler) countAgainstLimit(r *Request, b *Backend) {
	if m := &b.Node.limit; !r.Shape.slow() {
		m.running, b.seatedAt = append(without(m.running, b), b), s.facts.Now
	}
	b.Node.limit.used = b.Node.limit.used || b.Node.busy >= leastLimit
}

// nodesOf calls each for the line's nodes that could serve the request.
func (s *Scheduler) nodesOf(r *Request, each func(*Node)) {
	if l := r.Line; l.isPrimary() {
		each(l.class.Node(s.primary))
		return
	}
	for _, replica := range s.facts.Frontier.Replicas {
		if s.serves(replica.Name, r) {
			each(r.Line.class.Node(replica.Name))
		}
	}
}

// roomFor returns how many more backends could be put to work for a request that is left waiting, and notes the limits that are in its way.
func (s *Scheduler) roomFor(r *Request) (total int) {
	if !r.limited() {
		return math.MaxInt32
	}
	s.nodesOf(r, func(n *Node) {
		room := s.room(n)
		if total += room; room == 0 && s.facts.Serving {
			n.limit.pressed |= 1
		}
	})
	return total
}

// couldUseAnother reports whether the node's limit has room for a backend beyond those that are idle or logging in.
func (s *Scheduler) couldUseAnother(n *Node, l *Line) bool {
	r := s.head(l, false)
	return r != nil && !r.limited() || l.picky.len() > 0 || s.room(n) > n.open-n.busy-s.keptIdle(n, l) && (s.facts.Serving || n.open < s.room(n))
}

// keptIdle counts the node's idle backends that a request may have had to leave to others.
func (s *Scheduler) keptIdle(n *Node, l *Line) (count int) {
	for _, b := range l.idle {
		if b.Node == n && s.kept(b) {
			count++
		}
	}
	return count
}

// measure asks about a node that is due.
func (s *Scheduler) measure() Decision {
	now := s.facts.Now
	if !s.facts.Serving || now-s.measureCheckedAt < brief/4 {
		return nil
	}
	for _, b := range s.backends {
		n, at, every := b.Node, b.Node.server, measureEvery
		if n.limit.pressed&1 != 0 && at.crowding < 0.9 {
			every = measureSoon
		}
		if at.asked || now < at.retry || now-at.askedAt < every || !n.limit.used && n.limit.pressed&1 == 0 {
			continue
		}
		m := Measure{Node: n.Name}
		for _, b := range s.backends {
			switch {
			case b.Node.server != at || b.State != Idle && b.State != Busy:
			case b.lastShape.slow() || b.State == Busy && now-b.Progress >= max(countsFor/2, s.stretched(Stall, n)):
				m.Slow = append(m.Slow, b)
			default:
				m.Quick = append(m.Quick, b)
			}
		}
		at.asked, at.askedAt, at.covers = true, now, now-at.askedAt
		return m
	}
	s.measureCheckedAt = now
	return nil
}

// Measured takes the answer to a Measure. If there is none, the node has no limits.
func (s *Scheduler) Measured(node string, load control.Load, known bool) {
	at := s.server(node)
	cores := float64(max(1, load.Cores))
	enough := runnablePerCore*max(load.Running, cores/2) + runnableBeside
	if s.backlog && node == s.primary {
		enough -= runnableBeside // they would have to be opened
	}
	at.stretch = (load.Runnable + load.Slow) / cores
	// Where other work has most of the cores, each backend that gave way would only leave it more.
	own := min(1, load.Running/(ownPart*cores))
	at.crowding += (own*own*load.Runnable/enough - at.crowding) * min(1, float64(at.covers)/float64(2*measureSoon))
	if at.asked, at.full = false, known && load.Idle < 3*idleEnough && load.Runnable > cores; !known {
		at.retry, at.crowding = s.facts.Now+measureRetry, 0
	} else if load.Cores > 0 {
		at.busy = 1 - load.Idle
		at.strain = max(0, min(at.busy, load.Running/(fullPart*cores))-strainedFrom) / (1 - strainedFrom)
	}
	for _, c := range s.classes {
		if n := c.nodes[node]; n != nil && known {
			n.limit.adjust(at.crowding, load.Idle, limitStep*c.weight(), n.open, s.facts.Share, s.backlog)
		} else if n != nil {
			n.limit.most = 0
		}
	}
}

func (m *limit) adjust(crowding, idle, step float64, open, share int, catchingUp bool) {
	if m.most == 0 {
		m.most = float64(open)
	}
	switch {
	case crowding > 1 && idle < idleEnough:
		m.most = m.most*max(0.7, math.Pow(crowding, -0.3)) + step
	case crowding > 1 && catchingUp:
	case m.pressed&3 == 3: // so the measurement is of a time in which the limit was reached
		m.most = m.most*(1+max(idle/10, math.Pow(max(0, 1-crowding), 2))) + step
	case m.pressed&1 != 0:
		m.most += max(step, 1-2*crowding)
	}
	m.most, m.pressed, m.used = max(leastLimit, min(m.most, float64(share))), m.pressed<<1, false
}

func (s *Scheduler) server(name string) *server {
	if s.servers == nil {
		s.servers = map[string]*server{}
	}
	if s.servers[name] == nil {
		s.servers[name] = &server{}
	}
	return s.servers[name]
}

// samplePeak averages how many backends the class's work on the primary could use if it had a backlog.
func (s *Scheduler) samplePeak(c *Class, weight float64) {
	load, most := c.Primary.load, c.Node(s.primary).limit.most
	if most > 0 {
		c.peak += weight * (min(most, load+max(load, 2*math.Sqrt(load))+1) - c.peak)
	}
}

// passLimit starts a new primary with what the work needed on the last. It gets more once it shows time to spare.
func (s *Scheduler) passLimit(c *Class, to string) {
	if n := c.Node(to); s.distance > 0 { // the last may have been near, and have needed far fewer
		n.limit.most = 0
	} else if c.peak > 0 {
		n.limit.most, n.limit.pressed, n.server.retry = max(leastLimit, math.Ceil(c.peak)), 0, 0
	}
}

// stretched returns what takes the place of a time on a crowded server, where quick work would otherwise be taken for slow or stuck.
func (s *Scheduler) stretched(d time.Duration, n *Node) time.Duration {
	if s.facts.Now-n.server.askedAt >= 3*measureEvery {
		return d
	}
	return time.Duration(float64(d) * max(1, n.server.stretch/2))
}

func (s *Scheduler) isFull(at *server) bool {
	return at.full && s.facts.Now-at.askedAt < 3*measureEvery
}

// PrimaryBusy returns the part of the primary's cores that was in use when it was last measured, or zero if it has not been.
func (s *Scheduler) PrimaryBusy() float64 {
	if at := s.servers[s.primary]; at != nil {
		return at.busy
	}
	return 0
}

// PrimaryCrowded reports whether the fleet has lately had more backends runnable there than it needs.
func (s *Scheduler) PrimaryCrowded() bool {
	at := s.server(s.primary)
	return at.crowding > 1 && s.facts.Now-at.askedAt < 3*measureEvery
}

// PrimaryStrain is zero while the primary has time to spare, and rises to 1 as the fleet's backends use that up.
func (s *Scheduler) PrimaryStrain() float64 {
	if at := s.server(s.primary); s.facts.Now-at.askedAt < 3*measureEvery {
		return at.strain
	}
	return 0
}
