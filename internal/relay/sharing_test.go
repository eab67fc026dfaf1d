package relay

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func (c simpleClient) prepare(text string) string {
	c.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: text}, &pgproto3.Sync{}))
	c.w.want("the answer to "+text, c.answer(), "")
	return c.s.statements.Get([]byte("s")).Alias
}

func TestSessionsShareAStatementUnlessItCouldMeanSomethingElse(t *testing.T) {
	for _, test := range []struct {
		text, setting string
		shared        bool
	}{
		{"select n from t where n = $1", "timezone", true},
		{"select n from t where n = $1", "role", true},
		{"select n, 'draft' from t", "timezone", true},
		{"select n from t where n > '2020-01-01'", "timezone", false},
		{"select n from t where n > '2020-01-01'", "role", true},
		{"select n from t where n = $1", "transform_null_equals", false},
		{"select n from unknown_view", "role", false},
	} {
		w := newSimulation(t, 1, 4)
		first, second := w.newClient(), w.newClient()
		second.s.settings.Set(test.setting, "other")
		second.s.eager = eagerSettings{}
		w.want(fmt.Sprint(test), first.prepare(test.text) == second.prepare(test.text), test.shared)
	}
}

func TestAClientsParseCostsNeitherAPlanNorThePrimaryAnything(t *testing.T) {
	w := newSimulation(t, 1, 4)
	first, second := w.newClient(), w.newClient()
	alias := first.prepare(readCount)
	b := w.relay.backends[len(w.relay.backends)-1]
	warm := b.statements[alias]
	second.prepare(readCount)
	w.want("the backend is a replica's, and has the statement", b.replica && warm != nil, true)
	w.want("it has the second client's beside it", b.unnamed, second.s.statements.Get([]byte("s")))
	w.want("the statement that it had", b.statements[alias], warm)
	w.want("requests that replicas served", w.relay.counters.ReplicaReads, uint64(2))
}

func TestACopyStandsOnlyForStatementsWhoseChangesItsServerHad(t *testing.T) {
	w := newSimulation(t, 1, 4)
	first := w.newClient()
	alias, db := first.prepare(readCount), first.s.class.db
	b := w.relay.backends[len(w.relay.backends)-1]
	replaced := func() bool {
		had := b.statements[alias]
		w.newClient().prepare(readCount)
		return b.statements[alias] != had
	}
	db.changes, db.spread.ticket = db.changes+1, 1<<30 // which no answer covers yet
	w.want("it is replaced after a change", replaced(), true)
	w.want("and again, since the replica may have lacked that", replaced(), true)
	db.spread.ticket = 0
	for range 3 {
		w.relay.tendCatalogs()
		replaced()
	}
	w.want("it is replaced once the change is everywhere", replaced(), false)
}
