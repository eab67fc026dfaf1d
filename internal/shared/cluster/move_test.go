package cluster_test

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

func (w *world) askMove() {
	to := w.record.FarRegion()
	w.change(func(r *cluster.Record) bool { return r.AskMove(cluster.Move{To: to}) })
}

// tendMoves does what the primary's agent does, but drains nothing, so that commits are under way.
func (w *world) tendMoves() {
	w.rehearseEverywhere()
	w.every(200*ms, func() {
		p := w.primary()
		if p == nil || !w.record.Move.Wanted() || !w.reachesStore(p) {
			return
		}
		s := p.node.Snapshot()
		voters, err := s.FarVoters()
		if err == cluster.ErrTriedEnough { //nolint:errorlint // it is never wrapped
			w.change(cluster.GiveUpMove(s.Record.Epoch, err))
		}
		if err != nil || !s.CanHandOver || s.Resigning {
			return
		}
		w.change(cluster.TryMove(s.Record.Epoch, s.Record.Move.Tries, voters))
		node := p.node
		w.after(w.upTo(100*ms), func() {
			p.post(node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Resign(now, "switchover", voters[0]) })
		})
	})
}

func (w *world) rehearseEverywhere() {
	rehearse := func() {
		for _, h := range w.hosts {
			h.post(h.node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Rehearsed(now, "") })
		}
	}
	rehearse()
	w.every(time.Second, rehearse)
}

func TestTheHomeMovesInOneEpoch(t *testing.T) {
	w := calmRegions(t)
	w.tendMoves()
	for range 10 {
		to, epoch := w.record.FarRegion(), w.record.Epoch
		w.askMove()
		if !w.runUntil(1500*ms, func() bool { return w.record.Home() == to && w.primary() != nil }) || w.record.Epoch != epoch+1 || w.record.Move.To != "" {
			t.Fatalf("the record is %+v", w.record)
		}
		if !w.runUntil(10*time.Second, w.healthy) || len(w.record.Voters) != 3 {
			t.Fatalf("the cluster does not heal: %+v", w.record)
		}
		w.run(time.Second)
	}
}

func TestACutBeforeTheOpeningLeavesTheOldHomeServing(t *testing.T) {
	for after := time.Duration(0); ; after += 20 * ms {
		w := calmRegions(t)
		w.tendMoves()
		w.askMove()
		w.run(after)
		w.cutLink(true)
		if w.run(100 * ms); w.record.Home() == "east" {
			return
		}
		w.run(4 * time.Second)
		if before := len(w.acknowledged); !w.runUntil(time.Second, func() bool { return len(w.acknowledged) > before }) || w.record.Home() != "west" {
			t.Fatalf("nothing commits after a cut at %s: %+v", after, w.record)
		}
		if w.cutLink(false); !w.runUntil(30*time.Second, func() bool { return w.record.Home() == "east" && w.healthy() }) {
			t.Fatalf("the move does not resume after a cut at %s: %+v", after, w.record)
		}
	}
}

func TestAFarWinnerThatCannotCommitMakesWay(t *testing.T) {
	w := calmRegions(t)
	w.tendMoves()
	w.askMove()
	w.runUntil(time.Second, func() bool { return w.record.Claimed > w.record.Epoch })
	w.hosts[4].stalled, w.hosts[5].stalled = true, true
	if !w.opensWithin(10*time.Second) || w.record.Home() != "west" {
		t.Errorf("the record is %+v", w.record)
	}
}

// The files of unlogged tables are kept for the end of the last epoch that opened.
func TestTheHomeFollowsNoFarWinnerBeforeItOpens(t *testing.T) {
	w := calmRegions(t)
	w.tendMoves()
	w.askMove()
	w.runUntil(time.Second, func() bool { return w.record.Claimed > w.record.Epoch })
	w.hosts[4].stalled, w.hosts[5].stalled = true, true
	w.run(3 * time.Second)
	if w.hosts[3].server.epoch != w.record.Claimed {
		t.Fatal("db4 has not been promoted")
	}
	for _, h := range w.hosts[:3] {
		if h.server != nil && h.server.following == w.record.Claimed {
			t.Errorf("%s follows it", h.member.Name)
		}
	}
}

