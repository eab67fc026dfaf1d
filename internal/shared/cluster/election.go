package cluster

import (
	"cmp"
	"slices"
	"time"
)

// Any quorum's best log is right. But a voter that is left out may be ahead of
// the winner and need a rewind, so those about to vote get a moment more.
const (
	voteGrace      = 30 * time.Millisecond
	successorGrace = 60 * time.Millisecond  // it has the most backends to detach
	preferredGrace = 200 * time.Millisecond // when a switchover's choice is among them
)

// election is the claimant's work between its claim and the appointment.
type election struct {
	record   Record // as it was claimed
	reason   string
	since    time.Time // the decision to replace the primary
	began    time.Time
	callAt   time.Time
	votes    map[string]Vote
	heard    map[string]time.Time
	leaseEnd time.Time // when the last lease granted by a voter runs out
	quorumAt time.Time

	fetch     *Fetch // at most one at a time
	fetcher   string
	fetchFrom LSN
	fetchEnd  time.Time // of the wait for it
	vainTries int
}

func (n *Node) beginElection() {
	n.note("claimed epoch %d", n.promised)
	n.hear(n.name())
	n.election = &election{
		record: n.record, reason: n.bid.reason, since: n.bid.since, began: n.now,
		votes: map[string]Vote{}, heard: map[string]time.Time{},
	}
	n.bid = bid{}
}

func (n *Node) onCall(from string, call *Call) {
	if w := &n.watch; w.beat == nil && w.appoint == nil && n.reign == nil {
		n.hear(from)
		if w.caller, w.voted = from, nil; call.Fetch != nil {
			n.fetch(call.Fetch)
		}
	}
}

// offerVote answers a call, and answers again as soon as the server has settled.
func (n *Node) offerVote() {
	w, s := &n.watch, &n.server
	if w.caller == "" {
		return
	}
	vote := Vote{Run: s.run, LeaseLeft: n.until(w.granted), Odd: s.odd, Jammed: s.jammed, SlowDisk: n.diskSlowFor() >= slowWait, Uptime: n.uptime()}
	if s.op == nil && s.state == settled && !s.foreign {
		vote.Ballot, vote.Settled = n.ballot(), s.settled
	} else if s.op == nil && (s.state == blank || s.state == damaged) || s.spared != 0 && !s.runs() || n.ballot().Bound != (Position{}) {
		vote.Ballot = n.ballot()
	}
	if w.voted == nil || w.voted.Ballot != vote.Ballot || w.voted.Settled != vote.Settled {
		w.voted = &vote
		n.send(w.caller, Message{Vote: &vote})
	}
}

func (n *Node) onVote(from string, vote *Vote) {
	e := n.election
	if asked := from == n.watch.prefer && e.record.MovesTo(from); !e.record.Votes(from) && !asked || from == e.fetcher && vote.Standing == Absent { // its first vote stands meanwhile
		return
	}
	if !e.record.ranks(vote.Holds, n.promised-1) {
		vote = &Vote{Ballot: Ballot{Standing: Damaged}, Run: vote.Run, LeaseLeft: vote.LeaseLeft}
	}
	e.heard[from], e.votes[from] = n.now, *vote
	e.leaseEnd = later(e.leaseEnd, n.now.Add(vote.LeaseLeft))
}

// ballots is as they count for a winner whose log ends there.
func (e *election) ballots(winner Position) tally {
	ballots := tally{}
	for name, vote := range e.votes {
		ballots[name] = vote.against(winner)
	}
	return ballots
}

func (e *election) bestLog() (best Position) {
	for _, vote := range e.votes {
		if vote.Position.Compare(best) > 0 {
			best = vote.Position
		}
	}
	return best
}

// canPassOver reports whether a voter may win although others have longer logs. Those count as absent,
// but for one whose tables are ahead of its log, which is known to be among those that have forgotten.
func (e *election) canPassOver(winner string) bool {
	ballots := e.ballots(e.votes[winner].Position)
	for name, vote := range e.votes {
		if vote.Ahead != 0 {
			ballots[name] = Ballot{Standing: Damaged}
		} else if vote.Position.Compare(e.votes[winner].Position) > 0 {
			delete(ballots, name)
		}
	}
	return e.record.canPromote(ballots)
}

func (n *Node) elect() {
	e := n.election
	if n.due(&e.callAt, n.cfg.HeartbeatInterval()) {
		n.broadcast(Message{Call: &Call{}})
	}
	ballots := e.ballots(e.bestLog())
	if !e.record.canPromote(ballots) {
		if n.complains(e.began) {
			n.note("epoch %d lacks votes: %s", n.promised, ballots)
		}
		n.abandonIfHopeless(ballots)
		return
	}
	if e.quorumAt.IsZero() {
		e.quorumAt = n.now
	}
	var candidates []string
	grace := time.Duration(0)
	for _, member := range e.record.Members {
		vote, heard := e.votes[member.Name]
		switch {
		case vote.System != "":
			candidates = append(candidates, member.Name)
		case member.Name == n.watch.prefer:
			grace = n.farPatience(member.Name, preferredGrace)
		case member.Name == n.successor:
			grace = max(grace, successorGrace)
		case heard && vote.Standing == Absent && member.Name != e.record.Primary:
			grace = max(grace, voteGrace)
		}
	}
	if n.since(e.quorumAt) >= grace {
		n.appoint(candidates)
	}
}

