package relay

import (
	"fmt"
	"math"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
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
		{"select n from t where n = $1", "application_name", true},
		{"select n from t where n = $1", "work_mem", true},
		{"select n from t where n = $1", "timezone", false},
		{"select n from t where n = $1", "role", false},
		{"select n from t where n = $1", "transform_null_equals", false},
		{"select n from unknown_view", "role", false},
	} {
		w := newSimulation(t, 1, 4)
		first, second := w.newClient(), w.newClient()
		second.s.settings.Set(test.setting, "other")
		second.s.eager.Outdate()
		w.want(fmt.Sprint(test), first.prepare(test.text) == second.prepare(test.text), test.shared)
	}
}

func TestAClientsParseCostsNeitherAPlanNorThePrimaryAnything(t *testing.T) {
	w := newSimulation(t, 1, 4)
	first, second := w.newClient(), w.newClient()
	alias := first.prepare(readCount)
	b := w.relay.backends[len(w.relay.backends)-1]
	warm := copyOf(b, alias)
	second.prepare(readCount)
	w.want("the backend is a replica's, and has the statement", b.replica && warm != nil, true)
	w.want("it has the second client's beside it", b.statements.Unnamed(), second.s.statements.Get([]byte("s")))
	w.want("the statement that it had", copyOf(b, alias), warm)
	for _, other := range w.relay.backends {
		w.want("the primary has either", !other.replica && (other.statements.Unnamed() != nil || other.statements.Has(alias)), false)
	}
}

func TestACopyStandsOnlyForStatementsWhoseChangesItsServerHad(t *testing.T) {
	w := newSimulation(t, 1, 4)
	first := w.newClient()
	alias, db := first.prepare(readCount), first.s.class.db
	b := w.relay.backends[len(w.relay.backends)-1]
	replaced := func() bool {
		had := copyOf(b, alias)
		w.newClient().prepare(readCount)
		return copyOf(b, alias) != had
	}
	var silent route.Frontier // its ticket is one that no answer covers yet
	for range 1 << 16 {
		silent.Ticket()
		silent.Sent(0)
	}
	for _, changedAt := range []uint64{2, 1} { // and a later fetch finds no more
		db.Take(db.Analyzer(), control.Catalog{ChangedAt: changedAt, Whole: true})
	}
	db.FollowReplicas(&silent)
	w.want("it is replaced after a change", replaced(), true)
	w.want("and again, since the replica may have lacked that", replaced(), true)
	w.relay.catalogs.ForgetGenerations()
	for range 3 {
		w.relay.catalogs.Tend()
		replaced()
	}
	w.want("it is replaced once the change is everywhere", replaced(), false)
}

func (c simpleClient) call() {
	c.s.Receive(encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
	c.w.want("the answer to a Bind", c.answer(), "")
}

func TestACopyIsReplacedOnlyForSettingsThatItsPlanMayHold(t *testing.T) {
	for setting, replaced := range map[string]bool{
		"extra_float_digits": true, "enable_indexscan": true, "of_a_later_version": true,
		"application_name": false, "lock_timeout": false, "app.tenant": false, "timezone": false,
	} {
		w := newSimulation(t, 1, 4)
		first, second := w.newClient(), w.newClient()
		alias := first.prepare(readCount)
		second.prepare(readCount)
		first.call()
		b := w.relay.backends[len(w.relay.backends)-1]
		replaces := func() bool {
			const mark = 1 << 40
			partOfCopy(b, alias, "since").SetUint(mark)
			second.call()
			return partOfCopy(b, alias, "since").Uint() != mark
		}
		second.s.settings.Set(setting, "1000")
		second.s.eager.Outdate()
		w.want(setting+" has it replaced", replaces(), replaced)
		w.want(setting+" has it replaced again", replaces(), false)
	}
}

func TestNoReadCountsOnAParseThatMayBeSkipped(t *testing.T) {
	w := newSimulation(t, 1, 4)
	first, second := w.newClient(), w.newClient()
	alias := first.prepare(readCount)
	second.prepare(readCount)
	first.call()
	b := w.relay.backends[len(w.relay.backends)-1]
	for _, c := range []simpleClient{first, second} {
		c.s.settings.Set("work_mem", "1000")
		c.s.eager.Outdate()
	}
	had := partOfCopy(b, alias, "planning").Interface()
	first.s.Receive(encode(&pgproto3.Parse{Query: readCount}, &pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
	for range 1000 {
		if partOfCopy(b, alias, "planning").Interface() == had {
			w.turn(0.1)
		}
	}
	planning, st := partOfCopy(b, alias, "planning").Interface().(prepared.Planning), second.s.statements.Get([]byte("s"))
	w.want("the alias of the other's", st.Alias, alias)
	w.want("it serves another before the server has parsed it", b.statements.Serves(st, planning), false)
	w.want("the answer", first.answer(), "")
	w.want("it does afterwards", b.statements.Serves(st, planning), true)
}

// copyOf returns a pointer to what a backend has under an alias, or nil.
func copyOf(b *Backend, alias string) any {
	if !b.statements.Has(alias) {
		return nil
	}
	return opened(reflect.ValueOf(&b.statements).Elem().FieldByName("byName")).MapIndex(reflect.ValueOf(alias)).Interface()
}

func partOfCopy(b *Backend, alias, field string) reflect.Value {
	return opened(reflect.ValueOf(copyOf(b, alias)).Elem().FieldByName(field))
}

// unsent is a prepared.Link on which nothing is sent.
type unsent struct{ prepared.Link }

func (unsent) Parse(string, *session.Statement, exchange.Role) {}
func (unsent) Close(string, exchange.Role)                     {}
func (unsent) Stamp() (uint64, *reloads.Period, int64)         { return 0, nil, 0 }
func (unsent) Limit() int                                      { return math.MaxInt }
