package relay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/expiry"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/memory"
	"holdfast/internal/shared/wire"
)

// exchange sends messages, lets 20 ms pass, and returns what pipe.answers does.
func (c simpleClient) exchange(messages ...[]byte) string {
	for _, msg := range messages {
		c.s.Receive(msg)
	}
	c.w.wait(20 * time.Millisecond)
	return c.link.answers()
}

func extendedRun(text string) []byte {
	return encode(&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{})
}

func simpleQuery(text string) []byte { return encode(&pgproto3.Query{String: text}) }

// doomed returns a client in a block that no replay can match.
func (w *simulation) doomed() simpleClient {
	c := w.newClient()
	w.want("the block", c.query("begin")+c.query(insertRow)+c.query(readClock), "")
	return c
}

func (w *simulation) failOver() {
	w.crash()
	w.promote()
	w.wait(100 * time.Millisecond)
}

func TestAnErrorWaitsForAMessageThatExpectsAReply(t *testing.T) {
	for _, next := range [][]byte{syncMessage, simpleQuery(readTenant), append(extendedRun(insertRow), syncMessage...)} {
		w := newSimulation(t, 1, 2)
		c := w.newClient()
		w.want("the pipeline", c.exchange(extendedRun(insertRow), extendedRun(readClock), flushMessage), "12C12DC")
		w.failOver()
		w.want("what comes unasked", c.exchange(flushMessage), "")
		w.want("the next answer", c.exchange(next), "E40001Z")
		w.want("rows", len(w.rows), 0)
		w.want("the one after", c.query(insertRow), "")
	}
}

func TestACommitThatFailsBeforeItIsSentEndsItsBlock(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	w.deafUntil = w.now + time.Second
	w.wait(time.Second)
	w.deafUntil = w.now + 50*time.Millisecond
	w.want("the answer without a lease", c.exchange(extendedRun("commit"), syncMessage), "")
	w.failOver()
	w.want("the COMMIT", c.exchange(), "E40001Z")
	w.want("the second run", c.query("begin")+c.query(insertRow)+c.query("commit"), "")
	w.want("rows", w.rows[insertRow], 1)
}

func TestARefusalTellsOfAnEarlierCommit(t *testing.T) {
	for _, between := range [][]byte{nil, extendedRun(lockRow)} {
		w := newSimulation(t, 1, 2)
		w.relay.cfg.MaxStatements = 0
		got := w.newClient().exchange(extendedRun("begin"), extendedRun(insertRow), extendedRun("commit"), between,
			encode(&pgproto3.Parse{Name: "s", Query: readTenant}), syncMessage)
		if !strings.HasSuffix(got, "E08007Z") || w.rows[insertRow] != 1 {
			t.Errorf("the answer is %s, and the table has %v", got, w.rows)
		}
	}
}

func TestAStatementIsDroppedUnderASavepointInALostBlock(t *testing.T) {
	for _, sentFirst := range []bool{false, true} {
		w := newSimulation(t, 1, 2)
		c, parse := w.doomed(), encode(&pgproto3.Parse{Name: "s", Query: readTenant}, &pgproto3.Sync{})
		w.want("the Parse", c.exchange(parse), "1Z")
		if !sentFirst {
			w.failOver()
		}
		if c.s.Receive(simpleQuery("savepoint x;deallocate s;release x")); sentFirst {
			w.failOver()
		}
		w.want("the driver's own Query", c.exchange(), "CCCZ")
		w.want("the COMMIT", c.query("commit"), failure.CodeSerialization)
		w.want("the second Parse", c.exchange(parse), "1Z")
	}
}

func TestALostBlockIsNotChainedInSilence(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.want("the block", c.query("begin isolation level serializable")+c.query(insertRow), "")
	w.failOver()
	w.want("the first chain", c.query("rollback and chain"), failure.CodeSerialization)
	w.want("the second", c.query("rollback and chain"), failure.CodeSerialization)
	w.want("a plain ROLLBACK", c.query("rollback"), "")
}

