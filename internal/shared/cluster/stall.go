package cluster

import "time"

// A primary can be alive and commit nothing, because its disk has stalled or its
// log does not reach the standbys. It only says so. Its standbys replace it, by
// the usual election, and so only if they and the store are able to.
//
// Overload slows the log but does not stop it, so nothing here looks at rates. slow.go does.

// stallTimeout is how long the log must stand still. A busy disk pauses for
// longer than a heartbeat does.
func (c Config) stallTimeout() time.Duration { return 3 * c.Patience() }

// tablesPatience is how many times longer a write to the tables' disks may take, since a checkpoint can keep them busy for seconds.
const tablesPatience = 10

// progress times a position that should move and does not.
type progress struct {
	at    LSN
	moved time.Time
	still time.Duration // as of the last observation
}

func (p *progress) observe(now time.Time, at LSN, expected bool) {
	if !expected || at > p.at || p.moved.IsZero() {
		p.moved = now
	}
	p.at, p.still = max(p.at, at), now.Sub(p.moved)
}

// noteProgress takes in what a standby has just reported.
func (n *Node) noteProgress(name string, s *standby) {
	var at LSN
	if s.report.Closed {
		at = n.server.status.Senders[name]
	} else if s.report.Streaming && s.report.Flushed.Epoch == n.promised {
		at = s.report.Flushed.LSN
	}
	s.received.observe(n.now, at, n.reign.history != nil && (at == 0 || at < n.server.status.Flushed.LSN && !s.report.Stirring))
	if !s.report.Fit {
		s.fitSince = time.Time{}
	} else if s.fitSince.IsZero() {
		s.fitSince = n.now
	}
}

// stalledFor says what has kept commits from finishing for that long, if anything has.
func (n *Node) stalledFor(limit time.Duration) string {
	r := n.reign
	flows := func(name string) bool {
		s := r.standby(name)
		return s.received.still < limit && n.since(later(s.heard, r.openedAt)) < limit
	}
	switch {
	case r.flushed.still >= limit, r.history == nil && n.since(later(r.appointedAt, n.server.diskWorked)) >= limit:
		return "the disk of " + n.name() + " has stalled"
	case n.server.status.Unwritten >= tablesPatience*limit, r.history == nil && min(n.server.status.Unwritten, n.since(r.appointedAt)) >= limit:
		return "a disk with the tables of " + n.name() + " has stalled"
	case r.history != nil && !commitQuorum(r.voters, n.name()).met(flows):
		return "the log of " + n.name() + " does not reach enough standbys"
	}
	return ""
}

// judgeStall gives the standbys half of the timeout to show that they are fit,
// and reports whether they should take over now. That takes a majority without
// this node. They must have been fit for a while, or the end of a stall that all
// disks share could be seen on theirs a moment before it is seen here.
func (n *Node) judgeStall() (replace bool) {
	r := n.reign
	if r.history == nil && n.since(r.appointedAt) > n.cfg.Patience() {
		n.out.TestDisk = true // there is no log to watch yet
	}
	stall := n.stalledFor(n.cfg.stallTimeout() / 2)
	if stall != "" && stall != r.stall && n.isOpen() {
		n.note("commits stand still: %s", stall)
	}
	r.stall = stall
	fit := func(name string) bool {
		s := r.standby(name)
		return n.since(s.heard) < n.cfg.Lease && !s.fitSince.IsZero() && n.since(s.fitSince) >= n.cfg.Patience()
	}
	return n.stalledFor(n.cfg.stallTimeout()) != "" && count(without(r.voters, n.name()), fit) >= Majority(len(r.voters))
}

// fit reports whether this standby could do better than a stalled primary, and
// so is not itself the reason for the stall. One that has lost its connection
// makes no new one until it has replayed what it holds.
func (n *Node) fit() bool {
	s, recent := &n.server, n.cfg.Patience()
	return (s.trusted || n.awaitsPromotion()) && s.op == nil && s.state >= settled && !n.diverged() && s.status.Unwritten < recent &&
		n.since(s.diskWorked) < recent && n.since(s.observed) < recent && (s.status.Streaming || s.replayed.still >= recent)
}
