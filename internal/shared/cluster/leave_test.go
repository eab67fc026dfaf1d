package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

// oldest is where a primary's log begins. It keeps nothing for its quorum, as when max_slot_wal_keep_size is reached.
func (h *host) oldest() int {
	if h.keeps != 0 && h.server.epoch != 0 {
		h.server.oldest = max(h.server.oldest, len(h.disk.log)-h.keeps)
	}
	return h.server.oldest
}

func (h *host) senders() map[string]cluster.LSN {
	senders := map[string]cluster.LSN{}
	for _, other := range h.w.hosts {
		if s := other.server; s != nil && s.upstream == h && s.streaming && s.following == h.server.epoch {
			senders[other.member.Name] = other.position().LSN
		}
	}
	return senders
}

func (h *host) has(c commit) bool { return c.index < len(h.disk.log) && h.disk.log[c.index] == c.entry }

// checkDiscard wants every commit to stay on a majority, but for disks that a fault has taken. It is for a cluster whose members stay.
func (w *world) checkDiscard(h *host, upstream cluster.Upstream) {
	if !w.guarded || upstream.Keep && !upstream.IfRoom {
		return
	}
	for _, c := range slices.Backward(w.acknowledged) {
		if h.has(c) {
			left := slices.DeleteFunc(slices.Clone(w.hosts), func(o *host) bool { return o == h || !o.has(c) && !o.forgot })
			if len(left) < len(w.hosts)/2+1 {
				w.violate("%s gives up commit %d, which is then on %d of %d nodes", h.member.Name, c.index, len(left), len(w.hosts))
			}
			return
		}
	}
}

// outrun writes more log at once than the primary keeps.
func (h *host) outrun() {
	if h.server != nil && h.server.epoch != 0 {
		for range h.keeps + 50 {
			h.append(h.server.epoch)
		}
	}
}

func (h *host) breakServer() {
	h.broken = true
	h.killServer()
}

