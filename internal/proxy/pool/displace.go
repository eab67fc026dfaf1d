package pool

import (
	"cmp"
	"slices"
	"time"
)

// A statement keeps its backend while it waits for a lock, and nothing shows beforehand which one will.
// So when others get no backend, the node's agent is asked who waits, and the youngest of those go back to the queue.

const (
	// starvedAfter is how long a queue may stand still, or the proxy be over its share, before waiters make way.
	starvedAfter = 2 * Stall
	// restsFor is how long one that has made way leaves the last backend idle. A request that has been passed is as patient.
	restsFor = time.Second
	// triesFor is how long one that runs again keeps the next in the queue, so that others get most of the backends that are freed.
	triesFor = 3 * starvedAfter
	// mostDisplaced is how many make way at once. Each cancel costs the agent a login.
	mostDisplaced = 8
)

// FindWaiters asks who waits for a lock on a node. It is answered with Displace.
type FindWaiters struct {
	Node     string
	Backends []*Backend // those there that stand still
}

// findWaiters asks about a node that is due, if anybody is starved.
func (s *Scheduler) findWaiters() Decision {
	now := s.facts.Now
	if now-s.waitersSoughtAt < brief || !s.facts.Serving {
		return nil
	}
	if s.overdue() > 0 || slices.ContainsFunc(s.hungry, func(l *Line) bool { return s.starved(l) > 0 }) {
		var stuck []*Backend
		for _, b := range s.backends {
			if at := b.Node.server; b.State == Busy && now-b.Progress >= starvedAfter && now >= at.findWaitersAt && (stuck == nil || at == stuck[0].Node.server) {
				stuck = append(stuck, b)
			}
		}
		q := FindWaiters{s.primary, stuck} // other proxies' waiters may have the budget
		if stuck != nil {
			q.Node = stuck[0].Node.Name
		}
		if at := s.server(q.Node); now >= at.findWaitersAt {
			at.findWaitersAt = now + recently
			return q
		}
	}
	s.waitersSoughtAt = now
	return nil
}

// Displace takes how many wait there, and those of the backends whose requests could start over. It returns the ones that are to, which
// then come back as Displaced. At most half go at once, so the oldest keep their places at their locks.
func (s *Scheduler) Displace(q FindWaiters, waiting int, able []*Backend, now time.Duration) (chosen []*Backend) {
	if s.server(q.Node).findWaitersAt = now + starvedAfter; waiting > 0 {
		s.waitersSeenUntil = now + restsFor
	}
	slices.SortStableFunc(able, func(a, b *Backend) int { return cmp.Compare(b.Progress, a.Progress) })
	most := min((len(able)+1)/2, mostDisplaced)
	take := func(n int, leaves bool, may func(*Backend) bool) (lacking int) {
		for _, b := range able {
			if n > 0 && len(chosen) < most && may(b) && !slices.Contains(chosen, b) {
				chosen, b.leaving, n = append(chosen, b), leaves, n-1
				b.trying, b.Line.tries = false, 0
			}
		}
		return n
	}
	take(s.overdue(), false, func(*Backend) bool { return true })
	for _, l := range s.hungry {
		lacking := take(s.starved(l), false, func(b *Backend) bool { return b.Line == l })
		if lacking > 0 && !s.overQuota(l.First()) {
			take(min(lacking, max(l.deficit(), 1-l.open, l.urgent.len())), true, func(b *Backend) bool { return b.Line != l })
		}
	}
	return chosen
}

// WaitsForLocks reports whether backends of any proxy have just been found to, while others were starved.
func (s *Scheduler) WaitsForLocks() bool { return s.facts.Now < s.waitersSeenUntil }

// overdue returns how many backends the proxy should have given up by now.
func (s *Scheduler) overdue() int {
	if s.facts.Now-s.withinShareAt < starvedAfter {
		return 0
	}
	return max(0, s.excess())
}

// starved returns how many of the line's requests get no backend, although the server could run them.
// Those that have been displaced take turns, one a second, since most of them would only wait again.
func (s *Scheduler) starved(l *Line) (n int) {
	now := s.facts.Now
	for _, q := range l.queues() {
		switch r := q.first(); {
		case r == nil || r.StillFor(now) < starvedAfter || s.awaitsLog(r) || s.roomFor(r) == 0:
		case q == &l.passed && now-r.queuedAt < restsFor:
		case q != &l.displaced:
			n += q.len()
		case r.StillFor(now) >= restsFor:
			n++
		}
	}
	return n
}

// triesAgain reports whether a request that has made way goes ahead of the next, which may be nil.
// While others wait for locks, so may it again. Then they go one at a time, and two more for each that gets through.
func (s *Scheduler) triesAgain(r, next *Request, last bool) bool {
	rests := last && s.facts.Now-r.queuedAt < restsFor
	return (next == nil || next.Place > r.Place && (!s.WaitsForLocks() || r.Line.tries > 0 || s.facts.Now >= r.Line.nextTryAt)) && !rests && !s.hoards(r, last)
}

// closeLeaving closes a backend whose waiter has made way for another line.
func (s *Scheduler) closeLeaving() Decision {
	if !s.WaitsForLocks() {
		return nil
	}
	return s.closeOldest(func(b *Backend) bool { return b.leaving })
}
