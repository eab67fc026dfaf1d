package pool

import "time"

const (
	// forgottenAfter is how long a backend must idle before any queue may have its room.
	forgottenAfter = 2 * time.Second
	idleLimit      = 10 * time.Minute
)

func (s *Scheduler) overShare() bool { return s.excess() > 0 }

// shrink closes what is over the share, or has not been needed for a long time. For a moment
// it spares the lines that need theirs, since a backend of another may come free.
func (s *Scheduler) shrink() Decision {
	now := s.facts.Now
	if d := s.useSpare(); d != nil {
		return d
	}
	if d := s.closeLeaving(); d != nil {
		return d
	}
	if s.overShare() {
		if d := s.closeOldest(func(b *Backend) bool { return now-b.Since > forgottenAfter && !b.reserved() }); d != nil {
			return d
		}
		return s.closeOldest(func(b *Backend) bool {
			return b.State == Carried || float64(b.Line.open) > b.Line.target || now-s.withinShareAt > Stall/2
		})
	}
	if s.withinShareAt = now; s.plannedAt != now || s.step > 0 {
		return nil
	}
	return s.closeOldest(func(b *Backend) bool { return now-b.Since > idleLimit })
}

// closeOldest closes the backend that has been idle longest, of those that may be.
func (s *Scheduler) closeOldest(may func(*Backend) bool) Decision {
	var oldest *Backend
	for i := 0; i < len(s.backends) && s.census[Idle]+s.census[Carried] > 0; i++ {
		if b := s.backends[i]; (b.State == Idle || b.State == Carried) && (oldest == nil || b.Since < oldest.Since) && may(b) {
			oldest = b
		}
	}
	if oldest == nil {
		return nil
	}
	return Close{oldest}
}

// move makes room for a line that the last turn left short. The backend serves nobody between its closing and the next login.
func (s *Scheduler) move(l *Line) Decision {
	r, room := l.First(), s.facts.Share-len(s.backends)
	if l.lacks == 0 || r == nil || s.census[Closing] > 0 || room > 0 && (!s.zoned(l) || l.deficit() > 0 || room > s.claimed()) {
		return nil
	}
	to := s.toDial(l)
	d := s.closeOldest(func(b *Backend) bool {
		idled := s.facts.Now - b.Since
		switch {
		case to == nil:
			return false
		case b.Line == l && s.zoned(l) && !r.Urgent && s.near(b.Node.Name) != s.near(to.Name):
			return !b.reserved() && s.mayCrossZones(b, to, r)
		case room > 0: // though others claim it
			return false
		case b.Line != l:
			return s.mayTake(l, b, idled)
		case r.Urgent && l.opening < l.urgent.len() && r.Owner.Rate(b) < 0:
			return true
		}
		return !b.reserved() && (b.Node.open > to.open+1 || to.open == 0 && idled > forgottenAfter) // reads are spread over the replicas
	})
	if closing, is := d.(Close); is && closing.Line != l {
		l.takingUntil = s.facts.Now + forgottenAfter
	}
	return d
}

// mayTake reports whether a backend of another line is worth closing for one that is short.
func (s *Scheduler) mayTake(to *Line, b *Backend, idled time.Duration) bool {
	from, r := b.Line, to.First()
	left := float64(from.open - 1)
	switch kept := from.First(); {
	case from == to || r == nil:
		return false
	case to.isPrimary() && to.open == 0:
		return kept == nil || b.FreedAt != 0 // its work has no other way, so it waits only until the backend has had a turn
	case len(from.idle) == 1 && kept != nil && (from.passed.len()+from.displaced.len() > 0 || s.guarded(kept)):
		return false // it idles on purpose, for work that is not hoarding
	case idled > 2*Stall && s.mayBreakIn(to) && (from.class.successor == nil && s.facts.Now >= from.takingUntil || s.facts.Now-to.movedAt >= 5*Stall),
		idled > forgottenAfter && r.StillFor(s.facts.Now) >= 5*Stall,
		idled > forgottenAfter && !b.reserved() && left >= min(1, from.target) && s.facts.Now-r.queuedAt >= brief/2:
		return true // its line is not using it, and the other stands still or has more than a burst
	case from == &to.class.Replicas && s.facts.Now-from.askedAt < forgottenAfter:
		// More backends would not help a primary that is swamped, and reads should not feel its queue.
		if left < float64(s.facts.Share/16) || (s.backlog || s.window.swamped) && left < float64(s.facts.Share/2) {
			return false
		}
	}
	// No move can be undone by the next, and one for a small difference is rare, since targets waver.
	return to.deficit() > 0 && left >= from.target && (to.rising() || 4*to.deficit() > to.open || s.facts.Now-max(to.dialedAt, from.dialedAt) > forgottenAfter)
}

// mayBreakIn reports whether a line may have room that others are owed. Its open transactions
// may be waiting for those in its queue. But they may also be stuck, so it never gets everything.
func (s *Scheduler) mayBreakIn(l *Line) bool {
	return s.stalled(l) && l.open < s.facts.Share-s.eighth()
}
