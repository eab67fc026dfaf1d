package cluster

import (
	"slices"
	"time"
)

// A primary counts on this share of a grant, which allows the two clocks to
// differ in rate by five percent.
const leaseShare = 0.95

// reign is a primary's state, from its appointment to the end of its epoch.
type reign struct {
	history History  // nil until the server has been promoted
	voters  []string // the set whose quorum the server enforces; nil if unknown
	follows uint64   // see Snapshot.Follows
	// appointed is the start of the epoch's opening; nil once it has opened.
	appointed   *Appoint
	appointedAt time.Time
	copiedAt    time.Time // see NoteCopy
	openedAt    time.Time
	barrier     bool      // one has committed in this epoch
	leasedAt    time.Time // the last moment with a lease
	beatAt      time.Time
	standbys    map[string]*standby
	shift       *shift
	flushed     progress
	stall       string // see Heartbeat.Stall
	brake       brake
	speed       logSpeed
	restarts    bool // see Heartbeat.Restarts
	notice      *notice
	written     Written // as of the last Status
}

// standby is what the primary knows of another member.
type standby struct {
	report   Report
	heard    time.Time
	trip     time.Duration // of that heartbeat and its first answer
	leaseEnd time.Time
	streamed time.Time // when it last said that its server streams
	catchUp  mark      // what report.Run must reach to be trusted
	holding  holding
	received progress
	fitSince time.Time // zero unless report.Fit

	abreast        bool // its replay has kept up at some time since it started
	replayedBefore LSN  // when the brake was last adjusted
}

// mark is the end of the primary's log at or after a given moment.
type mark struct {
	after time.Time
	at    Position // zero until a Status was asked for after that moment
}

func (m *mark) observe(asked time.Time, s Status) {
	if m.at == (Position{}) && asked.After(m.after) {
		m.at = s.Flushed
	}
}

func (m mark) reachedBy(r Report) bool {
	return m.at != (Position{}) && r.Streaming && r.Flushed.Epoch == m.at.Epoch && r.Flushed.LSN >= m.at.LSN
}

func (r *reign) standby(name string) *standby {
	if r.standbys[name] == nil {
		r.standbys[name] = &standby{}
	}
	return r.standbys[name]
}

func (n *Node) newReign() *reign {
	return &reign{leasedAt: n.now, openedAt: n.now, standbys: map[string]*standby{}}
}

func (n *Node) isOpen() bool { return n.reign != nil && n.reign.appointed == nil }

func (n *Node) onAppoint(a *Appoint) {
	s := &n.server
	n.learn(a.Record)
	if n.reign != nil || s.state != settled || s.op != nil || s.run != a.Run || a.Record.Claimed != n.promised {
		return
	}
	r := n.newReign()
	r.appointed, r.appointedAt, r.voters, r.follows = a, n.now, a.Record.votersUnder(n.name()), a.Record.Epoch
	n.reign = r
	n.hear(n.name())
	n.watch.caller, n.watch.appoint, n.watch.prefer = "", nil, ""
	s.state, s.run = primary, n.newID()
	if n.successor == n.name() {
		n.successor = ""
	}
	n.countOn()
	n.begin(Op{Kind: OpPromote, Epoch: n.promised, Quorum: commitQuorum(r.voters, n.name()), Overrides: a.Overrides}, func(result Result) {
		r.history, r.beatAt = result.History, n.now
	})
}

func (n *Node) resign(reason string) {
	n.note("no longer the primary: %s", reason)
	// A proxy that still holds the lease would take whatever listens at this
	// address for the primary.
	n.server.startAt = n.now.Add(n.cfg.Lease)
	n.reign = nil
	n.stopServer()
	n.suspect(reason)
}

func (n *Node) onAck(from string, ack *Ack) {
	s := n.reign.standby(from)
	sent := n.stamped(ack.Stamp)
	if ack.Grant == 0 || sent.Before(s.heard) || sent.IsZero() {
		return
	}
	if ack.Run != s.report.Run {
		s.catchUp, s.abreast = mark{after: n.now}, ack.Trusted
	}
	n.noteHolding(s, ack.Report, sent.After(s.heard))
	if sent.After(s.heard) {
		s.trip = n.since(sent)
	}
	s.report, s.heard = ack.Report, sent
	n.noteProgress(from, s)
	if ack.Streaming {
		s.streamed = n.now
	}
	s.leaseEnd = sent.Add(time.Duration(leaseShare * float64(min(ack.Grant, n.cfg.Lease))))
}

// leaseEnd is the time until which no quorum of a promotion can be free of
// this primary's grants.
func (n *Node) leaseEnd(voterSets ...[]string) time.Time {
	end := n.now.Add(time.Duration(leaseShare * float64(n.cfg.Lease)))
	return quorumTime(voterSets, n.name(), end, func(name string) time.Time { return n.reign.standby(name).leaseEnd })
}

