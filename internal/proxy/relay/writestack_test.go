package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

func runOnce(text string, rows uint32) []pgproto3.FrontendMessage {
	return []pgproto3.FrontendMessage{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: rows}}
}

func TestOnlyALoneWriteIsFollowedBeforeItsAnswer(t *testing.T) {
	const insert = "insert into t values (1)"
	sync := encode(&pgproto3.Sync{})
	whole := append(encode(runOnce(insert, 0)...), sync...)
	for _, test := range []struct {
		name, before string
		request      []byte
		stacked      uint64
	}{
		{"alone", "", whole, 1},
		{"in a block", "begin", whole, 0},
		{"behind a prelude", "set work_mem = 1", whole, 0},
		{"as a Query", "", encode(&pgproto3.Query{String: insert}), 1},
		{"in a Query of two", "", encode(&pgproto3.Query{String: insert + ";" + insert}), 0},
		{"with no Sync", "", encode(runOnce(insert, 0)...), 0},
		{"with a row limit", "", append(encode(runOnce(insert, 1)...), sync...), 0},
		{"with another", "", append(encode(runOnce(insert, 0)...), whole...), 0},
		{"that changes a setting", "", append(encode(runOnce("insert into t values (set_config('a.b', 'c', false))", 0)...), sync...), 0},
	} {
		w := newAsyncSimulation(t)
		leader, follower := w.newClient(), w.newClient()
		leader.query(test.before)
		for range 3 { // so that the backend has the proxy's statements, and lacks the leader's settings
			w.want("the answer", follower.query(insert), "")
		}
		for _, st := range []*session.Statement{sqlLimitTime, commit.LiftLimit} {
			w.servers[0].backend.statements.Prepare(unsent{}, st, exchange.Support)
			w.servers[0].statements[st.Alias] = string(st.Text)
		}
		leader.s.Receive(test.request)
		follower.s.Receive(whole)
		leader.answer()
		w.want(test.name, w.relay.counters.StackedWrites, test.stacked)
	}
}

func TestAWriteThatOverrunsInAStackRunsOnceMoreAlone(t *testing.T) {
	w := newAsyncSimulation(t)
	clients := []simpleClient{w.newClient(), w.newClient(), w.newClient()}
	for round := range 3 {
		if round == 2 {
			w.overruns = 1
		}
		for i, c := range clients {
			c.s.Receive(encode(append(runOnce(fmt.Sprintf("insert into t values (%d%d)", round, i), 0), &pgproto3.Sync{})...))
		}
		for i, c := range clients {
			w.want("the answer", c.answer(), "")
			w.want("its rows", w.rows[fmt.Sprintf("insert into t values (%d%d)", round, i)], 1)
		}
	}
	w.want("writes that overran", w.relay.counters.OverranWrites, uint64(2))
	w.want("backends opened", w.relay.counters.BackendsOpened, uint64(1))
}

func TestAWriteWhoseClientHasLeftFailsWithoutHarmToItsStack(t *testing.T) {
	w := newAsyncSimulation(t)
	leaver, follower := w.newClient(), w.newClient()
	send := func(round int) {
		leaver.s.Receive(encode(&pgproto3.Query{String: fmt.Sprintf("insert into t values (1%d)", round)}))
		follower.s.Receive(encode(&pgproto3.Query{String: fmt.Sprintf("insert into t values (2%d)", round)}))
		w.relay.Turn()
	}
	for round := range 2 {
		send(round)
		w.want("the answers", leaver.answer()+follower.answer(), "")
	}
	w.overruns = 1
	send(2)
	w.want("sessions on the backend", len(follower.s.backend.users), 2)
	leaver.s.Closed()
	w.want("the answer", follower.answer(), "")
	w.want("commits in doubt", w.relay.counters.InDoubt, uint64(0))
}

// stack is clients whose inserts, sent as Queries, go to one backend together.
type stack struct {
	w       *simulation
	clients []simpleClient
	round   int
}

