package cluster_test

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the simulation's first seed")
	schedules = flag.Uint64("schedules", 3000, "how many seeds the simulation tries")
)

func init() { debug.SetGCPercent(2000) } // the simulation keeps little, and throws much away

// A fault is applied to a host, and returns what ends it.
type fault struct {
	name  string
	apply func(w *world, h *host) (undo func())
}

var faults = []fault{
	{"kill the server", func(_ *world, h *host) func() { h.killServer(); return nil }},
	{"kill the agent", func(_ *world, h *host) func() { h.killAgent(); return h.startAgent }},
	{"kill the agent and the postmaster", func(_ *world, h *host) func() { h.killAgent(); h.killServer(); return h.startAgent }},
	{"power off", func(_ *world, h *host) func() { h.powerOff(); return h.startAgent }},
	{"power off everywhere, with the agents' last words unwritten", func(w *world, _ *host) func() {
		for _, h := range w.hosts {
			if h.powerOff(); h.disk.saved.Discarded == 0 && w.chance(0.7) {
				h.disk.saved = cluster.Saved{}
			}
			w.after(w.upTo(2*time.Second), h.startAgent)
		}
		return nil
	}},
	{"freeze", func(_ *world, h *host) func() { h.frozen = true; return h.thaw }},
	{"freeze the server", func(_ *world, h *host) func() {
		if h.server != nil {
			h.server.frozen = true
		}
		return h.thaw
	}},
	{"stall the disk", func(w *world, h *host) func() {
		h.stalled = true
		return func() { w.after(w.upTo(8*time.Second), func() { h.stalled = false }) }
	}},
	{"slow the disk", func(w *world, h *host) func() {
		end := h.slowDisk(300*ms + w.upTo(time.Second))
		return func() { w.after(w.upTo(5*time.Second), end) }
	}},
	{"flap", func(w *world, h *host) func() {
		end := w.stutter(300*ms+w.upTo(600*ms), 200*ms+w.upTo(700*ms), h.isolate)
		return func() { w.after(w.upTo(3*time.Second), end) }
	}},
	{"cut replication", func(w *world, h *host) func() {
		h.unheard = true
		return func() { w.after(w.upTo(8*time.Second), func() { h.unheard = false }) }
	}},
	{"slow replay everywhere", func(w *world, _ *host) func() {
		w.setReplayRate(5 + 20*w.rng.Float64())
		return func() { w.after(w.upTo(5*time.Second), func() { w.setReplayRate(0) }) }
	}},
	{"isolate", func(_ *world, h *host) func() { h.isolate(true); return func() { h.isolate(false) } }},
	{"cut random links, one way", func(w *world, _ *host) func() {
		for _, from := range w.hosts {
			for _, to := range append([]*host{nil}, w.hosts...) {
				w.cut[[2]*host{from, to}] = from != to && w.chance(0.3)
			}
		}
		return func() { clear(w.cut) }
	}},
	{"split the network", func(w *world, h *host) func() {
		side := map[*host]bool{h: true, w.hosts[w.rng.IntN(len(w.hosts))]: true}
		for _, a := range w.hosts {
			for _, b := range w.hosts {
				w.cut[[2]*host{a, b}] = side[a] != side[b]
			}
		}
		return func() { clear(w.cut) }
	}},
	{"stop the store", func(w *world, _ *host) func() { w.noStore = true; return func() { w.noStore = false } }},
	{"power off everywhere", func(w *world, _ *host) func() {
		for _, h := range w.hosts {
			h.powerOff()
			w.after(w.upTo(2*time.Second), h.startAgent)
		}
		return nil
	}},
	{"bring back an old or empty disk", func(w *world, h *host) func() {
		// One such disk at a time, since the voters may change, and none in a cluster of one. diskFaults has more.
		if len(w.record.Voters) < 2 || len(w.record.Next) == 1 || slices.ContainsFunc(w.hosts, func(o *host) bool { return o != h && o.forgot }) ||
			slices.ContainsFunc(w.record.Members, func(m cluster.Member) bool { return m.Leaving }) || w.record.Epoch == 0 {
			return nil
		}
		old := append([]disk{{}}, h.backups...)
		h.restore(old[w.rng.IntN(len(old))])
		return h.startAgent
	}},
	{"switch over", func(w *world, h *host) func() {
		to := w.hosts[w.rng.IntN(len(w.hosts))].member.Name
		h.post(h.node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Resign(now, "switchover", to) })
		return nil
	}},
	{"add a member", func(w *world, _ *host) func() {
		if len(w.hosts) < 7 && w.record.Epoch > 0 {
			w.addHost().startAgent()
		}
		return nil
	}},
	{"remove", func(w *world, h *host) func() {
		if !slices.ContainsFunc(w.hosts, func(o *host) bool { return o.forgot }) {
			w.change(func(r *cluster.Record) bool { return r.Remove(h.member.Name, r.Voters) == nil })
		}
		return nil
	}},
}