func TestAFarWinnerHasNoOldVoterRebuiltBeforeItOpens(t *testing.T) {
	w := calmRegions(t)
	old := w.primary()
	w.tendMoves()
	w.askMove()
	w.runUntil(time.Second, func() bool { return w.record.Claimed > w.record.Epoch })
	w.run(50 * ms)
	w.noStore = true
	unsent := old.append(w.record.Epoch)
	if w.run(3 * time.Second); w.hosts[3].server.epoch != w.record.Claimed || !old.has(unsent) {
		t.Errorf("db4 has not been promoted, or %s has given up its log", old.member.Name)
	}
}

func TestAFailoverStaysAtHomeWhileAMoveIsWanted(t *testing.T) {
	w := calmRegions(t)
	w.askMove()
	w.change(cluster.TryMove(w.record.Epoch, 0, []string{"db4", "db5", "db6"}))
	w.hosts[1].stalled, w.hosts[2].stalled = true, true // so that the far logs are the longest
	w.run(300 * ms)
	w.primary().powerOff()
	w.run(600 * ms) // and the far votes the first
	w.hosts[1].stalled, w.hosts[2].stalled = false, false
	if !w.opensWithin(3*time.Second) || w.record.Home() != "west" {
		t.Errorf("the record is %+v", w.record)
	}
}

func TestPromisesHoldWhileTheHomeMoves(t *testing.T) {
	move := fault{"move the home", func(w *world, _ *host) func() {
		w.runUntil(5*time.Second, w.healthy)
		claimed := w.record.Claimed
		w.askMove()
		w.runUntil(time.Second, func() bool { return w.record.Claimed > claimed })
		// The next blow falls anywhere between the claim and the first commits.
		w.run(w.upTo(500 * ms))
		blows := slices.Concat(faults, slices.Repeat(regionFaults, 4))
		blow, h := blows[w.rng.IntN(len(blows))], w.victim()
		w.log("FAULT %s: %s", h.member.Name, blow.name)
		return blow.apply(w, h)
	}}
	often := slices.Concat(faults, slices.Repeat([]fault{move}, len(faults)))
	moved := make([]bool, *schedules/15)
	_, err := sweep(*firstSeed, *schedules/15, func(seed uint64) *world {
		w := twoRegions(seed, 3)
		w.tendMoves()
		torment(w, often)
		moved[seed-*firstSeed] = slices.ContainsFunc(w.record.Failovers, func(f cluster.Failover) bool { return w.host(f.To).member.Region == "east" })
		return w
	})
	if err != nil {
		t.Fatal(err)
	}
	if stayed := len(slices.DeleteFunc(slices.Clone(moved), func(m bool) bool { return m })); stayed > len(moved)/2 {
		t.Errorf("the home never moved in %d of %d schedules", stayed, len(moved))
	}
}

// The old home's store forgets the write that has moved the home, as the link is cut.
func TestAForgottenMoveGivesNoSecondPrimary(t *testing.T) {
	for knowing := range 3 {
		w, before := movedUnheard(t, knowing)
		w.cutLink(true)
		w.record = before
		for _, h := range w.region("west") {
			w.cut[[2]*host{h, nil}] = false
		}
		if w.run(10 * time.Second); w.violation != nil {
			t.Fatalf("%d of the old voters have heard of the move", knowing)
		}
	}
}

// movedUnheard stores a move of which only that many old voters learn, and returns the record before it.
func movedUnheard(t *testing.T, knowing int) (w *world, before cluster.Record) {
	w = calmRegions(t)
	w.tendMoves()
	w.askMove()
	w.runUntil(time.Second, func() bool { return w.record.Claimed > w.record.Epoch })
	w.run(20 * ms)
	before = w.record
	for _, h := range w.region("west")[knowing:] {
		w.cut[[2]*host{h, nil}] = true
	}
	if w.run(time.Second); before.Home() != "west" || w.record.Home() != "east" || (w.primary() != nil) != (knowing == 2) {
		t.Errorf("%d of the old voters know, there is a primary: %t, and the record is %+v", knowing, w.primary() != nil, w.record)
	}
	return w, before
}

func TestANewHomeTakesOverFromOldVotersThatNeverConfirm(t *testing.T) {
	w, _ := movedUnheard(t, 0)
	w.cutLink(true)
	for _, h := range w.region("west") {
		h.powerOff()
	}
	acknowledged := slices.Clone(w.acknowledged)
	if err := w.takeOver("east"); err != nil || !w.runUntil(3*time.Second, func() bool { return w.primary() != nil }) {
		t.Fatalf("%v, and the record is %+v", err, w.record)
	}
	if slices.ContainsFunc(acknowledged, func(c commit) bool { return !w.primary().has(c) }) {
		t.Error("a commit is lost")
	}
}
