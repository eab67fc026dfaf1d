package relay

import (
	"slices"
	"time"

	"holdfast/internal/control"
)

// The lanes of a pool's queue.
const (
	replayLane = iota // served first
	normalLane
	slowLane // shapes that hold a backend for long; they may not take all
	laneCount
)

// recently is how long other traffic keeps room reserved for it.
const recently = 5 * time.Second

// pool is the backends of one class on one node, and those who wait for them.
type pool struct {
	class *class
	node  string
	idle  []*Backend // the most recently used last
	lanes [laneCount]ring[waiter]
	flows [laneCount]flow

	count   int  // backends, but for those that are retiring
	opening int  // of those, not yet usable
	slow    int  // of those, held by slow shapes
	listed  bool // in Relay.hungry
	warm    bool // it should have a backend, though nobody waits for it
	yield   bool // the next backend to come free is given up for another pool
	pace    pace
	retryAt time.Duration
	probeAt time.Duration // before then, its backends are sent no probe
	queued  time.Duration // since when its queue has not been empty
	served  time.Duration // when it last handed out a backend
	delay   time.Duration // how long sessions have lately waited in it
	typical time.Duration // how long a short read takes
}

// pools is the relay's share of the connection budget, and how it is used.
type pools struct {
	backends    []*Backend // all that count against the share
	unconfirmed []*Backend
	carried     []*Backend   // from the last epoch, until their nodes have a place in this one
	diverted    ring[waiter] // reads that wait for the primary, and could use a replica
	hungry      []*pool
	stacks      []*Backend // that have had several users
	lingering   []lingering

	retiringCount int
	busyCount     int
	slowCount     int // backends that slow shapes hold
	pinned        int
	fastAt        time.Duration // when work outside the slow lane was last served
	lastClass     *class        // the latest to be served
	otherClassAt  time.Duration // when a different one was; zero if none has been
	primaryDelay  time.Duration // the delay of the primary's pool that was last served
	withinShareAt time.Duration // when a sweep last found no more backends than the share
	writesAwait   control.LSN   // to be safe, before more of them start; zero if they may
	writesResumed time.Duration // when they last could again
	nextShift     time.Duration
	nextSteal     time.Duration
	usage         usage
	window        writeWindow
}

// lingering is a client connection that has been sent its last message.
type lingering struct {
	link  Link
	since time.Duration
}

// waiting returns the number of sessions in the queue, give or take those that
// have left it from the middle.
func (p *pool) waiting() int {
	n := 0
	for i := range p.lanes {
		lane := &p.lanes[i]
		for lane.len() > 0 && !lane.front().valid() {
			lane.pop()
		}
		n += lane.len()
	}
	return n
}

// next returns the lane whose head should be served, or nil.
func (r *Relay) next(p *pool) *ring[waiter] {
	if p.waiting() == 0 {
		return nil
	}
	urgent, normal, slow := &p.lanes[replayLane], &p.lanes[normalLane], &p.lanes[slowLane]
	slowMayRun := slow.len() > 0 && (r.now-r.fastAt > recently || !slow.front().s.w.hasSlowShape() || r.roomForSlow())
	if slowMayRun && normal.len() > 0 && len(p.idle) <= 1 {
		slowMayRun = !r.mustLeaveOne(p, slow.front().s) || r.mustLeaveOne(p, normal.front().s)
	}
	switch {
	case urgent.len() > 0:
		return urgent
	case slowMayRun && (normal.len() == 0 || slow.front().s.w.place < normal.front().s.w.place):
		return slow
	case normal.len() > 0:
		return normal
	}
	return nil
}

// reserve is the part of a share that no one kind of work may take.
func reserve(share int) int { return (share + 3) / 4 }

// nearlyAll is as much of a share as one user or database may have beside others.
func nearlyAll(share int) int { return max(1, share-reserve(share)/2) }

// stillFor returns how long the pool has served nobody who waits. It is zero
// while a login or a new primary may yet do so.
func (r *Relay) stillFor(p *pool) time.Duration {
	if p.waiting() == 0 || p.opening > 0 || !r.serving() {
		return 0
	}
	oldest := r.now
	for i := range p.lanes {
		if lane := &p.lanes[i]; lane.len() > 0 {
			oldest = min(oldest, lane.front().s.w.since)
		}
	}
	return r.now - max(oldest, p.served, r.servingSince)
}

// mayPin reports whether the session may tie up its backend.
func (s *Session) mayPin() bool {
	r := s.r
	return s.pin != "" || s.w.flags&pinning != 0 || r.pinned < max(1, r.view.Share-reserve(r.view.Share))
}

// enqueue has the session wait for one of the pool's backends.
func (s *Session) enqueue(p *pool) {
	r, w := s.r, s.w
	lane := normalLane
	switch {
	case w.recovered:
		lane = replayLane
	case w.hasSlowShape():
		lane = slowLane
	}
	if !w.recovered && r.overloaded(p, lane) {
		s.fail(errNoBackend)
		return
	}
	if p.waiting() == 0 {
		p.queued = r.now
	}
	s.queueUp(p, lane)
	r.list(p)
}

