package cluster_test

import (
	"testing"
	"time"
)

func (w *world) successor() *host { return w.host(w.primary().node.Snapshot().Successor) }

// The model's standbys are seldom level when the primary dies.
func TestTheSuccessorWinsCrashes(t *testing.T) {
	const crashes = 100
	for _, size := range []int{3, 7} {
		w, _, _ := calm(t, size)
		won := 0
		for i := range crashes {
			primary, successor := w.primary(), w.successor()
			if i%2 == 0 { // the successor misses the last commits
				w.cut[[2]*host{primary, successor}] = true
				w.run(30 * ms)
			}
			primary.killServer()
			clear(w.cut)
			if !w.opensWithin(time.Second) || !w.runUntil(10*time.Second, w.healthy) {
				t.Fatal("the cluster does not heal")
			}
			if w.primary() == successor {
				won++
			}
			if w.run(4 * time.Second); w.successor() == primary {
				t.Fatalf("%s is the successor, although it has just restarted", primary.member.Name)
			}
		}
		if t.Logf("with %d members the successor won %d of %d", size, won, crashes); won < crashes*95/100 {
			t.Fail()
		}
	}
}

func TestTheSuccessorChangesOnlyWhenItMust(t *testing.T) {
	w, _, standbys := calm(t, 7)
	first := w.successor()
	for _, h := range standbys {
		if h != first {
			h.killServer()
		}
		if w.runUntil(15*time.Second, func() bool { return w.successor() != first }) {
			t.Fatalf("the restart of %s made %s the successor", h.member.Name, w.successor().member.Name)
		}
	}
	first.killServer()
	if w.run(2 * time.Minute); w.successor() == first {
		t.Error("a standby that has restarted is the successor again")
	}
}

func TestAnElectionDoesNotWaitLongForItsFavourite(t *testing.T) {
	for name, fault := range map[string]func(w *world, successor *host){
		"it has died too": func(_ *world, successor *host) { successor.powerOff() },
		"it cannot fetch": func(w *world, successor *host) {
			for _, h := range w.hosts {
				h.unheard = true
			}
			w.after(250*ms, func() {
				for _, h := range w.hosts {
					h.unheard = false
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, primary, _ := calm(t, 7)
			successor := w.successor()
			w.cut[[2]*host{primary, successor}] = true
			w.run(100 * ms)
			primary.killServer()
			clear(w.cut)
			if fault(w, successor); !w.opensWithin(450*ms) || w.record.Primary == successor.member.Name {
				t.Errorf("the primary is %s", w.record.Primary)
			}
		})
	}
}
