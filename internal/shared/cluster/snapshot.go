package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// largeBacklog is about a second of replay.
const largeBacklog = 256 << 20

// Snapshot is a node's state as its driver publishes it.
type Snapshot struct {
	Record Record
	Self   Report
	// Informed says that Record is no older than any promise that this node has ever made.
	Informed bool
	Promised uint64 // the node refuses every lower epoch
	Runs     bool   // the server runs, and its Status is wanted
	// Opening is the epoch for which the server has been promoted, until that has
	// opened. No earlier one can commit again, so proxies may get ready for it.
	Opening uint64
	// Follows is the last epoch that opened before Record.Epoch, if this process opened that one. Otherwise it is zero.
	Follows uint64
	// Leader is the latest heartbeat of the primary that the server follows, or will once it runs. That epoch has opened.
	Leader *Heartbeat
	// HearsPrimary says that one is in touch and has its quorum, whether or not the server follows it.
	HearsPrimary bool
	// SharesFiles says that two members have the same Config.Host. A node knows that from its appointment on.
	SharesFiles bool
	// WantsCauses says that replication has been slow, so that Status.Busy is worth its cost.
	WantsCauses bool

	// The rest is set only on the primary of Record.Epoch.

	Serving  bool
	LeaseEnd time.Time // no later epoch opens before it
	// Acknowledged is when the latest heartbeat was sent that a quorum has answered.
	Acknowledged time.Time
	Quorum       Quorum
	Admitted     []string // the home's standbys that may serve reads
	Afar         []string // the far region's that have caught up likewise
	Lag          *Lag
	FarTrip      time.Duration // the round trip to the far region, while that is heard
	// Successor is the one of those that elections prefer, if any.
	Successor string
	// CanHandOver says that the standbys could elect a successor by themselves.
	CanHandOver bool
	Resigning   bool              // see Resign
	Braking     bool              // commits are being slowed
	Reports     map[string]Report // from the members that are in touch
}

// Snapshot describes the node as of its last event.
func (n *Node) Snapshot() Snapshot {
	s := Snapshot{Record: n.record, Self: n.report(), Informed: n.informed, Promised: n.promised, Runs: n.server.runs()}
	if n.reign != nil && n.record.Epoch == n.promised {
		s.Follows = n.reign.follows
	}
	s.SharesFiles, s.WantsCauses = n.reign != nil && n.sharesFiles(), n.wantsCauses()
	if beat := n.watch.beat; beat != nil && n.since(n.watch.beatAt) < n.allowedSilence() {
		s.HearsPrimary = beat.Open && !beat.Starved
	}
	if !n.isOpen() {
		if beat := n.upstream(); beat != nil && beat.Open && (n.server.following == n.promised || !s.Runs) {
			s.Leader = beat
		}
		if n.reign != nil && n.reign.history != nil {
			s.Opening = n.promised
		}
		return s
	}
	s.Serving, s.LeaseEnd, s.Reports = true, n.leaseEnd(n.record.voterSets()...), map[string]Report{}
	if !commitQuorum(n.record.Voters, n.name()).met(func(name string) bool {
		return n.since(later(n.reign.openedAt, n.reign.standby(name).streamed)) < n.cfg.Patience()
	}) {
		s.LeaseEnd = time.Time{} // a commit would hang, so proxies had better not send one
	}
	if n.record.Relieved != nil {
		s.LeaseEnd = time.Time{}
		s.Self.Warning = "it serves once most of the old home's voters have confirmed the move; if they are gone, run 'holdfast takeover'"
	}
	s.Acknowledged = n.acknowledged()
	// While the voters change, a position is safe if it meets the larger quorum.
	s.Quorum = commitQuorum(n.record.Voters, n.name())
	s.Quorum.Need = max(s.Quorum.Need, StandbysNeeded(len(n.record.Next)))
	for _, member := range n.record.Members {
		if member.Name == n.name() {
			continue
		}
		if standby := n.reign.standby(member.Name); n.since(standby.heard) < n.cfg.FailureTimeout {
			s.Reports[member.Name] = standby.report
		}
		switch {
		case !n.admits(member.Name) || member.Leaving || n.reign.standby(member.Name).report.Jammed:
		case n.record.Far(member.Name):
			s.Afar = append(s.Afar, member.Name)
		default:
			s.Admitted = append(s.Admitted, member.Name)
		}
	}
	if slices.Contains(s.Admitted, n.successor) {
		s.Successor = n.successor
	}
	s.CanHandOver, s.Resigning = n.canHandOver(), n.reign.notice != nil
	s.Braking, s.Lag, s.FarTrip = n.reign.brake.delay > 0, n.lag(), n.farTrip()
	return s
}

