package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/shared/wire"
)

// losses each take a client's backend from it.
var losses = map[string]func(*keptClient){
	"a failover":       func(c *keptClient) { c.w.failOver() },
	"a worker's death": func(c *keptClient) { c.checkpoint(); c.inherit() },
}

// protocols each make a request of statements that semicolons part.
var protocols = map[string]func(text string) []byte{
	"a Query": simpleQuery,
	"a pipeline": func(text string) (request []byte) {
		for statement := range strings.SplitSeq(text, ";") {
			request = append(request, extendedRun(statement)...)
		}
		return append(request, syncMessage...)
	},
	"named portals": func(text string) (request []byte) {
		for i, statement := range strings.Split(text, ";") {
			name := fmt.Sprint("p", i)
			request = append(request, encode(&pgproto3.Parse{Query: statement}, &pgproto3.Bind{DestinationPortal: name},
				&pgproto3.Describe{ObjectType: 'P', Name: name}, &pgproto3.Execute{Portal: name})...)
		}
		return append(request, syncMessage...)
	},
}

// outcome gives "ok" for each tag that the client has been sent, each error's code, and the status.
func (c simpleClient) outcome() string {
	c.w.wait(20 * time.Millisecond)
	var parts []string
	for msg := c.link.next(); msg != nil; msg = c.link.next() {
		switch msg[0] {
		case wire.CommandComplete:
			parts = append(parts, "ok")
		case wire.ErrorResponse:
			parts = append(parts, string(wire.Field(msg, 'C')))
		case wire.ReadyForQuery:
			parts = append(parts, string(msg[wire.HeaderSize:]))
		}
	}
	return strings.Join(parts, " ")
}

// The loss comes before the first request of each conversation, or while a backend has it.
func TestALostBlockAnswersByOneRule(t *testing.T) {
	const fails, ends = "40001 E", "40001 I"
	deep := "savepoint a" + strings.Repeat(";savepoint b", 2*takeover.MaxSavepoints)
	for name, test := range map[string]struct {
		before string
		steps  [][2]string
	}{
		"psycopg gives up a nested block": {"savepoint a", [][2]string{{"rollback to a", "ok T"}, {"release a", "ok T"}, {"deallocate all", "ok T"}, {"commit", ends}}},
		"it is at the RELEASE":            {"savepoint a;rollback to a", [][2]string{{"release a", "ok T"}, {"commit", ends}}},
		"it is at the DEALLOCATE":         {"", [][2]string{{"deallocate all", "ok T"}, {"commit", ends}}},
		"work fails in a nested block": {"savepoint a", [][2]string{
			{insertRow, fails}, {"release a", fails}, {"rollback to a", "ok T"}, {insertRow, fails}, {"rollback to a;release a", "ok ok T"}, {"rollback to a", fails}, {"commit", ends},
		}},
		"psqlODBC drops a statement":   {"", [][2]string{{"savepoint p;deallocate s;release p", "ok ok ok T"}, {"deallocate s", fails}}},
		"JDBC guards a statement":      {"", [][2]string{{"savepoint g;" + insertRow, "ok " + fails}, {"rollback to g", "ok T"}, {"commit", ends}}},
		"the server had failed it":     {"savepoint a;select 1/0", [][2]string{{"rollback to a", "ok T"}, {"commit", ends}}},
		"there are many savepoints":    {deep, [][2]string{{"rollback to b;release b", "ok ok T"}, {"rollback to a;release a", "ok ok T"}, {"commit", ends}}},
		"a chain would lose its level": {"savepoint a", [][2]string{{insertRow, fails}, {"rollback and chain", fails}, {"rollback", "ok I"}}},
		"it is to be prepared":         {"", [][2]string{{"savepoint a", "ok T"}, {"prepare transaction 'x'", ends}}},
		"it has failed by then":        {"", [][2]string{{insertRow, fails}, {"prepare transaction 'x'", ends}}},
	} {
		for loss, lose := range losses {
			for protocol, request := range protocols {
				for _, underWay := range []bool{false, true} {
					w := newSimulation(t, 1, 2)
					c := w.newClient().keep()
					c.knows(test.before)
					c.exchange(encode(&pgproto3.Parse{Name: "s", Query: readCount}, &pgproto3.Sync{}))
					w.want("the block", c.query("begin")+c.query(insertRow)+c.query(readClock), "")
					c.query(test.before)
					for i, step := range test.steps {
						if c.knows(append(strings.Split(step[0], ";"), step[0])...); i == 0 && !underWay {
							lose(c)
						}
						if c.s.Receive(request(step[0])); i == 0 && underWay {
							lose(c)
						}
						w.want(fmt.Sprintf("%s, %s, %s, under way %v: %s", name, loss, protocol, underWay, step[0]), c.outcome(), step[1])
					}
					w.want("rows", len(w.rows), 0)
				}
			}
		}
	}
}

