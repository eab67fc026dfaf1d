package cluster

import (
	"cmp"
	"slices"
	"time"
)

// The primary names the standby that should follow it, so that proxies can have backends ready there.
// The best log still wins every election. But the successor wins a tie, and if it is a little
// behind it may first fetch what it lacks from the best voter, and vote again.

const (
	// warmAfter is how long a server must have run before no other is better for having run longer.
	warmAfter = time.Minute
	// sameAge is a difference in uptime that is not worth a change.
	sameAge = 3 * time.Second
	// fetchLimit and fetchPatience keep a fetch well below what a cold primary costs.
	fetchLimit    = 8 << 20
	fetchPatience = 200 * time.Millisecond
	// heirPatience is in failure timeouts, and for a fetch without which a setting may be lost.
	heirPatience = 5
	// heirTries is how many such fetches may get nothing.
	heirTries = 2
)

// Fetch asks a voter to take more of the old epoch's log from another, without acknowledging any.
type Fetch struct {
	Run   uint64 // from its vote
	From  Member
	Until Position
	// Patience is how long the election waits.
	Patience time.Duration `json:",omitempty"`
}

// uptime is how long this agent has known its server to be caught up, or zero if it is not.
func (n *Node) uptime() time.Duration {
	if !n.server.trusted {
		return 0
	}
	return 1 + n.since(later(n.born, n.server.trustedAt))
}

// nameSuccessor keeps the one that there is, unless it has become unfit or another is clearly better.
func (n *Node) nameSuccessor() {
	r := n.reign
	if n.since(r.openedAt) < n.cfg.Lease {
		return // the standbys are still coming back
	}
	fit := slices.DeleteFunc(slices.Clone(n.record.Voters), func(name string) bool {
		member, _ := n.record.Member(name)
		return name == n.name() || member.Leaving || !n.admits(name) || r.standby(name).report.Delayed || r.standby(name).report.Settings.Differ
	})
	worth := func(name string) time.Duration {
		worth := min(r.standby(name).report.Uptime, warmAfter)
		if name == n.successor {
			worth += sameAge
		}
		return worth
	}
	best := ""
	if len(fit) > 0 {
		best = slices.MaxFunc(fit, func(a, b string) int {
			pa, pb, home := n.record.placement(a), n.record.placement(b), n.cfg.Self.Zone
			return cmp.Or(compareBool(r.standby(a).report.Promotable, r.standby(b).report.Promotable),
				compareBool(!r.standby(a).report.Slots.Lacks, !r.standby(b).report.Slots.Lacks),
				compareBool(!r.standby(a).report.SlowDisk, !r.standby(b).report.SlowDisk),
				compareBool(!n.shortOfCPU(a, fit), !n.shortOfCPU(b, fit)), pa.rank(pb),
				compareBool(pa.Zone != home, pb.Zone != home), cmp.Compare(worth(a), worth(b)))
		})
	}
	if best != n.successor && best != "" {
		n.note("%s is the successor", best)
	}
	n.successor = best
}

// favourite is the voter that should win if it can, or nothing.
func (n *Node) favourite() string {
	switch {
	case n.watch.prefer != "":
		return n.watch.prefer
	case n.election.ready(n.successor):
		return n.successor
	}
	return n.election.preferred()
}

// ready reports whether a member has voted with a log that it can be promoted on as it is.
func (e *election) ready(name string) bool {
	vote := e.votes[name]
	return vote.System != "" && vote.Standing == Trusted && !vote.Odd
}

// preferred stands in for a successor that is lost too. It is the ready voter of the highest priority, if priorities differ.
func (e *election) preferred() string {
	ready := slices.DeleteFunc(slices.Clone(e.record.Members), func(m Member) bool { return m.Leaving || !e.ready(m.Name) })
	if !slices.ContainsFunc(ready, func(m Member) bool { return m.rank(ready[0].Placement) != 0 }) {
		return ""
	}
	return slices.MaxFunc(ready, func(a, b Member) int {
		return cmp.Or(a.rank(b.Placement), e.votes[a.Name].Position.Compare(e.votes[b.Name].Position))
	}).Name
}

// helpFavourite lets it draw level with the best voter, if that is soon done.
func (n *Node) helpFavourite(best string) {
	e, name := n.election, n.favourite()
	vote := e.votes[name]
	if member, _ := n.record.Member(name); !member.Leaving && vote.Uptime > 0 && e.votes[best].Position.LSN-vote.Position.LSN <= fetchLimit {
		n.askFetch(name, best, n.farPatience(name, fetchPatience), 0)
	}
}

// helpHeir has it go on fetching for as long as that gets it further.
func (n *Node) helpHeir(name, best string) {
	e, patience := n.election, heirPatience*n.cfg.Patience()
	if vote := e.votes[e.fetcher]; e.fetch != nil && vote.Run != e.fetch.Run {
		if e.fetch = nil; vote.Position.LSN <= e.fetchFrom {
			e.vainTries++
		}
	}
	if e.vainTries < heirTries {
		n.askFetch(name, best, patience, patience)
	}
}

// askFetch has a voter take what it lacks of the best one's log. The election allows for its replay too.
func (n *Node) askFetch(name, best string, patience, replay time.Duration) {
	e := n.election
	vote, until := e.votes[name], e.votes[best].Position
	if e.fetch == nil && vote.System == e.votes[best].System && vote.Position.Epoch == until.Epoch && vote.Position.LSN < until.LSN {
		from, _ := e.record.Member(best)
		e.fetch, e.fetcher = &Fetch{Run: vote.Run, From: from, Until: until, Patience: patience}, name
		e.fetchFrom, e.fetchEnd = vote.Position.LSN, n.now.Add(patience+replay)
		n.send(name, Message{Call: &Call{Fetch: e.fetch}})
	}
}

// awaitsFetch reports whether the appointment should wait for that voter to vote again.
func (n *Node) awaitsFetch() bool {
	e := n.election
	return e.fetch != nil && e.votes[e.fetcher].Run == e.fetch.Run && n.now.Before(e.fetchEnd)
}

// fetch leaves the server to be settled again, however far it gets.
func (n *Node) fetch(f *Fetch) {
	if s := &n.server; s.state == settled && s.op == nil && s.run == f.Run {
		n.note("fetching the log from %s to %s from %s", s.settled.Position, f.Until, f.From.Name)
		s.state = loose
		upstream := Upstream{Name: f.From.Name, SQLAddr: f.From.SQLAddr, Epoch: f.Until.Epoch}
		n.begin(Op{Kind: OpFetch, Upstream: upstream, Until: f.Until.LSN, Delay: f.Patience}, func(Result) {})
	}
}
