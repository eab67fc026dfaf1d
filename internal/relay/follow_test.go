package relay

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A backend is not read while its client is not reading, so a follower's answer would wait for that client.
func TestNoWriteFollowsACommitWhoseBackendIsPaused(t *testing.T) {
	for _, paused := range []bool{false, true} {
		w := newSimulation(t, 1, 1)
		leader, follower := w.newClient(), w.newClient()
		leader.query("insert into t values (1)")
		leader.query("begin")
		leader.query("insert into t values (2)")
		if b := leader.s.backend; paused {
			b.pause()
		}
		leader.s.Receive(encode(&pgproto3.Query{String: "commit"}))
		follower.s.Receive(encode(&pgproto3.Query{String: "insert into t values (3)"}))
		if w.relay.Turn(); (w.relay.counters.Followed == 0) != paused {
			t.Errorf("paused: %v, commits followed: %d", paused, w.relay.counters.Followed)
		}
	}
}
