package pool

import "time"

// When more is asked of a server than it can do, somebody must be refused, and it had better be at once. A long queue
// is not proof of that. It may be a burst, or what an outage or a lock has left, and those drain. Or it may be a fixed
// number of clients that never pause, who would only ask again. Such queues are left to queue.setLimit.

const (
	// flowOver is the time over which a queue's rates are averaged, and bestOver that for which its best is remembered.
	flowOver, bestOver = 400 * time.Millisecond, 10 * time.Second
	// recoveryTime is how long after an outage any queue is put down to it.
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
	best                   float64 // of served, since a queue began to stand
	excused                int     // those waiting whom an outage, a slow spell or a burst accounts for
	length                 int
	lengthAt               time.Duration
	growth                 [2]int // of that, the last two times
	most                   int    // requests that may wait; zero unless it is overloaded
	fullAt                 time.Duration
}

// watchFlow finds out whether a queue is overloaded. It is then held to what it serves in half of the wait that showed it.
func (s *Scheduler) watchFlow(l *Line, elapsed time.Duration) {
	q, f, now := &l.normal, &l.normal.flow, s.facts.Now
	if !s.facts.Serving {
		f.arrived.count, f.paced.count, f.fullAt = 0, 0, now
		return
	}
	f.arrived.sample(elapsed)
	f.paced.sample(elapsed)
	f.served.sample(elapsed)
	served, patience := f.served.perSecond, max(time.Second, s.facts.QueueTimeout/10)
	f.best = max(served, f.best*max(0, 1-float64(elapsed)/float64(bestOver)))
	if r := q.oldest(); r == nil || now-r.queuedAt < Stall {
		f.best = min(f.best, max(served, f.arrived.perSecond))
	}
	waiting := q.len() + l.passed.len()
	if now-f.lengthAt >= patience/2 {
		f.lengthAt, f.length, f.growth = now, waiting, [2]int{f.growth[1], waiting - f.length}
	}
	sudden := int(served * patience.Seconds())
	if f.excused = min(f.excused, waiting); s.recoveredAt != 0 && now-s.recoveredAt < recoveryTime || q.len() > 0 && served < f.best/3 && !s.usesAllCores(l) ||
		f.lengthAt == now && f.growth[1] > sudden && f.growth[0] <= sudden/2 {
		f.excused = waiting
	}

	if r := q.oldest(); r != nil && now-r.queuedAt > patience && now-q.since > patience/3 && 2*waiting > 3*f.excused &&
		f.growth[0]+f.growth[1] > 0 && f.paced.perSecond > f.arrived.perSecond/3 {
		f.fullAt = now
	} else if f.most == 0 || now-f.fullAt > patience {
		f.most = 0
		return
	}
	if f.most == 0 || now-q.movedAt < Stall { // or any stall would empty it
		f.most = 2 + int(served*patience.Seconds()/2)
	}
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
	if r.Begun {
		return true
	}
	if q.flow.arrived.count++; r.Paced {
		q.flow.paced.count++
	}
	if !q.over(+1) {
		return true
	}
	q.flow.fullAt = now
	return false
}

// oldest passes those that have only just come, and are first because they go on with earlier work.
func (q *queue) oldest() *Request {
	for _, r := range q.all() {
		if !r.Begun {
			return r
		}
	}
	return nil
}

// usesAllCores tells a line whose statements have become dearer from one that waits for a disk or a lock.
func (s *Scheduler) usesAllCores(l *Line) (all bool) {
	s.nodesOf(l.normal.first(), func(n *Node) { all = all || s.isFull(n.server) })
	return all
}
