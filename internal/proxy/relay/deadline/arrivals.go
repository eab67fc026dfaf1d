package deadline

import (
	"cmp"
	"slices"
	"time"
)

// arrivals is when a client's input came. A request that is behind another of
// its client's waits for the same primary, and its limit runs meanwhile.
type arrivals struct {
	latest  batch
	earlier []batch // oldest first

	request time.Duration // the value of began
	behind  time.Duration // the outage that it had behind it then
	since   time.Duration // and has waited for since
	until   time.Duration // when a request last had no primary
}

// batch is input that came at about one time.
type batch struct {
	at   time.Duration
	size int
}

// NoteArrival comes before input is taken in, behind so many bytes that are still unread.
func (q Request) NoteArrival(size, unread int) {
	a, at := &q.Clock.arrivals, cmp.Or(q.Client.heldAt, q.Now)
	if unread == 0 {
		a.latest, a.earlier = batch{at: at}, nil
	} else if at-a.latest.at >= q.Step() {
		a.earlier = slices.DeleteFunc(append(a.earlier, a.latest), func(b batch) bool { return q.Now-b.at > q.Hold })
		a.latest = batch{at: at}
	}
	a.latest.size += size
}

// of returns when the first of the last so many bytes came, or longAgo if that was before any that it knows of.
func (a *arrivals) of(unread int) time.Duration {
	if unread -= a.latest.size; unread <= 0 {
		return a.latest.at
	}
	for _, b := range slices.Backward(a.earlier) {
		if unread -= b.size; unread <= 0 {
			return b.at
		}
	}
	return longAgo
}

// longAgo is before the outage that any session can have inherited.
const longAgo = -24 * time.Hour

// outage is how long the client's requests have been without a primary. A short break does not end that.
func (q Request) outage() time.Duration {
	a := &q.Clock.arrivals
	if q.Now-a.until >= 3*q.LongWait() {
		return 0
	}
	return a.behind + a.since
}

// AfterOutage reports whether there is any such time.
func (q Request) AfterOutage() bool { return q.outage() > 0 }

// LengthenOutage adds time that turns out to have been part of the outage.
func (c *Clock) LengthenOutage(by time.Duration) { c.arrivals.since += by }

// Begin starts the clock of the request that the session has come to, with so many bytes of input unread.
func (q Request) Begin(unread int) {
	c, a := q.Clock, &q.Clock.arrivals
	c.began, c.due = q.Now, 0 // a recovery that no request waited for may have left its deadline
	came, outage := a.of(unread), q.outage()
	if a.request, a.behind, a.since = c.began, max(0, min(outage, q.ReadyAt-came)), 0; q.serving() {
		return
	}
	a.until = q.Now
	if a.behind = max(a.behind, q.ReadyAt-max(came, q.Frontier.KeptUp())); a.behind > 0 {
		c.due = q.Now + max(0, q.HoldLimit()-a.behind)
	}
}

// waitedBehind is what the present request has waited for a primary before its turn came.
func (c *Clock) waitedBehind() time.Duration {
	if a := &c.arrivals; a.request == c.began {
		return a.behind
	}
	return 0
}
