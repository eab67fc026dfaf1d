package cluster_test

import (
	"fmt"
	"slices"
	"testing"
)

// loseEndOfLog powers a primary off whose tables have more than its log, which has that many entries that no standby has.
func (h *host) loseEndOfLog(unsent int) {
	for range unsent {
		h.append(h.server.epoch)
	}
	h.powerOff()
	h.pages, h.forgot = h.position().LSN+1000*entrySize, true
}

func TestTablesThatAreAheadOfTheirLogAreNeitherPromotedNorKept(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		for _, unsent := range []int{0, 50} {
			for _, fetches := range []bool{true, false} {
				t.Run(fmt.Sprint(size, " nodes, unsent=", unsent, ", fetches=", fetches), func(t *testing.T) {
					w, primary, standbys := calm(t, size)
					epoch := w.record.Epoch
					primary.loseEndOfLog(unsent)
					for _, h := range standbys {
						h.powerOff()
						h.refused = !fetches
					}
					for _, h := range w.hosts {
						h.startAgent()
					}
					promoted := func(h *host) bool { return h.server != nil && h.server.epoch > epoch }
					if !w.runUntil(30*failureTimeout, func() bool { return slices.ContainsFunc(w.hosts, promoted) }) || promoted(primary) {
						t.Fatalf("%s\nno standby was promoted", w.story())
					}
					for _, h := range standbys {
						h.refused = false
					}
					if !w.runUntil(30*failureTimeout, w.healthy) || w.violation != nil || primary.pages != 0 {
						t.Errorf("%s\nthe former primary was not rebuilt: %v", w.story(), w.violation)
					}
				})
			}
		}
	}
}

func TestTablesThatAreAheadOfTheirLogAreKeptIfTheirChangesHaveSurvived(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	primary.powerOff()
	has := min(len(standbys[0].disk.log), len(standbys[1].disk.log))
	primary.disk.log = primary.disk.log[:has]
	primary.pages, primary.forgot = primary.position().LSN, true
	primary.disk.log = slices.Clip(primary.disk.log[:has-1])
	primary.startAgent()
	if !w.runUntil(30*failureTimeout, w.healthy) || w.violation != nil || primary.pages == 0 {
		t.Errorf("%s\nit did not follow as it was: %v", w.story(), w.violation)
	}
}

func TestTheOnlyNodeServesWithTablesThatAreAheadOfItsLog(t *testing.T) {
	w, primary, _ := calm(t, 1)
	primary.loseEndOfLog(0)
	primary.startAgent()
	if !w.opensWithin(5 * failureTimeout) {
		t.Error(w.story())
	}
}
