package pool

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// A backend cannot forget some of what its sessions have done, so a request may need another, or leave one that nobody
// else can use. Each costs a login and a backend's plans. All such replacements draw on one allowance, and only the
// requests that cause them wait for it.

// How many backends may be replaced each second, and how many at once after a quiet time. A proxy gets twice a class's.
const (
	ReplaceRate  = 20
	ReplaceBurst = 100
)

// allowance is a token bucket, kept as the time at which it will be full.
type allowance struct{ fullAt time.Duration }

const refillTime = ReplaceBurst * time.Second / ReplaceRate

func (a *allowance) spend(now, cost time.Duration) { a.fullAt = max(a.fullAt, now) + cost }

// mayReplace reports whether the class and the proxy have more than a part of their allowances left.
func (s *Scheduler) mayReplace(c *Class, part float64) bool {
	return max(c.replaced.fullAt, s.replaced.fullAt)-s.facts.Now < time.Duration((1-part)*float64(refillTime))
}

func (s *Scheduler) spendReplacement(c *Class) {
	c.replaced.spend(s.facts.Now, time.Second/ReplaceRate)
	s.replaced.spend(s.facts.Now, time.Second/ReplaceRate/2)
	s.Replaced++
}

// CanSpare reports whether a replacement that is not needed, but would help, keeps nobody waiting.
func (s *Scheduler) CanSpare(c *Class) bool { return s.mayReplace(c, 0.5) }

// Discard says that a backend is about to be closed for what its last request has left on it.
func (s *Scheduler) Discard(b *Backend) {
	if h := b.lastShape; h != nil {
		h.discards = min(h.discards+discardWeight, 8*discardWeight)
	}
	if c := b.Node.Class; b.usedUp || s.mayReplace(c, 0) { // only those who will wait for a debt may run one up
		s.spendReplacement(c)
	}
}

// Shun says that a request has left a backend unused, for one that suits it. It reports whether so many have that
// the backend is worth replacing. It would otherwise be idle for ever, and each request would be given it first.
func (s *Scheduler) Shun(b *Backend) bool {
	const inARow, lasting = 32, 5 * Stall
	if b.shunned++; b.shunned < inARow || s.facts.Now-max(b.servedAt, b.openedAt) < lasting || !s.CanSpare(b.Node.Class) {
		return false
	}
	b.lastShape = nil // which is not to blame
	return true
}

// discardWeight is how many requests that leave their backend fit make up for one that does not.
const discardWeight = 16

// usesUp reports whether the request is likely to leave a backend that must be closed.
func (r *Request) usesUp() bool {
	return r.UsesUp || r.Shape != nil && r.Shape.discards >= 2*discardWeight
}

// awaitsAllowance reports whether the request is likely to use up a backend, and may not yet.
func (s *Scheduler) awaitsAllowance(r *Request) bool {
	return r.usesUp() && !s.mayReplace(r.Line.class, 0) && (r.Backend == nil || r.Backend.State != Idle)
}

// Keep holds a backend back for a while from the requests that would spoil it, unless a quarter of its line is held so.
func (s *Scheduler) Keep(b *Backend) {
	if s.kept(b) || s.roomToKeep(b.Line) > 0 {
		b.keptUntil = s.facts.Now + recently
	}
}

func (s *Scheduler) kept(b *Backend) bool { return s.facts.Now < b.keptUntil && b.State < Closing }

func (s *Scheduler) roomToKeep(l *Line) int {
	n := 0
	for _, b := range s.backends {
		if b.Line == l && s.kept(b) {
			n++
		}
	}
	return max(1, l.open/4) - n
}

// keptFrom reports whether the request must leave the backend to others. It need not once its queue stands still, and no login is about to end that.
func (s *Scheduler) keptFrom(b *Backend, r *Request) bool {
	if !s.kept(b) || r.Urgent {
		return false
	}
	still := s.facts.Now - max(r.queue.movedAt, r.queuedAt)
	return (still < brief || still < Stall && r.Line.opening > 0) && r.Owner.Spoils(b)
}

