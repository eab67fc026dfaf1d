package pool

import (
	"cmp"
	"slices"

	"holdfast/internal/shared/control"
)

const (
	// lookBack is how many idle backends a request chooses among.
	lookBack = 8
	// lookAhead is how far into a queue a stack looks for a statement that its backend has.
	lookAhead = 64
)

// grant gives an idle backend to the request whose turn it is.
func (s *Scheduler) grant(l *Line) Decision {
	if len(l.idle) == 0 {
		return nil
	}
	for _, r := range l.urgent.all() {
		if b := s.pick(r); b != nil {
			return s.start(r, b)
		}
	}
	last := len(l.idle) == 1
	if r := s.inTurn(l, last); r != nil && r.Picky { // it has been displaced, and now goes back among its like
		r.Cancel().Displaced, l.nextTryAt = false, s.facts.Now+starvedAfter
		s.Enqueue(r, s.facts.Now)
	} else if r != nil && !s.heldBack(r, last) && !s.overQuota(r) && !s.awaitsWindow(r) {
		if b := s.pick(r); b != nil {
			return s.start(r, b)
		}
	}
	return nil
}

// inTurn returns the request whose turn it is, of those that are not urgent, or nil. last says that it would leave no backend idle.
// It sets aside those at the front that must be passed, and so does all that calls it.
func (s *Scheduler) inTurn(l *Line, last bool) *Request {
	r := l.normal.first()
	for ; r != nil && s.hoards(r, last); r = l.normal.first() {
		l.passed.push(r.Cancel())
	}
	if older := l.passed.first(); older != nil && (r == nil || older.Place <= r.Place) && !s.hoards(older, last) {
		r = older
	}
	if again := l.displaced.first(); again != nil && s.triesAgain(again, r, last) {
		return again
	}
	return r
}

func (s *Scheduler) head(l *Line, last bool) *Request {
	return cmp.Or(l.urgent.first(), s.inTurn(l, last))
}

// heldBack reports whether a request must wait although it is next, and keep those behind it waiting.
func (s *Scheduler) heldBack(r *Request, last bool) bool {
	return last && s.guarded(r) || s.awaitsLog(r)
}

func (s *Scheduler) awaitsLog(r *Request) bool { return s.facts.LogLags && !r.reads() }

// pick returns the idle backend that suits the request best, or nil.
func (s *Scheduler) pick(r *Request) (best *Backend) {
	if b := r.Backend; b != nil && b.Line == r.Line && b.State == Idle && s.serves(b.Node.Name, r) && s.admits(b.Node, r) && r.Owner.Rate(b) >= 0 {
		return b
	}
	zoned := s.zoned(r.Line)
	if n := r.Line.class.successor; n != nil && s.crowded(n) {
		best = s.pickBut(r, n, zoned)
	}
	if best == nil {
		best = s.pickBut(r, nil, zoned)
	}
	if best == nil && zoned && !s.staysNear(r) {
		best = s.pickBut(r, nil, false)
	}
	return best
}

func (s *Scheduler) pickBut(r *Request, spared *Node, onlyNear bool) (best *Backend) {
	top, left := -1, lookBack
	for i := len(r.Line.idle) - 1; i >= 0 && left > 0 && top < Best; i-- {
		if b := r.Line.idle[i]; b.Node != spared && (!onlyNear || s.near(b.Node.Name)) && s.admits(b.Node, r) && s.serves(b.Node.Name, r) && !s.keptFrom(b, r) {
			if rating := r.Owner.Rate(b); rating > top {
				best, top = b, rating
			}
			if best != nil {
				left--
			}
		}
	}
	return best
}

// serves reports whether one of its line's nodes has caught up with the request, and is not too far away for it.
func (s *Scheduler) serves(node string, r *Request) bool {
	return r.Line.isPrimary() || slices.ContainsFunc(s.facts.Frontier.Replicas, func(replica control.Replica) bool {
		return replica.Replayed >= r.After && replica.Name == node
	}) && (s.near(node) || !s.staysNear(r))
}