func (r *Relay) list(p *pool) {
	if !p.listed {
		p.listed = true
		r.hungry = append(r.hungry, p)
	}
}

// dispatch hands idle backends to waiting sessions, and gets more for the rest.
func (r *Relay) dispatch() {
	if !r.serving() {
		return
	}
	for i := 0; i < len(r.hungry); i++ { // serving one pool can list another
		r.serve(r.hungry[i])
	}
	r.hungry = slices.DeleteFunc(r.hungry, func(p *pool) bool {
		p.listed = p.waiting() > 0 || p.warm
		return !p.listed
	})
	r.grow()
}

func (r *Relay) serve(p *pool) {
	for len(p.idle) > 0 {
		s := r.takeNext(p, alone)
		if s == nil {
			return
		}
		b := p.pick(s)
		if b.private && b.lastUser != s {
			b.retire()
			*p.lanes[replayLane].push() = waiter{s, s.serial} // its turn has come
			continue
		}
		b.enter(busy)
		if b.progress = r.now; s.windowed() {
			r.window.running = append(r.window.running, b)
		}
		if s.mayStackWrite() {
			r.attachWrites(s, b)
			continue
		}
		r.attach(s, b)
		// Short reads that are waiting anyway go out in one write and come back in few.
		for len(b.users) < r.cfg.StackDepth && s.backend == b && s.w.stackable() && s.w.drain && !s.w.open && b.cancels == 0 && !b.private && p.gatherFor(b) {
			next := r.takeNext(p, behindReads)
			if next == nil {
				break
			}
			if len(b.users) == 1 && !slices.Contains(r.stacks, b) {
				r.stacks = append(r.stacks, b)
			}
			s.w.shared, next.w.shared, s = true, true, next
			r.counters.Stacked++
			r.attach(s, b)
		}
		if b.replica {
			b.endStack(s)
		}
	}
}

// seat is a kind of place on a backend.
type seat uint8

const (
	alone seat = iota
	behindReads
	behindCommit
	behindWrites
)

// suits reports whether the session may take such a place in the pool.
func (r *Relay) suits(p *pool, s *Session, at seat) bool {
	switch at {
	case behindReads:
		return s.w.stackable()
	case behindWrites:
		return s.mayStackWrite() && r.suits(p, s, behindCommit)
	case behindCommit:
		return !s.w.read && !s.w.recovered && (len(p.idle) > 0 || !r.mustLeaveOne(p, s))
	}
	return (len(p.idle) > 1 || !r.mustLeaveOne(p, s)) && !r.awaitsWindow(s)
}

// takeNext takes the session whose turn it is out of the queue, if the place suits it.
func (r *Relay) takeNext(p *pool, at seat) *Session {
	for {
		lane := r.next(p)
		if lane == nil || !r.suits(p, lane.front().s, at) || r.awaitsLog(p, lane.front().s) {
			return nil
		}
		s := lane.pop().s
		if !s.fits(p) {
			s.wake()
			continue
		}
		if lane == &p.lanes[slowLane] {
			p.flows[slowLane].served++
		} else {
			p.flows[normalLane].served++
		}
		if p.served = r.now; !s.w.countsAsSlow() {
			r.fastAt = r.now
		}
		if p.class != r.lastClass {
			if r.lastClass != nil {
				r.otherClassAt = r.now
			}
			r.lastClass = p.class
		}
		r.counters.Waited += r.now - s.w.since
		if p.delay += (r.now - s.w.since - p.delay) / 8; p.node == r.view.Primary {
			r.primaryDelay = p.delay
		}
		return s
	}
}

// pick chooses the idle backend that is nearest to the session's state. The
// one that it used last needs no change at all, if nobody has had it since.
func (p *pool) pick(s *Session) *Backend {
	const lookBack = 8
	if b := p.pickInGroup(s); b != nil {
		return b
	}
	for i := len(p.idle) - 1; i >= max(0, len(p.idle)-lookBack) && (s.settings.Len() > 0 || s.migrating); i-- {
		if p.idle[i].lastUser == s {
			return p.idle[i]
		}
	}
	return p.idle[len(p.idle)-1]
}

func (r *Relay) attach(s *Session, b *Backend) {
	b.users, b.lastUser = append(b.users, s), s
	s.backend, s.w.replica = b, b.replica
	b.setHolder(s)
	b.markStart(s)
	if b.replica {
		s.startProof(b)
	}
	s.wake()
}

// release gives the session's backend back.
func (s *Session) release() {
	b := s.backend
	if b == nil {
		return
	}
	s.leaveLane()
	b.freedAt, b.pool.pace.freedAt = s.r.now, s.r.now
	i := slices.Index(b.users, s)
	s.backend, b.users = nil, slices.Delete(b.users, i, i+1)
	b.resume()
	b.offer()
}
