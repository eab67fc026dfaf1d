package relay

import (
	"testing"
	"time"
)

func TestTheWriteWindowFollowsWhatTheServerCanRun(t *testing.T) {
	r := newSimulation(t, 1, 16).relay
	for _, cores := range []int{8, 64, 4} {
		least, most := 1000, 0
		for i := range 2000 {
			r.window.pressed = true
			r.resizeWindow(time.Millisecond * time.Duration(max(r.windowSize(), cores)) / time.Duration(cores))
			if i > 1000 {
				least, most = min(least, r.windowSize()), max(most, r.windowSize())
			}
		}
		if least < cores || most > 3*cores {
			t.Errorf("with %d cores, the window was %d to %d", cores, least, most)
		}
	}
	for range 2000 {
		r.resizeWindow(20 * time.Millisecond)
		r.window.pressed = true
	}
	if size := r.windowSize(); size != leastWindow {
		t.Errorf("a server that stays swamped has a window of %d", size)
	}
}

func TestWritesGatherIntoStacksUnlessThoseAheadAreStuck(t *testing.T) {
	const share = 32
	w := newSimulation(t, 1, share)
	w.relay.cfg.ReplicaReads = false
	writers := w.newCrowd("u", insertRow, 12*w.relay.cfg.StackDepth)
	writers.perTurn = 100
	w.play(300*time.Millisecond, writers)
	writers.perTurn, w.wantAsync, w.window = 0, true, 1<<30
	w.play(500*time.Millisecond, writers)
	w.want("backends", len(w.relay.backends), share)

	w.wakeDelay = map[string]time.Duration{"a": time.Second}
	writers.perTurn, w.relay.window = 1000, writeWindow{prompt: -time.Hour} // every round trip is a swamped server's
	w.play(slowHold/2, writers)
	w.want("busy backends", w.relay.busyCount, leastWindow)
	w.play(slowHold, writers)
	w.want("busy backends once those are stuck", w.relay.busyCount, 2*leastWindow)
}
