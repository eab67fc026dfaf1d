package relay

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
)

// All times in these tests are simulated.

// await returns the SQLSTATE of the client's answer, and fails unless that comes within Hold of its request.
func (c simpleClient) await(sent time.Duration) string {
	c.w.t.Helper()
	for c.w.now-sent < c.w.relay.cfg.Hold-20*time.Millisecond {
		if code := c.answer(); code != noAnswer {
			return code
		}
	}
	c.w.t.Fatal("no answer came in time")
	return ""
}

// blockQueue has one transaction take the only backend.
func blockQueue(w *simulation) (holder simpleClient) {
	holder = w.newClient()
	w.want("begin", holder.query("begin")+holder.query(insertRow), "")
	return holder
}

func TestTimeInAQueueCountsTowardsTheWaitForAPrimary(t *testing.T) {
	for name, fail := range map[string]func(*simulation){
		"it crashes": (*simulation).crash,
		"it freezes": func(w *simulation) { w.down = true },
		"its successor crashes too": func(w *simulation) {
			w.crash()
			w.play(time.Second)
			w.promote()
			w.play(50 * time.Millisecond)
			w.crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSimulation(t, 1, 1)
			c := w.newClient()
			holder, sent := blockQueue(w), w.now
			c.query(lockRow)
			w.play(7 * time.Second)
			w.rowHolder = &server{} // so that it is still running
			holder.query("commit")
			w.want("it has been sent", c.s.w.started, true)
			fail(w)
			if code := c.await(sent); code != failure.CodeOutcomeUnknown && code != failure.CodeNoPrimary {
				t.Errorf("it got %q", code)
			}
		})
	}
}

func TestHundredsInAQueueAreEachRefusedInTime(t *testing.T) {
	w := newSimulation(t, 1, 1)
	writers := w.newCrowd("u", insertRow, 900)
	blockQueue(w)
	writers.perTurn = 10
	w.play(300*time.Millisecond, writers)
	writers.perTurn, writers.owed = 0, 0
	w.want("they are checked less often", w.relay.rota.Gap() > sweepEvery, true)
	w.play(w.relay.cfg.Hold, writers)
	if writers.refused != len(writers.members) || len(w.relay.active) != 1 || writers.longestRefused > w.relay.limits().HoldLimit()+2*sweepEvery {
		t.Errorf("%+v", writers.outcome)
	}
}

// A host can fail by stages, so that a connection breaks while the lease still runs.
func TestTheWaitForAVerdictCountsFromTheStartOfTheOutage(t *testing.T) {
	for _, before := range [][]string{nil, {"begin", insertRow}} {
		w := newSimulation(t, 1, 1)
		w.lease = time.Second
		c := w.newClient()
		for _, text := range before {
			c.query(text)
		}
		w.rowHolder = &server{} // so that it is still running
		sent := w.now
		c.query(lockRow)
		w.down = true
		w.play(700 * time.Millisecond)
		w.crash()
		w.play(20 * time.Millisecond)
		w.want("it waits for a verdict under the lease", c.s.w.wait == flow.ForVerdict && w.relay.serving(), true)
		if code := c.await(sent); code != failure.CodeOutcomeUnknown && code != failure.CodeNoPrimary || w.now-sent < 9*time.Second {
			t.Errorf("after %q it got %q in %v", before, code, w.now-sent)
		}
	}
}

// To its application the two requests are one statement.
func TestTheWaitToPrepareCountsTowardsTheWaitToExecute(t *testing.T) {
	prepare := encode(&pgproto3.Parse{Name: "s", Query: lockRow}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{})
	for name, first := range map[string]struct {
		request []byte
		pause   time.Duration
		counts  bool
	}{
		"at once":       {prepare, 0, true},
		"after a pause": {prepare, 2 * time.Second, false},
		"after a run":   {append(extendedRun(insertRow), prepare...), 0, false},
	} {
		for _, frozen := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", frozen: ", frozen), func(t *testing.T) {
				w := newSimulation(t, 1, 1)
				c := w.newClient()
				holder, sent := blockQueue(w), w.now
				c.s.Receive(first.request)
				w.play(3 * time.Second)
				holder.query("commit")
				w.want("the first answer", c.await(sent), "")
				if w.play(first.pause); !first.counts {
					sent = w.now
				}
				if frozen {
					w.rowHolder = &server{} // so that it is still running
					c.query(lockRow)
					w.down = true
				} else {
					w.crash()
					c.s.Receive(encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
				}
				if code := c.await(sent); code != failure.CodeOutcomeUnknown && code != failure.CodeNoPrimary || w.now-sent < 9*time.Second {
					t.Errorf("it got %q after %v", code, w.now-sent)
				}
			})
		}
	}
}

