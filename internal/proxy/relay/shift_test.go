package relay

import (
	"testing"
	"time"
)

// All times in these tests are simulated. 48 backends carry about 15,500 a second of the mix.

func TestASteadyLoadNearSaturationMovesFewBackends(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 48, 0.15)
	f.offer(12_000)
	f.run(3 * time.Second)
	if got := f.run(3 * time.Second); got.logins > 3 || got.p99 > 100*time.Millisecond || got.onReplicas < 0.9 {
		t.Errorf("%+v", got)
	}
}

func TestTheBudgetFollowsAShiftOfLoadBetweenProxies(t *testing.T) {
	t.Parallel()
	const rate = 12_000
	f := newFleet(t, 1, 48, 0.15)
	f.offer(rate)
	f.run(2 * time.Second)
	for i, p := range f.proxies {
		p.rate = rate * loadOf(len(f.proxies)-1-i)
	}
	f.run(2 * time.Second)
	if got := f.run(time.Second); got.p99 > 100*time.Millisecond {
		t.Errorf("two seconds after the idlest proxy became the busiest: %+v", got)
	}
}

// The proxy has one backend on a replica, and cannot spare another.
func TestReadsLeaveAReplicaThatStaysBehind(t *testing.T) {
	w := newSimulation(t, 1, 2)
	w.addFollowers(2)
	w.writeRate = 0.3
	readers, writers := w.newCrowd("u", readCount, 20), w.newCrowd("u", insertRow, 5)
	readers.perTurn, writers.perTurn = 0.1, 0.02
	w.play(300*time.Millisecond, readers, writers)
	for _, s := range w.servers {
		if s.standby {
			w.stuckAt[s.node] = w.reported
		}
	}
	opened := w.relay.counters.BackendsOpened
	if w.play(100*time.Millisecond, readers, writers); w.relay.counters.BackendsOpened > opened || readers.longestServed > 50*time.Millisecond {
		t.Errorf("while it might be a stall, %d backends were opened, and the readers got %+v", w.relay.counters.BackendsOpened-opened, readers.outcome)
	}
	w.play(2*time.Second, readers, writers)
	before := w.relay.counters
	w.play(300*time.Millisecond, readers, writers)
	if now := w.relay.counters; now.ReplicaReads-before.ReplicaReads < 100 || now.PrimaryReads > before.PrimaryReads {
		t.Errorf("replicas served %d reads and the primary %d", now.ReplicaReads-before.ReplicaReads, now.PrimaryReads-before.PrimaryReads)
	}
}

func TestAFleetInThreeZonesRestsWithAWarmSuccessor(t *testing.T) {
	t.Parallel()
	f := newFleetIn(t, 1, 400, 0.15, 3)
	f.offer(10_000)
	f.run(8 * time.Second)
	got, open := f.run(4*time.Second), map[string]int{}
	for _, p := range f.proxies {
		for _, b := range p.relay.backends {
			open[b.id.Node]++
		}
	}
	if got.logins > 20 || got.p99 > 400*time.Millisecond || open["b"] < 90 {
		t.Errorf("%+v, with the backends %v", got, open)
	}
}
