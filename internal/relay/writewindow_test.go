package relay

import (
	"testing"
	"time"
)

func TestTheWriteWindowFollowsWhatTheServerCanRun(t *testing.T) {
	var w writeWindow
	for _, server := range []struct {
		cores int
		alone time.Duration // what a write takes with a core to itself
	}{{8, time.Millisecond}, {64, time.Millisecond}, {4, time.Millisecond}, {32, 10 * time.Millisecond}} {
		least, most := 1000, 0
		for i := range 6000 {
			w.pressed = true
			w.answered(server.alone*time.Duration(max(w.size(), server.cores))/time.Duration(server.cores), true)
			if i > 4000 {
				least, most = min(least, w.size()), max(most, w.size())
			}
		}
		if least < server.cores*3/4 || most > 3*server.cores {
			t.Errorf("with %d cores, the window was %d to %d", server.cores, least, most)
		}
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
	writers.perTurn = 1000
	w.play(2*jitter, writers)
	w.want("busy backends", w.relay.busyCount, leastWindow)
	w.play(4*jitter, writers)
	w.want("busy backends once those are stuck", w.relay.busyCount, 2*leastWindow)
}
