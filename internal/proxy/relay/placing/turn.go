package placing

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Turn is a request's turn at a backend, over all its transactions.
type Turn struct {
	servedFor time.Duration // when the request began that last got a backend
}

// Served says that the request has got one.
func (t *Turn) Served(c *deadline.Clock) { t.servedFor = c.Began() }

// GaveBack says that it has had to give that up unused, and so keeps its place.
func (t *Turn) GaveBack() { t.servedFor = 0 }

// Place is a session's place in the queues, which runs on from one request to the next.
type Place struct {
	since time.Duration // its client is taken to have waited for its latest request since then
}

// For returns the place of the present request, and whether that is the second half of a statement.
func (p *Place) For(t *Turn, sched *pool.Scheduler, q deadline.Request) (place time.Duration, begun bool) {
	began := q.Clock.Began()
	if began == 0 || began == t.servedFor { // a request's later transactions queue afresh
		return q.Now, false
	}
	if place = sched.Place(began, p.since, q.ReadyAt); q.WaitedToPrepare() > 0 {
		return min(place, p.since), true
	}
	return place, false
}

// Keep notes the end of a request, before q.ReadyAt does. onPrimary says where it was last queued.
func (p *Place) Keep(t *Turn, sched *pool.Scheduler, q deadline.Request, onPrimary bool) {
	began := q.Clock.Began()
	if p.since = sched.Place(began, p.since, q.ReadyAt); t.servedFor == began && onPrimary {
		p.since = pool.AfterTurn(p.since, q.Now)
	}
}

// Standing is what lets a request go ahead of others.
type Standing struct {
	First     *effects.Query
	Recovered bool // it has outlived a backend
	GoesFirst bool
	Picky     bool // a backend can fail its needs for good
	Displaced bool // it has just made way
}

// Rank completes a request.
func (s Standing) Rank(req *pool.Request) {
	if req.Displaced = s.Displaced; s.Displaced {
		req.Urgent, req.Picky = false, s.Picky
		return
	}
	req.Picky = !s.Recovered && s.Picky
	req.Urgent = s.Recovered || s.GoesFirst || !req.Picky && EndsWaits(s.First)
}

// BoundName returns that of the statement which the input's first message binds, if it is a Bind.
func BoundName(input []byte) (name []byte, binds bool) {
	msg := wire.First(input)
	if msg == nil || msg[0] != wire.Bind {
		return nil, false
	}
	body := wire.Body(msg)
	body.String()
	return body.String(), true
}
