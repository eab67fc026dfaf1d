package pool

import "time"

// absence is the time for which the proxy has not been watching its backends, since it was at other work or had no core.
// A request leaves at the end of a turn. Its answer is most often too late for the next, and is read in the one after.
type absence struct {
	due  time.Duration // when the next turn would begin, if the proxy had nothing to do; zero if that is not known
	last time.Duration // how late the last one began
}

// Sleep ends a turn, and says how soon the next will begin if the proxy has time.
func (s *Scheduler) Sleep(most time.Duration) { s.absence.due = s.facts.Now + max(0, most) }

func (a *absence) turn(now time.Duration) { a.last = a.late(now) }

func (a *absence) late(now time.Duration) time.Duration {
	if a.due == 0 {
		return 0
	}
	return max(0, now-a.due)
}

// delay is how much of an exchange that ends now may have been the proxy's doing.
func (a *absence) delay(now time.Duration) time.Duration { return a.last + a.late(now) }
