package relay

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

// noteArrival comes before the input is taken in.
func (s *Session) noteArrival(size int) {
	r, a := s.r, &s.w.arrivals
	at := cmp.Or(s.heldAt, r.now)
	if len(s.w.unread()) == 0 {
		a.latest, a.earlier = batch{at: at}, nil
	} else if at-a.latest.at >= r.waitStep() {
		a.earlier = slices.DeleteFunc(append(a.earlier, a.latest), func(b batch) bool { return r.now-b.at > r.cfg.Hold })
		a.latest = batch{at: at}
	}
	a.latest.size += size
}

// noteHeld follows each decision whether to read on. In an outage, what the socket has held counts from when the reading stopped.
func (s *Session) noteHeld(stopped bool) {
	if stopped {
		s.heldAt = cmp.Or(s.heldAt, s.r.now)
	} else if s.heldAt != 0 {
		if link, tells := s.client.Link().(interface{ Unread() bool }); s.r.serving() || !tells || !link.Unread() {
			s.heldAt = 0
		}
	}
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
func (a *arrivals) outage(r *Relay) time.Duration {
	if r.now-a.until >= 3*r.longWait() {
		return 0
	}
	return a.behind + a.since
}

// lengthen adds time that turns out to have been part of the outage.
func (a *arrivals) lengthen(by time.Duration) { a.since += by }

// beginRequest starts the clock of the request that the session has come to.
func (s *Session) beginRequest() {
	r, w := s.r, s.w
	w.began, w.due = r.now, 0 // a recovery that no request waited for may have left its deadline
	a := &w.arrivals
	came, outage := a.of(len(w.unread())), a.outage(r)
	if a.request, a.behind, a.since = w.began, max(0, min(outage, s.readyAt-came)), 0; r.serving() {
		return
	}
	a.until = r.now
	if a.behind = max(a.behind, s.readyAt-max(came, r.frontier.KeptUp())); a.behind > 0 {
		w.due = r.now + max(0, r.holdLimit()-a.behind)
	}
}

// waitedBehind is what the present request has waited for a primary before its turn came.
func (s *Session) waitedBehind() time.Duration {
	if a := &s.w.arrivals; a.request == s.w.began {
		return a.behind
	}
	return 0
}
