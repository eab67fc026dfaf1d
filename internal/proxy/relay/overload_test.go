package relay

import (
	"bytes"
	"testing"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/effects"

	"github.com/jackc/pgx/v5/pgproto3"
)

// All times in these tests are simulated.

// The frontier stalls now and then, as a swamped primary's does, for long enough to end the lease.
func TestFromItsFirstMomentOverloadKeepsNobodyForLong(t *testing.T) {
	const timeout = 2 * time.Second
	for name, text := range map[string]string{"writes": insertRow, "reads": readCount} {
		t.Run(name, func(t *testing.T) {
			w := newSimulation(t, 1, 2)
			w.relay.cfg.QueueTimeout, w.relay.cfg.StackDepth = timeout, 1
			c := w.newCrowd("u", text, 600)
			w.wakeDelay = map[string]time.Duration{"a": 20 * time.Millisecond, "b": 20 * time.Millisecond}
			c.perTurn = 0.2 // over ten times the capacity
			for range 4 {
				w.play(timeout*3/4, c)
				w.relay.resume() // as after a short lapse of the lease
			}
			if c.served < 200 || c.refused < 4000 || max(c.longestServed, c.longestRefused) > timeout*6/10 {
				t.Errorf("%+v", c.outcome)
			}
		})
	}
}

func TestAQueueThatStoodStillIsNotTakenForOverload(t *testing.T) {
	const timeout = time.Second
	w := newSimulation(t, 1, 2)
	w.relay.cfg.QueueTimeout = timeout
	c := w.newCrowd("u", lockRow, 300)
	w.rowHolder, c.perTurn = &server{}, 300
	w.play(timeout*6/10, c)
	w.rowHolder, c.perTurn = nil, 0
	if w.play(timeout, c); c.refused > 0 || c.served < 300 {
		t.Errorf("%+v", c.outcome)
	}
}

func TestMovingBetweenQueuesDoesNotPutOffTheRefusal(t *testing.T) {
	const timeout = time.Second
	w := newSimulation(t, 1, 2)
	w.relay.cfg.QueueTimeout = timeout
	holders, waiter := w.newCrowd("u", lockRow, 2), w.newCrowd("u", insertRow, 1)
	w.rowHolder, holders.perTurn = &server{}, 2
	w.play(200*time.Millisecond, holders)
	waiter.perTurn = 1
	for range 5 {
		w.play(timeout/4, waiter)
		waiter.perTurn, waiter.owed = 0, 0
		if s := waiter.members[0].session; s.w != nil {
			s.wake() // it queues again
		}
	}
	if waiter.refused != 1 || waiter.longestRefused < timeout*9/10 || waiter.longestRefused > timeout*98/100 {
		t.Errorf("%+v", waiter.outcome)
	}
}

// A queue's length says nothing of how long it takes.
func TestReadsDoNotWaitInTheQueueOfASlowReplica(t *testing.T) {
	const slow = 300 * time.Millisecond
	w := newSimulation(t, 1, 6)
	w.addFollowers(2)
	readers := w.newCrowd("u", readCount, 400)
	w.wakeDelay = map[string]time.Duration{"b": time.Millisecond, "follower0": time.Millisecond, "follower1": time.Millisecond}
	readers.perTurn = 400
	w.play(time.Second, readers)
	if len(w.openOn("b")) == 0 {
		t.Fatal("the replica has no backend")
	}
	w.wakeDelay["b"], readers.outcome = slow, outcome{}
	w.play(2*time.Second, readers)
	if readers.longestServed > 2*slow {
		t.Errorf("%+v", readers.outcome)
	}
}

// Each stack waits long for a core, and then runs quickly.
func TestABusyServerIsStillSentStacks(t *testing.T) {
	const share, delay = 4, 2 * pool.Stall
	w := newSimulation(t, 1, share)
	w.relay.cfg.StackDepth = 16
	readers := w.newCrowd("u", readCount, 200)
	readers.perTurn = 200
	w.play(time.Second, readers)
	w.wakeDelay = map[string]time.Duration{"a": delay, "b": delay}
	w.play(40*delay, readers)
	readers.outcome = outcome{}
	w.play(20*delay, readers)
	if most := 20 * len(w.openOn("b")) * 16; readers.served < most*8/10 || most == 0 {
		t.Errorf("%+v, where full stacks would serve %d", readers.outcome, most)
	}
}

// The standby is more than replica_wait behind, and the primary too busy to take its reads.
func TestFewReadsAreTooEarlyWhenReplicationIsSlow(t *testing.T) {
	w := newSimulation(t, 1, 8)
	w.writeRate, w.quorumDelay, w.standbyDelay = 1, 100, 100
	w.answerDelay = 30 * time.Millisecond
	l := newReadLoad(w, 40)
	l.run(2000, 1)
	w.relay.sched.PrimaryDelay = time.Second
	l.run(20_000, 1)
	before := w.relay.counters
	l.run(20_000, 1)
	early, onReplica := w.relay.counters.TooEarly-before.TooEarly, w.relay.counters.ReplicaReads-before.ReplicaReads
	if early > onReplica/10 || int(onReplica) < l.reads*3/4 {
		t.Errorf("of %d reads, %d were on the replica and %d too early", l.reads, onReplica, early)
	}
}

