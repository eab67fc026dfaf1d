package cluster_test

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

func TestNoPrimaryStopsOfItsOwnAccordUnlessAnotherCanBeElected(t *testing.T) {
	obstacles := map[string]func(w *world, standby *host){
		"a standby has just lost power": func(_ *world, standby *host) { standby.powerOff() },
		"a standby's server does not start": func(w *world, standby *host) {
			standby.unstartable = true
			standby.killServer()
			w.run(5 * time.Second)
		},
		"a standby's disk is full": func(_ *world, standby *host) {
			standby.post(standby.node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Rehearsed(now, cluster.CannotDetach) })
		},
		"the store is down": func(w *world, _ *host) { w.noStore = true },
	}
	reasons := map[string]func(w *world, primary *host){
		"a switchover": func(_ *world, primary *host) {
			primary.post(primary.node, func(n *cluster.Node, now time.Time) cluster.Output { return n.Resign(now, "switchover", "") })
		},
		"a pause of its server": func(w *world, primary *host) {
			primary.server.frozen = true
			w.run(2 * failureTimeout)
			primary.thaw()
		},
	}
	for obstacle, obstruct := range obstacles {
		for reason, tempt := range reasons {
			t.Run(obstacle+", and "+reason, func(t *testing.T) {
				w, primary, standbys := calm(t, 3)
				obstruct(w, standbys[0])
				tempt(w, primary)
				w.run(2 * failureTimeout)
				before := len(w.acknowledged)
				if w.run(failureTimeout); w.primary() != primary || len(w.acknowledged) == before || primary.node.Snapshot().Resigning || w.violation != nil {
					t.Errorf("%s\nthe primary does not serve: %v", w.story(), w.violation)
				}
			})
		}
	}
}

func TestAVoteIsNeededOnlyIfTheOthersCannotElectOnceTheyAreBack(t *testing.T) {
	for _, c := range []struct {
		voters, stopped int
		needed          bool
	}{{1, 0, true}, {2, 0, false}, {2, 1, true}, {3, 0, false}, {3, 1, true}, {4, 1, false}, {5, 1, false}, {5, 2, true}} {
		record := cluster.Record{Epoch: 1, Voters: []string{"a", "b", "c", "d", "e"}[:c.voters]}
		for _, name := range record.Voters {
			record.Members = append(record.Members, cluster.Member{Name: name})
		}
		stopped := func(m cluster.Member) bool { return slices.Contains(record.Voters[1:1+c.stopped], m.Name) }
		if got := record.NeedsVoteOf("a", stopped); got != c.needed {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
