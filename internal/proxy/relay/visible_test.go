package relay

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

// Sessions read on a replica and on the primary, either of which can be behind the other.
func TestNoSessionSeesTimeGoBack(t *testing.T) {
	var onReplicas uint64
	for seed := range uint64(*seeded.Schedules) / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newSimulation(t, seed, 3+int(seed%4))
			pick := func(choices ...int) int { return choices[w.random.IntN(len(choices))] }
			w.relay.cfg.SessionConsistency, w.writeRate, w.woken = seed%2 == 1, float64(pick(20, 300, 1000))/1000, w.safe
			w.quorumDelay, w.standbyDelay = pick(1, 4), pick(1, 4, 30)
			readers, wakeDelay := newReadLoad(w, pick(1, 4)).readers, pick(2, 30)
			seen := make([]int, len(readers))
			for range 1500 {
				if w.turn(0.8); w.random.IntN(wakeDelay) == 0 {
					w.woken = w.safe
				}
				for i, r := range readers {
					for msg := r.link.next(); msg != nil; msg = r.link.next() {
						switch body := wire.Body(msg); msg[0] {
						case wire.ErrorResponse:
							t.Fatalf("a read got %q", msg)
						case wire.DataRow:
							body.Uint16()
							n, _ := strconv.Atoi(string(body.Value()))
							if n < seen[i] {
								t.Fatalf("a session saw %d commits after %d", n, seen[i])
							}
							seen[i] = n
						case wire.ReadyForQuery:
							r.waiting = false
						}
					}
					if !r.waiting {
						r.waiting, r.since = true, w.now
						r.session.Receive(encode(&pgproto3.Query{String: []string{readCount, readCount, "begin;" + readCount + ";commit"}[w.random.IntN(3)]}))
					} else if w.now-r.since > 200*time.Millisecond {
						t.Fatalf("a read has no answer: %+v", w.relay.DescribeClients())
					}
				}
			}
			onReplicas += w.relay.counters.ReplicaReads
			w.woken = 0
			w.checkAtRest()
		})
	}
	if *seeded.Schedules >= 20 && onReplicas == 0 {
		t.Error("no replica served a read")
	}
}
