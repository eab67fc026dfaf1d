package pool

import (
	"slices"
	"time"

	"holdfast/internal/shared/control"
)

const (
	// Stall is how long a backend, a shape or a line may do nothing before it is taken to be waiting for something else.
	Stall = 50 * time.Millisecond
	// brief is about what a login takes.
	brief = 10 * time.Millisecond
	// recently is how long work that has been seen has room kept for it.
	recently = 5 * time.Second
	// backlogFor is how long after an outage a queue is taken for what that has left behind.
	backlogFor = 3 * time.Second
)

// Facts is how things stand at the start of a turn.
type Facts struct {
	Now, Heard time.Duration     // the latter is when the primary was last known to be alive
	Frontier   *control.Frontier // its latest word
	Successor  string            // the replica that will most likely be the next primary
	Near       []string          // the replicas in the proxy's zone
	Share      int               // of the fleet's budget
	Serving    bool              // requests may be sent
	LogLags    bool              // no write may start

	StackDepth                int
	ReplicaWait, QueueTimeout time.Duration
}

// A Decision is one of the types below. A request in it has left its queue.
type Decision any

type (
	// Refuse turns away one too many.
	Refuse struct{ *Request }
	// SendBack returns a read that no replica can serve soon.
	SendBack struct{ *Request }
	// Close is carried out with Enter.
	Close struct{ *Backend }
	// Grant gives the request its Backend, which is now Busy.
	Grant struct{ *Request }
	// Dial is carried out with Add, or else put off with Rest.
	Dial struct{ *Node }
)

// Scheduler shares out one proxy's backends. Its zero value is ready for NewEpoch.
type Scheduler struct {
	// PrimaryDelay is how long requests have lately waited for the primary.
	PrimaryDelay time.Duration
	// Replaced counts the backends that have been opened or closed for what a backend cannot forget.
	Replaced uint64

	facts    Facts
	primary  string
	distance int // the primary's trips
	classes  []*Class
	quotas   []*quota
	backends []*Backend // all that count against the share
	census   [Gone]int  // of those, by state
	hungry   []*Line    // those that have a queue, or have had one in this turn
	window   window
	absence  absence

	servers          map[string]*server
	measureCheckedAt time.Duration

	reserving      reserving
	replaced       allowance
	pickyCount     uint64
	reconsideredAt time.Duration
	inquiredAt     time.Duration
	spare          spare

	waitersSoughtAt, waitersSeenUntil time.Duration

	sampled float64 // for how many times loadOver the loads have been

	step, cursor int  // in this turn: of steps, and of hungry
	backlog      bool // queues may hold what an outage has left behind

	resumedAt     time.Duration // when the primary last began to serve
	watchedAt     time.Duration
	plannedAt     time.Duration
	quickAt       time.Duration // when a shape that is not slow was last served
	withinShareAt time.Duration // when there were last no more backends than the share
}

// Begin starts a turn.
func (s *Scheduler) Begin(f Facts) {
	s.takeTurns()
	s.absence.turn(f.Now)
	due := f.Now-s.plannedAt >= brief || f.Share != s.facts.Share
	if s.facts, s.step, s.cursor = f, 0, 0; due {
		s.backlog = s.backlog && (!f.Serving || f.Now-s.resumedAt < backlogFor)
		for _, c := range s.classes {
			if f.Serving {
				c.Primary.normal.throughput.sample(f.Now - s.watchedAt)
			}
		}
		s.watchedAt = f.Now
		s.plan()
		s.planReserves()
		s.reconsider()
		for _, l := range s.hungry {
			l.normal.setLimit(f.Now, f.QueueTimeout)
			l.passed.setLimit(f.Now, f.QueueTimeout)
		}
	}
}

// steps is a turn, each for every line that has a queue. Backends move before they are granted, or a busy line would never give one up.
var steps = [...]func(*Scheduler, *Line) Decision{
	(*Scheduler).refuse, (*Scheduler).move, (*Scheduler).grantPicky, (*Scheduler).replace, (*Scheduler).grant, (*Scheduler).openSpare,
}

// Next returns the next decision of the turn, or nil at its end. Events may come between calls.
func (s *Scheduler) Next() Decision {
	if d := s.shrink(); d != nil {
		return d
	}
	for ; s.step < len(steps) && s.facts.Serving; s.step, s.cursor = s.step+1, 0 {
		for ; s.cursor < len(s.hungry); s.cursor++ {
			if d := steps[s.step](s, s.hungry[s.cursor]); d != nil {
				return d
			}
		}
	}
	if d := s.inquire(); d != nil {
		return d
	}
	if d := s.fillReserve(); d != nil {
		return d
	}
	if d := s.dial(); d != nil {
		return d
	}
	if d := s.findWaiters(); d != nil {
		return d
	}
	if d := s.measure(); d != nil {
		return d
	}
	s.hungry = slices.DeleteFunc(s.hungry, func(l *Line) bool {
		l.listed = l.Waiting()+l.expected > 0
		l.stuck = s.facts.Serving && l.isPrimary() && l.Waiting() > 0 && l.opening == 0 && !s.willRedial(l.class.Node(s.primary))
		return !l.listed
	})
	return nil
}

func (s *Scheduler) willRedial(n *Node) bool {
	return s.facts.Now < n.restUntil && !n.barred && len(s.backends) < s.facts.Share
}

// Hungry reports whether anybody is left waiting after a turn.
func (s *Scheduler) Hungry() bool { return len(s.hungry) > 0 }

// Short reports whether there is another use for a backend, here or in another proxy.
func (s *Scheduler) Short() bool { return s.Hungry() || s.overShare() }

// NewEpoch names the primary.
func (s *Scheduler) NewEpoch(primary string) {
	s.primary, s.backlog, s.window = primary, s.resumedAt != 0, window{}
	s.distance = s.server(primary).trips
	for _, c := range s.classes {
		c.successor = nil
		s.passLimit(c, primary)
		c.Node(primary).restUntil, c.Primary.expected, c.Primary.extraLogins = 0, 0, 0
	}
}

// Expect says that a request will come for the new primary once that serves. Backends are opened for it meanwhile.
func (s *Scheduler) Expect(c *Class) {
	c.Primary.expected++
	s.list(&c.Primary)
}

// Resume says that the primary serves, after a time in which it did not.
func (s *Scheduler) Resume(now time.Duration) {
	s.resumedAt = now
	for _, l := range s.hungry {
		l.movedAt, l.expected = now, 0
	}
}

// Most is as much of a share as one kind of work may hold for long.
func Most(share int) int { return max(1, share*3/4) }

// eighth is the part of the share that is worth keeping apart. A share of less than eight has none to spare.
func (s *Scheduler) eighth() int { return s.facts.Share / 8 }
