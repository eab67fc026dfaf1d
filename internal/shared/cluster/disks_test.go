package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

// embeddedStore is the store as one host finds it, if every host keeps a copy on its own disk: a majority
// answers with the newest record among them, and that is an old one if enough of their disks are.
func (w *world) embeddedStore(h *host) (side []*host, record cluster.Record) {
	for _, other := range w.hosts {
		if other.node != nil && !other.frozen && (other == h || !w.cut[[2]*host{h, other}] && !w.cut[[2]*host{other, h}]) {
			if side = append(side, other); other.disk.store.Newer(record) {
				record = other.disk.store
			}
		}
	}
	if len(side) <= len(w.hosts)/2 {
		return nil, cluster.Record{}
	}
	if h.disk.saved.Record.Newer(record) { // its agent writes that back
		record = h.disk.saved.Record
	}
	return side, record
}

// changeEmbedded is world.change for such a store. It reports whether that has answered.
func (w *world) changeEmbedded(h *host, change cluster.Change) (cluster.Record, bool) {
	side, record := w.embeddedStore(h)
	if side == nil {
		return record, false
	}
	if !w.record.Newer(record) {
		w.change(change)
		record = w.record
	} else {
		record, _ = record.Apply(change)
	}
	for _, member := range side {
		member.disk.store = record
	}
	return record, true
}

// forget gives a host an old or empty disk, if that leaves a majority with their own.
func (w *world) forget(h *host) {
	others := len(slices.DeleteFunc(slices.Clone(w.hosts), func(o *host) bool { return o == h || !o.forgot }))
	if others >= (len(w.hosts)-1)/2 || w.record.Epoch == 0 {
		return
	}
	old := append([]disk{{}}, h.backups...)
	h.restore(old[w.rng.IntN(len(old))])
	w.log("%s has an old disk", h.member.Name)
}

var diskFaults = []fault{
	{"power off", func(_ *world, h *host) func() { h.powerOff(); return h.startAgent }},
	{"freeze", func(_ *world, h *host) func() { h.frozen = true; return h.thaw }},
	{"kill the server", func(_ *world, h *host) func() { h.killServer(); return nil }},
	{"bring back an old disk", func(w *world, h *host) func() { w.forget(h); return h.startAgent }},
	{"commit on a bare majority, of which some then forget and some cannot start", func(w *world, _ *host) func() {
		if !w.runUntil(10*time.Second, w.healthy) {
			return nil
		}
		hosts := w.shuffled(w.primary())
		for _, h := range hosts[len(hosts)/2+1:] {
			h.powerOff()
		}
		w.run(500 * ms)
		for _, h := range w.shuffled(hosts[w.rng.IntN(len(hosts)/2+1)]) {
			if h.powerOff(); slices.Index(hosts, h) <= len(hosts)/2 && w.chance(0.8) {
				w.forget(h)
			}
			h.unstartable = !h.forgot && w.chance(0.3)
			w.after(w.upTo(2*time.Second), h.startAgent)
			w.after(w.upTo(8*time.Second), func() { h.unstartable = false })
		}
		w.run(5 * time.Second)
		return nil
	}},
	{"replace a suspended primary, which goes on once its successors have forgotten", func(w *world, _ *host) func() {
		if !w.runUntil(10*time.Second, w.healthy) {
			return nil
		}
		hosts := w.shuffled(w.primary())
		suspended, rest := hosts[:len(hosts)/2], hosts[len(hosts)/2:]
		for _, h := range suspended {
			h.frozen = true
			h.isolate(true)
		}
		w.run(3 * time.Second)
		for _, h := range rest {
			h.powerOff()
			w.after(3*time.Second, h.startAgent)
		}
		w.forget(rest[0])
		rest[0].startAgent()
		for _, h := range suspended {
			h.isolate(false)
			h.thaw()
		}
		w.run(3 * time.Second)
		return nil
	}},
}