func TestALongReadThatIsTooEarlyIsCutShort(t *testing.T) {
	for _, writeRate := range []float64{0, 1} {
		w := newSimulation(t, 1, 8)
		w.writeRate, w.answerDelay = writeRate, 2*time.Millisecond
		short, long := w.newCrowd("u", readCount, 20), w.newCrowd("u", readLong, 1)
		short.perTurn = 20
		w.play(200*time.Millisecond, short)
		short.perTurn, short.owed = 0, 0
		w.play(50*time.Millisecond, short)

		before := w.relay.counters.TooEarly
		w.standbyDelay, long.perTurn = 1<<30, 1
		w.flushed++
		w.play(time.Microsecond, long)
		long.perTurn, long.owed = 0, 0
		w.play(20*time.Millisecond, long)
		w.standbyDelay = 1
		w.play(3*longRead, long)
		if early := w.relay.counters.TooEarly - before; early != 1 || long.served != 1 || max(w.longTime, long.longestServed) > longRead*11/10 {
			t.Errorf("%v writes a turn: %d too early, %v of the servers' time, %+v", writeRate, early, w.longTime, long.outcome)
		}
		w.checkAtRest()
	}
}

func TestACancelThatOvertakesItsReadIsSentAgain(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c := w.newClient()
	w.want("a first read", c.query(readCount), "")
	w.wakeDelay = map[string]time.Duration{"a": 10 * time.Millisecond, "b": 10 * time.Millisecond}
	c.s.Receive(longQuery)
	w.playUntil(func() bool { return c.s.w.flight.Pending() > 0 })
	w.relay.Cancel(c.s.key)
	w.play(2 * longRead)
	w.want("the answer", c.answer(), failure.CodeCanceled)
}

func TestThePrimaryServesALoneClientOnlyWhileItIsAloneAndHurries(t *testing.T) {
	for name, c := range map[string]struct {
		clients   int
		perTurn   float64
		onPrimary bool
	}{"one in a hurry": {1, 1, true}, "one at leisure": {1, 0.002, false}, "two": {2, 2, false}} {
		w := newSimulation(t, 1, 8)
		readers := w.newCrowd("u", readCount, c.clients)
		readers.perTurn = c.perTurn
		w.play(2*placing.LoneAfter, readers)
		before := w.relay.counters
		w.play(time.Second, readers)
		primary, replica := w.relay.counters.PrimaryReads-before.PrimaryReads, w.relay.counters.ReplicaReads-before.ReplicaReads
		if before.ReplicaReads == 0 || (primary > 0) != c.onPrimary || (replica > 0) == c.onPrimary {
			t.Errorf("%s: %d reads on the primary and %d on the replica, which had %d before", name, primary, replica, before.ReplicaReads)
		}
	}
}

// The log is slow to reach every standby here, as it is when the primary's network is busy.
func TestASlowQuorumDoesNotSendReadsToThePrimary(t *testing.T) {
	w := newSimulation(t, 1, 8)
	w.writeRate, w.quorumDelay, w.standbyDelay, w.answerDelay = 1, 1<<30, 1<<30, time.Millisecond
	readers := w.newCrowd("u", readCount, 50)
	readers.perTurn = 0.1
	for range 50 {
		w.play(3*w.relay.cfg.ReplicaWait, readers)
		w.safe, w.received, w.restoring = w.flushed, w.flushed, false
	}
	if c := w.relay.counters; c.ReplicaReads < 500 || c.PrimaryReads > c.ReplicaReads/10 {
		t.Errorf("the replica served %d reads and the primary %d", c.ReplicaReads, c.PrimaryReads)
	}
}

func TestAStarvedProxyRefusesInTime(t *testing.T) {
	const gap = 1500 * time.Millisecond
	w := newSimulation(t, 1, 2)
	w.relay.cfg.QueueTimeout, w.relay.cfg.Hold = 10*time.Second, 10*time.Second
	holders, c := w.newCrowd("u", lockRow, 2), w.newClient()
	w.rowHolder, holders.perTurn = &server{}, 2
	w.play(200*time.Millisecond, holders)
	c.s.Receive(encode(&pgproto3.Query{String: insertRow}))
	began := w.now
	for w.play(20 * time.Millisecond); c.s.w != nil && w.now-began < time.Minute; w.play(20 * time.Millisecond) {
		w.now += gap
	}
	if waited := w.now - began; c.answer() == "" || waited < 7*time.Second || waited > 10*time.Second {
		t.Errorf("it was answered after %v", waited)
	}
}

func TestAWaitBehindARefreshIsNotAShapesCost(t *testing.T) {
	w := newSimulation(t, 1, 2)
	w.relay.cfg.StackDepth = 2
	reader, preparer := w.newClient(), w.newClient()
	postgres, err := effects.NewAnalyzer(bytes.Replace(testCatalog, []byte(`"UTF8":true`), []byte(`"Builtins":"count","UTF8":true`), 1))
	w.want("an error", err, nil)
	postgres.Analyze([]byte(readCount), effects.Lexing{Encoding: "UTF8"})
	reader.s.class.db.StandIn(postgres) // the built-in database has no checks
	reader.prepare(readCount)
	for range 30 {
		reader.call()
	}
	w.relay.lone = placing.Lone{} // or the primary would serve the first
	reader.s.Receive(encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
	preparer.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: readCount}, &pgproto3.Sync{}))
	for i := 0; i < 100 && preparer.s.backend == nil; i++ {
		if w.relay.Turn(); preparer.s.backend == nil {
			w.turn(1)
		}
	}
	b, shape := preparer.s.backend, preparer.s.w.shape
	w.want("sessions in the stack", len(b.users), 2)
	b.invalidate(b.checks.Next())
	w.looksFrom = w.now + 4*pool.Stall
	w.play(3 * pool.Stall)
	w.want("sessions that wait for the refresh", len(b.users), 2)
	w.play(2 * pool.Stall)
	w.want("the answers", reader.answer()+preparer.answer(), "")
	w.want("the shape is quick", shape.Quick(), true)
}
