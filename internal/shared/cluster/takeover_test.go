package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

// oldHome is the side that a takeover has left behind, with the store that it still has.
type oldHome struct {
	record  cluster.Record
	floor   uint64
	arrived []commit         // the acknowledged ones that some voter of the takeover had
	longest cluster.Position // of their logs. Its epoch counts first, since a move that was under way may yet drop a tail
	served  bool
}

// isOld reports whether the host's agent has yet to learn of the takeover.
func (w *world) isOld(h *host) bool {
	return w.old != nil && h.node != nil && h.node.Snapshot().Record.Takeover.Floor < w.old.floor
}

func (w *world) isLeftBehind(epoch uint64) bool { return w.old != nil && epoch <= w.old.floor }

// updateOld is world.update in the old home's store.
func (w *world) updateOld(h *host, change cluster.Change, answer func(cluster.Record, error)) {
	if h.member.Region != w.old.record.Home() && w.linkDown {
		return
	}
	w.after(w.delay(5*ms), func() {
		w.old.record, _ = w.old.record.Apply(change)
		answer(w.old.record, nil)
	})
}

func (w *world) takeOver(region string) error {
	var copies []cluster.Copy
	for _, h := range w.region(region) {
		if h.node != nil && !h.frozen {
			copies = append(copies, new(h.node.Snapshot()).Copy(h.member.Name))
		}
	}
	plan, err := cluster.PlanTakeover(region, copies)
	if err != nil {
		return err
	}
	w.log("TAKEOVER by %v", plan.Voters)
	w.old = &oldHome{record: w.record, floor: plan.Floor}
	w.old.arrived = slices.DeleteFunc(slices.Clone(w.acknowledged), func(c commit) bool {
		return !slices.ContainsFunc(plan.Voters, func(name string) bool { return w.host(name).has(c) })
	})
	best := slices.MaxFunc(plan.Voters, func(a, b string) int { return w.host(a).position().Compare(w.host(b).position()) })
	w.old.longest, w.record = w.host(best).position(), plan.Record
	w.change(plan.Change)
	return nil
}

// checkTakeover is for the first server that serves after one. Only commits beyond the printed position may be lost, and none that a voter had.
func (w *world) checkTakeover(h *host) {
	if w.old == nil || w.old.served {
		return
	}
	if slices.ContainsFunc(w.old.arrived, func(c commit) bool { return !h.has(c) }) {
		w.violate("%s has taken over without a commit that had reached its region", h.member.Name)
	}
	if kept := w.record.Takeover.Kept; kept.Compare(w.old.longest) < 0 {
		w.violate("%s has kept the log up to %s, and its region had it up to %s", h.member.Name, kept, w.old.longest)
	}
	w.old.served = true
	w.acknowledged = slices.DeleteFunc(w.acknowledged, func(c commit) bool {
		return cluster.Position{Epoch: c.entry.epoch, LSN: cluster.LSN(c.index+1) * entrySize}.Compare(w.record.Takeover.Kept) > 0
	})
}

func (w *world) oldHomeServes() bool {
	return slices.ContainsFunc(w.hosts, func(h *host) bool { return w.isLeftBehind(h.leaseEpoch) && h.leaseEnd > w.now && h.server != nil })
}

func TestATakeoverIsRefusedWhileThePrimaryIsHeard(t *testing.T) {
	w := calmRegions(t)
	if err := w.takeOver("east"); err == nil || !strings.Contains(err.Error(), "hears the primary") {
		t.Errorf("it says %v", err)
	}
}

func TestATakeoverWaitsForTheLongestLog(t *testing.T) {
	w := calmRegions(t)
	w.hosts[3].stalled, w.hosts[4].stalled = true, true
	w.run(300 * ms)
	w.cutLink(true)
	w.hosts[3].stalled, w.hosts[4].stalled = false, false
	if w.run(2 * time.Second); w.takeOver("east") != nil {
		t.Fatal("it is refused")
	}
	w.hosts[5].frozen = true
	w.run(2 * time.Second)
	if w.hosts[5].thaw(); !w.runUntil(5*time.Second, func() bool { return w.primary() != nil }) {
		t.Errorf("the record is %+v", w.record)
	}
}

func TestATakeoverOutranksAnyRecordOfTheOldHome(t *testing.T) {
	old := cluster.Record{Version: 900, Claimed: 300, Epoch: 300, Voters: []string{"added-since"}}
	taken := cluster.Record{Version: 9, Claimed: 103, Epoch: 103, Takeover: cluster.Takeover{Floor: 102}}
	if !taken.Newer(old) || old.Newer(taken) {
		t.Error("the old home's record would be stored again")
	}
}

func TestTheOldHomeStopsAndRejoins(t *testing.T) {
	w := calmRegions(t)
	for _, region := range []string{"east", "west", "east"} {
		w.cutLink(true)
		w.run(2 * time.Second)
		if err := w.takeOver(region); err != nil {
			t.Fatal(err)
		}
		if !w.runUntil(time.Second, func() bool { return w.primary() != nil }) || w.record.Home() != region {
			t.Fatalf("the record is %+v", w.record)
		}
		if w.run(time.Second); !w.oldHomeServes() {
			t.Fatal("the old home has stopped before it could know")
		}
		w.cutLink(false)
		if w.run(500 * ms); w.oldHomeServes() {
			t.Fatal("the old home still serves")
		}
		if !w.runUntil(20*time.Second, w.healthy) {
			t.Fatalf("the old home does not rejoin: %+v", w.record)
		}
	}
}