func TestNoRebuildTakesACommitFromItsMajority(t *testing.T) {
	rebuilds := []fault{
		{"outrun the standbys", func(_ *world, h *host) func() { h.outrun(); return nil }},
		{"keep a server from starting", func(w *world, h *host) func() {
			h.breakServer()
			return func() { w.after(w.upTo(6*time.Second), func() { h.broken = false }) }
		}},
		{"keep every standby from starting", func(w *world, _ *host) func() {
			for _, h := range w.hosts {
				if h != w.primary() {
					h.breakServer()
					w.after(w.upTo(6*time.Second), func() { h.broken = false })
				}
			}
			return nil
		}},
	}
	others := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name == "add a member" || f.name == "remove" })
	often := slices.Concat(others, slices.Repeat(rebuilds, 3))
	_, err := sweep(*firstSeed, *schedules/5, func(seed uint64) *world {
		w := newWorld(seed, []int{3, 3, 5, 3, 4, 7}[seed%6], flaws{})
		w.guarded = true
		for _, h := range w.hosts {
			h.keeps = 100
		}
		return torment(w, often)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func guarded(t *testing.T, size int) (w *world, primary *host, standbys []*host) {
	w, primary, standbys = calm(t, size)
	w.guarded, primary.keeps = true, 100
	return w, primary, standbys
}

func (w *world) wantRebuilds(t *testing.T, want int) {
	t.Helper()
	_, since, _ := strings.Cut(w.story(), "opened epoch")
	if got := strings.Count(since, "rebuilding to follow") - strings.Count(since, "there is no database here"); got != want {
		t.Errorf("%d databases were given up, want %d", got, want)
	}
}

func TestStandbysThatAreOutrunAreRebuiltInTurn(t *testing.T) {
	for _, size := range []int{3, 5} {
		w, primary, _ := guarded(t, size)
		primary.outrun()
		if w.run(2 * time.Second); !w.runUntil(10*time.Second, w.healthy) {
			t.Errorf("%d members do not heal", size)
		}
		w.wantRebuilds(t, size-1)
	}
}

func TestThePrimarysDiskMayBeLostWhileAStandbyIsRebuilt(t *testing.T) {
	w, primary, standbys := guarded(t, 3)
	standbys[0].breakServer()
	if !w.runUntil(5*time.Second, func() bool { return len(standbys[0].disk.log) == 0 }) {
		t.Fatal("the standby is not rebuilt")
	}
	primary.restore(disk{})
	if primary.startAgent(); !w.opensWithin(5 * time.Second) {
		t.Error("one lost disk keeps the cluster down")
	}
}

// The old primary and the winner have commits that the third node lacks. That one votes, and dies.
func TestTheWinnersDiskMayBeLostWhileAStandbyThatItNeedsIsRebuilt(t *testing.T) {
	for _, empty := range []bool{true, false} {
		w, old, standbys := guarded(t, 3)
		old.keeps = 0
		winner := w.host(old.node.Snapshot().Successor)
		third := standbys[1-slices.Index(standbys, winner)]
		winner.backUp()
		w.cut[[2]*host{third, old}] = true
		w.run(200 * ms)
		old.frozen = true
		old.append(old.server.epoch)
		if !w.runUntil(5*time.Second, func() bool { return winner.node.Snapshot().Self.Role == "promoting" }) {
			t.Fatal("the successor is not promoted")
		}
		third.frozen = true
		clear(w.cut)
		old.thaw()
		if !w.runUntil(10*time.Second, func() bool { return old.node.Snapshot().Self.Rebuilding }) {
			t.Fatal("the old primary is not rebuilt")
		}
		if w.run(100 * ms); empty {
			winner.backups[0] = disk{}
		}
		winner.restore(winner.backups[0])
		winner.startAgent()
		third.thaw()
		opensWhole(t, w)
	}
}

func TestStandbysThatDoNotStartKeepTheirData(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	for _, h := range standbys {
		h.breakServer()
	}
	w.run(time.Minute)
	primary.killServer()
	standbys[0].broken, standbys[1].broken = false, false
	if !w.opensWithin(10 * time.Second) {
		t.Error("the cluster does not open once they can start")
	}
	w.wantRebuilds(t, 0)
}

func TestAStandbyThatCannotStreamKeepsTheOnlyOtherCopy(t *testing.T) {
	for _, size := range []int{2, 3} {
		w, _, standbys := calm(t, size)
		for _, h := range standbys[1:] {
			h.powerOff()
		}
		w.run(time.Second)
		w.every(streamInterval/2, func() {
			if s := standbys[0].server; s != nil {
				s.upstream, s.streaming = nil, false
			}
		})
		w.run(3 * time.Minute)
		w.wantRebuilds(t, 0)
	}
}

func TestAStandbyThatWasPromotedByHandKeepsTheOnlyOtherCopy(t *testing.T) {
	w, _, standbys := guarded(t, 3)
	standbys[0].isolate(true)
	w.run(time.Second)
	standbys[1].disowned = true
	standbys[1].killServer()
	w.primary().keeps = 0
	w.run(10 * time.Second)
	w.wantRebuilds(t, 0)
	standbys[0].isolate(false)
	w.run(10 * time.Second)
	w.wantRebuilds(t, 1)
}

func TestAStandbyFarBehindHealsWhileTheOtherIsDown(t *testing.T) {
	w, _, standbys := guarded(t, 3)
	standbys[0].isolate(true)
	w.run(5 * time.Second)
	standbys[1].powerOff()
	standbys[0].isolate(false)
	before := len(w.acknowledged)
	if !w.runUntil(10*time.Second, func() bool { return len(w.acknowledged) > before+10 }) {
		t.Error("nothing commits")
	}
	w.wantRebuilds(t, 1)
}

func TestClosedStandbysMakeAQuorum(t *testing.T) {
	w, _, standbys := guarded(t, 3)
	standbys[0].closed, standbys[1].closed = true, true
	w.run(2 * time.Minute)
	if p := w.primary(); p == nil || p.node.Snapshot().Self.Warning != "" {
		t.Error("the primary does not serve, although its commits are acknowledged")
	}
	w.wantRebuilds(t, 0)
}

func TestAClosedStandbyThatIsTooFarBehindIsRebuilt(t *testing.T) {
	w, _, standbys := guarded(t, 3)
	away := standbys[0]
	away.powerOff()
	w.run(5 * time.Second)
	away.closed = true
	away.startAgent()
	w.run(5 * time.Second)
	w.wantRebuilds(t, 1)
}

func TestAClosedStandbyWithoutAVoteIsRebuiltUnlessItIsDelayed(t *testing.T) {
	for rebuilds, delayed := range []bool{true, false} {
		w, _, standbys := guarded(t, 4)
		away := standbys[0]
		away.delayed = true
		if !w.runUntil(5*time.Second, func() bool { return !w.record.Votes(away.member.Name) }) {
			t.Fatal("it keeps its vote")
		}
		away.powerOff()
		w.run(5 * time.Second)
		away.closed, away.delayed = true, delayed
		away.startAgent()
		w.run(5 * time.Second)
		w.wantRebuilds(t, rebuilds)
	}
}

func TestAStandbyThatOnlySeemsToStreamAnEarlierEpochIsRebuilt(t *testing.T) {
	w, primary, standbys := calm(t, 5)
	away := standbys[0]
	away.powerOff()
	w.run(time.Second)
	if primary.killServer(); !w.opensWithin(5 * time.Second) {
		t.Fatal("there is no failover")
	}
	away.refused = true
	away.startAgent()
	if !w.runUntil(90*time.Second, w.healthy) {
		t.Error("it does not rejoin")
	}
}

func TestAStandbyFarBehindNeedsNoRoomBesideTwoPrimaries(t *testing.T) {
	w, primary, standbys := guarded(t, 3)
	away := standbys[0]
	away.cramped, away.frozen, standbys[1].keeps = true, true, 100
	w.run(5 * time.Second)
	primary.powerOff()
	away.thaw()
	if !w.opensWithin(10 * time.Second) {
		t.Error("the cluster stays down")
	}
	w.wantRebuilds(t, 1)
}

func TestStandbysThatAllCannotReplayAreCopiedBesideTheirOldData(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		w, _, standbys := guarded(t, size)
		for _, h := range standbys {
			h.unreplayable = true
			h.killServer()
		}
		if w.run(time.Second); !w.runUntil(20*time.Second, w.healthy) || w.violation != nil {
			t.Errorf("%d members do not heal: %v", size, w.violation)
		}
	}
}

func TestStandbysThatCannotReplayVoteForALogThatHasAllOfTheirs(t *testing.T) {
	for _, old := range []bool{false, true} {
		w, primary, standbys := guarded(t, 3)
		primary.backUp()
		w.run(time.Second)
		for _, h := range w.hosts {
			h.powerOff()
			h.unreplayable = h != primary
		}
		if old {
			primary.restore(primary.backups[len(primary.backups)-1])
		}
		for _, h := range w.hosts {
			h.startAgent()
		}
		if healed := w.runUntil(20*time.Second, w.healthy); healed == old || old && !standbys[0].has(w.acknowledged[len(w.acknowledged)-1]) {
			t.Errorf("the primary's disk is old: %t; the cluster has healed: %t", old, healed)
		}
	}
}

func TestNoCopyBesideTheOldDataLosesACommit(t *testing.T) {
	crash := fault{"leave most standbys unable to replay", func(w *world, _ *host) func() {
		for _, h := range w.hosts {
			if h == w.primary() && w.chance(0.3) {
				h.killServer()
			} else if h != w.primary() && w.chance(0.8) {
				h.unreplayable = true
				h.killServer()
				w.after(w.upTo(10*time.Second), func() { h.unreplayable = false })
			}
		}
		w.run(w.upTo(3 * time.Second))
		return nil
	}}
	others := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name == "add a member" || f.name == "remove" })
	if _, err := sweep(*firstSeed, *schedules/10, func(seed uint64) *world {
		w := newWorld(seed, []int{3, 5, 3, 4}[seed%4], flaws{})
		w.guarded = true
		return torment(w, slices.Concat(others, slices.Repeat([]fault{crash}, 6)))
	}); err != nil {
		t.Fatal(err)
	}
}

func TestAStandbyThatIsOutrunIsRebuiltThoughItsReceiverSeemsToStream(t *testing.T) {
	w, primary, standbys := guarded(t, 5)
	away := standbys[0]
	away.distant, away.stalled = true, true
	for range 3 { // the others keep up
		for range primary.keeps / 2 {
			primary.append(primary.server.epoch)
		}
		w.runUntil(100*ms, func() bool { return false })
	}
	away.stalled = false
	if !w.runUntil(5*time.Second, func() bool { return len(away.disk.log) >= primary.oldest() }) {
		t.Fatal("it stays behind")
	}
	w.wantRebuilds(t, 1)
}
