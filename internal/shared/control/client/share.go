package client

import (
	"slices"
	"time"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
)

// share is a proxy's side of the budget: what it was granted, and what it may
// hold given that its event loop hears of each grant a little later.
type share struct {
	claim int           // the latest grant; it outlasts its epoch
	seq   uint64        // of that grant, if it is of this epoch
	until time.Duration // when it lapses, on the client's clock
	// highest is the greatest share that the proxy may still be acting on.
	highest int
	// drain is the keeper's number for the present drain, and drainGrant the view that began it.
	drain, drainGrant uint64

	habit commitmode.Habit

	usage           control.Usage
	peak            int    // of usage.Wanted since the last report to the keeper
	backendsVersion uint64 // counts the changes of usage.Backends
}

func (s *share) granted(u *control.Update) {
	s.claim, s.seq, s.until, s.habit = u.Share, u.Seq, u.Echo+control.ShareLease, u.Habit
}

func (s *share) current(now time.Duration) int {
	if now >= s.until {
		return 0
	}
	return s.claim
}

// shown notes a view that is about to reach the proxy.
func (s *share) shown(v control.View, newDrain bool) {
	s.highest = max(s.highest, v.Share)
	if newDrain {
		s.drainGrant = v.Grant
	}
}

func (s *share) used(u control.Usage, v control.View) {
	if slices.Equal(u.Backends, s.usage.Backends) {
		u.Backends = s.usage.Backends
	} else {
		u.Backends = slices.Clone(u.Backends)
		s.backendsVersion++
	}
	s.usage, s.peak = u, max(s.peak, u.Wanted)
	if u.Grant == v.Grant {
		s.highest = v.Share
	}
}

// report says what an agent should hear, less the clock and the backends.
func (s *share) report(v control.View, toKeeper bool) control.Report {
	u := s.usage
	r := control.Report{Epoch: v.Epoch, Claim: s.claim, Bound: max(s.highest, u.Held), Habit: s.habit, Locks: u.Locks}
	if toKeeper {
		r.Seq, r.Held, r.Wanted, r.Peak, r.Busy = s.seq, u.Held, u.Wanted, s.peak, u.Busy
		r.Traffic, r.Brief = u.Traffic, u.Brief
		if u.Drained == v.Epoch && u.Grant >= s.drainGrant {
			r.Drained = s.drain
		}
	}
	return r
}
