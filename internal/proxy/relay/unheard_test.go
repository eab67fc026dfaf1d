package relay

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

func runs(text string) []byte {
	return encode(&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
}

func TestAQueryDoesNotGetTheErrorOfAParseThatCameWithItsDescribe(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	w.failOver()
	c.s.Receive(encode(&pgproto3.Parse{Query: readTenant}, &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Sync{}))
	w.want("the Parse", c.answer(), failure.CodeSerialization)
	w.want("the next block", c.query("rollback")+c.query("begin")+c.query(insertRow), "")
}

func TestSavepointsLeaveALostBlocksErrorForTheApplication(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	c.query("savepoint x")
	w.failOver()
	w.want("psqlODBC's pair", c.exchange(simpleQuery("release x;savepoint x")), "CCZ")
	w.want("psycopg's rollback", c.exchange(simpleQuery("rollback to x")), "CZ")
	w.want("the same in a pipeline", c.exchange(runs("rollback to x")), "12CZ")
	w.want("the COMMIT", c.query("commit"), failure.CodeSerialization)
}

func TestALostBlockLooksOpenAfterADriversLookup(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	w.failOver()
	for _, step := range []struct {
		text   string
		status byte
	}{{"select attnotnull from pg_catalog.pg_attribute", wire.InBlock}, {insertRow, wire.Failed}} {
		w.want(step.text, c.query(step.text), failure.CodeSerialization)
		w.want("the status", string(c.s.w.lost.Status(&c.s.w.Client)), string(step.status))
	}
}

func TestAStatementWhosePreparationTookTheErrorGetsItAgain(t *testing.T) {
	prepares := encode(&pgproto3.Parse{Query: insertRow}, &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Sync{})
	for name, test := range map[string]struct {
		failing           []byte
		opens, next, want string
	}{
		"the driver goes on":           {prepares, "begin", insertRow, failure.CodeSerialization},
		"the application starts again": {prepares, "begin", readTenant, ""},
		"it runs the statement alone":  {prepares, "", insertRow, ""},
		"it runs another alone":        {prepares, "", lockRow, ""},
		"the statement had been run":   {runs(insertRow), "begin", insertRow, ""},
	} {
		for _, sentFirst := range []bool{false, true} {
			w := newSimulation(t, 1, 2)
			c := w.doomed()
			if !sentFirst {
				w.failOver()
			}
			if c.s.Receive(test.failing); sentFirst {
				w.failOver()
			}
			w.want(name, c.answer(), failure.CodeSerialization)
			w.want(name, c.query("rollback")+c.query(test.opens), "")
			c.s.Receive(runs(test.next))
			w.want(name, c.answer(), test.want)
			w.want(name, c.query("rollback")+c.query(test.next), "")
		}
	}
}

func TestAQueryInPlaceOfThePreparedStatementGetsTheErrorAgain(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	w.failOver()
	c.s.Receive(encode(&pgproto3.Parse{Query: readTenant}, &pgproto3.Sync{}))
	w.want("the Parse", c.answer(), failure.CodeSerialization)
	w.want("the driver's ROLLBACK", c.query("rollback"), "")
	w.want("the Query", c.query("begin;"+insertRow), failure.CodeSerialization)
}

func TestALostBlockKeepsItsSavepoints(t *testing.T) {
	const lost = "E40001Z"
	for _, test := range []struct{ before, request, want string }{
		{"", "rollback to a", lost},
		{"savepoint a", "release b", lost},
		{"savepoint a", "release a;rollback to a", "C" + lost},
		{"savepoint a", "savepoint b;release b;rollback to a;release a", "CCCCZ"},
		{"savepoint a;savepoint b;rollback to a", "release b", lost},
		{"savepoint a;savepoint b;release a", "rollback to b", lost},
		{"savepoint a;savepoint a;release a", "release a", "CZ"},
		{"savepoint a;commit;begin;" + readClock, "release a", lost},
		{"savepoint a;select 1/0", "savepoint b", lost},
		{"savepoint a;select 1/0", "release a", lost},
		{"savepoint a;select 1/0", "deallocate all", lost},
		{"savepoint a;select 1/0", "rollback to a;release a", "CCZ"},
	} {
		for _, sentFirst := range []bool{false, true} {
			w := newSimulation(t, 1, 2)
			c := w.doomed()
			c.knows(test.before, test.request)
			c.query(test.before)
			if !sentFirst {
				w.failOver()
			}
			if c.s.Receive(simpleQuery(test.request)); sentFirst {
				w.failOver()
			}
			w.want(fmt.Sprint(test, sentFirst), c.exchange(), test.want)
		}
	}
}

func TestALookupDoesNotReopenABlockWhoseErrorHasBeenHeard(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	w.failOver()
	for _, text := range []string{insertRow, "select attnotnull from pg_catalog.pg_attribute", "savepoint a"} {
		w.want(text, c.query(text), failure.CodeSerialization)
	}
}

func TestASavepointUnderWayLeavesTheErrorAlsoOnceTheJournalIsDropped(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	for c.query("savepoint x"); w.relay.counters.JournalOverflows == 0; {
		w.want("a write", c.query(insertRow), "")
	}
	c.s.Receive(simpleQuery("release x;savepoint x"))
	w.failOver()
	w.want("psqlODBC's pair", c.exchange(), "CCZ")
	w.want("the COMMIT", c.query("commit"), failure.CodeSerialization)
}

func TestADriverThatGoesOnInAutocommitGetsTheErrorAtItsFirstWrite(t *testing.T) {
	const twoWrites = insertRow + ";" + lockRow
	for _, test := range []struct {
		prepared string
		then     []string
		want     string // for the last
	}{
		{"insert into t values ($1)", []string{twoWrites}, failure.CodeSerialization},
		{readTenant, []string{readTenant, readCount, insertRow}, failure.CodeSerialization},
		{readTenant, []string{readTenant, "begin", insertRow}, ""},
		{readTenant, []string{readTenant, "commit"}, failure.CodeSerialization},
		{readTenant, []string{insertRow}, ""},
	} {
		w := newSimulation(t, 1, 2)
		c := w.doomed()
		c.knows(test.prepared, twoWrites)
		w.failOver()
		c.s.Receive(encode(&pgproto3.Parse{Query: test.prepared}, &pgproto3.Sync{}))
		w.want("the Parse, and the driver's ROLLBACK", c.answer()+c.query("rollback"), failure.CodeSerialization)
		c = c.moved()
		last := len(test.then) - 1
		for _, text := range test.then[:last] {
			w.want(text, c.query(text), "")
		}
		w.want(fmt.Sprint(test), c.query(test.then[last]), test.want)
	}
}

// moved takes the session out of its relay and in again, as an upgrade does.
func (c simpleClient) moved() simpleClient {
	kept := c.keep()
	c.w.relay.BeginMoving()
	c.w.relay.Move(1, func(link Link, _ *Session) (Link, error) { return link, nil }, func(Link) bool { kept.checkpoint(); return true })
	return kept.inherit()
}

func TestACloseLeavesALostBlocksErrorForTheApplication(t *testing.T) {
	for _, kind := range []byte("PS") {
		for _, sentFirst := range []bool{false, true} {
			w := newSimulation(t, 1, 2)
			c := w.doomed()
			c.exchange(encode(&pgproto3.Parse{Name: "a", Query: readTenant}, &pgproto3.Bind{DestinationPortal: "a", PreparedStatement: "a"}, &pgproto3.Execute{Portal: "a"}, &pgproto3.Flush{}))
			if !sentFirst {
				w.failOver()
			}
			if c.s.Receive(encode(&pgproto3.Close{ObjectType: kind, Name: "a"}, &pgproto3.Close{ObjectType: 'P'}, &pgproto3.Sync{})); sentFirst {
				w.failOver()
			}
			w.want("the Close", c.exchange(), "33Z")
			w.want("the COMMIT", c.query("commit"), failure.CodeSerialization)
			w.want("whether the statement is gone", c.s.statements.Get([]byte("a")) == nil, kind == 'S')
		}
	}
}

func TestOnlyALostWriteFailsTheCloseOfItsPortal(t *testing.T) {
	for _, writes := range []bool{false, true} {
		for _, sentFirst := range []bool{false, true} {
			w := newSimulation(t, 1, 2)
			c := w.newClient()
			batch, want := []pgproto3.FrontendMessage{&pgproto3.Parse{Query: readClock}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Flush{}}, "3Z"
			c.exchange(encode(batch...))
			if writes {
				batch[0], want = &pgproto3.Parse{Query: insertRow}, "E40001Z"
				c.exchange(encode(batch...))
			}
			if !sentFirst {
				w.failOver()
			}
			if c.s.Receive(encode(&pgproto3.Close{ObjectType: 'P'}, &pgproto3.Sync{})); sentFirst {
				w.failOver()
			}
			w.want(fmt.Sprint("the Close ", writes, sentFirst), c.exchange(), want)
			w.want("the next request", c.query(readCount), "")
		}
	}
}
