package relay

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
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
		w.servers[0].backend.statements[sqlLimitTime.Alias] = &prepared{}
		w.servers[0].statements[sqlLimitTime.Alias] = string(sqlLimitTime.Text)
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
