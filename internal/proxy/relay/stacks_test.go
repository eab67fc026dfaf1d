package relay

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/shared/effects"
)

// As after a failover, when a backend must describe each statement that it lacks before it is bound.
func TestReadsAheadOfOneThatWaitsHaveTheirCheck(t *testing.T) {
	w := newSimulation(t, 1, 2)
	var clients []simpleClient
	for i := range 12 {
		c := w.newClient()
		if i%3 == 2 {
			c.s.settings.Set("transform_null_equals", fmt.Sprint(i)) // so it has a copy of its own
			c.s.eager.Outdate()
		}
		c.prepare(readCount)
		clients = append(clients, c)
	}
	postgres, err := effects.NewAnalyzer(bytes.Replace(testCatalog, []byte(`"UTF8":true`), []byte(`"Builtins":"count","UTF8":true`), 1))
	if err != nil {
		t.Fatal(err)
	}
	clients[0].s.class.db.StandIn(postgres) // the built-in database has no checks
	for range 50 {
		clients[0].call() // until it is known to be short
	}
	stopped := 0
	for range 5 {
		for i, c := range clients {
			if st := c.s.statements.Get([]byte("s")); i%3 == 2 {
				st.Checked--
				c.s.class.shapes = prepared.Shapes{}
				for _, b := range w.relay.backends {
					if b.statements.Has(st.Alias) {
						partOfCopy(b, st.Alias, "doubted").SetBool(true)
					}
				}
			}
			c.s.Receive(encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
		}
		for range 200 {
			w.turn(0.3)
			for _, b := range w.relay.backends {
				if len(b.users) > 1 && b.last().w.checking != nil {
					stopped++
					w.want("a read ahead has no check", b.users[0].owesCheck(), false)
				}
			}
		}
		for _, c := range clients {
			w.want("the answer", c.answer(), "")
		}
	}
	w.want("a stack stopped short", stopped > 0, true)
}

func TestOneSessionWaitsForADescriptionThatAllNeed(t *testing.T) {
	w := newSimulation(t, 1, 1)
	first, second, other := w.newClient(), w.newClient(), w.newClient()
	other.s.settings.Set("transform_null_equals", "on")
	other.s.eager.Outdate()
	for _, c := range []simpleClient{first, second, other} {
		c.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: lockRow}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}))
		w.want("prepare", c.await(w.now), "")
	}
	first.s.class.shapes = prepared.Shapes{} // with the next lines, as after a change to the schema
	waits := func(c simpleClient) (waited bool) {
		st := c.s.statements.Get([]byte("s"))
		st.Checked--
		for _, b := range w.relay.backends {
			if b.statements.Has(st.Alias) {
				partOfCopy(b, st.Alias, "doubted").SetBool(true)
			}
		}
		c.s.Receive(encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
		for range 200 {
			waited = waited || c.s.w != nil && c.s.w.checking != nil
			w.turn(0.3)
		}
		w.want("the answer", c.answer(), "")
		return waited
	}
	w.want("the first waits", waits(first), true)
	w.want("the second waits", waits(second), false)
	w.want("one with other settings waits", waits(other), true)
}
