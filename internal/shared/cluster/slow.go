package cluster

import (
	"slices"
	"strings"
	"time"
)

// A primary can commit and still be of little use, because each flush of its log, or each delivery to the standbys,
// takes a good part of a second, or because its link comes and goes.
// It is then replaced like one that has stalled, but only on evidence that the fault is
// its own and that a successor has none. Load is no fault: it would follow the primary. See journal/slow-failures.md.

const (
	// slowWait is a wait of the log that no healthy disk or network has. The samples measure about a heartbeat less than it lasts.
	slowWait = 200 * time.Millisecond
	// graveWait is one of which a Patience in all is enough. Shorter ones are borne for longer.
	graveWait = 500 * time.Millisecond
	// slowMemory is the time without a slow wait that ends a spell of them.
	slowMemory = 2 * time.Second
	// lightLoad is a rate of log, in bytes a second, that saturates no healthy disk or network.
	lightLoad = 2 << 20
	// betterBy is how many times quicker than those waits a successor's disk must be.
	betterBy = 5
	// helpedAfter is how many quick commits show that a handover has helped.
	helpedAfter = 5
	// firstHoldOff follows the second handover in a row, and doubles with each further one.
	firstHoldOff, mostDoublings = 30 * time.Second, 6
	// isSlow ends the reason of such a handover.
	isSlow = " is slow"
)

// logStage times one wait after another of the log: for the primary's disk, for the quorum, or for the network.
type logStage struct {
	reached, awaited LSN
	waitedFrom       LSN
	waiting          time.Duration // for awaited, as far as the samples prove
	samples, busy    int           // of that wait and of the spell
	spell            slowSpell
}

// slowSpell is some slow waits that follow each other closely.
type slowSpell struct {
	waits       int
	total       time.Duration
	began, last time.Time
	from        LSN
	lastRate    float64 // within the last wait, which may only have been for the backlog of a pause
}

// observe takes a sample that follows the last by that much.
func (g *logStage) observe(now time.Time, elapsed, slow time.Duration, reached, wanted LSN, busy bool) {
	p, was := &g.spell, g.waiting
	if g.reached = reached; reached >= g.awaited {
		if g.waitedFrom, g.awaited, g.waiting = reached, wanted, 0; now.Sub(p.last) > slowMemory {
			g.spell, g.samples, g.busy = slowSpell{}, 0, 0
		}
		return
	}
	if g.waiting, g.samples = was+elapsed, g.samples+1; busy {
		g.busy++
	}
	if g.waiting < slow {
		return
	}
	if p.waits == 0 {
		p.began, p.from = now.Add(-g.waiting), reached
	}
	if was < slow {
		p.waits, p.total = p.waits+1, p.total+was
	}
	p.total, p.last, p.lastRate = p.total+elapsed, now, float64(reached-g.waitedFrom)/g.waiting.Seconds()
}

// fails reports whether the spell is more than one pause, has cost enough, and is not due to load.
// Load keeps something busy, or moves the log about as fast as it has ever moved.
func (g *logStage) fails(now time.Time, patience time.Duration, peakRate float64) bool {
	p := g.spell
	if p.waits < 2 || p.total < patience || p.total.Seconds()*p.mean().Seconds() < patience.Seconds()*graveWait.Seconds() {
		return false
	}
	return 3*g.busy < g.samples && max(p.lastRate, float64(g.reached-p.from)/now.Sub(p.began).Seconds()) < max(lightLoad, peakRate/2)
}

func (p slowSpell) mean() time.Duration { return p.total / time.Duration(p.waits) }

// logSpeed is what a primary knows of how quickly it commits.
type logSpeed struct {
	disk, replication logStage
	network           logStage // whose positions are the times of heartbeats
	observed          time.Time
	quickCommits      int // the samples that have shown one, outside any slow spell

	peakRate float64 // in bytes a second
	rateFrom LSN
	rateAt   time.Time
}

