package relay

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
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
	w.want("idle backends", w.relay.Snapshot().Pools[0].Idle, 1)
	w.want("busy transactions", w.relay.Busy(""), 2)
	w.relay.Cancel(first.s.key)
	w.quorumDelay = 1
	w.want("the answers", first.answer()+second.answer(), "")
}

func TestHeldRepliesAreRefusedInTimeAndTruthfully(t *testing.T) {
	for text, code := range map[string]string{
		"insert into t values (1)": failure.CodeOutcomeUnknown, tellByRow: failure.CodeNoPrimary, tellByError: failure.CodeNoPrimary,
		"begin; insert into t values (1)": failure.CodeNoPrimary, "begin; " + tellByNotice: failure.CodeNoPrimary,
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

func TestAHeldCommitGetsItsVerdictAfterALongOutage(t *testing.T) {
	for _, announced := range []time.Duration{time.Second, 4 * time.Second, 7 * time.Second} {
		w := newAsyncSimulation(t)
		c := w.newClient()
		w.quorumDelay = never
		w.want("the answer", c.query(insertRow), noAnswer)
		w.crash()
		w.wait(announced)
		w.announce()
		w.wait(8*time.Second - announced)
		w.promote()
		w.quorumDelay = 1
		w.want("the answer, with the epoch announced after "+announced.String(), c.answer(), "")
		w.want("rows", w.rows[insertRow], 1)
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
	w.want("the backend has answered", b.queue.Len(), 0)
	w.quorumDelay = 1
	w.wait(1200 * time.Millisecond)
	w.want("the answer with one", c.answer(), "")
}

func TestNotificationsWaitForTheQuorumInOrder(t *testing.T) {
	const count = listen.MaxHeld + 10
	for _, listen := range []string{"listen a", "load 'listener'"} {
		w := newAsyncSimulation(t)
		w.view.Share = 4
		w.relay.SetView(w.view)
		c := w.newClient()
		w.want(listen, c.query(listen), "")
		listener := c.s
		if listener.listening.Any() {
			listener = listener.r.hubFor(listener).session
		}
		w.quorumDelay = never
		w.wait(20 * time.Millisecond)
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

func TestAListenerHasEarlierNotificationsBeforeItsReadyForQuery(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c := w.newClient()
	w.want("listen", c.query("listen a"), "")
	hub := c.s.r.hubFor(c.s).session.backend
	hub.pause() // what its server says is late
	for _, s := range w.servers {
		if s.backend == hub {
			s.notify("a")
		}
	}
	c.s.Receive(encode(&pgproto3.Query{String: "insert into t values (1)"}))
	w.wait(time.Second)
	w.relay.Cancel(c.s.key)
	hub.resume()
	w.wait(time.Second)
	w.want("the replies", c.link.answers(), "CAZ")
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
	s.runUntil(func() bool { return strings.Contains(string(s.flushed), "SELECT") })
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

// lagBy keeps the quorum that far behind a log that grows, until done or for a minute.
func (w *simulation) lagBy(lag time.Duration, done func() bool) {
	const step = 500 * time.Microsecond
	w.quorumDelay = never
	w.written += control.LSN(lag / step)
	for end := w.now + time.Minute; !done() && w.now < end; w.now += step - 200*time.Microsecond {
		w.written++
		w.safe = w.written - control.LSN(lag/step)
		w.flushed = w.written
		w.turn(1)
	}
}

// A commit that waits on the server has no limit either, while the standbys make progress.
func TestAHeldReplyIsReleasedHoweverFarTheQuorumLags(t *testing.T) {
	for _, lag := range []time.Duration{2 * time.Second, 12 * time.Second} {
		for _, text := range []string{"insert into t values (1)", "begin; " + tellByNotice} {
			w := newAsyncSimulation(t)
			c := w.newClient()
			c.query(tellByRow)
			began := w.now
			c.s.Receive(encode(&pgproto3.Query{String: text}))
			w.lagBy(lag, func() bool {
				return !c.s.request.UnderWay() && c.s.w == nil || c.s.w != nil && c.s.w.wait == flow.ForInput
			})
			w.want(text, c.answer(), "")
			w.want("it took at most twice the lag for each wait", w.now-began < 5*lag, true)
		}
	}
}

// A cursor that is read with Execute and Flush is one request, however long it lasts.
func TestHoldsThatHaveEndedDoNotCountAgainstTheNext(t *testing.T) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	c.query("begin")
	for range 12 {
		w.quorumDelay = never
		w.wait(20 * time.Millisecond)
		c.s.Receive(encode(append(runOnce(tellByRow, 0), &pgproto3.Flush{})...))
		w.wait(time.Second)
		w.quorumDelay = 1
		w.wait(20 * time.Millisecond)
		w.want("the replies", c.link.answers(), "12DC")
	}
}

func TestLosingItsBackendGivesAHeldReplyNoMoreTime(t *testing.T) {
	for text, code := range map[string]string{"insert into t values (2)": failure.CodeOutcomeUnknown, "begin; " + tellByRow: failure.CodeNoPrimary} {
		w := newAsyncSimulation(t)
		hog, c := w.newClient(), w.newClient()
		hog.query("begin; insert into t values (1)")
		w.want("the answer without a backend", c.query(text), noAnswer)
		w.wait(4 * time.Second)
		w.quorumDelay = never
		w.wait(20 * time.Millisecond)
		hog.s.Closed()
		w.wait(time.Second)
		w.want("it is held", c.s.w.hold.Waiting(), true)
		w.crash()
		w.announce()
		w.wait(4700 * time.Millisecond)
		w.want(text, c.answer(), code)
	}
}

func TestAHeldReplyIsNotTakenForAnIdleClient(t *testing.T) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	c.query("begin; insert into t values (1)")
	w.quorumDelay = never
	w.wait(20 * time.Millisecond)
	w.want("the answer", c.query("insert into t values (2)"), noAnswer)
	s := w.servers[0]
	s.say(&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: failure.CodeIdleInBlock})
	s.flush()
	s.dead, w.quorumDelay = true, 1
	w.want("the answer after the server's timeout", c.answer()+c.query("commit"), failure.CodeSerialization+failure.CodeSerialization)
	w.want("the next answer", c.query("insert into t values (3)"), "")
	w.want("rows", len(w.rows), 1)
}

// The notice has paused the backend, so what follows the commit is not read.
func TestACommitBehindAHeldNoticeIsNeverCalledUndone(t *testing.T) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	const text = tellByNotice + "; insert into t values (1); set work_mem = 1"
	c.query(text)
	clear(w.rows)
	w.quorumDelay = never
	w.wait(20 * time.Millisecond)
	c.s.Receive(encode(&pgproto3.Query{String: text}))
	s, safe := w.servers[0], w.safe
	w.relay.Turn()
	s.runUntil(func() bool { return len(w.rows) > 0 && s.out[0] != wire.Close && s.out[0] != wire.Sync })
	s.out, w.safe = nil, safe
	w.wait(9900 * time.Millisecond)
	w.want("the answer", c.answer(), failure.CodeOutcomeUnknown)
}

// serverOf returns the model of the client's backend, once that has run all that it was sent.
func (w *simulation) serverOf(c simpleClient) *server {
	s := w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.backend == c.s.backend })]
	s.runUntil(func() bool { return len(s.out) == 0 })
	return s
}

func TestAHeldNoticeTellsOfNoLockThatCameAfterIt(t *testing.T) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	c.knows(readWarns)
	w.want("the block", c.query("begin")+c.query(readTenant), "")
	c.s.Receive(slices.Concat(extendedRun(readWarns), runs(insertRow)))
	s := w.serverOf(c)
	s.backend.Receive(s.flushed[:len(s.flushed)-1])
	s.flushed = nil
	w.want("what has been proven", c.exchange(), "12N")
	w.cut(s)
	w.want("the rest", c.exchange(), "C12CZ")
}
