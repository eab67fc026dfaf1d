package commitmode

import (
	"math"
	"time"
)

// Interval is the time between two calls of Policy.Observe.
const Interval = 100 * time.Millisecond

const (
	// The mode needs that many commits for each reply that it would delay, to
	// begin and to go on. A reply inside a transaction keeps a backend for as long
	// as a waiting commit would.
	commitsToBegin, commitsToGoOn = 4, 2
	leastRate                     = 50 // commits a second

	beginAfter = 2 * Interval // for which the mode must look good
	endAfter   = 2 * Interval // or bad

	// leastGain is the rate, against the best without it, at which the mode has proven itself.
	leastGain = 1.1
	// A trial is trialGrowth times as long as the last, if the queue was back within missedWithin of that one's end.
	firstTrial, lastTrial     = 2 * time.Second, 10 * time.Minute
	trialGrowth, missedWithin = 8, 15 * time.Second
	// The rest after a trial that failed doubles from firstTrial to this.
	lastRest = 64 * time.Second
	// A new primary's traffic is not of its usual kind for settling, nor at its usual speed for warming.
	settling, warming = 2 * Interval, 8 * time.Second
	// backlogRate is the commits a second that leave a queue after a failover, even if there was none before.
	backlogRate = 500
	// rateHalfLife smooths the rate of commits, and bestHalfLife forgets the best.
	rateHalfLife, bestHalfLife = 200 * time.Millisecond, 5 * time.Second
	// roundTrip stands for a write's way to the server and its work there.
	roundTrip = time.Millisecond

	minWindow = 256 << 10
)

// Traffic counts work on the primary, in every mode.
type Traffic struct {
	Commits uint64        // that need not wait for the standbys, given a permit
	Queued  time.Duration // the time that those waited for a backend, in all
	Running time.Duration // and the time that they had it
	Inside  uint64        // replies that left a transaction open
	Reads   uint64        // other replies that holding delays
}

// Add adds what a counter has gained between two readings.
func (t *Traffic) Add(before, after Traffic) {
	t.Commits += after.Commits - before.Commits
	t.Queued += after.Queued - before.Queued
	t.Running += after.Running - before.Running
	t.Inside += after.Inside - before.Inside
	t.Reads += after.Reads - before.Reads
}

func (t Traffic) delayed() uint64 { return t.Inside + t.Reads }

func (t Traffic) queues() bool { return t.Queued > t.Running/4 }

// wait is how long a commit took, short of the time for which its reply was held.
func (t Traffic) wait() time.Duration {
	return (t.Queued + t.Running) / time.Duration(max(t.Commits, 1))
}

// Observation is what the whole fleet has done since the last one.
type Observation struct {
	Traffic
	Elapsed time.Duration
	Logged  uint64        // bytes that have become safe
	Barrier time.Duration // what a commit that needs no lock has lately taken; zero if unknown
	Braking bool          // the primary slows commits, which it can do only to those that wait
	Sending bool          // some statement has needed every commit to wait
	Mode    Mode
}

// Policy tells whether asynchronous commits would pay. Its zero value is ready for use.
type Policy struct {
	wanted  bool
	curious bool
	streak  time.Duration // for which the traffic has spoken for a change
	window  uint64

	rate, best float64       // commits a second: lately, and at most while the server waited
	fitting    float64       // lately, in traffic that fits the mode
	unsettled  time.Duration // what is left of settling

	now      time.Duration
	waited   time.Duration // the wait that began the last trial, or a longer one that ended it
	unproven time.Duration // for how long the mode has shown no gain
	trial    time.Duration // how long it may
	rest     time.Duration // after the last trial, if that failed
	endedAt  time.Duration // when the last trial ran out
}

