package relay

import (
	"testing"
	"time"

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

func TestAFatalGoesToTheSessionBehindAFinishedCommit(t *testing.T) {
	w := newSimulation(t, 1, 1)
	w.lease = time.Second
	leader, follower := w.newClient(), w.newClient()
	w.want("the blocks", leader.query(insertRow)+leader.query("begin")+leader.query(insertRow)+follower.query("begin"), "")
	b, server := leader.s.backend, w.serverOf(leader)
	leader.s.Receive(simpleQuery("commit"))
	follower.s.Receive(simpleQuery(insertRow))
	w.relay.Turn()
	server.paused = true
	w.turn(1)
	w.down = true // so the first must wait for a lease before it leaves
	w.playUntil(func() bool { return !w.relay.serving() })
	server.paused = false
	w.turn(1)
	w.want("both are there, and owed nothing", len(b.users) == 2 && b.queue.Len() == 0, true)
	server.terminate()
	w.turn(1)
	w.down = false
	w.want("the commit", leader.await(w.now), "")
	w.play(time.Second)
	w.want("the first is ended", leader.s.closed || leader.s.doom.Cause() != nil, false)
	w.want("the second is ended", follower.s.closed, true)
}

func TestNoWriteFollowsACommitThatMayTimeOut(t *testing.T) {
	for timeout, followed := range map[string]bool{"0": true, "1min": true, "5": false} {
		w := newSimulation(t, 1, 1)
		leader, follower := w.newClient(), w.newClient()
		w.want("the block", leader.query(insertRow)+leader.query("begin")+leader.query(insertRow), "")
		leader.s.settings.Set("statement_timeout", timeout)
		leader.s.Receive(simpleQuery("commit"))
		follower.s.Receive(simpleQuery(insertRow))
		w.relay.Turn()
		w.want("under a timeout of "+timeout+" it is followed", w.relay.counters.Followed > 0, followed)
	}
}
