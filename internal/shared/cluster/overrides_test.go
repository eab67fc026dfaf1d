package cluster_test

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

func TestTheWinnerGetsOverridesThatOnlyAQuorumHad(t *testing.T) {
	for _, size := range []int{3, 5, 7} {
		for first := range size - 1 {
			w, primary, standbys := calm(t, size)
			old, newest := cluster.Overrides{Epoch: 1, Serial: 9, Text: "old"}, cluster.Overrides{Epoch: 2, Serial: 1, Text: "new"}
			for i := range standbys {
				h := standbys[(first+i)%len(standbys)]
				if h.overrides = old; i < size/2 {
					h.overrides = newest
				}
			}
			primary.powerOff()
			if !w.opensWithin(5000*ms) || !w.runUntil(100*ms, func() bool { return w.primary() != nil }) {
				t.Fatalf("of %d members, none took over", size)
			}
			if got := w.primary().overrides; got != newest {
				t.Errorf("of %d members, the winner got %+v", size, got)
			}
		}
	}
}

func TestAStandbyThatRefusesASettingHandsItsLongerLogToOneThatHasIt(t *testing.T) {
	for _, ahead := range []int{0, 1, 100} {
		for first := range 2 {
			w, primary, standbys := calm(t, 3)
			refuser, heir := standbys[first], standbys[1-first]
			heir.overrides = cluster.Overrides{Epoch: 2, Serial: 1, Text: "new"}
			refuser.overrides = cluster.Overrides{Epoch: 2, Serial: 1, Text: "new", Refused: true}
			for range ahead {
				primary.append(primary.server.epoch)
			}
			primary.powerOff()
			refuser.disk.log = primary.disk.log
			if !w.opensWithin(5000*ms) || w.record.Primary != heir.member.Name {
				t.Errorf("%s has won, with the other %d entries ahead", w.record.Primary, ahead)
			}
		}
	}
}

func TestAFetchForASettingGoesOnWhileItGetsFurther(t *testing.T) {
	// The spells without log are in failure timeouts, and a little comes after each. Two fetches in vain end the wait.
	for spells, heirWins := range map[[2]int]bool{{7}: true, {3, 8}: true, {30}: false} {
		w, primary, standbys := calm(t, 3)
		refuser, heir := standbys[0], standbys[1]
		heir.overrides = cluster.Overrides{Epoch: 2, Serial: 1, Text: "new"}
		refuser.overrides = cluster.Overrides{Epoch: 2, Serial: 1, Text: "new", Refused: true}
		for range 100 {
			primary.append(primary.server.epoch)
		}
		primary.powerOff()
		refuser.disk.log = primary.disk.log
		epoch := w.record.Epoch
		for _, spell := range spells {
			heir.refused = true
			w.run(time.Duration(spell) * failureTimeout)
			heir.refused = false
			had := len(heir.disk.log)
			w.runUntil(failureTimeout, func() bool { return len(heir.disk.log) > had })
		}
		if !w.runUntil(20*failureTimeout, func() bool { return w.record.Epoch > epoch }) || (w.record.Primary == heir.member.Name) != heirWins {
			t.Errorf("%s\nafter spells of %d, %s is the primary", w.story(), spells, w.record.Primary)
		}
	}
}

func TestALogThatCannotBeFetchedIsPassedOverForASettingIfNoCommitRestsOnIt(t *testing.T) {
	for _, refusers := range []int{1, 2} {
		w, primary, standbys := calm(t, 5)
		for range 100 {
			primary.append(primary.server.epoch)
		}
		primary.powerOff()
		for i, h := range standbys {
			h.overrides, h.refused = cluster.Overrides{Epoch: 2, Serial: 1, Text: "new", Refused: i < refusers}, true
			if i < refusers {
				h.disk.log = primary.disk.log
			}
		}
		i, epoch := -1, w.record.Epoch
		w.runUntil(20*failureTimeout, func() bool {
			i = slices.IndexFunc(standbys, func(h *host) bool { return h.server.epoch > epoch })
			return i >= 0
		})
		// The primary and two standbys are a majority.
		if i < 0 || i < refusers != (refusers == 2) {
			t.Fatalf("%s\nstandby %d has won, where the first %d refuse the setting", w.story(), i, refusers)
		}
		for _, h := range standbys {
			h.refused = false
		}
		primary.startAgent()
		opensWhole(t, w)
	}
}

func TestAStoppedServerHearsThePrimary(t *testing.T) {
	w, _, standbys := calm(t, 3)
	h := standbys[0]
	h.killServer()
	if !w.runUntil(5000*ms, func() bool { return !h.node.Snapshot().Runs }) {
		t.Fatal("its end was not noticed")
	}
	if h.node.Snapshot().Leader == nil {
		t.Error("it would start without the primary's bulletin")
	}
}
