package cluster_test

import (
	"fmt"
	"slices"
	"strings"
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

func (h *host) difference() string {
	if h.unchecked && h.spoilt {
		return "a file is left over"
	}
	return ""
}

func TestACrashedPrimaryGivesOnlyItsLogUntilItsFilesAreCompared(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		for _, spoilt := range []bool{false, true} {
			t.Run(fmt.Sprint(size, " nodes, spoilt=", spoilt), func(t *testing.T) {
				w, primary, _ := calm(t, size)
				last := primary.append(w.record.Epoch)
				primary.spoilt = spoilt
				for _, h := range w.hosts {
					h.powerOff()
					h.startAgent()
				}
				from := len(w.trace)
				if !w.opensWithin(5*failureTimeout) || !w.runUntil(5*failureTimeout, w.healthy) {
					t.Fatal("the cluster does not come back")
				}
				if p := w.primary(); p == primary || p.disk.log[last.index] != last.entry {
					t.Errorf("%s serves, and is not a standby that has fetched the whole log", p.member.Name)
				}
				rebuilt := slices.ContainsFunc(w.trace[from:], func(line string) bool { return strings.Contains(line, "rebuilding") })
				if rebuilt != spoilt || primary.spoilt {
					t.Errorf("the former primary was rebuilt: %t", rebuilt)
				}
			})
		}
	}
}

func TestPromisesHoldWhenCrashesSpoilFiles(t *testing.T) {
	if _, err := sweep(*firstSeed, *schedules/6, func(seed uint64) *world {
		w := newWorld(seed, []int{3, 2, 5, 3}[seed%4], flaws{})
		w.spoils = true
		return torment(w, faults)
	}); err != nil {
		t.Fatal(err)
	}
}

func TestTheOnlyNodeServesWithTablesThatMayBeAheadOfItsLog(t *testing.T) {
	w, primary, _ := calm(t, 1)
	primary.loseEndOfLog(0)
	primary.startAgent()
	if !w.opensWithin(5 * failureTimeout) {
		t.Error(w.story())
	}
}

func TestANodeWithPartOfALostTransactionNeverWins(t *testing.T) {
	w, primary, _ := calm(t, 1)
	primary.loseEndOfLog(0)
	primary.torn = "a table is ahead"
	primary.startAgent()
	if w.opensWithin(10*failureTimeout) || !strings.Contains(w.story(), primary.torn) {
		t.Fatalf("%s\nit serves, or does not say why not", w.story())
	}
	primary.powerOff()
	primary.pages = 0 // an operator accepts it
	primary.startAgent()
	if !w.opensWithin(5 * failureTimeout) {
		t.Error(w.story())
	}
}