// observeSpeed takes the Status of a primary.
func (n *Node) observeSpeed(status *Status) {
	if !n.isOpen() {
		return
	}
	v, flushed := &n.reign.speed, status.Flushed.LSN
	elapsed := min(n.since(v.observed), 2*n.cfg.HeartbeatInterval()) // more was this agent's own delay
	before := v.replication.reached
	if v.observed = n.now; n.since(v.rateAt) >= slowMemory {
		v.peakRate = max(v.peakRate, float64(flushed-v.rateFrom)/n.since(v.rateAt).Seconds())
		v.rateFrom, v.rateAt = flushed, n.now
	}
	next, busy := flushed, status.Busy || status.Stirring
	if status.Syncing {
		next++
	}
	v.disk.observe(n.now, elapsed, slowWait, flushed, next, busy)
	// A round trip may be as long as the lease.
	v.replication.observe(n.now, elapsed, max(slowWait, n.cfg.Lease), n.confirmed(status), flushed, busy)
	// While its link is down no commit may be waiting, since none arrives.
	position := func(t time.Time) LSN { return LSN(later(t, n.reign.openedAt).Sub(n.born).Milliseconds()) }
	v.network.observe(n.now, elapsed, max(slowWait, n.cfg.Lease), position(n.acknowledged()), position(n.reign.beatAt.Add(-n.cfg.HeartbeatInterval())), false)
	if v.replication.reached > before && v.disk.spell.waits+v.replication.spell.waits+v.network.spell.waits == 0 {
		v.quickCommits++
	}
}

// confirmed is how far the quorum has flushed. One that does not stream has stalled, and is not timed here.
func (n *Node) confirmed(status *Status) LSN {
	quorum := commitQuorum(n.record.Voters, n.name())
	var positions []LSN
	for _, name := range quorum.Standbys {
		if at, streams := status.Senders[name]; streams {
			positions = append(positions, at)
		}
	}
	if slices.Sort(positions); quorum.Need == 0 || len(positions) < quorum.Need {
		return status.Flushed.LSN
	}
	return positions[len(positions)-quorum.Need]
}

// judgeSpeed says what has been slow of late, if anything, and whether the standbys should take over for that.
func (n *Node) judgeSpeed() (why string, replace bool) {
	r, v := n.reign, &n.reign.speed
	stage, why := &v.disk, "the disk of "+n.name()+isSlow
	if v.replication.spell.total > stage.spell.total {
		stage, why = &v.replication, "replication from "+n.name()+isSlow
	}
	if v.network.spell.waits > 0 && !stage.fails(n.now, n.cfg.Patience(), v.peakRate) {
		stage, why = &v.network, slowNetwork(n.name())
	}
	if stage.spell.waits == 0 {
		return "", false
	}
	better := func(name string) bool {
		s := r.standby(name)
		return n.since(s.heard) < n.cfg.Lease && s.report.Fit && s.report.Quick != 0 && betterBy*s.report.Quick < stage.spell.mean()
	}
	return why, stage.fails(n.now, n.cfg.Patience(), v.peakRate) && r.brake.delay == 0 && !n.holdsOff() &&
		n.successor != "" && better(n.successor) && count(without(n.record.Voters, n.name()), better) >= Majority(len(n.record.Voters))
}

func slowNetwork(name string) string { return "the network of " + name + isSlow }

// lapsed is Heartbeat.Lapsed.
func (n *Node) lapsed() time.Duration {
	if n.holdsOff() {
		return 0
	}
	return n.reign.speed.network.spell.total
}

// flapsAgain reports whether a primary that has just been cut off is silent once more. It could not ask to be replaced until its link is back.
func (n *Node) flapsAgain() bool {
	beat := n.watch.beat
	return beat != nil && beat.Lapsed > 0 && !beat.Restarts && n.since(n.watch.heard) >= max(slowWait, n.cfg.Lease, n.cfg.FailureTimeout-beat.Lapsed) &&
		n.ownWait() < slowWait
}

// holdsOff keeps a slowness that follows the primary from being passed round. The last handover must have
// helped, and each further one in a row must have helped for longer.
func (n *Node) holdsOff() bool {
	inARow := 0
	for _, f := range slices.Backward(n.record.Failovers) {
		if !strings.HasSuffix(f.Reason, isSlow) {
			break
		}
		inARow++
	}
	return inARow > 0 && n.reign.speed.quickCommits < helpedAfter ||
		inARow > 1 && n.since(n.reign.openedAt) < firstHoldOff<<min(inARow-2, mostDoublings)
}

// wantsCauses is Snapshot.WantsCauses.
func (n *Node) wantsCauses() bool {
	if n.reign != nil {
		return n.reign.speed.replication.waiting > 0
	}
	return n.watch.beat != nil && n.watch.beat.Stall != ""
}