func TestARefusedPrepareIsHeldAgainWhenItIsRepeated(t *testing.T) {
	for _, sentFirst := range []bool{false, true} {
		w := newSimulation(t, 1, 1)
		c := w.newClient()
		c.query(insertRow)
		for try := range 2 {
			sent := w.now
			if try == 0 && !sentFirst {
				w.crash()
			}
			c.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: lockRow}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}))
			if try == 0 && sentFirst {
				for !c.s.w.started {
					w.turn(0.1)
				}
				w.crash()
			}
			if code := c.await(sent); code != failure.CodeNoPrimary || w.now-sent < 9*time.Second {
				t.Errorf("try %d got %q after %v", try, code, w.now-sent)
			}
		}
	}
}

func TestAMomentWithoutALeaseDoesNotMakeAQueueAnOutage(t *testing.T) {
	for queued, want := range map[time.Duration]string{7 * time.Second: failure.CodeNoPrimary, 9 * time.Second: failure.CodeTooMany} {
		w := newSimulation(t, 1, 1)
		c := w.newClient()
		blockQueue(w)
		sent := w.now
		c.query(insertRow)
		w.play(queued)
		w.down = true
		w.want("the answer after "+queued.String()+" in the queue", c.await(sent), want)
	}
}

func TestAListenIsRefusedInTimeAndCanBeRepeated(t *testing.T) {
	for want, fail := range map[string]func(*simulation){
		failure.CodeTooMany:   func(*simulation) {},
		failure.CodeNoPrimary: (*simulation).crash,
	} {
		t.Run(want, func(t *testing.T) {
			w := newSimulation(t, 1, 2)
			c, next := w.newClient(), w.newClient()
			holders, sent := []simpleClient{blockQueue(w), blockQueue(w), next}, w.now
			c.query("listen a")
			w.play(5 * time.Second)
			next.query("begin")
			next.query(insertRow)
			holders[0].query("commit") // the hub is greeted, and must then queue behind next
			fail(w)
			w.want("the refusal", c.await(sent), want)
			if w.down {
				w.promote()
			}
			for _, holder := range holders {
				holder.query("rollback")
			}
			w.play(time.Second)
			sent = w.now
			code := c.query("listen a")
			if code == noAnswer {
				code = c.await(sent)
			}
			w.want("the next attempt", code, "")
			w.checkAtRest()
		})
	}
}

// A queue that is served at its deadline has every answer come after it.
func TestALongQueueLeavesItsRequestsTimeToRun(t *testing.T) {
	w := newSimulation(t, 1, 4)
	w.relay.cfg.StackDepth, w.relay.cfg.ReplicaReads = 1, false
	writers := w.newCrowd("u", insertRow, 400)
	w.crash()
	writers.perTurn = 400
	w.play(6*time.Second, writers)
	writers.perTurn, writers.owed = 0, 0
	w.wakeDelay = map[string]time.Duration{"b": 1100 * time.Millisecond}
	w.promote()
	w.play(6*time.Second, writers)
	if writers.served == 0 || writers.served+writers.refused != len(writers.members) || max(writers.longestServed, writers.longestRefused) > w.relay.cfg.Hold {
		t.Errorf("%+v", writers.outcome)
	}
}

func TestAReplyThatIsHeldAfterALongWaitIsRefusedInTime(t *testing.T) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	hog, sent := blockQueue(w), w.now
	c.query("insert into t values (2)")
	w.wait(6 * time.Second)
	hog.s.Closed()
	w.lagBy(5*time.Second, func() bool { return c.s.w == nil || c.s.w.wait == flow.ForInput })
	w.want("the answer", c.answer(), failure.CodeOutcomeUnknown)
	w.want("it came in time", w.now-sent <= w.relay.cfg.Hold, true)
}

