package control

import (
	"slices"
	"time"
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

	usage           Usage
	peak            int    // of usage.Wanted since the last report to the keeper
	backendsVersion uint64 // counts the changes of usage.Backends
}

func (s *share) granted(u *update) { s.claim, s.seq, s.until = u.Share, u.Seq, u.Echo+shareLease }

func (s *share) current(now time.Duration) int {
	if now >= s.until {
		return 0
	}
	return s.claim
}

// shown notes a view that is about to reach the proxy.
func (s *share) shown(v View, newDrain bool) {
	s.highest = max(s.highest, v.Share)
	if newDrain {
		s.drainGrant = v.Grant
	}
}

func (s *share) used(u Usage, v View) {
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
func (s *share) report(v View, toKeeper bool) report {
	u := s.usage
	r := report{Epoch: v.Epoch, Claim: s.claim, Bound: max(s.highest, u.Held)}
	if toKeeper {
		r.Seq, r.Held, r.Wanted, r.Peak, r.Busy = s.seq, u.Held, u.Wanted, s.peak, u.Busy
		r.Traffic = u.Traffic
		if u.Drained == v.Epoch && u.Grant >= s.drainGrant {
			r.Drained = s.drain
		}
	}
	return r
}
