package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/pool"
)

// All times in these tests are simulated.

// A busy primary reports positions late. That must not send it the reads as well.
func TestASlowFrontierDoesNotSendReadsToThePrimary(t *testing.T) {
	w := newSimulation(t, 1, 8)
	w.writeRate, w.standbyDelay, w.answerDelay = 0.5, 20, 3*w.relay.cfg.ReplicaWait
	readers := w.newCrowd("u", readCount, 50)
	readers.perTurn = 0.2
	w.play(time.Second, readers)
	if c := w.relay.counters; c.ReplicaReads < 500 || c.PrimaryReads > c.ReplicaReads/10 {
		t.Errorf("the replica served %d reads and the primary %d", c.ReplicaReads, c.PrimaryReads)
	}
}

func TestBusyBackendsMoveBetweenServersSlowly(t *testing.T) {
	const share, lasting = 8, 2 * time.Second
	w := newSimulation(t, 1, share)
	w.loginCost = 5 * time.Millisecond
	readers, writers := w.newCrowd("u", readCount, 200), w.newCrowd("u", insertRow, 200)
	for i := range lasting / (40 * time.Millisecond) { // each has the longer queue in turn
		readers.perTurn, writers.perTurn = 1, 0.1
		if i%2 == 0 {
			readers.perTurn, writers.perTurn = 200, 200
		}
		w.play(40*time.Millisecond, readers, writers)
	}
	if opened := w.relay.counters.BackendsOpened; opened > 6*share {
		t.Errorf("%d backends were opened in %v on a share of %d", opened, lasting, share)
	}
}

func TestUnderOverloadGoodputHoldsAndTheExcessIsRefusedAtOnce(t *testing.T) {
	const timeout = 200 * time.Millisecond
	w := newSimulation(t, 1, 2)
	w.relay.cfg.QueueTimeout = timeout
	writers := w.newCrowd("u", insertRow, 1000)
	measure := func(perTurn float64) outcome {
		writers.perTurn = perTurn
		w.play(3*timeout, writers)
		writers.outcome = outcome{}
		w.play(time.Second, writers)
		return writers.outcome
	}
	all := writers.members
	writers.members = all[:20]
	capacity := measure(20)
	writers.members = all
	const turnsPerSecond = 5000
	got := measure(10 * float64(capacity.served) / turnsPerSecond)
	if capacity.refused > 0 || got.served < capacity.served*9/10 || got.refused < capacity.served ||
		got.longestRefused > time.Millisecond || got.longestServed > timeout*3/4 {
		t.Errorf("at capacity %+v, and at ten times that %+v", capacity, got)
	}
}

func TestOneRowCannotTakeEveryBackend(t *testing.T) {
	for name, user := range map[string]string{"from its user's other work": "u", "from another user": "v"} {
		t.Run(name, func(t *testing.T) {
			w := newSimulation(t, 1, 16)
			hot, writers, readers := w.newCrowd("u", lockRow, 100), w.newCrowd(user, insertRow, 5), w.newCrowd(user, readCount, 5)
			hot.perTurn = 100
			w.play(100*time.Millisecond, hot)
			w.now += 5 * time.Second // the others are forgotten
			w.play(200*time.Millisecond, hot)
			w.rowHolder = &server{}
			hot.outcome = outcome{}
			w.play(100*time.Millisecond, hot)
			writers.perTurn, readers.perTurn = 0.02, 0.02
			w.play(time.Second, hot, writers, readers)
			if hot.served > 32 || min(writers.served, readers.served) < 90 {
				t.Errorf("while the row was locked: its writers %+v, other writers %+v, readers %+v", hot.outcome, writers.outcome, readers.outcome)
			}
			w.rowHolder, hot.outcome = nil, outcome{}
			if w.play(time.Second, hot, writers, readers); hot.served < 1000 {
				t.Errorf("afterwards its writers were served %d times", hot.served)
			}
			w.checkAtRest()
		})
	}
}

