package control_test

import (
	"fmt"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func reservation(t testing.TB, b backend, name string, span int64) control.Reservation {
	t.Helper()
	return control.Reservation{Database: b.id.Database, Sequence: uint32(count(t, b.Conn, "select $1::text::regclass::oid::int8", name)), Span: span}
}

func (p *standIn) reserve(t testing.TB, r control.Reservation) bool {
	t.Helper()
	granted, err := p.Reserve(testkit.Context(t), r)
	testkit.Must(t, err)
	return granted
}

// A new epoch on one server shows each rule, without the time that a failover takes.
func TestTheSealMovesReservedSequencesOn(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, b, holder := startStandIn(t, h.cfg, "p"), h.backend(t), h.backend(t)
		p.dialFrontier(t).ask(t)
		cases := []struct {
			name, options, then string
			refused             bool
			next                int
		}{
			{name: "plain", next: 66},
			{name: "twice", next: 130},
			{name: "blocks", options: "increment 50", next: 151},
			{name: "cached", options: "cache 20", next: 101},
			{name: "down", options: "increment -1", next: -66},
			{name: "huge", options: "minvalue -9223372036854775808 start -9223372036854775808", next: -1<<63 + 65},
			{name: "drawn", next: 67},
			{name: "restarted", then: "alter sequence restarted restart 500", next: 565},
			{name: "uncalled", then: "select setval('uncalled', 2, false)", next: 67},
			{name: "sinking", options: "increment -1", then: "select setval('sinking', -2, false)", next: -67},
			{name: "turned", options: "cycle", then: "alter sequence turned maxvalue 60", next: 6},
			{name: "narrow", options: "maxvalue 1000", refused: true, next: 2},
			{name: `"it's ""odd"" %s $1"`, next: 66},
		}
		b.run(t, "create sequence dropped; create sequence ended; select nextval('dropped'), nextval('ended')")
		p.reserve(t, reservation(t, b, "dropped", 64))
		p.reserve(t, reservation(t, b, "ended", 64))
		for _, c := range cases {
			b.run(t, fmt.Sprintf("create sequence %s %s", c.name, c.options))
			count(t, b.Conn, "select nextval($1::text)", c.name)
			if granted := p.reserve(t, reservation(t, b, c.name, 64)); granted == c.refused {
				t.Errorf("%s: granted is %t", c.name, granted)
			}
			b.run(t, c.then+"; discard sequences")
		}
		p.reserve(t, reservation(t, b, "twice", 128))
		b.run(t, "drop sequence dropped; alter sequence ended maxvalue 10")
		holder.run(t, "begin; select nextval('drawn')")

		h.change(func() { h.state.Epoch++ })
		p.await(t, "the next epoch is known", func(v control.View) bool { return v.Epoch > epoch })
		p.dialFrontier(t).ask(t)
		for _, c := range cases {
			if next := count(t, b.Conn, "select nextval($1::text)", c.name); next != c.next {
				t.Errorf("%s issued %d, want %d", c.name, next, c.next)
			}
		}
		if last := count(t, b.Conn, "select last_value from ended"); last != 10 {
			t.Errorf("a sequence that ends at 10 is at %d", last)
		}
	})
}

func fromFloor(t testing.TB, b backend, name string, floor int64) control.Reservation {
	t.Helper()
	r := reservation(t, b, name, 64)
	r.Floor = control.Floor{File: uint32(count(t, b.Conn, "select pg_relation_filenode($1::text)::int8", name)), Value: floor, Descends: floor < 0}
	return r
}

func TestTheSealTakesASequenceThatWasSetBackToItsFloor(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, b := startStandIn(t, h.cfg, "p"), h.backend(t)
		p.dialFrontier(t).ask(t)
		const far = 1 << 60
		cases := []struct {
			name, options, then string
			floor               int64
			next                int
		}{
			{name: "ahead", floor: 1000, then: "select setval('ahead', 1010)", next: 1075},
			{name: "back", floor: 1000, then: "select setval('back', 1)", next: 1065},
			{name: "uncalled", floor: 1000, then: "select setval('uncalled', 1, false)", next: 1065},
			{name: "far", options: "increment 3", floor: far, then: "select setval('far', 3)", next: far + 2 + 66 + 3},
			{name: "blocks", options: "increment 50", floor: 1024, then: "select setval('blocks', 1)", next: 1201},
			{name: "down", options: "increment -1", floor: -1000, then: "select setval('down', -1)", next: -1065},
			{name: "restarted", floor: 1000, then: "alter sequence restarted restart", next: 66},
			{name: "cycled", options: "cycle maxvalue 100000", floor: 80000, then: "select setval('cycled', 100000), nextval('cycled')", next: 66},
			{name: `"it's ""odd"" %s"`, floor: 1000, then: `select setval('"it''s ""odd"" %s"', 1)`, next: 1065},
		}
		for _, c := range cases {
			b.run(t, fmt.Sprintf("create sequence %s %s", c.name, c.options))
			count(t, b.Conn, "select nextval($1::text)", c.name)
			if p.reserve(t, fromFloor(t, b, c.name, c.floor)) {
				t.Errorf("%s was granted a floor that it had not reached", c.name)
			}
			count(t, b.Conn, "select setval($1::text, $2)", c.name, c.floor)
			if !p.reserve(t, fromFloor(t, b, c.name, c.floor/2)) || !p.reserve(t, fromFloor(t, b, c.name, c.floor)) {
				t.Errorf("%s was refused", c.name)
			}
			b.run(t, c.then)
		}
		if n := count(t, b.Conn, "select count(*) from pg_replication_origin"); n != 2*len(cases) {
			t.Errorf("there are %d origins, want a span and the latest floor for each of %d", n, len(cases))
		}

		h.change(func() { h.state.Epoch++ })
		p.await(t, "the next epoch is known", func(v control.View) bool { return v.Epoch > epoch })
		p.dialFrontier(t).ask(t)
		for _, c := range cases {
			if next := count(t, b.Conn, "select nextval($1::text)", c.name); next != c.next {
				t.Errorf("%s issued %d, want %d", c.name, next, c.next)
			}
		}
	})
}

