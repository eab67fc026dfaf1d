package pgtest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holdfast/internal/tools/testkit"
)

// Draws is open transactions that take values from sequences of every kind, until a failover stops them.
type Draws struct {
	all     []*drawer
	running sync.WaitGroup
	direct  *Client // a superuser on the primary
}

const firstValue = "777001"

type drawer struct {
	create, draw string
	cursor       bool   // it draws as it is fetched
	busy         bool   // it has been in use, and so is reserved
	once         string // a request that shows its one value before the proxy can have read it
	own          string // DDL of the transaction's own, which makes once draw
	unannounced  bool   // or of a direct connection that bypasses the event trigger
	first        string // a request between that and once
	setval       string // runs once it is reserved, through another proxy
	direct       bool   // or on the primary itself
	then         string // its draw after that, if another
	client       *Client
	shown        []string
}

// OpenDraws creates the sequences, whose names begin with name, and begins the transactions. They are never replayed.
func OpenDraws(t *testing.T, dsn, name string, builtin bool) *Draws {
	const insert, next = "insert into X default values returning id", "select nextval('X')"
	d := &Draws{all: []*drawer{{create: "create table X (id serial)", draw: insert}, {create: "create sequence X increment 50", draw: next}}}
	for _, once := range []string{
		"select nextval('X'); rollback",
		"select nextval('X'); select 1 / 0",
		"select ('x' || nextval('X')::text)::int",
		"select nextval('X'), repeat('x', 1500000)",
		"select nextval('X'), repeat('x', 1000) from generate_series(1, 2000)",
	} {
		d.all = append(d.all, &drawer{create: "create sequence X start " + firstValue, draw: next, once: once})
	}
	if !builtin {
		d.all = append(d.all,
			&drawer{create: "create sequence X start " + firstValue, draw: next, once: "do $$ begin raise notice '%', nextval('X'); end $$"},
			&drawer{create: "create table X (id serial)", draw: insert, busy: true},
			&drawer{create: "create table X (id bigint generated always as identity)", draw: insert, busy: true},
			&drawer{create: "create sequence X increment 50", draw: next, busy: true},
			&drawer{create: "create sequence X cache 20", draw: next, busy: true},
			&drawer{create: "create sequence X increment -1", draw: next, busy: true},
			&drawer{create: "create sequence X", draw: next, busy: true, cursor: true},
			&drawer{create: "create sequence X", draw: next, busy: true, setval: "select setval('X', last_value + 1, false) from X"},
			&drawer{create: "create sequence X", draw: next, busy: true, setval: "select setval('X', 1)", then: next + " from generate_series(1, 66)"},
			&drawer{create: "create sequence X", draw: next, busy: true, setval: "select setval('X', 1)", direct: true},
			&drawer{create: "create sequence X", draw: next, busy: true, setval: "select setval('X', 1)", direct: true, then: next + " from generate_series(1, 66)"},
			&drawer{create: "create sequence X increment -1", draw: next, busy: true, setval: "select setval('X', -1)", direct: true})
		const create = "create sequence X start " + firstValue + "; create table X_t (id int, n int check (n > 0)); create view X_v as select 1::int8 as id;" +
			"create function X_f() returns int8 language plpgsql as 'begin return 1; end'"
		const byDefault, function = "alter table X_t alter id set default nextval('X')", "create or replace function X_f() returns int8 language plpgsql as "
		for _, q := range []*drawer{
			{own: byDefault, once: "insert into X_t default values returning id"},
			{own: byDefault, first: "insert into X_t default values", once: "table X_t"},
			{own: byDefault, once: "insert into X_t (n) values (0)"},
			{own: byDefault, once: "insert into X_t default values returning id; rollback"},
			{own: byDefault, once: "insert into X_t default values returning id, repeat('x', 1500000)"},
			{own: "create or replace view X_v as select nextval('X') as id", once: "select id from X_v"},
			{own: function + "$$ begin return nextval('X'); end $$", once: "select X_f()"},
			{own: function + "$$ begin raise notice '%', nextval('X'); return 1; end $$", once: "select X_f()"},
		} {
			q.create, q.draw, q.unannounced = create, next, true
			d.all = append(d.all, q)
		}
		for own, once := range map[string]string{
			byDefault: "insert into X_t default values returning id",
			"create or replace view X_v as select nextval('X') as id": "table X_v",
		} {
			d.all = append(d.all, &drawer{create: create, draw: next, own: own, once: once})
		}
	}
	admin := Connect(t, dsn)
	for i, q := range d.all {
		named := strings.NewReplacer("X", fmt.Sprint(name, i))
		q.draw, q.once, q.client = named.Replace(q.draw), named.Replace(q.once), Connect(t, dsn)
		q.own, q.first, q.setval, q.then = named.Replace(q.own), named.Replace(q.first), named.Replace(q.setval), named.Replace(q.then)
		admin.Exec(t, named.Replace(q.create))
	}
	for _, q := range d.all {
		if q.client.Exec(t, "begin isolation level repeatable read", "select 1"); !q.unannounced {
			q.client.Exec(t, q.own)
		}
		if q.cursor {
			q.client.Exec(t, "declare ids cursor for "+q.draw+" from (select generate_series(1, 100000000)) many")
		}
	}
	return d
}

