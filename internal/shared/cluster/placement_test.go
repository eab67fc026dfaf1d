package cluster_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

// place edits the host's file, and restarts its agent.
func (h *host) place(p cluster.Placement) {
	h.member.Placement = p
	h.killAgent()
	h.startAgent()
}

// votersAreAsAsked reports whether every member votes that wants to, and others only as far as they must.
func (w *world) votersAreAsAsked() bool {
	r := w.record
	home := slices.DeleteFunc(slices.Clone(r.Members), func(m cluster.Member) bool { return r.Far(m.Name) })
	return len(r.Voters) >= min(len(home), cluster.FewestVoters) && !slices.ContainsFunc(home, func(m cluster.Member) bool {
		needed := m.Name == r.Primary || len(r.Voters) <= cluster.FewestVoters
		return m.Placement != w.host(m.Name).member.Placement || !m.NonVoter && !r.Votes(m.Name) || m.NonVoter && r.Votes(m.Name) && !needed
	})
}

// placed returns a healthy cluster whose nodes have been given these placements, one at a time.
func placed(t *testing.T, placements ...cluster.Placement) *world {
	t.Helper()
	w, _, _ := calm(t, len(placements))
	for i, p := range placements {
		w.hosts[i].place(p)
		if w.run(time.Second); !w.runUntil(time.Minute, w.healthy) {
			t.Fatalf("the cluster does not heal: %+v", w.record)
		}
	}
	w.run(2 * time.Second)
	return w
}

func (w *world) crashAndHeal(t *testing.T) {
	t.Helper()
	w.primary().killServer()
	if !w.opensWithin(time.Second) || !w.runUntil(10*time.Second, w.healthy) {
		t.Fatalf("the cluster does not heal: %+v", w.record)
	}
	w.run(2 * time.Second)
}

func TestTheSuccessorIsInAnotherZone(t *testing.T) {
	var placements []cluster.Placement
	for _, zone := range "aaabbcc" {
		placements = append(placements, cluster.Placement{Zone: string(zone)})
	}
	w := placed(t, placements...)
	for range 20 {
		old := w.primary().member
		if w.crashAndHeal(t); w.primary().member.Zone == old.Zone {
			t.Fatalf("%s followed %s, in the same zone", w.record.Primary, old.Name)
		}
	}
}

func TestPriorityOutranksTheZone(t *testing.T) {
	high, other := cluster.Placement{Zone: "a", Preference: 5}, cluster.Placement{Zone: "b"}
	w := placed(t, other, other, high, other, high)
	for range 10 {
		if w.crashAndHeal(t); w.primary().member.Placement != high {
			t.Fatalf("%s won", w.record.Primary)
		}
	}
}

func TestPriorityDecidesWhenTheSuccessorIsLostToo(t *testing.T) {
	placements := make([]cluster.Placement, 7)
	placements[3].Preference, placements[5].Preference = 9, 5
	w := placed(t, placements...)
	primary := w.primary()
	w.cut[[2]*host{primary, w.hosts[5]}] = true // so that it misses the last commits
	w.run(80 * ms)
	w.hosts[3].powerOff()
	primary.powerOff()
	if clear(w.cut); !w.opensWithin(3*time.Second) || w.record.Primary != "db6" {
		t.Errorf("the primary is %s", w.record.Primary)
	}
}

func TestNonVotersHoldUpNothingAndNeverWin(t *testing.T) {
	voter, other := cluster.Placement{}, cluster.Placement{NonVoter: true, Preference: 9}
	w := placed(t, voter, voter, voter, other, other, other, other)
	for range 5 {
		if w.crashAndHeal(t); w.primary().member.NonVoter {
			t.Fatalf("%s won", w.record.Primary)
		}
	}
	for _, h := range w.hosts[3:] {
		h.powerOff()
	}
	w.primary().powerOff()
	opened, before := w.opensWithin(2*time.Second), len(w.acknowledged)
	if w.run(time.Second); !opened || len(w.acknowledged) == before {
		t.Errorf("two of three voters commit nothing: %+v", w.record)
	}
}

func TestANonVoterThatDoesNotStartIsRebuilt(t *testing.T) {
	w := placed(t, cluster.Placement{}, cluster.Placement{}, cluster.Placement{}, cluster.Placement{NonVoter: true})
	h := w.hosts[3]
	h.broken = true
	h.killServer()
	if !w.runUntil(2*time.Minute, func() bool { return !h.broken && w.healthy() }) {
		t.Error("it does not heal")
	}
}

func TestThreeVoteThoughEveryNodeAsksNotTo(t *testing.T) {
	w := placed(t, slices.Repeat([]cluster.Placement{{NonVoter: true}}, 5)...)
	if w.crashAndHeal(t); len(w.record.Voters) != 3 || w.primary().node.Snapshot().Self.Warning == "" {
		t.Errorf("the record is %+v, and the primary says %+v", w.record, w.primary().node.Snapshot().Self)
	}
}

func TestAMemberWithoutAPlacementIsStoredAsItAlwaysWas(t *testing.T) {
	const stored = `{"Name":"db1","SQLAddr":"a:1","AgentAddr":"a:2"}`
	var m cluster.Member
	if err := json.Unmarshal([]byte(stored), &m); err != nil || m.Placement != (cluster.Placement{}) {
		t.Fatalf("it was read as %+v: %v", m, err)
	}
	if again, _ := json.Marshal(m); string(again) != stored {
		t.Errorf("it is written as %s", again)
	}
}

func (w *world) anyPlacement() cluster.Placement {
	return cluster.Placement{Zone: fmt.Sprint(w.rng.IntN(3)), Preference: w.rng.IntN(3), NonVoter: w.chance(0.5)}
}

// scramble gives the host a file that agrees with no other's about anybody.
func (h *host) scramble() {
	w := h.w
	w.initial = slices.Clone(w.initial)
	for i := range w.initial {
		w.initial[i].Placement = w.anyPlacement()
	}
	h.place(w.anyPlacement())
}

var placementFaults = []fault{
	{"edit a file", func(w *world, _ *host) func() { w.hosts[w.rng.IntN(len(w.hosts))].scramble(); return nil }},
	{"edit the standbys' files, and split the network as the voters change", func(w *world, _ *host) func() {
		for _, h := range w.hosts {
			if h.member.Name != w.record.Primary {
				h.scramble()
			}
		}
		before := w.record.Voters
		w.runUntil(2*time.Second, func() bool { return w.record.Next != nil || !slices.Equal(before, w.record.Voters) })
		side := map[*host]bool{}
		for _, h := range w.hosts {
			side[h] = w.chance(0.5)
		}
		for _, a := range w.hosts {
			for _, b := range w.hosts {
				w.cut[[2]*host{a, b}] = side[a] != side[b]
			}
		}
		return func() { w.after(2*time.Second, func() { clear(w.cut) }) }
	}},
}

func TestPromisesHoldWhileFilesDisagreeAboutVoters(t *testing.T) {
	often := slices.Concat(faults, slices.Repeat(placementFaults, 5))
	_, err := sweep(*firstSeed, *schedules/10, func(seed uint64) *world {
		w := newWorld(seed, []int{7, 5, 7, 4}[seed%4], flaws{})
		for _, h := range w.hosts {
			h.scramble()
		}
		return torment(w, often)
	})
	if err != nil {
		t.Fatal(err)
	}
}
