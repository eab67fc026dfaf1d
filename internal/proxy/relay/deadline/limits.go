// Package deadline decides how long a request may wait: for a primary, for a backend, for a verdict and for the quorum.
//
// A request can hold several transactions and pass through several queues, and the limits are on all its waits together.
// A Clock counts them, and a Client has what one request passes on to the next. The relay puts these and the facts of the
// moment in a Request, asks that, and acts on the answer. Times are readings of one monotonic clock.
package deadline

import "time"

// Limits is what the settings allow at one moment.
type Limits struct {
	Hold, Queue time.Duration // the longest waits for a primary and for a backend
	Absence     time.Duration // how late a check may be: see Starvation and Rota
}

// LongWait is one that has used a good part of a request's time.
func (l Limits) LongWait() time.Duration { return l.Hold / 10 }

// HoldLimit is when a request that has no primary is refused.
func (l Limits) HoldLimit() time.Duration { return l.JustShortOf(l.Hold) }

// JustShortOf is when a refusal is sent, so that it arrives within the limit.
func (l Limits) JustShortOf(limit time.Duration) time.Duration {
	return limit - limit/20 - min(l.Absence, limit/5)
}

// Step is by how much a checkpoint may be behind with a request's waits.
func (l Limits) Step() time.Duration { return l.Hold / 40 }

// Starvation is the last two times for which the proxy did not run. One alone may be a freeze, which says nothing of the next.
type Starvation struct {
	gaps [2]time.Duration
	at   time.Duration // when the latter ended
}

// Note takes the time between two sweeps, which should be about every.
func (s *Starvation) Note(gap, every, now time.Duration) {
	if gap < 20*every {
		return
	}
	if now-gap-s.at > gap {
		s.gaps[1] = 0
	}
	s.gaps, s.at = [2]time.Duration{s.gaps[1], gap}, now
}

// Expected returns how long it may be until the proxy next runs.
func (s *Starvation) Expected(now time.Duration) time.Duration {
	if gap := min(s.gaps[0], s.gaps[1]); now-s.at < gap {
		return gap
	}
	return 0
}