// shuffled returns all hosts, with that one first.
func (w *world) shuffled(first *host) []*host {
	rest := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h == first })
	w.rng.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return append([]*host{first}, rest...)
}

func TestNoMinorityOfOldDisksLosesACommit(t *testing.T) {
	failovers, err := sweep(*firstSeed, *schedules/20, func(seed uint64) *world {
		w := newWorld(seed, []int{3, 5, 3, 5, 7}[seed%5], flaws{})
		w.embedded = seed%4 != 0
		return torment(w, diskFaults)
	})
	if err != nil || failovers < int64(*schedules/20) {
		t.Fatalf("after %d failovers: %v", failovers, err)
	}
}

// opensWhole fails unless the cluster heals with every commit.
func opensWhole(t *testing.T, w *world) {
	t.Helper()
	if !w.runUntil(time.Minute, w.healthy) {
		t.Fatal("the cluster does not heal")
	}
	w.checkHolds(w.primary())
}

func TestARestoredBackupOutranksNobody(t *testing.T) {
	for _, size := range []int{3, 5} {
		w, _, standbys := calm(t, size)
		restored := standbys[0]
		restored.backUp()
		w.run(time.Second)
		for _, h := range w.hosts {
			h.powerOff()
		}
		restored.restore(restored.backups[0])
		restored.append(w.record.Epoch + 1) // as the end of a recovery does
		for _, h := range w.hosts {
			h.startAgent()
		}
		opensWhole(t, w)
	}
}

func TestANodeThatCannotStartIsWaitedFor(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	standbys[0].backUp()
	standbys[1].powerOff()
	w.run(time.Second)
	primary.powerOff()
	primary.unstartable = true
	standbys[0].restore(standbys[0].backups[0])
	for _, h := range w.hosts {
		h.startAgent()
	}
	w.run(20 * time.Second)
	primary.unstartable = false
	opensWhole(t, w)
}

func TestADiskFromAClusterOfOneWaitsForTheNodesThatAreListedNow(t *testing.T) {
	w, first, _ := calm(t, 1)
	first.backUp()
	for range 2 {
		h := w.addHost()
		w.initial = append(w.initial, h.member)
		h.startAgent()
	}
	opensWhole(t, w)
	for _, h := range w.hosts {
		h.powerOff()
	}
	w.run(time.Second) // for the store's last news to be lost
	first.restore(first.backups[0])
	grown := w.record
	w.record = first.disk.saved.Record // which its own store has
	first.startAgent()
	if w.opensWithin(10 * time.Second) {
		t.Fatal("it has opened an epoch alone")
	}
	w.record = grown
	for _, h := range w.hosts {
		h.startAgent()
	}
	opensWhole(t, w)
}

func TestNobodyFollowsANodeThatHasGoneOnAloneFromAnOldDisk(t *testing.T) {
	w, first, _ := calm(t, 1)
	first.backUp()
	others := []*host{w.addHost(), w.addHost()}
	for _, h := range others {
		h.startAgent()
	}
	opensWhole(t, w)
	for _, h := range w.hosts {
		h.powerOff()
	}
	w.run(time.Second) // for the store's last news to be lost
	first.restore(first.backups[0])
	w.record, w.acknowledged = first.disk.saved.Record, nil // its configuration is as old, so nothing can stop it
	first.startAgent()
	if !w.opensWithin(10 * time.Second) {
		t.Fatal("it does not open alone")
	}
	held := others[0].disk.log
	for _, h := range others {
		w.cut[[2]*host{h, nil}] = true
		h.startAgent()
	}
	w.run(5 * time.Second)
	if saved := others[0].disk.saved; !slices.Equal(others[0].disk.log, held) || saved.Promised >= w.record.Epoch || saved.Record.Epoch >= w.record.Epoch {
		t.Errorf("%s has taken epoch %d for the cluster's: %+v", others[0].member.Name, w.record.Epoch, saved)
	}
}