// The row is locked in the middle of mixed traffic, whose commits are being followed.
func TestOtherWritesGoOnWhenARowBecomesHot(t *testing.T) {
	for seed := range uint64(20) {
		w := newSimulation(t, seed, 16)
		hot, writers := w.newCrowd("u", lockRow, 50), w.newCrowd("u", insertRow, 50)
		hot.perTurn, writers.perTurn = 50, 50
		w.play(100*time.Millisecond, hot, writers)
		w.rowHolder = &server{}
		w.play(200*time.Millisecond, hot, writers)
		writers.outcome = outcome{}
		if w.play(200*time.Millisecond, hot, writers); writers.served < 30 {
			t.Errorf("seed %d: %d other writes were served", seed, writers.served)
		}
	}
}

func TestAFloodFromOneUserHardlyDelaysAnother(t *testing.T) {
	w := newSimulation(t, 1, 16)
	w.loginCost = 5 * time.Millisecond
	flood, modest := w.newCrowd("u", insertRow, 400), w.newCrowd("v", insertRow, 40)
	flood.perTurn = 400
	w.play(300*time.Millisecond, flood)
	modest.perTurn = 40
	w.play(2*time.Second, flood, modest)
	flood.outcome, modest.outcome = outcome{}, outcome{}
	if w.play(300*time.Millisecond, flood, modest); modest.served == 0 || modest.longestServed > flood.longestServed/2 {
		t.Errorf("the flood got %+v and the other user %+v", flood.outcome, modest.outcome)
	}
}

// makeSlow has the scheduler see a statement keep its backend for long, a few times.
func makeSlow(s *Session, text string) {
	shape := s.class.Shape(s.class.db.Analyzer().Analyze([]byte(text), s.told.Lexing).ShapeID)
	for range 4 {
		(&pool.Backend{Line: &s.class.Primary, Node: s.class.Node("a")}).Learn(&pool.Request{Shape: shape}, 0, time.Second, false)
	}
}

// Otherwise each such statement would use up a place for good, until no slow one could run.
func TestASlowStatementThatPinsGivesUpItsPlaceAmongTheSlow(t *testing.T) {
	const pin, pins = "do language plperl 'lock'", 11
	w := newSimulation(t, 1, 16)
	for range pins {
		c := w.newClient()
		c.query(readTenant)
		makeSlow(c.s, pin)
		w.want("the answer to a pin", c.query(pin), "")
	}
	w.want("pinned sessions", w.relay.pinned, pins)
	for range 2 {
		c := w.newClient()
		c.query("begin")
		makeSlow(c.s, insertRow)
		w.want("the answer to a slow write", c.query(insertRow), "")
	}
	w.checkAtRest()
}

func TestOpenTransactionsCountTowardsTheCapOnPins(t *testing.T) {
	const share = 8
	w := newSimulation(t, 1, share)
	admitted := 0
	for range share {
		c := w.newClient()
		c.query("begin")
		code := c.query("do language plperl 'lock'")
		for deadline := w.now + time.Second; code == noAnswer && w.now < deadline; {
			code = c.answer()
		}
		if code == "" {
			admitted++
		}
	}
	w.want("transactions that will pin", admitted, pool.Most(share))
}

func TestATransactionThatMayHoldLocksDoesNotWaitForOthersThatMayPin(t *testing.T) {
	const share = 8
	w := newSimulation(t, 1, share)
	holder := blockQueue(w)
	for range pool.Most(share) {
		c := w.newClient()
		c.query("begin")
		w.want("one that will pin", c.query("do language plperl 'lock'"), "")
	}
	w.want("the holder's", holder.query("do language plperl 'lock'"), "")
}

