package pool

import (
	"slices"
	"time"
)

// State is what a backend is doing.
type State uint8

const (
	Dialing     State = iota
	Unconfirmed       // logged in, but not yet known to belong to this epoch
	Carried           // from an earlier epoch, and its node has no place in this one yet
	Idle
	Busy
	Closing // it has been hung up on, and counts until the server has too
	Gone
)

// Backend is one connection, as far as the scheduler knows it. Its Owner keeps Progress and FreedAt up to date.
type Backend struct {
	Owner    any
	Node     *Node
	Line     *Line
	State    State
	Since    time.Duration // in this state
	Progress time.Duration // when it was last given work while idle, or finished some
	FreedAt  time.Duration // when a request last left it

	seatedAt time.Duration // when it last took a place within its node's limit

	load   float64  // of the requests that it has been granted since it was idle
	shape  *Shape   // of the last of them, which is the one that may be left waiting there
	tables []*table // of its latest statement

	lastShape           *Shape // the same, also once it has left
	usedUp              bool   // that request was likely to leave it unfit
	openedAt, keptUntil time.Duration
	servedAt            time.Duration // when a request last ended on it
	exempt              bool          // see SetExempt
	leaving             bool          // its waiter is making way for another line
	trying              bool          // it runs a request that has made way
	shunned             int           // requests that have left it unused since
	unsuitedTo          uint64        // the number of the latest picky request that it has been found not to suit
}

// Class is the requests that can use each other's backends.
type Class struct {
	Owner             any
	Primary, Replicas Line

	quota  *quota // nil if it has none
	exempt int    // of its busy backends
	nodes  map[string]*Node
	shapes map[uint64]*Shape

	sched    *Scheduler
	replaced allowance
	peak     float64 // see samplePeak; zero if no primary has been measured

	successor     *Node // nil unless it is to have a reserve
	reserve, kept int   // backends that it should have, and that the other replicas keep together
}

// Node is one server, for one class.
type Node struct {
	Class *Class
	Name  string

	server *server
	limit  limit

	open, opening, busy     int
	fastestLogin, restUntil time.Duration
	barred                  bool // the next login is likely to fail as the last did
}

// NewClass returns a class, which lasts until Forget.
func (s *Scheduler) NewClass(owner any) *Class {
	c := &Class{Owner: owner, sched: s, nodes: map[string]*Node{}, shapes: map[uint64]*Shape{}}
	c.Primary.class, c.Replicas.class, s.classes = c, c, append(s.classes, c)
	return c
}

// Forget drops a class that has neither requests nor backends.
func (s *Scheduler) Forget(c *Class) { s.classes, s.reserving.owed = without(s.classes, c), nil }

// Node returns the one with this name.
func (c *Class) Node(name string) *Node {
	if c.nodes[name] == nil {
		c.nodes[name] = &Node{Class: c, Name: name, server: c.sched.server(name)}
	}
	return c.nodes[name]
}

// Rest puts off dialling the node.
func (n *Node) Rest(until time.Duration) { n.restUntil, n.barred = until, false }

// Bar is Rest for a node that is known not to admit another login.
func (n *Node) Bar(until time.Duration) { n.restUntil, n.barred = until, true }

// Count returns the number of backends in a state.
func (s *Scheduler) Count(state State) int { return s.census[state] }

// Add takes a backend that is being dialled.
func (s *Scheduler) Add(b *Backend, n *Node, now time.Duration) {
	b.Node, b.Since, b.openedAt, s.backends = n, now, now, append(s.backends, b)
	s.join(b)
	if b.Line.dialedAt = now; s.spare.dialed == n {
		s.spare = spare{backend: b}
	}
}

// Enter moves a backend to another state. Only an Idle one is granted.
func (s *Scheduler) Enter(b *Backend, state State, now time.Duration) {
	switch l := b.Line; {
	case b.State == Gone:
		return
	case b.State == Dialing && state == Unconfirmed:
		b.loggedIn(now - b.Since)
	case b.State == Idle:
		l.idle, b.leaving = without(l.idle, b), false
	case b.State == Busy:
		if b.Hold(nil, now); b.trying {
			b.trying, l.tries = false, l.tries+2
		}
		b.Node.limit.running = without(b.Node.limit.running, b)
		s.window.running, b.load = without(s.window.running, b), 0
	}
	s.count(b, -1)
	if b.State, b.Since = state, now; state == Gone {
		if s.backends = without(s.backends, b); s.spare.backend == b {
			s.spare.backend = nil
		}
	} else {
		s.join(b)
	}
}

// join puts a backend in the line of its node, which changes if that is promoted.
func (s *Scheduler) join(b *Backend) {
	if b.Line = &b.Node.Class.Replicas; b.Node.Name == s.primary {
		b.Line = &b.Node.Class.Primary
	}
	if s.count(b, +1); b.State == Idle {
		b.Line.idle = append(b.Line.idle, b)
	}
}

func (s *Scheduler) count(b *Backend, n int) {
	if s.census[b.State] += n; b.State < Carried {
		b.Line.opening, b.Node.opening = b.Line.opening+n, b.Node.opening+n
	}
	if b.State == Busy {
		b.SetExempt(false)
		if b.Node.busy += n; b.Node.Class.quota != nil {
			b.Node.Class.quota.busy += n
		}
	}
	if b.State < Closing {
		b.Line.open, b.Node.open = b.Line.open+n, b.Node.open+n
	}
}

// NoteFreed says that an owner has left the backend, which may still have others.
func (b *Backend) NoteFreed(now time.Duration) { b.FreedAt, b.Line.movedAt = now, now }

func without[T any](list []*T, item *T) []*T {
	return slices.DeleteFunc(list, func(other *T) bool { return other == item })
}
