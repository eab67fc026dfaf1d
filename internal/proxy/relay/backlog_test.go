package relay

import (
	"testing"
	"time"
)

// afterOutage returns a cluster that is about to serve again. The early crowd
// has been waiting for over half a second, and the late one for a moment.
func afterOutage(t *testing.T, earlyClients int) (w *simulation, early, late *crowd) {
	w, _, _ = newFleetShare(t)
	early, late = w.newCrowd("u", insertRow, earlyClients), w.newCrowd("u", insertRow, 400)
	w.loginCost = time.Hour
	w.crash()
	early.perTurn = float64(earlyClients)
	w.play(600*time.Millisecond, early)
	late.perTurn = 400
	w.play(time.Millisecond, late)
	late.perTurn, late.owed = 0, 0
	w.promote()
	return w, early, late
}

func (w *simulation) playUntil(done func() bool, crowds ...*crowd) {
	w.t.Helper()
	for deadline := w.now + 3*time.Second; !done(); w.play(time.Microsecond, crowds...) {
		if w.now > deadline {
			w.t.Fatal("the backlog has outlasted its time")
		}
	}
}

func TestAClientThatComesStraightBackDoesNotQueueForTheBacklogAgain(t *testing.T) {
	w, early, late := afterOutage(t, 10)
	w.playUntil(func() bool { return early.served >= 4*len(early.members) }, early, late)
	if late.served > len(late.members)/4 {
		t.Errorf("%d late requests were served before the early clients' fourth", late.served)
	}
}

func TestAClientThatPausesLosesItsPlace(t *testing.T) {
	w, early, late := afterOutage(t, 1)
	early.perTurn, early.owed = 0, 0
	w.playUntil(func() bool { return early.served == 1 }, early, late)
	w.now += 90 * time.Millisecond
	early.perTurn = 1
	w.playUntil(func() bool { return early.served == 2 }, early, late)
	if late.served < len(late.members)*9/10 {
		t.Errorf("only %d older requests were served before its second", late.served)
	}
}

func TestClientsThatNeverPauseDoNotKeepTheFront(t *testing.T) {
	w, early, late := afterOutage(t, 50)
	w.playUntil(func() bool { return late.served >= len(late.members) }, early, late)
	if turns := early.served / len(early.members); turns > 20 {
		t.Errorf("each had %d turns before the others had one", turns)
	}
	w.play(3*time.Second, early)
	if w.relay.sched.Place(w.now, w.now-time.Second, w.now) != w.now {
		t.Error("places are still kept")
	}
}

func TestLoginsOverlapTheOpeningOfAnEpoch(t *testing.T) {
	w, _, writers := newFleetShare(t)
	w.crash()
	w.play(600 * time.Millisecond)
	writers.perTurn = 100
	w.play(time.Millisecond, writers)
	for _, s := range w.openOn("b")[1:] {
		w.cut(s)
	}
	w.announce()
	w.play(100*time.Millisecond, writers)
	if open := len(w.openOn("b")); open < w.view.Share/4 || writers.served > 0 {
		t.Fatalf("before the lease, %d backends are open and %d writes are answered", open, writers.served)
	}
	w.loginCost, writers.perTurn = time.Hour, 0
	w.promote()
	w.playUntil(func() bool { return writers.served >= len(writers.members) }, writers)
}

func TestTheWaitForAPrimaryDoesNotCountAgainstAShortQueueTimeout(t *testing.T) {
	w, _, writers := newFleetShare(t)
	w.relay.cfg.QueueTimeout = time.Second
	w.crash()
	writers.perTurn = 1 // some come while the lease still runs
	w.play(2*time.Second, writers)
	writers.perTurn, writers.owed = 0, 0
	for _, s := range w.openOn("b") {
		w.cut(s)
	}
	w.loginCost = 3 * sweepEvery
	w.promote()
	if w.play(time.Second, writers); writers.refused > 0 || writers.served != len(writers.members) {
		t.Errorf("%+v", writers.outcome)
	}
}