// Observe takes the next observation.
func (p *Policy) Observe(o Observation) {
	fade := func(halfLife time.Duration) float64 { return math.Exp2(-float64(o.Elapsed) / float64(halfLife)) }
	rate := float64(o.Commits) / o.Elapsed.Seconds()
	p.now, p.rate = p.now+o.Elapsed, rate+(p.rate-rate)*fade(rateHalfLife)
	p.window = max(2*o.Logged, p.window*3/4)
	if o.Mode == Sync || o.Mode == Opening {
		p.best = max(p.best*fade(bestHalfLife), min(rate, 2*p.rate))
	}
	fits := rate >= leastRate && o.Commits >= commitsToBegin*o.delayed() && !o.Braking && !o.Sending
	if p.fitting *= fade(rateHalfLife); fits {
		p.fitting += rate * (1 - fade(rateHalfLife))
	}
	p.curious = fits && !p.wanted
	if p.wanted {
		p.review(o)
		return
	}
	// Writers that wait for each other's rows take several times as long as a barrier.
	contend := o.Barrier > 0 && o.Running > time.Duration(o.Commits)*2*(o.Barrier+roundTrip)
	rested := p.now >= p.endedAt+p.rest || o.wait() > 2*p.waited // then the last trial says little
	if p.persists(fits && (o.queues() || contend) && rested, o.Elapsed, beginAfter) {
		p.begin(o.wait())
	}
}

func (p *Policy) persists(holds bool, elapsed, limit time.Duration) bool {
	if p.streak += min(elapsed, Interval); !holds {
		p.streak = 0
	}
	return p.streak >= limit-Interval/2
}

func (p *Policy) begin(wait time.Duration) {
	// A load just past what the server can wait for shows no gain, yet its queue is soon back.
	if missed := p.rest == 0 && p.endedAt > 0 && p.now-p.endedAt < missedWithin; missed {
		p.trial = min(trialGrowth*p.trial, lastTrial)
	} else {
		p.trial = firstTrial
	}
	p.wanted, p.streak, p.unproven, p.waited = true, 0, 0, wait
}

// review ends the mode when the traffic has changed its kind, or when a trial
// runs out. Whether writers would still queue without it cannot be seen, only tried.
func (p *Policy) review(o Observation) {
	switch {
	case o.Braking, o.Sending:
		p.wanted, p.streak = false, 0
	case p.unsettled > 0 && p.now < firstTrial:
		if o.Traffic != (Traffic{}) {
			p.unsettled -= Interval
		}
	case p.persists(o.Commits < commitsToGoOn*o.delayed(), o.Elapsed, endAfter),
		o.delayed() > commitsToGoOn*o.Commits+leastRate: // no passing burst looks like that
		p.wanted, p.streak = false, 0
	case o.Mode != Async:
	case p.rate >= leastGain*p.best:
		p.unproven = 0
	default:
		if p.unproven += o.Elapsed; p.unproven < p.trial && (p.unproven < firstTrial || p.rate >= p.best/2) {
			return
		}
		// If the writers wait all the same, it is not for the standbys.
		if !o.queues() && o.wait() < p.waited/2 {
			p.rest = 0
		} else if p.now-p.endedAt > 2*lastRest {
			p.rest = firstTrial
		} else {
			p.rest = min(max(2*p.rest, firstTrial), lastRest)
		}
		p.wanted, p.streak, p.endedAt, p.waited = false, 0, p.now, max(p.waited, o.wait())
	}
}

// Habit is what a policy leaves to the next epoch's. It is zero unless that should begin with the mode on.
type Habit struct {
	Best          int
	Waited, Trial time.Duration
}

// Habit returns it.
func (p *Policy) Habit() Habit {
	if !p.wanted && p.fitting < backlogRate {
		return Habit{}
	}
	return Habit{Best: int(p.best), Waited: p.waited, Trial: p.trial}
}

// Resume has a new policy go on from there. The writes that have waited for the epoch come all at once.
func (p *Policy) Resume(h Habit) {
	if h != (Habit{}) {
		p.wanted, p.best, p.waited, p.trial, p.window = true, float64(h.Best), h.Waited, min(max(h.Trial, warming), lastTrial), MaxWindow
		p.unsettled = settling
	}
}

// Wanted reports whether the mode should be on.
func (p *Policy) Wanted() bool { return p.wanted }

// Curious reports whether the next observation should have a fresh Barrier.
func (p *Policy) Curious() bool { return p.curious }

// Window returns how far permits should lead the end of the log. Proxies keep the
// quorum's lag to as much, and what is left of it at the end must be filled.
func (p *Policy) Window() uint64 { return max(p.window, minWindow) }
