package relay

import (
	"testing"

	"holdfast/internal/tools/testkit/seeded"
)

// The standby has restarted, and has yet to replay its log again. The primary still reports its old connection.
func TestARestartedStandbyIsNotJudgedByItsOldReport(t *testing.T) {
	seeded.Each(t, 20, nil, func(t *testing.T, seed uint64, _ seeded.Totals) uint64 {
		w := newSimulation(t, seed, 4)
		w.recorder = &seeded.Recorder{}
		w.safe, w.probesRefused = 100, seed%2 == 1
		w.forkAtSafe()
		l := newReadLoad(w, 4)
		w.restarted, w.restoring, w.received, w.shown, w.replayed = true, true, 0, 50, 50
		for range 300 {
			l.turn(1)
			for _, r := range l.readers {
				if l.check(r); !r.waiting {
					l.ask(r)
				}
			}
		}
		// The model chooses by chance when it catches up, and when it begins to receive.
		for w.restarted = false; w.restoring || min(w.replayed, w.reported) < w.safe; {
			l.run(500, 1)
		}
		if l.run(500, 1) == 0 || !w.probesRefused && w.relay.counters.ReplicaReads == 0 {
			t.Error("the standby serves no reads once it has caught up")
		}
		return w.recorder.Digest()
	})
}
