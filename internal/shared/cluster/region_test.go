package cluster_test

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

// oneWay is what a message, or a change of the record, takes between the regions.
const oneWay = 40 * ms

// twoRegions has that many hosts in each of west and east.
func twoRegions(seed uint64, each int) *world {
	return newWorldIn(seed, slices.Concat(slices.Repeat([]string{"west"}, each), slices.Repeat([]string{"east"}, each)), flaws{})
}

func distance(region, other string) time.Duration {
	if region == other || region == "" || other == "" {
		return 0
	}
	return oneWay
}

func (w *world) region(name string) []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.member.Region != name })
}

// reachesHome reports whether the link lets the host use the store, which is in the home region.
func (w *world) reachesHome(h *host) bool {
	return !w.linkDown || distance(h.member.Region, w.record.Home()) == 0
}

func (w *world) cutLink(down bool) {
	w.linkDown = down
	for _, a := range w.region("west") {
		for _, b := range w.region("east") {
			w.cut[[2]*host{a, b}], w.cut[[2]*host{b, a}] = down, down
		}
	}
}

// checkHome fails once the voters span the regions.
func (w *world) checkHome() {
	r := w.record
	for _, name := range slices.Concat(r.Voters, r.Next) {
		if r.Epoch > 0 && w.host(name).member.Region != r.Home() {
			w.violate("%s has a vote, and the home is %q", name, r.Home())
		}
	}
}

func calmRegions(t *testing.T) *world {
	t.Helper()
	w := twoRegions(1, 3)
	t.Cleanup(func() {
		if w.violation != nil {
			t.Error(w.violation)
		}
		if t.Failed() {
			t.Log(w.story())
		}
	})
	if !w.runUntil(10*time.Second, w.healthy) || w.record.Home() != "west" {
		t.Fatalf("the cluster does not open in the first node's region: %+v", w.record)
	}
	w.run(2 * time.Second)
	return w
}

func TestTheHomeNeedsNothingOfTheFarRegion(t *testing.T) {
	w := calmRegions(t)
	if lag := w.primary().node.Snapshot().Lag; lag.AtLeast || lag.Time < oneWay || lag.Time > 400*ms {
		t.Errorf("the lag is %+v", lag)
	}
	epoch := w.record.Epoch
	w.cutLink(true)
	for range 500 {
		if w.run(10 * ms); w.primary() == nil || w.record.Claimed != epoch {
			t.Fatal("the cut has cost the primary its lease")
		}
	}
	if lag := w.primary().node.Snapshot().Lag; lag.AtLeast || lag.Time < 4800*ms || lag.Time > 5600*ms || lag.Bytes < 100*entrySize {
		t.Errorf("after 5 s the lag is %+v", lag)
	}
	w.primary().powerOff()
	if !w.opensWithin(1500 * ms) {
		t.Fatal("the home does not elect by itself")
	}
	if w.run(time.Second); !w.primary().node.Snapshot().Lag.AtLeast {
		t.Error("a primary that has never heard from the far region claims to know its lag")
	}
	w.cutLink(false)
	w.hosts[0].startAgent()
	if !w.runUntil(10*time.Second, w.healthy) {
		t.Fatal("the far region does not catch up")
	}
	if w.run(time.Second); w.primary().node.Snapshot().Lag.Time > 400*ms {
		t.Errorf("the lag stays at %+v", w.primary().node.Snapshot().Lag)
	}
}

func TestNothingTakesOverByItself(t *testing.T) {
	w := calmRegions(t)
	claimed := w.record.Claimed
	for _, h := range w.region("west") {
		h.powerOff()
	}
	if w.run(time.Minute); w.record.Claimed != claimed {
		t.Errorf("the record is %+v", w.record)
	}
}

func TestAnEditOfAFileDoesNotMoveTheHome(t *testing.T) {
	w := calmRegions(t)
	w.editsRegions = true
	for _, h := range w.hosts {
		h.restore(h.disk)
		h.member.Region = map[string]string{"west": "east", "east": "west"}[h.member.Region]
		h.startAgent()
		if w.run(5 * time.Second); w.record.Home() != "west" || !slices.Equal(w.record.Voters, []string{"db1", "db2", "db3"}) || h.node.Snapshot().Self.Warning == "" {
			t.Fatalf("the record is %+v, and %s says %q", w.record, h.member.Name, h.node.Snapshot().Self.Warning)
		}
	}
}

func TestAFarRegionIsAddedToARunningCluster(t *testing.T) {
	w, _, _ := calm(t, 3)
	w.editsRegions = true
	first := w.addHost()
	first.member.Region = "east"
	first.startAgent()
	for _, h := range w.hosts[:3] { // too late, by the manual
		if w.run(3 * time.Second); w.record.Votes(first.member.Name) {
			t.Fatalf("the far node votes: %+v", w.record)
		}
		h.place(cluster.Placement{Region: "west"})
	}
	if !w.runUntil(10*time.Second, w.healthy) || !w.record.Far(first.member.Name) {
		t.Errorf("the record is %+v", w.record)
	}
}

var regionFaults = []fault{
	{"cut the link", func(w *world, _ *host) func() {
		w.cutLink(true)
		return func() { w.after(w.upTo(3*time.Second), func() { w.cutLink(false) }) }
	}},
	{"power off a region", func(w *world, h *host) func() {
		for _, other := range w.region(h.member.Region) {
			other.powerOff()
			w.after(w.upTo(3*time.Second), other.startAgent)
		}
		return nil
	}},
}

func TestPromisesHoldInTwoRegions(t *testing.T) {
	often := slices.Concat(faults, slices.Repeat(regionFaults, 4))
	if _, err := sweep(*firstSeed, *schedules/15, func(seed uint64) *world { return torment(twoRegions(seed, 3), often) }); err != nil {
		t.Fatal(err)
	}
}