func TestADiskAndAFileFromAClusterOfOneServeOnlyUntilALaterMemberIsHeard(t *testing.T) {
	for _, othersFirst := range []bool{true, false} {
		w, first, _ := calm(t, 1)
		first.backUp()
		others := []*host{w.addHost(), w.addHost()}
		for _, h := range others {
			h.startAgent()
		}
		opensWhole(t, w)
		for _, h := range w.hosts {
			h.powerOff()
		}
		w.run(time.Second) // for the store's last news to be lost
		first.restore(first.backups[0])
		w.record = first.disk.saved.Record
		if first.startAgent(); !othersFirst {
			w.acknowledged = nil // nothing can stop it
			w.opensWithin(10 * time.Second)
		}
		for _, h := range others {
			w.cut[[2]*host{h, nil}], w.cut[[2]*host{first, h}] = true, true // it has no address of theirs
			h.startAgent()
		}
		w.run(time.Second)
		before := len(w.acknowledged)
		if w.run(10 * time.Second); len(w.acknowledged) > before || !strings.Contains(first.node.Snapshot().Self.Problem, "its disk is from before") {
			t.Error("it serves alone, or does not say why not")
		}
	}
}

func TestAClusterThatIsFoundedAnewIgnoresItsFormerMembers(t *testing.T) {
	w, survivor, _ := calm(t, 1)
	former := cluster.Message{From: "db2", To: "db1", Founding: w.record.Founding + 1, Voter: true, Poll: &cluster.Poll{Recall: true}}
	survivor.node.Receive(survivor.clock(), former)
	if !survivor.node.Snapshot().Serving {
		t.Error("it has stopped serving")
	}
}

func TestAnEmptyNodeIsNotSparedBecauseTheStoreForgotWithIt(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	emptied, record := standbys[0], w.record
	standbys[1].stalled = true
	w.run(500 * ms)
	emptied.restore(disk{})
	w.record = cluster.Record{}
	emptied.startAgent()
	if !w.runUntil(time.Second, func() bool { return w.record.Version > 0 }) {
		t.Fatal("it has not founded the store again")
	}
	w.run(20 * ms)
	w.record = record // which another agent writes back
	if !w.runUntil(5*time.Second, func() bool { return emptied.node.Snapshot().Self.Rebuilding }) {
		t.Fatal("it is not being copied")
	}
	primary.powerOff()
	standbys[1].stalled = false
	if w.opensWithin(10 * time.Second) {
		t.Fatal("an epoch has opened without the one node that has every commit")
	}
	primary.startAgent()
	opensWhole(t, w)
}

func TestNoDatabaseIsCreatedInPlaceOfOneToAdopt(t *testing.T) {
	w := newWorld(1, 3, flaws{})
	adopter := w.hosts[1]
	adopter.killAgent()
	adopter.adopt = true
	adopter.startAgent()
	if w.opensWithin(10*time.Second) || !strings.Contains(w.hosts[0].node.Snapshot().Self.Problem, "db2 has adopt = true") {
		t.Fatalf("the cluster does not wait and say why:\n%s", w.story())
	}
	adopter.powerOff()
	adopter.append(7)
	adopter.startAgent()
	opensWhole(t, w)
	if w.record.Epoch < 100 {
		t.Errorf("epoch %d may be one that the database's former cluster has archived", w.record.Epoch)
	}
}

func TestARemovalIsTakenBack(t *testing.T) {
	w, _, standbys := calm(t, 3)
	live, dead := standbys[0].member.Name, standbys[1].member.Name
	standbys[1].powerOff()
	w.run(2 * time.Second)
	if record := w.record; record.Remove(live, w.primary().node.Snapshot().Admitted) == nil {
		t.Error("a removal is accepted that would leave no standby to commit with")
	}
	for _, change := range []cluster.Change{
		func(r *cluster.Record) bool { return r.Remove(live, r.Voters) == nil },
		func(r *cluster.Record) bool { return r.Readmit(live) },
		func(r *cluster.Record) bool { return r.Remove(dead, []string{live}) == nil },
	} {
		w.change(change)
		w.run(2 * time.Second)
	}
	if !w.record.Votes(live) || !slices.Equal(w.record.Removed, []string{dead}) {
		t.Errorf("the record is %+v", w.record)
	}
}

