package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

func TestNodesOfAClusterThatWasFoundedSeparatelyReplaceNothing(t *testing.T) {
	t.Run("on the same database", func(t *testing.T) { meetRivals(t, "system", 1) })
	t.Run("by a release that gave it no number", func(t *testing.T) { meetRivals(t, "another", 0) })
}

func meetRivals(t *testing.T, system string, founding uint64) {
	w, first, _ := calm(t, 1)
	epoch, others := w.record.Epoch, []*host{w.addHost(), w.addHost()}
	theirs := cluster.Record{Version: 50, System: system, Founding: founding, Claimed: epoch + 2, Epoch: epoch + 2, Primary: "db1"}
	for _, h := range w.hosts {
		theirs.Members, theirs.Voters = append(theirs.Members, h.member), append(theirs.Voters, h.member.Name)
	}
	for _, h := range others {
		h.disk.saved, w.cut[[2]*host{h, nil}] = cluster.Saved{Promised: theirs.Claimed, Record: theirs}, true
		h.append(theirs.Epoch)
		h.startAgent()
	}
	first.learn(theirs) // from their etcd
	w.run(3 * time.Second)
	first.killAgent()
	w.initial = theirs.Members
	first.startAgent()
	w.run(3 * time.Second)
	if w.violation != nil || w.primary() != first || first.disk.saved.Promised != epoch {
		t.Fatalf("%s\nthey have disturbed the primary: %v", w.story(), w.violation)
	}
	if own := others[0].node.Snapshot(); own.Informed || !strings.Contains(own.Self.Problem, "empty") {
		t.Errorf("one of them takes part, or does not say why not: %+v", own.Self)
	}
	for _, h := range others {
		h.restore(disk{})
		w.cut[[2]*host{h, nil}] = false
		h.startAgent()
	}
	opensWhole(t, w)
}

func TestAPrimaryKeepsItsDataButDoesNotServeBesideARivalThatProxiesPrefer(t *testing.T) {
	w, first, _ := calm(t, 1)
	epoch := w.record.Epoch
	beat := &cluster.Heartbeat{Open: true, System: "system", Upstream: cluster.Upstream{Name: "db2", Epoch: epoch + 9, History: cluster.History{{Epoch: epoch + 9}}}}
	for range 40 {
		first.post(first.node, func(n *cluster.Node, now time.Time) cluster.Output {
			return n.Receive(now, cluster.Message{From: "db2", To: "db1", Founding: w.record.Founding + 1, Promised: epoch + 9, Heartbeat: beat})
		})
		if w.run(50 * ms); first.node.Snapshot().Serving || first.disk.saved.Promised != epoch {
			t.Fatalf("%s\nit serves, or has taken the other's epoch", w.story())
		}
	}
	opensWhole(t, w)
}

func TestALeftOverLogDoesNotWinOverAnAdoptedDatabase(t *testing.T) {
	for _, timeline := range []uint64{3, 7, 9} {
		w := newWorld(1, 3, flaws{})
		adopter, other := w.hosts[0], w.hosts[1]
		for _, h := range []*host{adopter, other} {
			h.powerOff()
		}
		adopter.adopt, adopter.adopted = true, adopter.append(7).entry.epoch
		other.append(timeline)
		adopter.startAgent()
		other.startAgent()
		says := func(h *host) bool { return strings.Contains(h.node.Snapshot().Self.Problem, "db2 holds one too") }
		if w.opensWithin(10*time.Second) || !slices.ContainsFunc(w.hosts, says) {
			t.Fatalf("the cluster does not wait and say why:\n%s", w.story())
		}
		other.restore(disk{})
		other.startAgent()
		if opensWhole(t, w); w.record.Primary != adopter.member.Name {
			t.Errorf("%s is the primary", w.record.Primary)
		}
	}
}

func TestTheFirstElectionOfAnotherClusterDeposesNobody(t *testing.T) {
	w, primary, _ := calm(t, 2)
	trial := cluster.Record{Version: 2, Claimed: 104, Claimant: "db3", Members: []cluster.Member{{Name: "db3"}}, Voters: []string{"db3"}}
	for _, h := range w.hosts {
		h.learn(trial)
	}
	if w.run(time.Second); w.primary() != primary || primary.disk.saved.Promised != w.record.Epoch {
		t.Errorf("%s\nit has taken the other's claim", w.story())
	}
}

func TestADatabaseThatIsAdoptedOnItsFirstTimelineIsNotItsRehearsal(t *testing.T) {
	w := newWorld(1, 3, flaws{})
	adopter := w.hosts[0]
	adopter.powerOff()
	adopter.adopt, adopter.adopted = true, adopter.append(1).entry.epoch
	adopter.startAgent()
	opensWhole(t, w)
	rehearsal := w.record
	rehearsal.Founding, rehearsal.Claimed, rehearsal.Epoch = 0, 3, 3 // as the last release leaves it, after a switchover
	if !rehearsal.Rivals(w.record) || rehearsal.Newer(w.record) {
		t.Errorf("epoch %d gives way to the rehearsal's", w.record.Epoch)
	}
}

func TestAClusterThatWasGivenNoNumberIsNotATrialOnItsBackup(t *testing.T) {
	own := cluster.Record{Version: 9, System: "system", Claimed: 2, Epoch: 2}
	later, trial := own, own
	later.Version, later.Claimed, later.Epoch = 12, 3, 3
	trial.Founding, trial.Claimed, trial.Epoch = 77, 104, 104
	if !own.Rivals(trial) || !trial.Rivals(own) || trial.Newer(own) {
		t.Error("it takes the trial's record for its own")
	}
	if own.Rivals(later) || !later.Newer(own) {
		t.Error("it refuses its own later record")
	}
	for _, pair := range [][2]cluster.Record{{own, later}, {later, own}} {
		if pair[0].Founding = 77; pair[0].Rivals(pair[1]) || pair[1].Rivals(pair[0]) {
			t.Errorf("epoch %d is refused once the last release has stored it without its number", pair[1].Epoch)
		}
	}
}
