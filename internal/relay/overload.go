package relay

import "time"

// A queue that has moved steadily, and still takes half of the timeout, is
// overload. It is cut to what it serves in a quarter of the timeout, and admits
// no more than that, so that nobody waits in vain. One that does not move may
// only be behind a lock or an outage.

// flow is how fast one lane of a pool moves.
type flow struct {
	overloaded bool
	since      time.Duration // when the present quarter of a queue timeout began
	served     int           // in it
	lastServed int           // in the one before
	seen       int           // the value of served at the last sweep
	movedAt    time.Duration
	steadyFrom time.Duration // it has not stood still since
}

// advance runs once a sweep, while the pool has a queue.
func (f *flow) advance(now, timeout time.Duration) {
	if now-f.movedAt > timeout/10 {
		f.steadyFrom = now
	}
	if f.served != f.seen {
		f.movedAt = now
	}
	if now-f.since >= timeout/4 {
		f.since, f.served, f.lastServed = now, 0, f.served
	}
	f.seen = f.served
}

// capacity is how long an overloaded lane may be.
func (f *flow) capacity() int { return max(1, f.served, f.lastServed) }

// overloaded reports whether a newcomer to the lane should be refused at once.
func (r *Relay) overloaded(p *pool, lane int) bool {
	f := &p.flows[lane]
	if p.waiting(); p.lanes[lane].len() == 0 {
		f.overloaded = false
	}
	return f.overloaded && r.now-f.movedAt <= r.cfg.QueueTimeout/10 && p.lanes[lane].len() >= f.capacity()
}

// shedOverload finds the overloaded lanes, and refuses the oldest in those that are too long.
func (r *Relay) shedOverload() {
	timeout := r.cfg.QueueTimeout
	for i := 0; i < len(r.hungry); i++ {
		p := r.hungry[i]
		for lane := normalLane; lane < laneCount; lane++ {
			queue, f := &p.lanes[lane], &p.flows[lane]
			f.advance(r.now, timeout)
			if p.waiting(); queue.len() == 0 {
				continue
			}
			waited := r.now - queue.front().s.w.since
			tooLong := min(waited, r.now-f.steadyFrom) > timeout/2
			f.overloaded = tooLong || f.overloaded && waited > timeout/16
			for tooLong && queue.len() > f.capacity() {
				if oldest := queue.pop(); oldest.valid() {
					oldest.s.fail(errNoBackend)
				}
			}
		}
	}
}