// grantPicky gives an idle backend to the oldest picky request that it suits. Kept ones go first, so that few need to be.
func (s *Scheduler) grantPicky(l *Line) Decision {
	for _, kept := range [...]bool{true, false} {
		for i := len(l.idle) - 1; i >= 0 && l.picky.len() > 0 && l.urgent.len() == 0 && s.quotaRoom(l.class) > 0; i-- {
			if b := l.idle[i]; s.kept(b) == kept {
				if r := s.firstSuited(b); r != nil {
					s.Keep(b)
					return s.start(r, b)
				}
			}
		}
	}
	return nil
}

// reconsider has each request asked again now and then, since one may stop being picky, as when no login succeeds.
func (s *Scheduler) reconsider() {
	if s.facts.Now-s.reconsideredAt >= 4*Stall {
		s.reconsideredAt = s.facts.Now
		for _, b := range s.backends {
			b.unsuitedTo = 0
		}
	}
}

// firstSuited asks each request about the backend only once, since a backend that does not suit is seldom going to.
func (s *Scheduler) firstSuited(b *Backend) *Request {
	all := b.Line.picky.all()
	for _, r := range all[sort.Search(len(all), func(i int) bool { return all[i].number > b.unsuitedTo }):] {
		if r.Owner.Rate(b) < 0 {
			b.unsuitedTo = r.number
		} else if s.serves(b.Node.Name, r) {
			return r
		} else {
			break
		}
	}
	return nil
}

// replace opens a backend for the picky requests that are left waiting, or closes one to make room for that.
func (s *Scheduler) replace(l *Line) Decision {
	r, full := l.picky.first(), len(s.backends) >= s.facts.Share
	if r == nil {
		l.roomMade = false
		return nil
	}
	to := s.toDial(l)
	switch {
	case to == nil || s.overQuota(r) || l.opening >= l.picky.len() || full && s.census[Closing] > 0:
		return nil
	case l.roomMade && !full:
		l.roomMade = false
		return Dial{to}
	case !s.mayReplace(l.class, 0) || s.facts.Now-r.queuedAt < Stall && s.willBeSuited(r):
		return nil
	case !full:
		s.spendReplacement(l.class)
		return Dial{to}
	}
	d := s.makeRoom(l, r)
	if l.roomMade = d != nil; l.roomMade {
		s.spendReplacement(l.class)
	}
	return d
}

// willBeSuited reports whether a backend will do for the request once it is free, or has caught up.
func (s *Scheduler) willBeSuited(r *Request) bool {
	return slices.ContainsFunc(s.backends, func(b *Backend) bool {
		return b.Line == r.Line && (b.State == Idle || b.State == Busy && s.facts.Now-b.Progress < brief) && r.Owner.Rate(b) >= 0
	})
}

// makeRoom closes an idle backend that does not suit the request. Once a quarter of the line is kept, it is one of
// those, so that the rest stay warm. Until then it is the youngest of the rest.
func (s *Scheduler) makeRoom(l *Line, r *Request) Decision {
	const patience = time.Second // for one that is kept and busy
	grows := s.roomToKeep(l) > l.opening || s.facts.Now-max(r.queuedAt, l.picky.movedAt) > patience
	var youngest, kept *Backend
	for _, b := range l.idle {
		switch {
		case r.Owner.Rate(b) >= 0:
		case s.kept(b):
			kept = cmp.Or(kept, b)
		case grows && (youngest == nil || b.openedAt > youngest.openedAt):
			youngest = b
		}
	}
	if b := cmp.Or(youngest, kept); b != nil {
		return Close{b}
	}
	return s.closeOldest(func(b *Backend) bool { return s.mayTake(l, b, s.facts.Now-b.Since) })
}