// abandonIfHopeless frees the voters from a claimant that does not hear enough
// of them. One that is still replaying its log is waited for.
func (n *Node) abandonIfHopeless(ballots tally) {
	e := n.election
	for name, ballot := range ballots {
		if ballot.Standing == Absent && n.since(e.heard[name]) < n.cfg.Patience() {
			ballots[name] = Ballot{Standing: Trusted, Holds: n.promised}
		}
	}
	if n.since(e.began) > n.cfg.Patience() && !e.record.canPromote(ballots) {
		n.election = nil
		n.suspect("too few members voted")
	}
}

// spare leaves those names out, unless that leaves none.
func spare(names []string, unfit func(name string) bool) []string {
	if fit := slices.DeleteFunc(slices.Clone(names), unfit); len(fit) > 0 {
		return fit
	}
	return names
}

func (n *Node) appoint(candidates []string) {
	e := n.election
	if why := e.besideAdopted(candidates); why != "" {
		if n.server.problem != why {
			n.fail(why)
		}
		return
	}
	var overrides Overrides
	for _, name := range candidates {
		if theirs := e.votes[name].Overrides; theirs.Compare(overrides) > 0 {
			overrides = theirs
		}
	}
	// A node that does not have them in force may be unable to, as for a locale that its host lacks.
	whole := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool { return e.votes[name].Ahead != 0 })
	heirs := slices.DeleteFunc(slices.Clone(whole), func(name string) bool {
		member, _ := e.record.Member(name)
		theirs := e.votes[name].Overrides
		return member.Leaving || theirs.Refused || theirs.Text != overrides.Text
	})
	if len(heirs) == 0 && len(whole) < len(candidates) {
		heirs = whole
	}
	// A winner that hangs cannot be replaced without its vote, if another voter has restarted.
	heirs = spare(heirs, func(name string) bool { return e.votes[name].Jammed })
	heirs = spare(heirs, func(name string) bool { return e.votes[name].SortsOtherwise && name != n.watch.prefer })
	// Once it has won, nobody's files can show what a crashed primary's lack.
	heirs = spare(heirs, func(name string) bool { return e.votes[name].mayLackLog() })
	heirs = spare(heirs, func(name string) bool {
		hasMore := func(other string) bool { return e.votes[other].Slots > e.votes[name].Slots }
		return slices.ContainsFunc(heirs, hasMore) && name != n.watch.prefer
	})
	heirs = spare(heirs, func(name string) bool { return e.votes[name].LacksSlots && name != n.watch.prefer })
	heirs = spare(heirs, func(name string) bool { return e.votes[name].SlowDisk && name != n.watch.prefer })
	isHeir := func(name string) bool { return slices.Contains(heirs, name) }
	merit := func(name string) int {
		member, _ := e.record.Member(name)
		switch {
		case member.Leaving:
			return 0
		case len(heirs) > 0 && !isHeir(name):
			return 1
		case name == n.favourite():
			return int(Trusted) + 2
		case e.votes[name].Odd:
			return 2
		}
		return int(e.votes[name].Standing) + 1
	}
	// Of equals, a primary whose log is whole wins again, since only it can keep its logical slots.
	tenure := func(name string) int {
		if name == e.record.Primary && e.votes[name].LogWhole {
			return 1
		}
		return 0
	}
	better := func(a, b string) int {
		return cmp.Or(e.votes[a].Position.Compare(e.votes[b].Position), cmp.Compare(merit(a), merit(b)), cmp.Compare(tenure(a), tenure(b)),
			cmp.Compare(e.votes[a].Uptime/sameAge, e.votes[b].Uptime/sameAge))
	}
	winner := slices.MaxFunc(candidates, better)
	if len(heirs) > 0 && !isHeir(winner) {
		n.helpHeir(slices.MaxFunc(heirs, better), winner)
	} else if len(heirs) == 0 || isHeir(n.favourite()) {
		n.helpFavourite(winner)
	}
	if n.awaitsFetch() {
		return
	}
	for _, others := range [][]string{whole, heirs} {
		if vote := e.votes[winner]; len(others) > 0 && (vote.Ahead != 0 || vote.mayLackLog() || vote.SortsOtherwise || vote.Overrides.Refused) {
			if other := slices.MaxFunc(others, better); e.canPassOver(other) {
				winner = other
			}
		}
	}
	best := e.votes[winner]
	if best.Torn != "" {
		if why := "no node but " + winner + " can be promoted, and there " + best.Torn; n.server.problem != why {
			n.fail(why)
		}
		e.vainTries = 0 // another may yet be able to fetch its log
		return
	}
	if i := slices.IndexFunc(candidates, func(name string) bool { return e.votes[name].System != best.System }); i >= 0 {
		if n.server.problem == "" {
			n.fail(winner + " and " + candidates[i] + " hold different databases; empty the data directory that is not wanted")
		}
		return
	}
	n.note("%s wins epoch %d at %s", winner, n.promised, best.Position)
	if best.SortsOtherwise {
		n.note("%s has other versions of the collations; rebuild the indexes on text", winner)
	}
	n.election = nil
	n.hear(winner)
	n.watch.caller = ""
	n.watch.appoint = &Appoint{
		Run: best.Run, LeaseLeft: n.until(e.leaseEnd), Record: e.record, Reason: e.reason, Elapsed: n.since(e.since), Overrides: overrides,
	}
	n.watchLeader()
}
