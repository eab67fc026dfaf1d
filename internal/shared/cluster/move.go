package cluster

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A planned move of the home is one switchover, whose successor stands in the far region. The old voters hold the election, so it
// finds every commit. The winner commits on its own region's quorum, and the write that opens its epoch changes the voters too.
// Until that write the old voters can elect again by themselves, and after it the new ones can. No quorum ever spans the link.

// mostTries bounds the switchovers that one move may cost.
const mostTries = 3

// Move is an operator's wish for another home. It is in the record, so that any primary goes on with it.
type Move struct {
	To            string
	Timeout       time.Duration // for which each primary keeps trying
	EmptyUnlogged bool          `json:",omitempty"`
	// Voters are the far members that the primary has found fit. Only they can win, and only if a switchover asks for that.
	Voters  []string `json:",omitempty"`
	Tries   int      `json:",omitempty"`
	Failure string   `json:",omitempty"` // why it has been given up
}

// Wanted reports whether the move is still to be made.
func (m Move) Wanted() bool { return m.To != "" && m.Failure == "" }

// AskMove notes the wish, unless it is there already. One for the present home takes it back.
func (r *Record) AskMove(m Move) (changed bool) {
	switch {
	case m.To == r.Home():
		changed, r.Move = r.Move.To != "", Move{}
	case m.To == r.FarRegion() && !r.Move.Wanted():
		changed, r.Move = true, m
	}
	return changed
}

// TryMove names the voters for the switchover that is to end that epoch.
func TryMove(epoch uint64, tried int, voters []string) Change {
	return func(r *Record) bool {
		if r.Claimed != epoch || !r.Move.Wanted() || r.Move.Tries != tried {
			return false
		}
		r.Move.Voters, r.Move.Tries = voters, tried+1
		return true
	}
}

// GiveUpMove is for the primary of that epoch.
func GiveUpMove(epoch uint64, why error) Change {
	return func(r *Record) bool {
		if r.Claimed != epoch || !r.Move.Wanted() {
			return false
		}
		r.Move.Voters, r.Move.Failure = nil, why.Error()
		return true
	}
}

// MovesTo reports whether a far member is to vote once the home has moved.
func (r Record) MovesTo(name string) bool {
	member, listed := r.Member(name)
	return listed && !member.Leaving && slices.Contains(r.Move.Voters, name)
}

// noteOpening ends a move that the new epoch has made. Any other primary chooses the voters again.
func (r *Record) noteOpening() {
	if r.Move.Voters = nil; r.Move.To == r.Home() {
		r.Move = Move{}
	}
}

// confirmMove clears Record.Relieved. The old home's store may forget the write that moved the home, since it lies on disks that
// can go back. Its voters could then elect beside the new ones, unless most of them know better: see recall, and onPoll.
func (n *Node) confirmMove() {
	epoch, relieved := n.promised, n.record.Relieved
	if count(relieved, func(name string) bool { return n.reign.standby(name).report.Opened == epoch }) < Majority(len(relieved)) {
		return
	}
	n.update(func(r *Record) bool {
		if r.Epoch != epoch || r.Relieved == nil {
			return false
		}
		r.Relieved = nil
		return true
	})
}

// ErrTriedEnough is final.
var ErrTriedEnough = errors.New("each election has gone to a node of the old home")

// FarVoters returns the far members that could vote, the best primary first. A move must not leave the cluster less able to lose a node.
func (s *Snapshot) FarVoters() ([]string, error) {
	if s.Record.Move.Tries >= mostTries {
		return nil, ErrTriedEnough
	}
	fit := slices.DeleteFunc(slices.Clone(s.Afar), func(name string) bool {
		report := s.Reports[name]
		return s.Record.placement(name).NonVoter || !report.mayVote() || report.Obstacle != ""
	})
	if need := min(len(s.Record.Voters), FewestVoters); len(fit) < need {
		return nil, fmt.Errorf("region %s needs %d nodes that have caught up and could be promoted, and has %d", s.Record.FarRegion(), need, len(fit))
	}
	slices.SortStableFunc(fit, func(a, b string) int { return s.Record.placement(b).rank(s.Record.placement(a)) })
	return fit, nil
}

// farPatience is how long an election waits for such a successor's vote, and for its fetch of the last log.
func (n *Node) farPatience(name string, near time.Duration) time.Duration {
	if n.election.record.MovesTo(name) {
		return n.cfg.Patience()
	}
	return near
}

// moveHangs reports whether a far winner should make way. The old voters would wait for it for as long as they hear it.
func (n *Node) moveHangs() bool {
	r := n.reign
	return r.appointed != nil && !r.barrier && n.record.Far(n.name()) && n.since(later(r.appointedAt, r.copiedAt)) > 2*n.cfg.stallTimeout()
}

// NoteCopy says that files which a promotion needs are still arriving, so that it does not hang.
func (n *Node) NoteCopy(now time.Time) Output {
	return n.step(now, func() {
		if n.reign != nil {
			n.reign.copiedAt = now
		}
	})
}

// farTrip is Snapshot.FarTrip.
func (n *Node) farTrip() (longest time.Duration) {
	for _, m := range n.record.Members {
		if s := n.reign.standby(m.Name); n.record.Far(m.Name) && n.since(s.heard) < n.cfg.FailureTimeout {
			longest = max(longest, min(s.trip, n.cfg.Lease))
		}
	}
	return longest
}