func TestTheTransactionsOfARequestShareItsTime(t *testing.T) {
	const text = "begin;" + insertRow + ";commit;" + lockRow
	for name, delay := range map[string]func(*simulation, simpleClient){
		"an outage": func(w *simulation, c simpleClient) {
			w.crash()
			c.query(text)
			w.play(6 * time.Second)
			w.promote()
		},
		"a queue": func(w *simulation, c simpleClient) {
			holder := blockQueue(w)
			c.query(text)
			w.play(6 * time.Second)
			holder.query("commit")
		},
		"a commit that stands still": func(w *simulation, c simpleClient) {
			for c.s.Receive(simpleQuery(text)); c.s.w.commit.Token == 0; {
				w.turn(0.5)
			}
			c.s.backend.pause()
			w.down = true
			w.play(6 * time.Second)
			w.down = false
			c.s.backend.resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSimulation(t, 1, 1)
			c := w.newClient()
			c.knows(text)
			w.rowHolder = &server{} // so that the second is still running
			sent := w.now
			delay(w, c)
			w.play(time.Second)
			w.want("the first has committed", c.s.request.PartlyDone(), true)
			w.crash()
			w.want("the answer", c.await(sent+time.Second), failure.CodeOutcomeUnknown) // a wait for a row does not count
		})
	}
}

func TestAScriptIsNotRefusedForManyBriefWaits(t *testing.T) {
	const transactions, wait = 300, 60 * time.Millisecond
	text := strings.Repeat("begin;"+insertRow+";commit;", transactions)
	w := newSimulation(t, 1, 1)
	c, rival := w.newClient(), w.newClient()
	c.knows(text)
	sent := w.now
	for c.s.Receive(simpleQuery(text)); c.s.request.UnderWay(); w.play(wait) {
		rival.s.Receive(slices.Concat(simpleQuery("rollback"), simpleQuery("begin"), simpleQuery(lockRow)))
	}
	w.want("the answer", c.answer(), "")
	w.want("it has waited for long in all", w.now-sent > w.relay.cfg.Hold*3/2, true)
}

func TestAListenIsNotRefusedForTheWaitOfAnother(t *testing.T) {
	for _, hubIsGreeted := range []bool{false, true} {
		w := newSimulation(t, 1, 3)
		first, second := w.newClient(), w.newClient()
		first.knows("listen a", `LISTEN "a"`)
		if first.s.Receive(simpleQuery("listen a")); hubIsGreeted {
			for hub := first.s.r.hubFor(first.s); hub.session.told == nil; {
				w.turn(1)
			}
		}
		w.crash()
		sent := w.now
		w.play(8 * time.Second)
		second.query("listen a")
		w.want("the first", first.await(sent), failure.CodeNoPrimary)
		w.play(2 * time.Second)
		w.promote()
		w.want("the second", second.await(w.now), "")
	}
}

// A standby leader waits in pg_advisory_lock for months.
func TestAWaiterForAnAdvisoryLockHasOneLimitForAllOutages(t *testing.T) {
	const outage = 1500 * time.Millisecond
	for _, silence := range []time.Duration{0, time.Second} {
		w := newSimulation(t, 1, 1)
		c, hold := w.newClient(), w.relay.cfg.Hold
		w.rowHolder = &server{}
		c.query(awaitLock)
		var waited time.Duration
		for len(c.link.out) == 0 && waited <= hold {
			w.play(3 * time.Second)
			w.down = true
			w.play(silence)
			w.crash()
			w.play(outage - silence)
			waited += outage
			w.promote()
			w.rowHolder = &server{}
		}
		if len(c.link.out) == 0 || waited < hold-outage {
			t.Errorf("after outages of %v it has had %q", waited, c.link.answers())
		}
		if code := c.answer(); code != failure.CodeOutcomeUnknown && code != failure.CodeNoPrimary {
			t.Errorf("it got %q", code)
		}
	}
}

func TestAWaitThatIsOverLeavesNoDeadline(t *testing.T) {
	w := newSimulation(t, 1, 1)
	w.lease = time.Second
	c := w.newClient()
	w.want("the block", c.query("begin")+c.query(insertRow), "")
	w.down = true
	w.playUntil(func() bool { return !w.relay.serving() })
	c.s.Receive(simpleQuery("commit"))
	w.want("the commit waits for the lease", c.s.w.wait, flow.ForPrimary)
	slow := w.serverOf(c)
	w.down, slow.paused = false, true
	w.play(w.relay.cfg.Hold + time.Second)
	w.want("it waits for its answer", c.s.w.wait, flow.ForReplies)
	slow.flushed = nil
	w.crash()
	w.play(time.Second)
	w.promote()
	w.want("the commit", c.await(w.now), "")
}