func TestOpenTransactionsMayHoldAllButOneBackend(t *testing.T) {
	const share = 16
	w := newSimulation(t, 1, share)
	w.loginDelay = 2 * pool.Stall
	others := w.newCrowd("u", insertRow, 1)
	for i := range share - 1 {
		c := w.newClient()
		c.query("begin")
		code := c.query("insert into t (a) values (1)")
		for deadline := w.now + time.Second; code == noAnswer && w.now < deadline; {
			code = c.answer()
		}
		if code != "" {
			t.Fatalf("transaction %d got %q", i+1, code)
		}
	}
	others.perTurn = 1
	if w.play(300*time.Millisecond, others); others.served == 0 {
		t.Error("nothing else was served")
	}
}

// Each replica's one backend is never idle for long, and never has a queue.
func TestReplicasGiveUpTheirLastBackendsToWritersWhoQueue(t *testing.T) {
	const share = 8
	w := newSimulation(t, 1, share)
	w.addFollowers(5)
	w.loginCost = 5 * time.Millisecond
	readers, writers := w.newCrowd("u", readCount, 20), w.newCrowd("u", insertRow, 400)
	readers.perTurn = 0.2
	w.play(500*time.Millisecond, readers)
	writers.perTurn = 400
	w.play(1500*time.Millisecond, readers, writers)
	before := w.relay.counters
	w.play(500*time.Millisecond, readers, writers)
	now := w.relay.counters
	if open := len(w.openOn("a")); open < share-1 || now.BackendsOpened > before.BackendsOpened || now.PrimaryReads > before.PrimaryReads {
		t.Errorf("the primary has %d backends; then %d were opened, and it served %d reads",
			open, now.BackendsOpened-before.BackendsOpened, now.PrimaryReads-before.PrimaryReads)
	}
}

// On a busy primary an ordinary write takes about as long as counts as slow.
func TestAShapeThatIsSlowNowAndThenKeepsItsTurn(t *testing.T) {
	w := newSimulation(t, 1, 8)
	writers := w.newCrowd("u", insertRow, 300)
	writers.perTurn = 300
	w.play(200*time.Millisecond, writers)
	writers.outcome = outcome{}
	w.play(200*time.Millisecond, writers)
	even := writers.outcome
	writers.outcome = outcome{}
	for range 40 {
		makeSlow(writers.members[0].session, insertRow)
		w.play(5*time.Millisecond, writers)
	}
	if got := writers.outcome; got.served < even.served*3/4 || got.longestServed > even.longestServed*3/2 {
		t.Errorf("%+v, and %+v while it was never slow", got, even)
	}
}

func TestALongerQueueAsksForMoreOfTheBudget(t *testing.T) {
	wanted := func(clients int) int {
		w := newSimulation(t, 1, 16)
		writers := w.newCrowd("u", insertRow, clients)
		writers.perTurn = float64(clients)
		w.play(100*time.Millisecond, writers)
		return w.relay.usage.Last().Wanted
	}
	if few, many := wanted(200), wanted(600); many < few*3/2 {
		t.Errorf("it wants %d for 200 clients and %d for 600", few, many)
	}
}

// Each burst is over before a login could help it.
func TestShortBurstsMoveNoBackends(t *testing.T) {
	const share = 8
	w := newSimulation(t, 1, share)
	w.loginDelay = 20 * time.Millisecond
	crowds := []*crowd{w.newCrowd("u", readCount, 60), w.newCrowd("u", insertRow, 20)}
	var settled uint64
	for i := range 40 {
		if i == 20 {
			settled = w.relay.counters.BackendsOpened
		}
		c := crowds[i%2]
		c.perTurn = float64(len(c.members))
		w.play(time.Microsecond, c)
		c.perTurn, c.owed = 0, 0
		w.play(150*time.Millisecond, c)
	}
	if opened := w.relay.counters.BackendsOpened - settled; settled < share || opened > 4 {
		t.Errorf("%d backends were opened in the first 20 bursts, and %d in the next", settled, opened)
	}
}