func TestALostBlockOutlivesFurtherWorkers(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient().keep()
	w.want("the block", c.query("begin")+c.query(insertRow)+c.query("savepoint a"), "")
	for _, step := range [][2]string{{insertRow, "40001 E"}, {"savepoint b", "40001 E"}, {"rollback to a", "ok T"}, {"release a", "ok T"}, {"commit", "40001 I"}} {
		c.checkpoint()
		c.inherit().s.Receive(runs(step[0]))
		w.want(step[0], c.outcome(), step[1])
	}
}

func TestARequestDoesNotInheritTheDeadlineOfAnEarlierRecovery(t *testing.T) {
	const next = "rollback;" + insertRow
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	c.knows(next)
	w.want("the block", c.query("begin")+c.query(insertRow)+c.query("select 1/0"), "22012")
	w.failOver()
	w.wait(w.relay.cfg.Hold)
	w.crash()
	w.wait(2 * time.Second)
	w.want("without a primary", c.query(next), noAnswer)
	w.promote()
	w.want("with one", c.answer(), "")
}

func TestARequestIsNotChargedWithTheWaitOfOneThatOutlivedAWorker(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient().keep()
	w.crash()
	w.wait(2 * time.Second)
	c.s.Receive(simpleQuery(insertRow))
	c.checkpoint()
	c.inherit()
	for _, request := range []string{"the first", "the second"} {
		w.wait(6 * time.Second)
		w.promote()
		w.want(request, c.await(w.now), "")
		w.crash()
		c.s.Receive(simpleQuery(insertRow))
	}
}

func TestALostBlockThatOnlyReadIsChainedIfItsBeginHasAllItsOptions(t *testing.T) {
	const begin = "begin isolation level repeatable read"
	for text, want := range map[string]string{
		readTenant: "ok T",
		"set transaction isolation level serializable":           "40001 I",
		"set transaction read only":                              "40001 I",
		"set transaction deferrable":                             "40001 I",
		"set transaction_read_only = on":                         "40001 I",
		"select set_config('transaction_read_only', 'on', true)": "40001 I",
		"begin read only":                                        "40001 I",
	} {
		for _, request := range []func(string) []byte{simpleQuery, runs} {
			w := newSimulation(t, 1, 2)
			c := w.newClient()
			c.knows(begin, text, "commit and chain")
			w.want("the block", c.query(begin)+c.query(text)+c.query(readCount), "")
			w.failOver()
			c.s.Receive(request("commit and chain"))
			if w.want(text, c.outcome(), want); want == "ok T" {
				w.want("the next block", string(c.s.w.OpenedBy().Statement.Text), begin)
			}
		}
	}
}

func TestTheFirstRequestOfALostBlockAnswersLikeAnyOther(t *testing.T) {
	for loss, lose := range losses {
		for protocol, request := range protocols {
			w := newSimulation(t, 1, 2)
			c := w.newClient().keep()
			c.knows("savepoint a")
			w.want("the block", c.query(insertRow)+c.query("begin isolation level repeatable read"), "")
			c.s.Receive(request("savepoint a"))
			w.relay.Turn()
			w.want("it is under way", c.s.w.flight.Asked() > 0, true)
			lose(c)
			w.want(loss+", "+protocol, c.outcome(), "ok T")
		}
	}
}