func TestAnOldHomeThatHasUsedTheSameTimelinesStaysOut(t *testing.T) {
	w := calmRegions(t)
	w.cutLink(true)
	for claimed := w.record.Claimed; w.record.Claimed < claimed+105; {
		if !w.runUntil(10*time.Second, func() bool { return w.primary() != nil && w.primary().node.Snapshot().CanHandOver }) {
			t.Fatal("the home does not heal")
		}
		w.primary().killServer()
		w.run(500 * ms)
	}
	for _, h := range w.region("west") {
		h.powerOff()
		h.leaseEnd = 0
	}
	clear(w.opening)
	if err := w.takeOver("east"); err != nil || !w.runUntil(time.Second, func() bool { return w.primary() != nil }) {
		t.Fatal(err)
	}
	epoch := w.record.Epoch
	w.cutLink(false)
	for _, h := range w.region("west") {
		h.startAgent()
	}
	w.run(10 * time.Second)
	for _, h := range w.region("west") {
		if s := h.node.Snapshot(); s.Serving || s.Self.Following != 0 || !strings.Contains(s.Self.Problem, "empty agent.dir") || w.record.Claimed != epoch {
			t.Errorf("%s says %+v, and the record is %+v", h.member.Name, s.Self, w.record)
		}
	}
}

func TestAChangeOfTheOldHomeLeavesTheNewRecordAlone(t *testing.T) {
	self := cluster.Member{Name: "db7", Placement: cluster.Placement{Region: "west"}}
	enrol := cluster.NewNode(time.Now(), cluster.Config{Self: self, FailureTimeout: failureTimeout, Lease: lease}, cluster.Saved{}).Tick(time.Now()).Update
	stored := cluster.Record{Version: 9, Claimed: 103, Epoch: 103}
	if _, changed := stored.Apply(enrol.Change); !changed {
		t.Fatal("the node does not enrol")
	}
	stored.Takeover.Floor = 102
	if next, changed := stored.Apply(enrol.Change); changed {
		t.Errorf("it has stored %+v", next)
	}
}

// The link is cut at any moment, a move included. The old home goes on failing over, and both sides meet faults before and after the link's return.
func TestPromisesHoldThroughATakeover(t *testing.T) {
	blows := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
		return !slices.Contains([]string{"kill the server", "kill the agent", "power off", "freeze", "power off everywhere", "switch over", "stall the disk"}, f.name)
	})
	strike := func(w *world) {
		for range w.rng.IntN(4) {
			f, h := blows[w.rng.IntN(len(blows))], w.victim()
			w.log("FAULT %s: %s", h.member.Name, f.name)
			if undo := f.apply(w, h); undo != nil {
				w.after(w.upTo(2*time.Second), undo)
			}
			w.run(w.upTo(500 * ms))
		}
	}
	_, err := sweep(*firstSeed, *schedules/15, func(seed uint64) *world {
		w := twoRegions(seed, 3)
		w.tendMoves()
		if w.runUntil(10*time.Second, w.healthy); w.chance(0.3) {
			w.askMove()
			w.run(w.upTo(500 * ms))
		}
		w.cutLink(true)
		strike(w)
		if !w.runUntil(30*time.Second, func() bool { return w.old != nil || w.takeOver("east") == nil || w.isHomeToItself("east") }) {
			w.violate("no takeover is possible")
		}
		w.run(w.upTo(100 * ms))
		strike(w)
		w.cutLink(false)
		strike(w)
		if !w.runUntil(time.Minute, w.healthy) || w.record.Home() != "east" || w.oldHomeServes() {
			w.violate("the cluster does not heal: %+v", w.record)
			return w
		}
		return torment(w, faults)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// isHomeToItself reports whether the region knows that a move has made it the home.
func (w *world) isHomeToItself(region string) bool {
	return slices.ContainsFunc(w.region(region), func(h *host) bool { return h.node != nil && h.node.Snapshot().Record.Home() == region })
}

// The cut falls within a move's last write, so each region takes the other for the home.
func TestOfTwoTakeoversOneOutranksTheOther(t *testing.T) {
	w, before := movedUnheard(t, 2)
	taken := map[string]cluster.Record{}
	for region, known := range map[string]cluster.Record{"east": before, "west": w.record} {
		var copies []cluster.Copy
		for _, h := range w.region(region) {
			copies = append(copies, cluster.Copy{Name: h.member.Name, Record: known, Promised: known.Claimed, Report: h.node.Snapshot().Self})
		}
		plan, err := cluster.PlanTakeover(region, copies)
		if err != nil {
			t.Fatal(err)
		}
		taken[region], _ = known.Apply(plan.Change)
	}
	if east, west := taken["east"].Takeover, taken["west"].Takeover; east.Floor == west.Floor {
		t.Errorf("both regions would open the same epochs, after %+v and %+v", east, west)
	}
}