func (n *Node) lead() {
	if n.moveHangs() {
		n.resign(n.name() + " could not commit in its region")
	} else {
		n.serveNotice()
	}
	if n.reign == nil {
		n.watchLeader()
		return
	}
	r := n.reign
	if r.appointed != nil {
		n.open()
	}
	voterSets := [][]string{r.voters}
	if r.appointed == nil {
		voterSets = n.record.voterSets()
		n.confirmMove()
		n.shiftVoters()
		n.adjustBrake()
	}
	if n.leaseEnd(voterSets...).After(n.now) {
		r.leasedAt = n.now
	}
	if !n.due(&r.beatAt, n.cfg.HeartbeatInterval()) {
		return
	}
	if r.appointed == nil {
		n.nameSuccessor()
	}
	needed, replace := n.neededDiscards(), n.judgeStall()
	if replace && r.history == nil {
		n.abdicate()
		return
	}
	stall := r.stall
	if slow, fails := n.judgeSpeed(); !replace && (fails || stall == "") {
		stall, replace = slow, fails
	}
	for _, member := range n.record.Members {
		if member.Name == n.name() {
			continue
		}
		beat := &Heartbeat{
			Stamp:    n.stamp(),
			Upstream: Upstream{Name: n.name(), SQLAddr: n.cfg.Self.SQLAddr, Epoch: n.promised, History: r.history},
			System:   n.system(),
			Open:     r.appointed == nil,
			Starved:  n.since(r.leasedAt) > n.cfg.Patience()/2,
			Restarts: r.restarts,
			Stall:    stall,
			Replace:  replace,
			Lapsed:   n.lapsed(),
			Leave:    n.leaveFor(member.Name),
			Discard:  slices.Contains(needed, member.Name),
			Oldest:   n.server.status.Oldest,
			Archived: n.server.status.Archived,
			Archive:  n.server.status.Archive,

			Successor: n.successor,
		}
		_, beat.Streams = n.server.status.Senders[member.Name]
		beat.Lags = beat.Streams && r.standby(member.Name).received.still >= slowWait
		if r.history == nil {
			beat.Fork = n.server.settled.Position.LSN
		}
		if beat.Open && n.record.Far(member.Name) {
			beat.Written = r.written
		}
		if b := n.server.status.Bulletin; b != nil && b.ID != r.standby(member.Name).report.Settings.Knows {
			beat.Bulletin = b
		}
		if s := r.standby(member.Name); s.report.Following == n.promised && s.catchUp.reachedBy(s.report) {
			beat.Trust = s.report.Run
		}
		n.send(member.Name, Message{Heartbeat: beat})
	}
}

func (n *Node) system() string {
	if n.record.System != "" {
		return n.record.System
	}
	return n.server.settled.System
}

// open takes a promoted server through the barrier and the end of the old
// lease to the record, after which it may serve.
func (n *Node) open() {
	r, a := n.reign, n.reign.appointed
	if n.complains(r.appointedAt) {
		var streaming []string
		for _, name := range r.voters {
			if report := r.standby(name).report; report.Streaming && report.Flushed.Epoch == n.promised {
				streaming = append(streaming, name)
			}
		}
		n.note("epoch %d has not opened yet: promoted %t, barrier committed %t, streaming %v", n.promised, r.history != nil, r.barrier, streaming)
	}
	switch {
	case n.record.Epoch == n.promised:
		n.note("opened epoch %d, %s after the decision", n.promised, (a.Elapsed + n.since(r.appointedAt)).Round(time.Millisecond))
		r.appointed, r.beatAt, r.openedAt, n.server.trusted = nil, n.now, n.now, true
	case n.server.op != nil:
	case !r.barrier:
		n.begin(Op{Kind: OpBarrier}, func(Result) { r.barrier = true })
	case n.released >= a.Record.Epoch || n.since(r.appointedAt) >= a.LeaseLeft:
		system, trial, voters := n.system(), n.server.settled.Trial, r.voters
		kept := r.history.kept(a.Record.Epoch)
		failover := Failover{
			Epoch: n.promised, From: a.Record.Primary, To: n.name(), Reason: a.Reason,
			At: n.now.Round(0), Took: a.Elapsed + n.since(r.appointedAt),
		}
		n.update(func(rec *Record) bool {
			if rec.Claimed > failover.Epoch || rec.Epoch == failover.Epoch {
				return false
			}
			if rec.TakingOver() {
				rec.Takeover.Kept = kept
			}
			if rec.Far(failover.To) {
				rec.Relieved = rec.Voters
			}
			if rec.Epoch > 0 {
				earlier := rec.Failovers[max(0, len(rec.Failovers)+1-keptFailovers):]
				rec.Failovers = append(slices.Clone(earlier), failover)
			} else {
				rec.Trial = trial
			}
			rec.Claimed, rec.Epoch, rec.Primary, rec.System = failover.Epoch, failover.Epoch, failover.To, system
			rec.Voters, rec.Next, rec.Unclaimed = voters, nil, nil
			rec.noteOpening()
			return true
		})
	}
}
