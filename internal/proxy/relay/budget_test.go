package relay

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// Writers that always queue must not take a replica's backend each time it is
// idle for a moment, only for the readers to take one back.
func TestBackendsDoNotThrashBetweenServers(t *testing.T) {
	const share, writers, turns = 4, 200, 10_000 // two seconds
	w := newSimulation(t, 1, share)
	write, read := encode(&pgproto3.Query{String: "insert into t values (1)"}), encode(&pgproto3.Query{String: readCount})
	sessions := make([]*Session, writers+1)
	for i := range sessions {
		sessions[i], _ = w.connect()
	}
	for turn := range turns {
		for i, s := range sessions {
			switch {
			case s.w != nil:
			case i < writers:
				s.Receive(write)
			case turn%25 == 0:
				s.Receive(read)
			}
		}
		w.turn(0.8)
	}
	c := w.relay.counters
	if c.BackendsOpened > 5*share {
		t.Errorf("%d backends were opened on a share of %d", c.BackendsOpened, share)
	}
	if c.ReplicaReads < 100 || c.PrimaryReads > c.ReplicaReads/10 {
		t.Errorf("the replica served %d reads and the primary %d", c.ReplicaReads, c.PrimaryReads)
	}
}
