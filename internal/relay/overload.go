package relay

import "time"

// flow is how fast one lane of a pool moves.
type flow struct {
	overloaded bool
	since      time.Duration // when the present half of a queue timeout began
	served     int           // in it
	lastServed int           // in the one before
}

func (f *flow) advance(now, span time.Duration) {
	if now-f.since >= span {
		f.since, f.served, f.lastServed = now, 0, f.served
	}
}

// overloaded reports whether a newcomer to the lane should be refused at once.
// A queue that moves, and still takes half of the timeout, is overload. From
// then on it admits only as many as it serves in that time, so that none of them
// waits in vain. One that does not move may only be behind a lock.
func (r *Relay) overloaded(p *pool, lane int) bool {
	queue, f, half := &p.lanes[lane], &p.flows[lane], r.cfg.QueueTimeout/2
	f.advance(r.now, half)
	if p.waiting(); queue.len() == 0 || r.now-r.servingSince < r.cfg.QueueTimeout {
		f.overloaded = false
		return false
	}
	moving, waited := r.now-p.served < time.Second, r.now-queue.front().s.w.since
	f.overloaded = moving && waited > half || f.overloaded && waited > half/4
	return f.overloaded && moving && queue.len() >= max(f.served, f.lastServed)
}
