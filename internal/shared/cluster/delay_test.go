package cluster_test

import (
	"slices"
	"testing"
	"time"
)

func TestADelayedStandbyTakesNoPartInAFailover(t *testing.T) {
	for _, size := range []int{4, 5, 7} {
		w, _, standbys := calm(t, size)
		late := standbys[0]
		late.delayed, late.replayRate = true, 1e-9
		if !w.runUntil(time.Second, func() bool { return !w.record.Votes(late.member.Name) }) {
			t.Fatalf("of %d members, a delayed one keeps its vote", size)
		}
		for range 3 {
			w.run(5 * time.Second)
			w.primary().killServer()
			if !w.opensWithin(300*ms) || w.record.Primary == late.member.Name || late.hurried > 0 {
				t.Fatalf("of %d members, the delayed one was made to catch up %d times, and the record is %+v", size, late.hurried, w.record)
			}
		}
		late.delayed, late.replayRate = false, 0
		if !w.runUntil(time.Minute, w.healthy) {
			t.Errorf("of %d members, one whose delay has ended does not vote again", size)
		}
	}
}

func TestThreeMembersKeepTheirVotesHoweverManyAreDelayed(t *testing.T) {
	for _, size := range []int{3, 7} {
		w, primary, standbys := calm(t, size)
		for _, h := range standbys {
			h.delayed = true
		}
		w.run(5 * time.Second)
		primary.killServer()
		if len(w.record.Voters) != 3 || !w.opensWithin(300*ms) {
			t.Errorf("with %d members, the record is %+v", size, w.record)
		}
	}
}

func TestPromisesHoldWhileDelaysComeAndGo(t *testing.T) {
	delay := fault{"delay replay", func(w *world, _ *host) func() {
		h := w.hosts[w.rng.IntN(len(w.hosts))]
		h.delayed = true
		return func() { w.after(w.upTo(4*time.Second), func() { h.delayed = false }) }
	}}
	often := slices.Concat(faults, slices.Repeat([]fault{delay}, 8))
	for seed := range *schedules / 15 {
		if w := torment(newWorld(*firstSeed+seed, []int{4, 5, 7}[seed%3], flaws{}), often); w.violation != nil {
			t.Fatalf("%s\nseed %d: %v", w.story(), *firstSeed+seed, w.violation)
		}
	}
}

func TestADelayedStandbyThatDoesNotStartKeepsItsDataUntilTheDelayEnds(t *testing.T) {
	w, _, standbys := guarded(t, 4)
	late := standbys[0]
	late.delayed = true
	if !w.runUntil(5*time.Second, func() bool { return !w.record.Votes(late.member.Name) }) {
		t.Fatal("it keeps its vote")
	}
	late.broken = true
	late.killServer()
	w.run(time.Minute)
	if !late.broken {
		t.Fatal("it has been rebuilt")
	}
	late.delayed = false
	if !w.runUntil(time.Minute, w.healthy) {
		t.Error("it does not heal")
	}
}