func (w *world) setReplayRate(rate float64) {
	for _, h := range w.hosts {
		h.replayRate = rate
	}
}

// victim favours whoever matters most just now.
func (w *world) victim() *host {
	switch r := w.record; {
	case r.Claimed > r.Epoch && r.Claimant != "" && w.chance(0.3):
		return w.host(r.Claimant)
	case w.chance(0.5):
		if i := slices.IndexFunc(w.hosts, func(h *host) bool { return h.server != nil && h.server.epoch == r.Claimed }); i >= 0 {
			return w.hosts[i]
		}
	}
	return w.hosts[w.rng.IntN(len(w.hosts))]
}

// simulate runs one schedule: bursts of faults, and then peace, in which the
// cluster must heal by itself.
func simulate(seed uint64, flaws flaws) *world {
	return torment(newWorld(seed, []int{3, 3, 3, 5, 7, 2, 4, 1}[seed%8], flaws), faults)
}

func torment(w *world, faults []fault) *world {
	if w.lossy = w.chance(0.4); w.chance(0.9) {
		w.runUntil(10*time.Second, w.healthy)
	}
	for range 10 {
		w.hosts[w.rng.IntN(len(w.hosts))].backUp()
		f, h := faults[w.rng.IntN(len(faults))], w.victim()
		w.log("FAULT %s: %s", h.member.Name, f.name)
		if undo := f.apply(w, h); undo != nil {
			w.after(w.upTo([]time.Duration{200 * ms, 3 * time.Second}[w.rng.IntN(2)]), func() {
				w.log("UNDO %s: %s", h.member.Name, f.name)
				undo()
			})
		}
		if claimed := w.record.Claimed; w.chance(0.4) { // strike again in the middle of the promotion
			w.runUntil(1200*ms, func() bool { return w.record.Claimed > claimed })
			w.run(w.upTo(120 * ms))
		} else {
			w.run(w.upTo(1200 * ms))
		}
	}
	w.run(3 * time.Second)
	w.lossy = false
	if !w.runUntil(time.Minute, w.healthy) {
		w.violate("the cluster does not heal: %+v", w.record)
		return w
	}
	before := len(w.acknowledged)
	if !w.runUntil(time.Minute, func() bool { return len(w.acknowledged) > before && w.healthy() }) {
		w.violate("nothing commits")
		return w
	}
	w.checkHolds(w.primary())
	return w
}

// sweep simulates the seeds on all processors, and stops at the first violation.
func sweep(first, count uint64, simulate func(seed uint64) *world) (failovers int64, err error) {
	var next atomic.Uint64
	var opened atomic.Int64
	var failure atomic.Pointer[error]
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && failure.Load() == nil; i = next.Add(1) - 1 {
				w := simulate(first + i)
				opened.Add(int64(len(w.record.Failovers)))
				if w.violation != nil {
					failure.Store(new(fmt.Errorf("%s\nseed %d: %w", w.story(), first+i, w.violation)))
				}
			}
		})
	}
	workers.Wait()
	if failed := failure.Load(); failed != nil {
		return 0, *failed
	}
	return opened.Load(), nil
}

func TestPromisesHoldInEverySchedule(t *testing.T) {
	failovers, err := sweep(*firstSeed, *schedules, func(seed uint64) *world { return simulate(seed, flaws{}) })
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d schedules, %d failovers", *schedules, failovers)
	if failovers < int64(*schedules)/2 {
		t.Errorf("only %d failovers in %d schedules", failovers, *schedules)
	}
}

func TestSimulationIsRepeatable(t *testing.T) {
	for seed := range uint64(16) {
		if first := simulate(seed, flaws{}).story(); first != simulate(seed, flaws{}).story() {
			t.Errorf("seed %d ran in two different ways", seed)
		}
	}
}

func TestSimulationCatchesBrokenAssumptions(t *testing.T) {
	for want, flaws := range map[string]flaws{
		"without the acknowledged commit": {settleStaysAttached: true},
		"after a later one was announced": {settleStaysAttached: true},
		"lease":                           {drift: 0.8},
	} {
		// A flaw breaks several checks, and each schedule stops at the first.
		caught := false
		for seed := uint64(0); seed < 3000 && !caught; seed++ {
			err := simulate(seed, flaws).violation
			caught = err != nil && strings.Contains(err.Error(), want)
		}
		if !caught {
			t.Errorf("with %+v, no violation says %q", flaws, want)
		}
	}
}
