package cluster

import (
	"cmp"
	"slices"
	"time"
)

// pollInterval is short because voters come to suspect at slightly different times.
const pollInterval = 2 * TickInterval

// foundingGap is left between a database's last timeline and the first epoch of a cluster that is founded on it.
// Nodes that are lost, or a rehearsal on a copy, may have gone on without it, and the archive then has their timelines.
const foundingGap = 100

// watch is a node's view of whoever leads the promised epoch: first its
// claimant, then its primary. Each new promise starts it afresh.
type watch struct {
	leader  string
	heard   time.Time  // when the leader last showed that it is working
	beat    *Heartbeat // the latest
	beatAt  time.Time
	granted time.Time // until when some primary may hold this node's lease
	probeAt time.Time

	caller string // who wants this node's vote
	voted  *Vote  // what was last sent there

	appoint   *Appoint // sent to the leader until its first heartbeat
	appointAt time.Time

	reason   string // why the leader should be replaced; empty if it should not
	since    time.Time
	prefer   string
	pollAt   time.Time
	opinions map[string]Opinion
	// over says that the epoch is as good as over, so that the server may detach while the next is claimed.
	over bool
}

// bid is the node's latest attempt to claim an epoch. It outlasts the watch,
// since word of the claim can arrive from others before the store's reply.
type bid struct {
	ticket uint64
	reason string
	since  time.Time // the decision to replace the primary
}

// Refused reports that a member's agent and server both refuse connections.
// That is reason to replace it at once, but not to cut its lease short: a
// backend can outlive its postmaster, and a firewall can refuse too.
func (n *Node) Refused(now time.Time, name string) Output {
	return n.step(now, func() {
		if name == n.watch.leader && n.leaderIsLate() {
			n.suspect(name + " refuses connections")
		}
	})
}

func (n *Node) leaderIsLate() bool { return n.since(n.watch.heard) >= 2*n.cfg.HeartbeatInterval() }

func (n *Node) suspect(reason string) {
	if w := &n.watch; w.reason == "" {
		w.reason, w.since, w.opinions = reason, n.now, map[string]Opinion{}
		n.note("looking for a new primary: %s", reason)
	}
}

func (n *Node) hear(leader string) {
	w := &n.watch
	w.leader, w.heard, w.reason, w.opinions, w.over = leader, n.now, "", nil, false
}

func (n *Node) onHeartbeat(from string, beat *Heartbeat, current bool) {
	w := &n.watch
	ack := &Ack{Stamp: beat.Stamp}
	if current {
		if beat.Replace && n.fit() {
			n.suspect(beat.Stall)
		} else if !beat.Starved || n.since(w.beatAt) > n.cfg.FailureTimeout/2 {
			n.hear(from)
		}
		n.successor = beat.Successor
		n.server.arrears.await(beat.Written)
		n.out.TestDisk = beat.Stall != "" && (n.server.trusted || beat.Upstream.History == nil)
		n.out.Observe = beat.Bulletin != nil && n.server.state == following
		w.beat, w.beatAt, w.caller, w.appoint, w.prefer = beat, n.now, "", nil, ""
		if beat.Open && n.server.counted < n.promised {
			n.server.spared = n.promised
		}
		w.granted, ack.Grant = n.now.Add(n.cfg.Lease), n.cfg.Lease
		if s := &n.server; beat.Trust == s.run && s.state == following && !s.trusted {
			s.trusted, s.trustedAt = true, n.now
			n.note("caught up with %s", from)
		}
	}
	ack.Report = n.report()
	n.send(from, Message{Ack: ack})
}

// ackAgain gives the primary a new report ahead of its next heartbeat. It repeats
// the last grant, which still counts from that heartbeat's stamp.
func (n *Node) ackAgain() {
	if beat := n.upstream(); beat != nil {
		n.send(beat.Upstream.Name, Message{Ack: &Ack{Stamp: beat.Stamp, Grant: n.cfg.Lease, Report: n.report()}})
	}
}

// upstream returns the heartbeat of a live primary that can be followed.
func (n *Node) upstream() *Heartbeat {
	if w := n.watch; w.beat != nil && w.reason == "" && w.beat.Upstream.History != nil && n.since(w.beatAt) < n.cfg.Lease {
		return w.beat
	}
	return nil
}

