package pool

import "time"

// When more is asked of a server than it can do, somebody must be refused, and it had better be at once. A long queue
// is not proof of that. It may be a burst, or what an outage or a lock has left, and those drain. Or it may be a fixed
// number of clients that never pause, who would only ask again. Such queues are left to queue.setLimit.

const (
	// flowOver is the time over which a queue's rates are averaged, and bestOver that for which its best is remembered.
	flowOver, bestOver = 400 * time.Millisecond, 10 * time.Second
	// recoveryTime is how long after an outage no overload is taken to begin.
	recoveryTime = 10 * time.Second
	// pause is a time between a client's requests that shows that it does not just send as fast as it can.
	pause = 100 * time.Millisecond
)

// Pace is when a client has paused, the latest time first.
type Pace [2]time.Duration

// Note takes the start of a request and the end of the last, and reports whether the client sends by a clock of its own.
func (p *Pace) Note(began, lastEnd time.Duration) bool {
	if began-lastEnd >= pause && began != p[0] {
		*p = Pace{began, p[0]}
	}
	return began == p[0] || p[1] != 0 && began-p[1] < recently
}

// rate is an average of events a second.
type rate struct {
	count     int // since it was last sampled
	perSecond float64
}

func (r *rate) sample(elapsed time.Duration) {
	r.perSecond += (float64(r.count) - r.perSecond*elapsed.Seconds()) / (flowOver + elapsed).Seconds()
	r.count = 0
}

// flow is what passes through a queue.
type flow struct {
	arrived, paced, served rate
	best                   float64 // of served
	excess                 float64 // those waiting who would be even if it had always served so many
	length                 int
	lengthAt               time.Duration
	growth                 [2]int // of that, the last two times
	most                   int    // requests that may wait; zero unless it is overloaded
	fullAt                 time.Duration
}

// watchFlow finds out whether a queue is overloaded. It is then held to what it serves in half of the wait that showed it.
func (s *Scheduler) watchFlow(q *queue, elapsed time.Duration) {
	f, now := &q.flow, s.facts.Now
	if !s.facts.Serving {
		f.arrived.count, f.paced.count, f.fullAt = 0, 0, now
		return
	}
	f.excess = max(0, min(f.excess+float64(f.arrived.count)-f.best*elapsed.Seconds(), float64(q.len())))
	if s.recoveredAt != 0 && now-s.recoveredAt < recoveryTime {
		f.excess = 0
	}
	f.arrived.sample(elapsed)
	f.paced.sample(elapsed)
	f.served.sample(elapsed)
	served, patience := f.served.perSecond, max(time.Second, s.facts.QueueTimeout/10)
	f.best = max(served, f.best*max(0, 1-float64(elapsed)/float64(bestOver)))
	if now-f.lengthAt >= patience/2 {
		f.lengthAt, f.length, f.growth = now, q.len(), [2]int{f.growth[1], q.len() - f.length}
	}

	if r := q.first(); r != nil && now-max(r.queuedAt, q.since) > patience && min(f.growth[0], f.growth[1]) > 0 &&
		f.excess > float64(q.len())/3 && f.paced.perSecond > f.arrived.perSecond/2 {
		f.fullAt = now
	} else if f.most == 0 || now-f.fullAt > patience {
		f.most = 0
		return
	}
	f.most = 1 + int(max(served, f.best/2)*patience.Seconds()/2)
}

// oneTooMany returns the oldest request of a queue that is too long, of those that may be refused, or nil.
func (q *queue) oneTooMany() *Request {
	for i := 0; q.over(-i); i++ {
		if r := q.all()[i]; !r.Begun {
			return r
		}
	}
	return nil
}

// takes counts a request that has come, and reports whether there is room for it.
func (q *queue) takes(r *Request, now time.Duration) bool {
	if q.flow.arrived.count++; r.Paced {
		q.flow.paced.count++
	}
	if !q.over(+1) {
		return true
	}
	q.flow.fullAt = now
	return r.Begun
}