func (n *Node) sharesFiles() bool {
	host := func(m Member) string {
		if m.Name == n.name() {
			return n.cfg.Host
		}
		return n.reign.standby(m.Name).report.Host
	}
	for i, m := range n.record.Members {
		if own := host(m); own != "" && slices.ContainsFunc(n.record.Members[:i], func(other Member) bool { return host(other) == own }) {
			return true
		}
	}
	return false
}

// Warn sets the text that the node passes on to operators. Empty clears it.
func (n *Node) Warn(now time.Time, warning string) Output {
	return n.step(now, func() { n.warning = warning })
}

func (n *Node) report() Report {
	s := &n.server
	r := Report{Role: n.role(), Host: n.cfg.Host, Problem: cmp.Or(n.outdated(), s.problem), Warning: cmp.Or(n.warning, s.status.Warning, n.regionWarning(), n.placementWarning()), Following: s.following, Run: s.run, Trusted: s.trusted, Flushed: s.status.Flushed}
	r.Stirring = s.status.Stirring && n.since(s.answered) < n.cfg.Patience()
	r.Streaming = s.state == following && s.status.Streaming && n.since(s.answered) < n.cfg.Patience()
	if backlog := s.status.Flushed.LSN - min(s.status.Replayed, s.status.Flushed.LSN); r.Streaming && backlog > largeBacklog {
		r.Warning = fmt.Sprintf("a failover would wait for it to replay %d MB", backlog>>20)
	}
	r.Stolen, r.Ballot = s.status.Stolen, new(n.ballot())
	if r.Quick, r.SlowDisk = n.quick(), n.diskSlowFor() >= n.cfg.Patience(); r.SlowDisk {
		r.Warning = cmp.Or(r.Warning, "the disk of its log is slow")
	}
	if s.status.Delayed {
		r.Warning = n.delayWarning()
	}
	r.Rebuilding, r.Diverged, r.Fit, r.Uptime = s.doing(OpRebuild), n.diverged(), n.fit(), n.uptime()
	r.Reaches, r.Empty, r.Closed, r.Plea = n.reaches(), s.state == blank || r.Rebuilding, s.closed(), s.plea
	if n.reign == nil {
		r.Obstacle = n.obstacle()
		r.Promotable = r.Obstacle == ""
	}
	if n.record.Far(n.name()) {
		r.Opened = n.record.Epoch
	}
	r.Slots, r.Complete = s.status.Slots, s.arrears.complete
	r.Replayed, r.Delayed, r.Locked, r.Settings, r.Jammed = s.status.Replayed, s.status.Delayed, s.status.Locked, s.status.Settings, s.jammed
	if n.isOpen() && n.reign.stall != "" {
		r.Warning = "commits stand still: " + n.reign.stall
	} else if n.isOpen() && n.reign.brake.delay > 0 {
		r.Warning = "commits are slowed, since the standbys' replay does not keep up"
	}
	if r.Problem == "" && !n.informed {
		r.Problem = n.awaited()
	}
	return r
}

func (n *Node) diverged() bool {
	s, beat := &n.server, n.upstream()
	return beat != nil && s.state == settled && !s.foreign && (s.differs == n.promised || !beat.Upstream.History.Contains(s.settled.reach()))
}

func (n *Node) role() string {
	switch s := &n.server; {
	case n.removed():
		return "removed"
	case n.isOpen():
		return "primary"
	case n.reign != nil:
		return "promoting"
	case s.doing(OpRebuild):
		return "rebuilding"
	case s.status.Delayed && n.excused():
		return "delayed"
	case s.state == following && s.trusted:
		return "standby"
	case s.state == following:
		return "catching up"
	case s.runs():
		return "detached"
	case s.state == blank:
		return "empty"
	}
	return "starting"
}
