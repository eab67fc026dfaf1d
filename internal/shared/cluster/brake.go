package cluster

import "time"

// A failover waits until a quorum of standbys has replayed all that it holds.
// Replay has one process and the primary has many, so writers can outrun it for
// ever. The primary then brakes: it delays each flush of its log.
const (
	// replayLimit is the wait that the brake holds a failover to.
	replayLimit = time.Second
	// smallBacklog is never braked for, however slowly it seems to be replayed.
	smallBacklog  = 4 << 20
	brakeInterval = 500 * time.Millisecond
	minBrake      = time.Millisecond
	maxBrake      = 100 * time.Millisecond // so a standby can slow writers, but never stop them
)

// brake is the primary's delay, and what it saw when it last chose one.
type brake struct {
	delay   time.Duration
	at      time.Time
	flushed LSN
}

// replayTrend is how a standby's replay compares with the primary's writing.
type replayTrend int

const (
	keepsUp replayTrend = iota // or is held back by something that no brake would cure
	gaining
	outrun
)

// trend looks at the time since the last call, in which the primary has written that much.
func (s *standby) trend(elapsed time.Duration, end, written LSN) replayTrend {
	r, before := s.report, s.replayedBefore
	s.replayedBefore = r.Replayed
	behind, replayed := end-min(end, r.Replayed), r.Replayed-min(r.Replayed, before)
	if behind < smallBacklog || before != 0 && float64(behind)*elapsed.Seconds() <= float64(replayed)*replayLimit.Seconds() {
		s.abreast = true
		return keepsUp
	}
	switch {
	case before == 0, replayed == 0, r.Delayed, r.Flushed.LSN < r.Replayed+smallBacklog:
		return keepsUp
	case replayed > written+written/4:
		return gaining
	}
	return outrun
}

// adjustBrake doubles the delay while a standby that a failover would need is
// outrun, keeps it while that one gains, and then lets it fade.
//
// A standby that has restarted counts only once it has been abreast. It replays
// slowly until its cache is warm, and its return must not cost more than its absence.
func (n *Node) adjustBrake() {
	r, b := n.reign, &n.reign.brake
	if n.server.op != nil || n.since(b.at) < brakeInterval {
		return
	}
	end := n.server.status.Flushed.LSN
	var standbys [outrun + 1]int
	for _, name := range without(r.voters, n.name()) {
		s := r.standby(name)
		if trend := s.trend(n.since(b.at), end, end-min(end, b.flushed)); s.abreast && n.admits(name) {
			standbys[trend]++
		}
	}
	b.at, b.flushed = n.now, end

	delay, needed := b.delay, min(blocking(r.voters), standbys[keepsUp]+standbys[gaining]+standbys[outrun])
	if standbys[keepsUp]+standbys[gaining] < needed {
		delay = min(max(2*delay, minBrake), maxBrake)
	} else if standbys[keepsUp] >= needed {
		delay = delay * 3 / 4
	}
	if delay < minBrake {
		delay = 0
	}
	if delay == b.delay {
		return
	}
	if b.delay == 0 {
		n.note("slowing commits, since the standbys' replay does not keep up")
	} else if delay == 0 {
		n.note("commits run at full speed again")
	}
	n.begin(Op{Kind: OpBrake, Quorum: commitQuorum(r.voters, n.name()), Delay: delay}, func(Result) { b.delay = delay })
}
