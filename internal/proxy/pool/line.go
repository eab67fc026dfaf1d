package pool

import (
	"cmp"
	"time"

	"holdfast/internal/shared/control"
)

// Kind is what a request does with its backend.
type Kind uint8

const (
	Transaction Kind = iota // anything else
	Read
	ShortRead  // it may share a backend with others, if its shape is quick
	Write      // one statement and its commit
	ShortWrite // and it may share a backend likewise
)

// Owner is whoever has made a request. Its methods only answer.
type Owner interface {
	// Rate says how well a backend suits, up to Best. Below zero it will not do, which only an urgent or picky request may say.
	Rate(b *Backend) int
	// Warm reports whether a backend has the request's statement.
	Warm(b *Backend) bool
	// Spoils reports whether the request would make a backend unfit for those that it is kept for.
	Spoils(b *Backend) bool
	// IsTable tells the name of a table from that of a function or a type.
	IsTable(name string) bool
	// Altered reports whether an open transaction is known to be changing a table's definition.
	Altered(table string) bool
}

// Best ends the search for a backend.
const Best = 1 << 30

// Request is one wait for a backend. The caller owns its memory, and may not change it while it is queued.
type Request struct {
	Owner   Owner
	Line    *Line
	After   control.LSN   // what a replica must have replayed
	Place   time.Duration // since when its client is taken to have been waiting
	Shape   *Shape        // nil if it is not known
	Backend *Backend      // the one that it would like, if any, and then the one that it is granted
	Kind    Kind
	Urgent  bool // it is a replay, or has had its turn and lost its backend
	Begun   bool // it goes on with work that has had a turn, and is not refused for a queue's length
	UsesUp  bool // its text shows that it will leave its backend unfit for others
	Picky   bool // only some backends will do, and there may be none; not with Urgent

	Displaced bool // it has waited for a lock, and made way
	Rescues   bool // it may have the spare backend; only with Urgent

	queue    *queue // nil unless it waits
	queuedAt time.Duration
	number   uint64 // among the picky ones
}

func (r *Request) reads() bool { return r.Kind == Read || r.Kind == ShortRead }

// Line is a class's backends on the primary, or on all replicas, and the requests that wait for them.
type Line struct {
	class          *Class
	urgent, normal queue
	passed         queue // their shapes were hoarding when their turn came
	displaced      queue // they have waited for a lock, and made way
	picky          queue // in the order of their numbers
	roomMade       bool  // a backend has been closed for those
	expected       int   // requests that wait for a new primary to serve
	listed         bool  // in Scheduler.hungry
	stuck          bool
	tables         map[string]*table

	idle          []*Backend // the most recently used last
	open, opening int        // backends that are not closing, and of those the ones that are logging in
	lacks         int        // further ones that its queue could use, as of the last turn
	load, target  float64    // in backends
	usual         float64    // the load over a longer time

	askedAt time.Duration // when the latest request came
	movedAt time.Duration // when a backend was last given back, or the queue began
	typical time.Duration // how long a short read takes

	extraLogins int // allowed beyond the least
	dialedAt    time.Duration
	grantedAt   time.Duration
	tries       int // see triesAgain
	nextTryAt   time.Duration
	takingUntil time.Duration // it has lately been given another line's backend, and would soon take back any that it gave up
}

func (l *Line) isPrimary() bool { return l == &l.class.Primary }

func (l *Line) queues() [5]*queue {
	return [...]*queue{&l.urgent, &l.normal, &l.passed, &l.picky, &l.displaced}
}

// Waiting returns the number of requests.
func (l *Line) Waiting() int {
	return l.urgent.len() + l.normal.len() + l.passed.len() + l.picky.len() + l.displaced.len()
}

// Open returns the number of backends that are not closing.
func (l *Line) Open() int { return l.open }

// First returns a request that is at the front, or nil.
func (l *Line) First() *Request {
	return cmp.Or(l.urgent.first(), l.normal.first(), l.passed.first(), l.picky.first(), l.displaced.first())
}

// Stuck reports whether the last turn left a primary's queue waiting with no login under way, or about to be tried again.
func (l *Line) Stuck() bool { return l.stuck }

// StillFor returns how long no backend has come free for the queue. It is zero while a login may yet move it.
func (l *Line) StillFor(now time.Duration) time.Duration {
	if l.Waiting() == 0 || l.opening > 0 {
		return 0
	}
	return now - l.movedAt
}

// StillFor is that for the requests that it waits among. The line can move without them, on a last backend that is kept from their shape.
func (r *Request) StillFor(now time.Duration) time.Duration {
	if r.queue == nil || r.Line.opening > 0 {
		return 0
	}
	return now - max(r.queue.movedAt, r.queue.first().queuedAt)
}

// Enqueue has a request wait. It returns false if the queue is overloaded.
func (s *Scheduler) Enqueue(r *Request, now time.Duration) bool {
	l, q := r.Line, &r.Line.normal
	if r.Urgent {
		q = &l.urgent
	} else if r.Displaced {
		q, r.Place = &l.displaced, now
	} else if r.Picky {
		s.pickyCount++
		q, r.Place, r.number = &l.picky, now, s.pickyCount
	} else if !r.Begun && (q.over(+1) || (r.Shape.slow() || r.usesUp()) && l.passed.over(+1)) {
		return false
	}
	if l.Waiting() == 0 {
		l.movedAt, l.stuck = now, false
	}
	if now-l.askedAt > recently {
		s.plannedAt = min(s.plannedAt, now-brief) // it needs a target
	}
	r.queuedAt, l.askedAt = now, now
	q.push(r)
	s.list(l)
	return true
}

func (s *Scheduler) list(l *Line) {
	if !l.listed {
		l.listed, s.hungry = true, append(s.hungry, l)
	}
}

// refuse turns away those who would wait in vain: the oldest in an overloaded queue,
// and reads for which no replica that has caught up has a backend, or is getting one.
func (s *Scheduler) refuse(l *Line) Decision {
	f := &s.facts
	for _, q := range l.queues() {
		if r := q.oneTooMany(); r != nil {
			return Refuse{r.Cancel()}
		}
		switch r := q.first(); {
		case r == nil || l.isPrimary():
		case f.Now-r.queuedAt < s.ReplicaWait(f.ReplicaWait) && (l.target >= 1 || len(s.backends) < f.Share):
		case s.emptiest(l, r, func(n *Node) bool { return s.willServe(n) && (!r.Urgent && !r.Picky || f.Now >= n.restUntil) }) == nil:
			return SendBack{r.Cancel()}
		}
	}
	return nil
}

// ReplicaWait is how long a read may wait for a replica, given the least. The primary
// is no way out while its own queue is longer, and would only be loaded further.
func (s *Scheduler) ReplicaWait(least time.Duration) time.Duration {
	return max(least, min(s.PrimaryDelay, time.Second))
}

// Place returns the place of a request that began then, given the place and the end of its client's last.
// A client that had several to run during an outage could send only the first. At the back of the queue, each
// of the others would wait for the whole backlog again.
func (s *Scheduler) Place(began, lastPlace, lastEnd time.Duration) time.Duration {
	// After a long outage, a client has thousands of answers to take in at once.
	if s.backlog && began-lastEnd < max(3*brief, (lastEnd-lastPlace)/10) {
		return lastPlace
	}
	return began
}

// AfterTurn returns what a turn leaves of a place, so that a client that never pauses cannot keep the front.
func AfterTurn(place, now time.Duration) time.Duration { return place + (now-place)/5 }
