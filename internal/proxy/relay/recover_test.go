package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// simpleClient sends one Query at a time.
type simpleClient struct {
	w    *simulation
	s    *Session
	link *pipe
}

const noAnswer = "no answer"

func (w *simulation) newClient() simpleClient {
	s, link := w.connect()
	c := simpleClient{w, s, link}
	c.answer()
	return c
}

func (c simpleClient) query(text string) (code string) {
	c.s.Receive(encode(&pgproto3.Query{String: text}))
	return c.answer()
}

// answer lets 20 ms pass, and returns the SQLSTATE of the answer, if it has one.
func (c simpleClient) answer() (code string) {
	for range 100 {
		c.w.turn(1)
	}
	for msg := c.link.next(); msg != nil; msg = c.link.next() {
		switch msg[0] {
		case wire.ErrorResponse:
			code = string(wire.Field(msg, 'C'))
		case wire.ReadyForQuery:
			return code
		}
	}
	return noAnswer
}

// A syntax error takes back what its text was feared to do. That must not make
// a journal that overflowed meanwhile look whole.
func TestDroppedJournalIsNeverReplayed(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	for _, text := range []string{"begin", "insert into t values (1)", "savepoint a"} {
		c.query(text)
	}
	c.s.Receive(encode(&pgproto3.Query{String: longMistake}))
	for turns := 0; w.relay.counters.JournalOverflows != 1; turns++ {
		if w.turn(1); turns == 100 || c.s.w.hadError {
			t.Fatal("the journal did not overflow ahead of the error")
		}
	}
	w.want("the mistake", c.answer(), "42601")
	c.query("rollback to a")
	w.crash()
	w.promote()
	if code := c.query("commit"); code != failure.CodeSerialization || len(w.rows) > 0 {
		t.Errorf("COMMIT got %q, and the table has %v", code, w.rows)
	}
}

// contend leaves one client holding the row, after other work, and one waiting for it.
func contend(t *testing.T, w *simulation) (holder, waiter simpleClient) {
	holder, waiter = w.newClient(), w.newClient()
	for _, text := range []string{"begin", "insert into t values (1)", readTenant, readTenant, lockRow} {
		holder.query(text)
	}
	if waiter.query("begin"); waiter.query(lockRow) != noAnswer {
		t.Fatal("the row was not locked")
	}
	return holder, waiter
}

// One thread may drive both connections, and turn to the waiter only once the holder has committed.
func TestAReplayGetsItsLocksBackBeforeThoseWhoWaitedForThem(t *testing.T) {
	w := newSimulation(t, 1, 4)
	holder, waiter := contend(t, w)
	w.crash()
	w.promote()
	if code := holder.query("commit"); code != "" || len(w.rows) != 1 {
		t.Fatalf("the holder's COMMIT got %q, and the table has %v", code, w.rows)
	}
	if code := waiter.answer(); code != "" {
		t.Errorf("the waiter got %q", code)
	}
}

func TestAReplayThatIsBlockedIsRefusedInTime(t *testing.T) {
	w := newSimulation(t, 1, 4)
	holder, waiter := contend(t, w)
	waiter.s.Closed()
	w.crash()
	w.promote()
	w.rowHolder = &server{} // of another proxy's client
	wait := func(d time.Duration) (code string) {
		code = noAnswer
		for end := w.now + d; w.now < end && code == noAnswer; w.now += 100 * time.Millisecond {
			code = holder.answer()
		}
		return code
	}
	if wait(15 * time.Second); w.relay.counters.Replays == 0 || !holder.s.w.journal.Verifying() {
		t.Fatal("the replay was given up while its client waited for nothing")
	}
	holder.query("commit")
	if code := wait(w.relay.cfg.Hold - 100*time.Millisecond); code != failure.CodeSerialization || len(w.rows) > 0 {
		t.Errorf("COMMIT got %q, and the table has %v", code, w.rows)
	}
}

func TestAReplayThatKeepsOthersWaitingIsGivenUp(t *testing.T) {
	w := newSimulation(t, 1, 4)
	holder, waiter := contend(t, w)
	w.crash()
	w.promote()
	w.rowHolder = &server{} // of a direct connection
	w.wait(1100 * time.Millisecond)
	w.rowHolder = nil
	w.want("the waiter's answer", waiter.answer(), "")
	w.want("the holder's answers", holder.query(readTenant)+holder.query("commit"), failure.CodeSerialization+failure.CodeSerialization)
	w.want("rows", len(w.rows), 0)
}

func TestLocksAreNotTakenBackAcrossAnEpochOfOtherWork(t *testing.T) {
	w := newSimulation(t, 1, 4)
	holder, _ := contend(t, w)
	w.crash()
	w.lastOpened, w.view.Epoch = 2, 2 // of which this proxy never hears
	w.promote()
	w.want("the COMMIT", holder.query("commit"), failure.CodeSerialization)
	w.want("rows", len(w.rows), 0)
}

// The time is simulated, and a server takes a turn to answer.
func TestAReplaySendsItsRequestsTogether(t *testing.T) {
	w := newSimulation(t, 1, 4)
	w.relay.cfg.MaxJournal = 1 << 20
	c := w.newClient()
	c.query("begin")
	const requests = 60
	for i := range requests {
		if row := fmt.Sprintf("insert into t values (%d)", i); i%2 == 0 {
			c.query(row)
		} else {
			c.s.Receive(encode(&pgproto3.Parse{Query: row}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}))
			c.answer()
		}
	}
	w.crash()
	w.promote()
	turns := 0
	for ; c.s.w.basis.LockEpoch() != w.view.Epoch && turns < requests; turns++ {
		w.turn(1)
	}
	if w.want("the COMMIT", c.query("commit"), ""); turns > requests/3 || len(w.rows) != requests {
		t.Errorf("the replay took %d turns, and %d rows are stored", turns, len(w.rows))
	}
}

// A block also runs again with no fault, when it must move to another backend.
func TestAReplayThatATimeoutCutsShortStartsOver(t *testing.T) {
	for timeouts, want := range map[int]string{1: "", replay.MaxAttempts: "", replay.MaxAttempts + 1: failure.CodeSerialization} {
		w := newSimulation(t, 1, 2)
		c := w.newClient()
		w.want("the block", c.query("begin")+c.query(readTenant)+c.query(readTenant), "")
		w.slowReads = timeouts
		w.failOver()
		w.want(fmt.Sprint("its write after ", timeouts), c.query(insertRow), want)
	}
}

func TestALoneReadThatCallsAFunctionRunsAgainAtAnyLevel(t *testing.T) {
	const text = "select f()"
	w := newSimulation(t, 1, 1)
	c := w.newClient()
	c.knows(text)
	c.s.settings.Set("default_transaction_isolation", "serializable")
	c.s.eager.Outdate()
	for c.s.Receive(simpleQuery(text)); !c.s.w.executed; {
		w.turn(0.5)
	}
	w.want("it is serializable, and sent as a write", c.s.w.snapshot && !c.s.w.plan.Read(), true)
	w.failOver()
	w.want("the answer", c.answer(), "")
}
