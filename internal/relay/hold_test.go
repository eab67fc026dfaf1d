package relay

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/wire"
)

const never = math.MaxInt32 // as a quorum's delay

// newAsyncSimulation has one backend, and lets commits skip the standbys.
func newAsyncSimulation(t *testing.T) *simulation {
	w := newSimulation(t, 1, 1)
	w.wantAsync, w.window, w.relay.cfg.ReplicaReads = true, 1<<20, false
	return w
}

func (w *simulation) wait(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += d / 500 {
		w.turn(1)
	}
}

func (w *simulation) want(what string, got, want any) {
	if w.t.Helper(); got != want {
		w.t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func TestHeldCommitsShareABackendAndCountAsBusy(t *testing.T) {
	w := newAsyncSimulation(t)
	first, second := w.newClient(), w.newClient()
	w.quorumDelay = never
	w.want("the first answer", first.query("insert into t values (1)"), noAnswer)
	w.want("the second answer", second.query("insert into t values (2)"), noAnswer)
	w.want("rows on the primary", len(w.rows), 2)
	w.want("idle backends", len(first.s.class.pool("a").idle), 1)
	w.want("busy transactions", w.relay.Busy(""), 2)
	w.relay.Cancel(first.s.key)
	w.quorumDelay = 1
	w.want("the answers", first.answer()+second.answer(), "")
}

func TestHeldRepliesAreRefusedInTimeAndTruthfully(t *testing.T) {
	for text, code := range map[string]string{
		"insert into t values (1)": codeOutcomeUnknown, tellByRow: codeNoPrimary, tellByError: codeNoPrimary,
		"begin; insert into t values (1)": codeNoPrimary, "begin; " + tellByNotice: codeNoPrimary,
	} {
		for _, dies := range []bool{false, true} {
			w := newAsyncSimulation(t)
			c := w.newClient()
			c.query(tellByRow)
			w.quorumDelay = never
			w.wait(20 * time.Millisecond)
			w.want(text, c.query(text), noAnswer)
			if w.wait(3 * time.Second); dies {
				w.crash()
			}
			w.wait(6900 * time.Millisecond)
			w.want(text, c.answer(), code)
		}
	}
}

func TestALostCommitIsRunAgainAndASurvivingOneIsNot(t *testing.T) {
	const insert = "insert into t values (1)"
	for _, survives := range []bool{false, true} {
		w := newAsyncSimulation(t)
		c := w.newClient()
		w.quorumDelay = never
		w.want("the answer", c.query(insert), noAnswer)
		if w.crash(); survives {
			w.safe = w.flushed
		} else {
			w.flushed = w.safe
		}
		w.promote()
		w.quorumDelay = 1
		w.want("the answer after the failover", c.answer(), "")
		w.want("rows", w.rows[insert], 1)
		w.want("no replay", w.relay.counters.Replays == 0, survives)
	}
}

func TestHeldRowsOfARolledBackTransactionAreReadAgain(t *testing.T) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	c.query(tellByRow)
	w.quorumDelay = never
	w.wait(20 * time.Millisecond)
	w.want("the answer", c.query("begin; "+tellByRow+"; rollback"), noAnswer)
	w.crash()
	w.flushed = w.safe
	w.promote()
	w.quorumDelay = 1
	w.want("the answer after the failover", c.answer(), "")
	w.want("replays", w.relay.counters.Replays, uint64(1))
}

// Its reply would otherwise stay in the server for as long as it waits, and be lost in a crash.
func TestAReplyIsFlushedAheadOfACommitThatMayHaveToWait(t *testing.T) {
	for _, behind := range []bool{false, true} {
		w := newAsyncSimulation(t)
		c := w.newClient()
		c.query("insert into t values (1)")
		if behind {
			w.quorumDelay, w.written = never, w.written+w.window*2/5
		}
		w.wait(50 * time.Millisecond)
		c.s.Receive(encode(append(runOnce("insert into t values (2)", 0), &pgproto3.Sync{})...))
		w.relay.Turn()
		w.want("a Flush", strings.Contains(w.servers[0].answers(), string(wire.Flush)), behind)
	}
}

// The agent lets commits skip the standbys once the lease of a proxy that it cannot reach has run out.
func TestAReplyThatOutlivesItsLeaseIsHeld(t *testing.T) {
	w := newSimulation(t, 1, 1)
	c := w.newClient()
	c.query("begin")
	c.query(tellByRow)
	b := c.s.backend
	c.s.Receive(encode(&pgproto3.Query{String: tellByRow}))
	s := w.servers[0]
	request := s.out
	s.out, w.wantAsync, w.window, w.deafUntil, w.quorumDelay = nil, true, 100, w.now+2*time.Second, never
	w.wait(time.Second)
	s.out = request
	w.want("the answer without a lease", c.answer(), noAnswer)
	w.want("the backend has answered", b.queue.len(), 0)
	w.quorumDelay = 1
	w.wait(1200 * time.Millisecond)
	w.want("the answer with one", c.answer(), "")
}

func TestNotificationsWaitForTheQuorumInOrder(t *testing.T) {
	for _, listen := range []string{"listen a", "load 'listener'"} {
		w := newAsyncSimulation(t)
		w.view.Share = 4
		w.relay.SetView(w.view)
		c := w.newClient()
		w.want(listen, c.query(listen), "")
		listener := c.s
		if listener.listening != nil {
			listener = listener.listening.hub.session
		}
		w.quorumDelay = never
		w.wait(20 * time.Millisecond)
		const count = maxHeldNotifications + 10
		for _, s := range w.servers {
			for range count {
				if s.backend == listener.backend {
					s.notify("a")
				}
			}
		}
		w.wait(20 * time.Millisecond)
		w.want(listen+", before the quorum", c.link.answers(), "")
		w.want("its backend is paused", listener.backend.paused, true)
		w.quorumDelay = 1
		w.wait(20 * time.Millisecond)
		w.want(listen+", afterwards", c.link.answers(), strings.Repeat(string(wire.NotificationResponse), count))
		w.want("its backend is paused", listener.backend.paused, false)
	}
}

func TestAListenerWhoseCommitOutlivesItsHubIsEnded(t *testing.T) {
	for _, async := range []bool{false, true} {
		w := newSimulation(t, 1, 4)
		w.wantAsync, w.window = async, 1<<20
		c := w.newClient()
		w.want("listen", c.query("listen a"), "")
		w.quorumDelay = never
		c.s.Receive(encode(&pgproto3.Query{String: "insert into t values (1)"}))
		for w.crashAtCommit = 1; !w.down; {
			w.turn(1)
		}
		w.wait(20 * time.Millisecond)
		w.crashAtCommit, w.quorumDelay = 0, 1
		w.promote()
		c.answer()
		c.query(tellByRow)
		w.want("the session has ended", c.s.closed, true)
	}
}

// A notice may go ahead, but the tag behind it says that the statement has committed.
func TestAProvenNoticeDoesNotTakeTheTagWithIt(t *testing.T) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	c.query(tellByNotice)
	w.quorumDelay = never
	c.s.Receive(encode(&pgproto3.Query{String: tellByNotice}))
	s := w.servers[0]
	for len(s.out) == 0 {
		w.turn(1)
	}
	for !strings.Contains(string(s.flushed), "SELECT") && s.step() { //nolint:revive // the work is in the condition
	}
	s.out = nil // its commit never comes
	w.quorumDelay = 1
	w.wait(20 * time.Millisecond)
	w.want("messages given", c.link.answers(), string(wire.NoticeResponse))
}

// Its SET has committed on the backend, but has yet to be noted there.
func TestAClientThatLeavesWhileHeldLeavesNoSetting(t *testing.T) {
	w := newAsyncSimulation(t)
	leaver, next := w.newClient(), w.newClient()
	leaver.query(tellByRow)
	w.quorumDelay = never
	w.wait(20 * time.Millisecond)
	w.want("the answer", leaver.query("set app.tenant = 1; "+tellByRow), noAnswer)
	leaver.s.Closed()
	w.quorumDelay = 1
	next.query(tellByRow)
	for _, s := range w.servers {
		w.want("the setting on a backend", s.settings["app.tenant"], "")
	}
}
