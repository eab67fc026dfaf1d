package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/pool"
)

func TestWritesGatherIntoStacksUnlessThoseAheadAreStuck(t *testing.T) {
	const share, leastWindow = 32, 4
	w := newSimulation(t, 1, share)
	w.relay.cfg.ReplicaReads = false
	writers := w.newCrowd("u", insertRow, 12*w.relay.cfg.StackDepth)
	writers.perTurn = 100
	w.play(300*time.Millisecond, writers)
	writers.perTurn, w.wantAsync, w.window = 0, true, 1<<30
	w.play(500*time.Millisecond, writers)
	for due := w.now + time.Second; w.relay.frontier.Latest.AsyncBelow == 0 && w.now < due; { // the permit comes only after a whole lease
		w.play(time.Millisecond, writers)
	}
	w.want("has a permit", w.relay.frontier.Latest.AsyncBelow != 0, true)
	w.want("backends", len(w.relay.backends), share)

	w.wakeDelay = map[string]time.Duration{"a": time.Second}
	writers.perTurn = 1000
	for i := range 1000 { // a server that was once this prompt is swamped now
		w.relay.sched.RoundTrip(time.Duration(i/10-1) * time.Hour)
	}
	busy := func() int { return w.relay.Snapshot().Pools[0].Busy }
	w.play(pool.Stall/2, writers)
	w.want("busy backends", busy(), leastWindow)
	w.play(pool.Stall, writers)
	w.want("busy backends once those are stuck", busy(), 2*leastWindow)
}
