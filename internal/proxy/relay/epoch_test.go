package relay

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/proxy/relay/lifecycle"
)

// All times in these tests are simulated.

const follower = "follower0"

// newFleetShare returns a 1+2 cluster that has been serving reads and writes, and is now idle.
func newFleetShare(t *testing.T) (w *simulation, readers, writers *crowd) {
	w = newSimulation(t, 1, 32)
	w.addFollowers(1)
	w.aheadChance, w.loginCost = 0, 5*time.Millisecond
	readers, writers = w.newCrowd("u", readCount, 400), w.newCrowd("u", insertRow, 100)
	readers.perTurn, writers.perTurn = 1, 1
	w.play(500*time.Millisecond, readers, writers)
	readers.perTurn, writers.perTurn = 0, 0
	w.play(50*time.Millisecond, readers, writers)
	if len(w.openOn("b")) == 0 || len(w.openOn(follower)) == 0 {
		t.Fatal("a standby has no backend")
	}
	readers.outcome, writers.outcome = outcome{}, outcome{}
	return w, readers, writers
}

func TestServiceResumesWithoutALogin(t *testing.T) {
	w, readers, writers := newFleetShare(t)
	kept := slices.Concat(w.openOn("b"), w.openOn(follower))
	w.loginCost = time.Hour
	w.crash()
	w.promote()
	before := w.relay.counters.ReplicaReads
	readers.perTurn, writers.perTurn = 0.2, 0.05
	w.play(200*time.Millisecond, readers, writers)
	if onReplica := w.relay.counters.ReplicaReads - before; writers.served < 40 || onReplica < 100 {
		t.Errorf("%d writes, and %d reads on the replica", writers.served, onReplica)
	}
	if now := slices.Concat(w.openOn("b"), w.openOn(follower)); !slices.Equal(now, kept) {
		t.Errorf("%d of %d backends are left", len(now), len(kept))
	}
}

// The model fails the test if a standby is sent a write, or one that is ahead any statement.
func TestCarriedBackendsThatDoNotFitAreClosed(t *testing.T) {
	for name, c := range map[string]struct {
		node  string
		spoil func(*simulation)
	}{
		"the standby is ahead of the fork": {follower, func(w *simulation) { w.aheadChance, w.listingDelay = 1, time.Hour }},
		"the node has moved":               {follower, func(w *simulation) { w.view.Nodes = slices.Clone(w.view.Nodes); w.view.Nodes[2].SQLAddr = "elsewhere" }},
		"they lead to another server than the one promoted": {"b", func(w *simulation) {
			for _, s := range w.openOn("b") {
				s.node = "forgotten"
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, readers, writers := newFleetShare(t)
			old := w.openOn(c.node)
			w.crash()
			c.spoil(w)
			w.promote()
			readers.perTurn, writers.perTurn = 0.2, 0.05
			w.play(lifecycle.CarryLimit+100*time.Millisecond, readers, writers)
			if slices.ContainsFunc(old, func(s *server) bool { return !s.eof }) || min(readers.served, writers.served) < 200 {
				t.Errorf("one is still open, or only %d reads and %d writes were served", readers.served, writers.served)
			}
		})
	}
}

// Those who come while the dead primary's lease still runs are queued elsewhere than those who come later.
func TestTheOldestRequestsAreServedFirstAfterAFailover(t *testing.T) {
	w, _, late := newFleetShare(t)
	early := w.newCrowd("u", insertRow, 10)
	w.crash()
	w.play(10 * time.Millisecond)
	early.perTurn = 1
	w.play(600*time.Millisecond, early)
	early.perTurn, late.perTurn = 0, 1
	w.play(100*time.Millisecond, late)
	late.perTurn = 0
	w.promote()
	for deadline := w.now + time.Second; early.served < len(early.members) && w.now < deadline; {
		w.play(time.Microsecond, early, late)
	}
	if early.served < len(early.members) || late.served > len(late.members)/4 {
		t.Errorf("%d late requests were served by the time that %d early ones were", late.served, early.served)
	}
}

func TestTheBacklogOfReadsLeavesTheNewPrimary(t *testing.T) {
	w, readers, writers := newFleetShare(t)
	w.crash()
	w.play(600 * time.Millisecond)
	readers.perTurn, writers.perTurn = 4, 1 // the writes keep the reads from being stacked deeply
	w.play(50*time.Millisecond, readers, writers)
	readers.perTurn, writers.perTurn = 0, 0
	before := w.relay.counters.PrimaryReads
	w.listingDelay = 6 * time.Millisecond
	w.promote()
	w.play(time.Second, readers, writers)
	if onPrimary := int(w.relay.counters.PrimaryReads - before); readers.served < len(readers.members) || onPrimary > readers.served/2 {
		t.Errorf("the primary served %d of %d reads", onPrimary, readers.served)
	}
}

// The logins of a node share its time here, as they do on a server with no core to spare.
func TestLoginsDoNotCrowdABusyServer(t *testing.T) {
	w, _, writers := newFleetShare(t)
	w.crash()
	w.play(600 * time.Millisecond)
	writers.perTurn = 100
	w.play(time.Millisecond, writers)
	w.promote()
	most := 0
	for end := w.now + 300*time.Millisecond; w.now < end; w.play(time.Microsecond, writers) {
		most = max(most, w.logins["b"])
	}
	if open := len(w.openOn("b")); most > 4 || open < 20 {
		t.Errorf("%d logins were under way at once, and %d backends are open", most, open)
	}
}

func TestLoginsOverlapWhenOnlyTheNetworkIsSlow(t *testing.T) {
	w := newSimulation(t, 1, 32)
	w.loginDelay = 50 * time.Millisecond
	writers := w.newCrowd("u", insertRow, 200)
	writers.perTurn = 200
	w.play(7*w.loginDelay, writers)
	if open := len(w.openOn("a")); open < 30 {
		t.Errorf("%d backends are open after the time of seven logins", open)
	}
}

func TestABacklogOpensOnlyWhatTheUsualLoadCallsFor(t *testing.T) {
	for usual, want := range map[int][2]int{2: {8, 12}, 96: {24, 32}} {
		w := newSimulation(t, 1, 32)
		w.loginDelay = 5 * time.Millisecond
		steady, backlog := w.newCrowd("u", insertRow, usual), w.newCrowd("u", insertRow, 100)
		w.play(3 * time.Second)
		steady.perTurn = float64(usual)
		w.play(2*time.Second, steady)
		steady.perTurn = 0
		w.play(50*time.Millisecond, steady) // a write under way would rightly get 08007
		w.crash()
		w.promote()
		steady.perTurn, backlog.perTurn = float64(usual), 100
		w.play(500*time.Millisecond, steady, backlog)
		if open := len(w.openOn("b")); open < want[0] || open > want[1] {
			t.Errorf("%d backends are open for what were %d writers", open, usual)
		}
	}
}

func TestLoginsThatHangAreNotJoinedByMore(t *testing.T) {
	w := newSimulation(t, 1, 32)
	writers := w.newCrowd("u", insertRow, 100)
	w.play(500 * time.Millisecond)
	w.loginCost, writers.perTurn = time.Hour, 100
	if w.play(1500*time.Millisecond, writers); w.logins["a"] != 2 {
		t.Errorf("%d logins are under way", w.logins["a"])
	}
}