func newStack(t *testing.T) *stack {
	w := newAsyncSimulation(t)
	w.relay.cfg.BackendStatements = 32
	k := &stack{w: w, clients: []simpleClient{w.newClient(), w.newClient(), w.newClient()}}
	for range 2 { // so that the backend has the proxy's statements
		k.send()
		k.want("", "", "")
	}
	k.w.want("a stack", w.relay.counters.StackedWrites > 0, true)
	return k
}

func (k *stack) text(i int) string { return fmt.Sprintf("insert into t values (%d%d)", k.round, i) }

func (k *stack) send() {
	k.round++
	for i, c := range k.clients {
		c.s.Receive(encode(&pgproto3.Query{String: k.text(i)}))
	}
	k.w.relay.Turn()
}

// want checks each client's answer, and that its row is there once if that was a success.
func (k *stack) want(codes ...string) {
	k.w.t.Helper()
	for i, c := range k.clients {
		k.w.want(fmt.Sprint("answer ", i), c.answer(), codes[i])
		k.w.want(fmt.Sprint("rows ", i), k.w.rows[k.text(i)], map[bool]int{true: 1}[codes[i] == ""])
	}
}

// PostgreSQL reports a timeout that it noticed too late as the next message's error.
func TestATimeoutThatComesAfterTheCommitChangesNothing(t *testing.T) {
	k := newStack(t)
	k.w.lateTimeouts = true
	k.send()
	k.want("", "", "")

	k.w.wantAsync = false
	k.w.wait(time.Second)
	k.w.want("a block", k.clients[0].query("begin; insert into t values (1); commit"), "")
	k.w.want("its rows", k.w.rows["insert into t values (1)"], 1)
}

func TestTheCommitOfAStackedQueryHasNoTimeLimit(t *testing.T) {
	k := newStack(t)
	k.w.stalls = 1
	k.send()
	k.want("", "", "")
	k.w.want("backends lost", k.w.relay.counters.BackendsLost, uint64(0))
}

func TestAWriteThatPassesItsOwnTimeoutRunsOnce(t *testing.T) {
	k := newStack(t)
	k.w.ownTimeout = true
	k.send()
	k.want(failure.CodeCanceled, failure.CodeCanceled, failure.CodeCanceled)
	k.w.want("runs", k.w.timeouts, 3)
}

func TestATerminateEndsOnlyTheSessionThatWasRunning(t *testing.T) {
	k := newStack(t)
	k.send()
	s := k.w.servers[0]
	s.step() // it has begun
	s.terminate()
	k.want(noAnswer, "", "")
	k.w.want("the first session has ended", k.clients[0].s.closed, true)
}

// The session's own timeout can end even the COMMIT that would have rolled it back.
func TestABlockThatALeaverLeftOpenDoesNotFailTheNextWrite(t *testing.T) {
	k := newStack(t)
	k.send()
	k.clients[0].s.Closed()
	s := k.w.servers[0]
	s.runUntil(func() bool { return s.token != "" && s.out[0] == wire.Sync })
	s.step()
	s.timedOut = true
	k.w.want("the next write's answer", k.clients[1].answer(), "")
	k.w.want("its rows", k.w.rows[k.text(1)], 1)
}

// Nothing may pause the backend of a stack, so its results have no bound but the time limit.
func TestAWriteWithALargeResultIsNotStackedAgain(t *testing.T) {
	k := newStack(t)
	k.clients[0].s.Receive(encode(&pgproto3.Parse{Query: tellAtLength}, &pgproto3.Sync{})) // a new shape waits for the catalog
	k.clients[0].answer()
	for round := range 2 {
		before := k.w.relay.counters.StackedWrites
		for _, c := range k.clients {
			c.s.Receive(encode(&pgproto3.Query{String: tellAtLength}))
		}
		for _, c := range k.clients {
			k.w.want("the answer", c.answer(), "")
		}
		k.w.want("stacked", k.w.relay.counters.StackedWrites > before, round == 0)
	}
}