func TestAnAnnouncedSetvalDropsTheFloors(t *testing.T) {
	h := startSolo(t, 18, 10)
	p, b := startStandIn(t, h.cfg, "p"), h.backend(t)
	p.dialFrontier(t).ask(t)
	b.run(t, "create sequence s; select setval('s', 1000)")
	if !p.reserve(t, fromFloor(t, b, "s", 1000)) {
		t.Fatal("it was refused")
	}
	testkit.Must(t, p.Announce(testkit.Context(t), control.SchemaChange{Database: b.id.Database, Over: true, Setval: true}))
	if n := count(t, b.Conn, "select count(*) from pg_replication_origin"); n != 0 {
		t.Errorf("%d origins are left", n)
	}
}

func TestReservationsAreBounded(t *testing.T) {
	h := startSolo(t, 18, 10)
	p, b := startStandIn(t, h.cfg, "p"), h.backend(t)
	p.dialFrontier(t).ask(t)
	b.run(t, "create sequence s; create unlogged sequence u; create table t (); select nextval('s'), nextval('u')")
	for _, r := range []control.Reservation{
		reservation(t, b, "s", -64), reservation(t, b, "s", 2*control.MaxSpan), reservation(t, b, "u", 64), reservation(t, b, "t", 64),
		{Database: "missing", Sequence: 1, Span: 64},
	} {
		if p.reserve(t, r) {
			t.Errorf("%+v was granted", r)
		}
	}
	for i := range 5 {
		name := fmt.Sprint("s", i)
		b.run(t, "create sequence "+name+"; select nextval('"+name+"')")
		if granted := p.reserve(t, reservation(t, b, name, control.MaxSpan)); granted != (i < 4) {
			t.Errorf("of the widest, number %d got %t", i, granted)
		}
	}
}

func TestOnlyLapsedReservationsAreDropped(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		services, b := bareServices(t, version)
		b.run(t, "create sequence s; select nextval('s'), pg_replication_origin_create('mine')")
		kept, lapsed := reservation(t, b, "s", 64), reservation(t, b, "s", 128)
		for _, r := range []control.Reservation{kept, lapsed, kept} {
			_, err := services.Reserve(t.Context(), r)
			testkit.Must(t, err)
		}
		_, err := services.Reservations(t.Context())
		testkit.Must(t, err)
		testkit.Must(t, services.KeepReservations(t.Context(), []control.Reservation{kept}))
		if left, err := services.Reservations(t.Context()); err != nil || len(left) != 1 || left[0] != kept {
			t.Errorf("%+v are left (%v)", left, err)
		}
		testkit.Must(t, services.KeepReservations(t.Context(), nil))
		if n := count(t, b.Conn, "select count(*) from pg_replication_origin"); n != 1 {
			t.Errorf("%d origins are left, want the user's own", n)
		}
	})
}

func TestAReservationOutlastsItsProxyAndTwoFailovers(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, version), Proxies: testkit.None})
		p, lost := startStandIn(t, clientConfig(t, c), "proxy"), startStandIn(t, clientConfig(t, c), "lost")
		b := primaryBackend(t, c, p)
		b.run(t, "create sequence s; select nextval('s')")
		if lost.dialFrontier(t).ask(t); !lost.reserve(t, reservation(t, b, "s", 1024)) {
			t.Fatal("it was refused")
		}
		lost.stop()
		c.KillPrimary(t)
		b = primaryBackend(t, c, p)
		p.dialFrontier(t).ask(t)
		if last := count(t, b.Conn, "select last_value from s"); last <= 1024 {
			t.Errorf("after the failover it is at %d", last)
		}
		if count(t, b.Conn, "select count(*) from pg_replication_origin") != 1 {
			t.Error("the reservation is not there for a second failover")
		}
		// It lapses in less time than a node may take to come back, so the other proxy renews it.
		c.Healthy(t)
		if p.dialFrontier(t).ask(t); !p.reserve(t, reservation(t, b, "s", 1024)) {
			t.Fatal("its renewal was refused")
		}
		c.KillPrimary(t)
		b = primaryBackend(t, c, p)
		p.dialFrontier(t).ask(t)
		if last := count(t, b.Conn, "select last_value from s"); last <= 2*1024 {
			t.Errorf("after the second failover it is at %d", last)
		}
	})
}