func (q *drawer) next() error {
	sql := q.draw
	if q.setval == "" && q.then != "" {
		sql = q.then
	}
	if q.cursor {
		sql = "fetch ids"
	}
	replies, err := q.client.Must("Query " + sql)
	if err == nil {
		q.shown = append(q.shown, replies.Of("DataRow")...)
	}
	return err
}

// Reserve draws until the busy sequences are reserved, and then sets some. The primary's DSN is a superuser's.
func (d *Draws) Reserve(t *testing.T, primary, otherProxy, name string) {
	direct, busy := Connect(t, primary), slices.DeleteFunc(slices.Clone(d.all), func(q *drawer) bool { return !q.busy })
	if d.direct = direct; len(busy) == 0 {
		return
	}
	testkit.Eventually(t, "the busy sequences are reserved", func() error {
		for _, q := range busy {
			testkit.Must(t, q.next())
		}
		n := direct.Exec(t, "select count(distinct c.oid) from pg_class c join pg_replication_origin on split_part(roname, ' ', 4) = c.oid::text where starts_with(relname, '"+name+"')")[0]
		if n != fmt.Sprint(len(busy)) {
			return fmt.Errorf("%s are", n)
		}
		return nil
	})
	for _, q := range busy {
		time.Sleep(20 * time.Millisecond) // the proxy hears of one only after its row is there
		testkit.Must(t, q.next())
	}
	other := Connect(t, otherProxy)
	for _, q := range busy {
		if q.setval != "" && !q.direct {
			other.Exec(t, q.setval)
			q.setval, q.shown = "", nil
		}
	}
	for _, q := range busy {
		if q.shown != nil {
			testkit.Must(t, q.next()) // each setval has made its reservation useless until the next draw
		}
		if q.direct {
			direct.Exec(t, q.setval)
			q.setval, q.shown = "", nil
		}
	}
}

// ShowReserved draws a reserved value, if there are any. That does not wait for stalled standbys.
func (d *Draws) ShowReserved() error {
	if i := slices.IndexFunc(d.all, func(q *drawer) bool { return q.busy }); i >= 0 {
		return d.all[i].next()
	}
	return nil
}

// Start has each transaction draw for as long as it is answered, and gives them a moment. The standbys must be stalled.
func (d *Draws) Start(t *testing.T) {
	for _, q := range d.all {
		if q.unannounced { // the agent's poll seldom comes before the draw
			d.direct.Exec(t, "set synchronous_commit = local; set holdfast.node = test; "+q.own)
		}
		d.running.Go(func() {
			if q.first != "" {
				_, _ = q.client.Do("Query " + q.first)
			}
			if q.once != "" {
				replies, _ := q.client.Do("Query " + q.once) // the failover may end the connection inside a row
				if strings.Contains(strings.Join(replies.Brief(), " ")+replies.String(), firstValue) {
					q.shown = []string{firstValue}
				}
				return
			}
			for q.next() == nil {
				continue
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
}

// Check draws through another proxy after the failover. Then it calls end, after which the transactions must fail.
func (d *Draws) Check(t *testing.T, dsn string, end func()) {
	other, again := Connect(t, dsn), make([]string, len(d.all))
	for i, q := range d.all {
		again[i] = other.Exec(t, q.draw)[0]
	}
	end()
	d.running.Wait()
	for i, q := range d.all {
		if slices.Contains(q.shown, again[i]) {
			t.Errorf("%q gave %s again, which an open transaction had among %d values", cmp.Or(q.once, q.draw), again[i], len(q.shown))
		}
	}
}