// commitUnheard has the client's backend commit, and end before any of its replies has left.
func (c simpleClient) commitUnheard(text string) {
	c.s.Receive(simpleQuery(text))
	for c.s.w.commit.Token == 0 {
		c.w.turn(0.1)
	}
	for _, s := range c.w.servers {
		if s.backend == c.s.backend {
			s.runUntil(func() bool { return c.w.rows[insertRow] > 0 })
			s.dead, s.flushed = true, nil
		}
	}
}

func TestAChainWhoseLevelIsLostIsAnError(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	c.commitUnheard("commit and chain")
	w.want("the answer", c.answer(), failure.CodeOutcomeUnknown)
}

func TestASessionSeesACommitThatItWasToldOfBy08007(t *testing.T) {
	w := newSimulation(t, 1, 2)
	w.relay.cfg.SessionConsistency = true
	c := w.newClient()
	w.want("another's write", w.newClient().query("insert into t values (7)"), "")
	w.wait(time.Second)
	w.standbyDelay = never
	w.flushed++ // which stands for its commit
	c.commitUnheard(insertRow)
	w.want("the answer", c.answer(), failure.CodeOutcomeUnknown)
	l := readLoad{simulation: w}
	r := &reader{session: c.s, link: c.link}
	w.safe = w.flushed
	for l.ask(r); r.waiting; l.check(r) {
		w.turn(1)
	}
}

func TestATerminatedWriteStaysTerminatedAfterALapseOfTheLease(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.rowHolder = &server{}
	w.want("the blocked write", c.query(lockRow), noAnswer)
	w.deafUntil = w.now + 700*time.Millisecond
	w.wait(time.Second)
	w.rowHolder = nil
	w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.backend == c.s.backend })].terminate()
	w.want("the answer", c.exchange(), "E57P01")
}

func TestACancelledWriteIsNotStartedAfresh(t *testing.T) {
	for _, block := range []bool{false, true} {
		for _, sentAfter := range []time.Duration{0, time.Second} {
			for _, cancelledAfter := range []time.Duration{0, time.Second} {
				w := newSimulation(t, 1, 2)
				c := w.newClient()
				if w.want("a first write", c.query(lockRow), ""); block {
					w.want("the block", c.query("begin")+c.query(lockRow), "")
				}
				w.crash()
				pass := func(d time.Duration) {
					if d > 0 {
						w.wait(d)
					}
				}
				pass(sentAfter)
				c.s.Receive(simpleQuery(insertRow))
				pass(cancelledAfter)
				w.relay.Cancel(c.s.key)
				w.promote()
				w.wait(time.Second)
				if code := c.answer(); code != failure.CodeCanceled || len(w.rows) > 0 {
					t.Errorf("in a block: %v, sent after %v, cancelled after %v: got %q, with %v", block, sentAfter, cancelledAfter, code, w.rows)
				}
			}
		}
	}
}

func TestAWriteThatIsCancelledAtTheGateIsNotSent(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	w.deafUntil = w.now + 2*time.Second
	w.wait(time.Second)
	w.want("the answer without a lease", c.query(lockRow), noAnswer)
	w.relay.Cancel(c.s.key)
	w.wait(2 * time.Second)
	w.want("the answer", c.answer(), failure.CodeCanceled)
}

func TestKillStopsAWriteThatIsRunning(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.rowHolder = &server{}
	w.want("the blocked write", c.query(lockRow), noAnswer)
	w.relay.Kill("")
	w.want("the answer", c.exchange(), "E57P01")
	w.rowHolder = nil
	w.wait(time.Second)
	w.want("commits", w.relay.counters.Transactions, uint64(0))
}

func TestNoCommitIsSentWhileTheClientHasPartOfARow(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c, torn := w.doomed(), false
	w.relay.memory.Collected(2, 1, func() []memory.Weight[*Session] { return nil }, nil) // so that no row is held whole
	c.s.Receive(simpleQuery(readMany + "; commit"))
	s := w.servers[len(w.servers)-1]
	s.runUntil(func() bool { return len(s.out) == 0 })
	for len(s.flushed) > 0 {
		n := min(len(s.flushed), 8<<10)
		s.backend.Receive(s.flushed[:n])
		s.flushed, torn = s.flushed[n:], torn || c.s.client.Torn()
	}
	if !torn || c.s.w.commit.Token == 0 || c.s.client.Torn() {
		t.Errorf("a row was passed on in parts: %v; the commit is %v; the row is still torn: %v", torn, c.s.w.commit, c.s.client.Torn())
	}
}