func (s *Scheduler) start(r *Request, b *Backend) Decision {
	s.Enter(b, Busy, s.facts.Now)
	if b.Progress, b.Line.grantedAt = s.facts.Now, s.facts.Now; s.windowed(r) {
		s.window.running = append(s.window.running, b)
	}
	return Grant{s.seat(r, b)}
}

// seat takes a request out of its queue for a backend.
func (s *Scheduler) seat(r *Request, b *Backend) *Request {
	now := s.facts.Now
	if !r.Begun { // it has not come through the queue
		r.queue.throughput.count++
		r.queue.served++
	}
	if r.queue.movedAt = now; r.Line.isPrimary() {
		s.PrimaryDelay += (now - r.queuedAt - s.PrimaryDelay) / 8
	}
	if r.Backend, b.load = b, min(1, b.load+s.weight(r)); !r.Shape.slow() {
		s.quickAt = now
	}
	if b.lastShape, b.usedUp = r.Shape, r.usesUp(); r.Shape != nil {
		r.Shape.discards = max(0, r.Shape.discards-1)
	}
	if r.Displaced {
		b.trying, r.Line.tries, r.Line.nextTryAt = true, max(0, r.Line.tries-1), now+triesFor
	}
	b.Hold(r.Shape, now)
	s.countAgainstLimit(r, b)
	return r.Cancel()
}

// Vacancy is a place on a busy backend, behind what it has been sent.
type Vacancy uint8

const (
	BehindReads Vacancy = iota
	BehindWrites
	BehindCommit
)

// Behind grants such a place, or returns nil.
func (s *Scheduler) Behind(b *Backend, at Vacancy) *Request {
	if at == BehindCommit {
		b.Hold(nil, s.facts.Now) // it can no longer be slow, or wait for a lock
	}
	if r := s.candidate(b, at); r != nil {
		return s.seat(r, b)
	}
	return nil
}

// WillStack reports whether a write is waiting that would go behind the one just granted, and has no idle backend to go to.
func (s *Scheduler) WillStack(b *Backend) bool {
	return b.Line.Waiting()-b.Line.picky.len() > min(len(b.Line.idle), s.windowRoom()) && s.candidate(b, BehindWrites) != nil
}

func (s *Scheduler) candidate(b *Backend, at Vacancy) *Request {
	last := len(b.Line.idle) == 0
	switch r := s.head(b.Line, last); {
	case r == nil || r.Picky && r.Displaced || b == s.spare.backend || b.leaving || s.keptFrom(b, r) || b.Line.picky.len() > 0 && (s.kept(b) || at == BehindCommit && s.mayReplace(b.Node.Class, 0)):
	case at == BehindReads:
		return s.warmRead(r, b)
	case r.reads() || r.Urgent || s.heldBack(r, last):
	case at == BehindWrites && r.Kind == ShortWrite && r.Shape.Quick():
		return r
	case len(s.hungry) > 1 && s.overQuota(r):
	case at == BehindCommit && !s.overShare() && !slices.ContainsFunc(s.hungry, func(l *Line) bool { return l.lacks > 0 && s.mayTake(l, b, 0) }):
		return r // otherwise the backend must come free
	}
	return nil
}

// warmRead returns the first read from head on whose statement the backend has, or else the first. On a replica it also passes reads that need
// a backend to themselves, or a few of those would cut every stack short. Each stack begins with the oldest, so nobody is passed for long.
func (s *Scheduler) warmRead(head *Request, b *Backend) (found *Request) {
	for i, r := range head.queue.all() {
		stacks := r.Kind == ShortRead && r.Shape.Quick()
		if i == lookAhead || !stacks && b.Line.isPrimary() || !s.serves(b.Node.Name, r) || s.keptFrom(b, r) {
			break
		}
		if !stacks {
			continue
		}
		if found = cmp.Or(found, r); r.Owner.Warm(b) {
			return r
		}
	}
	return found
}