func TestAPrimaryWhoseTablesStallIsReplacedUnlessEverybodysDo(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	for _, h := range w.hosts {
		h.jammedAt = w.now
	}
	if w.opensWithin(time.Minute) {
		t.Fatal("a failover that cures nothing")
	}
	primary.jammedAt, standbys[0].jammedAt, standbys[1].jammedAt = w.now, 0, 0
	if w.opensWithin(25*time.Second) || !w.opensWithin(10*time.Second) {
		t.Error("it is not replaced after 30 s")
	}
}

func TestAStandbyWhoseTablesStallWinsNoElection(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		w, primary, standbys := calm(t, 3)
		jammed, other := standbys[0], standbys[1]
		jammed.jammedAt = w.now
		w.run(stallTimeout + time.Second)
		if primary.node.Snapshot().CanHandOver {
			t.Error("a switchover would count on its vote")
		}
		other.stalled = ahead
		w.run(100 * ms)
		other.stalled = false
		primary.post(primary.node, func(n *cluster.Node, now time.Time) cluster.Output {
			return n.Resign(now, "switchover", jammed.member.Name)
		})
		if !w.opensWithin(time.Second) || w.violation != nil {
			t.Errorf("%s\nno other has opened an epoch: %v", w.story(), w.violation)
		}
	}
}

func TestAWinnerWhoseTablesHaveJustStalledIsSoonReplaced(t *testing.T) {
	w, primary, _ := calm(t, 5)
	w.run(time.Second)
	w.host(primary.node.Snapshot().Successor).jammedAt = w.now
	primary.killServer()
	if !w.opensWithin(2 * stallTimeout) {
		t.Errorf("%s\nno other has opened an epoch", w.story())
	}
}

func TestAStalledWinnerOfThreeVotesForALogThatHasAllOfItsOwn(t *testing.T) {
	for _, old := range []bool{false, true} {
		w, primary, standbys := calm(t, 3)
		winner := w.host(primary.node.Snapshot().Successor)
		other := standbys[1-slices.Index(standbys, winner)]
		primary.backUp()
		other.stalled = true // so only the winner has the last commits, if the primary forgets them
		w.run(500 * ms)
		other.stalled, winner.jammedAt = false, w.now
		if primary.powerOff(); old {
			primary.restore(primary.backups[len(primary.backups)-1])
		}
		w.after(failureTimeout, primary.startAgent)
		if opened := w.opensWithin(3 * stallTimeout); opened == old {
			t.Errorf("the former primary's disk is old: %t; an epoch has opened: %t", old, opened)
		}
		if winner.jammedAt = 0; !w.runUntil(10*time.Second, w.healthy) {
			t.Error("the cluster does not heal with that disk")
		}
	}
}

func TestPromisesHoldWhenTablesStall(t *testing.T) {
	jam := fault{"stall the tables' disk, and kill the primary's server", func(w *world, _ *host) func() {
		if p := w.primary(); p != nil {
			p.killServer()
		}
		h := w.hosts[w.rng.IntN(len(w.hosts))]
		h.jammedAt = w.now
		w.after(w.upTo(12*time.Second), func() { h.jammedAt = 0 })
		w.run(w.upTo(5 * time.Second))
		return nil
	}}
	if _, err := sweep(*firstSeed, *schedules/15, func(seed uint64) *world {
		return torment(newWorld(seed, []int{3, 3, 5, 2}[seed%4], flaws{}), slices.Concat(faults, slices.Repeat([]fault{jam}, 8)))
	}); err != nil {
		t.Fatal(err)
	}
}