func (n *Node) watchLeader() {
	w := &n.watch
	if w.appoint != nil && n.due(&w.appointAt, pollInterval) {
		n.send(w.leader, Message{Appoint: w.appoint})
	}
	switch {
	case n.server.state == unknown:
		return
	case n.promised == 0:
		n.suspect("the cluster is new")
	case n.promised == n.record.Takeover.Floor:
		n.suspect("takeover")
	case w.leader == n.name() && w.appoint == nil:
		n.suspect(n.name() + " has restarted")
	case n.since(w.heard) >= n.allowedSilence():
		n.suspect(cmp.Or(w.leader, "the primary") + " is silent")
	case n.flapsAgain():
		n.suspect(slowNetwork(w.leader))
	}
	if w.reason == "" {
		if leader, ok := n.record.Member(w.leader); ok && n.leaderIsLate() && n.due(&w.probeAt, pollInterval) {
			n.out.Probe = &leader
		}
		return
	}
	if n.due(&w.pollAt, pollInterval) {
		n.broadcast(Message{Poll: &Poll{Stamp: n.stamp(), Reason: w.reason, Prefer: w.prefer}})
	}
	n.claim()
}

func (n *Node) onPoll(from string, poll *Poll, current bool) {
	if current && from == n.watch.leader && from != n.name() {
		n.suspect(poll.Reason) // the leader itself has given up
		n.watch.prefer, n.watch.over = poll.Prefer, true
	}
	agree := n.watch.reason != "" && !n.record.Far(n.name()) // a sender that counts on a far node may have missed a move
	n.send(from, Message{Opinion: &Opinion{Stamp: poll.Stamp, Agree: agree, Ballot: n.ballot(), Adopt: n.cfg.Adopt || n.server.settled.Adopted, Least: n.server.least}})
}

func (n *Node) onOpinion(from string, opinion *Opinion) {
	if n.watch.reason != "" {
		n.watch.opinions[from] = *opinion
	}
}

// claim begins the next epoch once enough voters agree for it to succeed. Any
// number of nodes may try; the store lets one of them through.
func (n *Node) claim() {
	w := &n.watch
	ballots, highest, adopts := tally{}, n.promised, false
	var unclaimed []uint64
	var least uint64
	for voter, o := range w.opinions {
		if !o.Agree || n.since(n.stamped(o.Stamp)) >= n.cfg.Lease || !n.record.Votes(voter) {
			continue
		}
		adopts, least = adopts || o.Adopt, max(least, o.Least)
		if ballots[voter], highest = o.against(o.Bound), max(highest, o.Holds); !n.record.ranks(o.Holds, n.promised) { // only the votes tell where the logs end
			ballots[voter], unclaimed = Ballot{Standing: Damaged}, append(unclaimed, o.Holds)
		}
	}
	if n.record.Epoch == 0 {
		n.found(ballots)
	}
	possible := n.record.canPromote(ballots)
	if n.complains(w.since) {
		n.note("no epoch is claimed yet: enough members agree %t: %s", possible, ballots)
	}
	if !possible || n.outdated() != "" || n.record.Far(n.name()) { // each step of its election would cross the link
		return
	}
	// A primary that is still heard may serve again, if the store turns out to be down.
	w.over = w.over || n.leaderIsLate() && n.since(w.beatAt) >= n.cfg.Lease
	if !n.bid.since.Equal(w.since) || n.bid.ticket == 0 {
		n.bid = bid{ticket: n.newID(), reason: w.reason, since: w.since}
	}
	// The epoch must be above every timeline on any disk, or the two would be taken for each other.
	seen, epoch, name, ticket := n.promised, highest+1, n.name(), n.bid.ticket
	if seen == 0 && (highest > 1 || adopts) {
		epoch += foundingGap
	}
	if n.record.Epoch == 0 || n.record.TakingOver() {
		epoch = max(epoch, least)
	}
	n.update(func(r *Record) bool {
		if r.Claimed > seen {
			return false
		}
		r.Claimed, r.Claimant, r.Ticket = epoch, name, ticket
		r.Unclaimed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Unclaimed, unclaimed))))
		return true
	})
}

// found has the first voter of a new cluster create the database, if nobody has one or was meant to.
func (n *Node) found(ballots tally) {
	voters := n.record.Voters
	if len(voters) == 0 || slices.ContainsFunc(voters, func(name string) bool { return ballots[name].Standing != Blank }) {
		return
	}
	if i := slices.IndexFunc(voters, func(name string) bool { return n.watch.opinions[name].Adopt }); i >= 0 {
		n.server.problem = voters[i] + " has adopt = true, but no database in its data_dir"
	} else if voters[0] == n.name() {
		n.createDatabase()
	}
}