func TestACopyThatWasNeverAnnouncedLeavesItsSync(t *testing.T) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	w.want("the block", c.query("begin isolation level repeatable read")+c.query(readTenant), "")
	w.quorumDelay = never
	w.flushed += 2
	w.want("the held answer", c.exchange(extendedRun(copyRows), syncMessage), "")
	w.failOver()
	w.want("the answer", c.exchange(), "E40001Z")
}

func TestAnInterruptedPrepareIsCarriedOver(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	c.s.Receive(simpleQuery("prepare p as " + lockRow))
	for c.s.w != nil && !c.s.w.started {
		w.turn(0.3)
	}
	w.failOver()
	w.want("the answer", c.answer(), "")
}

func TestAReadThatWasTooEarlyNeedsNoJournal(t *testing.T) {
	w := newSimulation(t, 1, 4)
	w.relay.cfg.MaxJournal, w.writeRate = 0, 0.02
	if newReadLoad(w, 4).run(4000, 0.8); w.relay.counters.TooEarly == 0 {
		t.Error("no read was too early")
	}
}

func TestOneTokenGivesAwayNoPartOfAnother(t *testing.T) {
	r := newSimulation(t, 1, 2).relay
	first, second := string(r.tokens.AppendSecret(nil, 1)), string(r.tokens.AppendSecret(nil, 2))
	if w := len(first) / 2; first[:w] == second[:w] || first[w:] == second[w:] || first != string(r.tokens.AppendSecret(nil, 1)) {
		t.Errorf("the tokens are %s and %s", first, second)
	}
}

func TestARequestThatCrashesItsServersIsNotTriedOnAThird(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.rowHolder = &server{}
	w.want("the write", c.query(lockRow), noAnswer)
	for range 2 {
		w.crash()
		w.wait(20 * time.Millisecond)
		w.promote()
		w.wait(time.Second)
	}
	w.want("the answer", c.answer(), failure.CodeSerialization)
}

func TestACommitsNoticesAreBounded(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	c.s.Receive(simpleQuery("commit"))
	notice := failure.WithSeverity(wire.SeverityWarning, failure.New(failure.CodeWarning, "%s", strings.Repeat("x", 1<<20))).Append(nil)
	for range 20 {
		c.s.backend.Receive(notice)
	}
	w.want("the answer", c.exchange(), "NNNNNNNNCZ")
}

func TestAClientThatWaitsForTheProxyIsNotEndedAsIdle(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	w.deafUntil = w.now + 1100*time.Millisecond
	w.wait(time.Second)
	w.want("the answer without a lease", c.query(lockRow), noAnswer)
	c.s.backend.Receive(expiry.ErrIdleInBlock.Append(nil))
	w.wait(time.Second)
	w.want("the answer", c.answer(), failure.CodeSerialization)
}

func TestALargeResultComesFromThePrimary(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c := w.newClient()
	for range 3 {
		w.want("a small read", c.query(readCount), "")
	}
	before := w.relay.counters
	w.want("the large one", c.exchange(simpleQuery(readMany+strings.Repeat(";"+readMany, 9))), strings.Repeat("DDDC", 10)+"Z")
	w.want("second runs", w.relay.counters.Reruns, before.Reruns+1)
	w.want("reads on the primary", w.relay.counters.PrimaryReads, before.PrimaryReads+1)
}

func TestReadsThatCallAFunctionAreNotStackedOnThePrimary(t *testing.T) {
	for text, stacks := range map[string]bool{readCount: true, "select f()": false} {
		w := newSimulation(t, 1, 1) // too few for replicas
		clients := []simpleClient{w.newClient(), w.newClient(), w.newClient(), w.newClient()}
		for range 50 {
			for _, c := range clients {
				c.s.Receive(simpleQuery(text))
			}
			for _, c := range clients {
				w.want(text, c.answer(), "")
			}
		}
		w.want("stacks of "+text, w.relay.counters.Stacked > 0, stacks)
	}
}
