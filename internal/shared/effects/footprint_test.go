package effects_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
)

type onPath string

func (p onPath) Sight() string  { return string(p) }
func (p onPath) Lexing() Lexing { return Lexing{} }

func tenantSchemas(names ...string) (sql string) {
	for _, name := range names {
		sql += strings.ReplaceAll(`create schema T; set search_path = T;
			create domain amount as int check (value >= 0);
			create table orders (id serial primary key, n amount, plan int references public.plans on delete cascade);
			create table notes (id int); create view recent as table orders;
			create function total() returns bigint language sql as 'select count(*) from orders';
			create function pinned() returns bigint language sql set search_path = T as 'select count(*) from orders';
			create function spelt() returns bigint language sql as 'select count(*) from T.orders';`, "T", name)
	}
	return "create table plans (id int primary key);" + sql + "reset search_path;"
}

func TestAFootprintHasOnlyWhatASessionCanReach(t *testing.T) {
	const (
		spared = `select * from orders
			update orders o set n = o.n + 1 from plans where o.plan = plans.id
			insert into orders (n) values (1)
			select * from recent
			select total(), pinned(), spelt()
			select * from one.orders
			select 1::amount
			set search_path = 'one'; select * from orders
			alter table orders alter n set not null; select * from orders
			"$user": select * from orders`
		reached = `two: select * from orders
			"Two": select * from recent
			select * from two.orders
			select * from two.recent
			select two.total()
			select two.pinned()
			select * from across
			select leads()
			select names()
			select shares()
			select computes('x')
			select steers('x')
			delete from plans
			set search_path = 'two'; select * from orders
			select set_config('search_path', $1, true); select * from orders
			alter table two.orders set schema empty; select * from orders
			do $$ declare v two.orders%rowtype; begin end $$
			select nextval('two.orders_id_seq'), * from orders
			select null::two.orders
			"$user": select owned()
			"$user", pg_any_role: select * from orders`
	)
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, tenantSchemas("one", "two", "three")+`set check_function_bodies = off; drop role if exists two; create role two; create schema empty;
			create view across as table two.orders;
			create function leads() returns bigint language sql set search_path = two as 'select count(*) from orders';
			create function names() returns bigint language plpgsql as 'begin return (select count(*) from two.orders); end';
			create function one.shares() returns bigint language sql as 'select count(*) from two.orders';
			create function two.shares() returns bigint language sql as 'select count(*) from two.orders';
			create function computes(s text) returns void language plpgsql as $$ begin execute format('select from %I.orders', s); end $$;
			create function steers(s text) returns void language plpgsql as $$ begin perform set_config('search_path', s, true); perform from orders; end $$;
			create function owned() returns bigint language sql security definer as 'select count(*) from orders'`)
		var f follower
		f.read(t, conn, Changes{All: true})
		analyses, before := map[string]*Query{}, f.analyzer.Version()
		each := func(check func(line string, text []byte, path onPath, want bool)) {
			for lines, want := range map[string]bool{spared: false, reached: true} {
				for line := range strings.Lines(lines) {
					path, text, has := strings.Cut(strings.TrimSpace(line), ": ")
					if !has {
						path, text = "one, public", path
					}
					check(strings.TrimSpace(line), []byte(text), onPath(path), want)
				}
			}
		}
		change := ChangeIn("two", "orders").Add(ChangeIn("two", "amount"))
		each(func(line string, text []byte, path onPath, want bool) {
			analyses[line] = f.analyzer.Analyze(text, Lexing{})
			uses := f.analyzer.Footprint(analyses[line], text, path)
			if uses.Meets(&change) != want {
				t.Errorf("%s meets the change: %t, in %v", line, !want, uses.Schemas())
			}
			if !uses.Meets(&Changes{Names: change.Names}) {
				t.Errorf("%s does not meet a change in an unknown schema", line)
			}
		})

		execute(t, conn, "alter table two.orders add at timestamptz default now(); alter domain two.amount set default 1; alter table three.orders add unread int")
		f.read(t, conn, change)
		if uses := f.analyzer.Footprint(analyses["select * from orders"], nil, onPath("three")); uses.ChangedSince(before) {
			t.Error("a look at one schema has read another")
		}
		each(func(line string, text []byte, path onPath, want bool) {
			uses := f.analyzer.Footprint(analyses[line], text, path)
			if uses.ChangedSince(before) != want || uses.Holds() == want {
				t.Errorf("%s has changed: %t", line, !want)
			}
		})

		text := []byte("insert into orders (n) values (1)")
		old := analyses[string(text)]
		uses := f.analyzer.Footprint(old, text, onPath("one, public"))
		if relations, domains := uses.Relations(), uses.AppendDomains(nil); len(relations) != 2 || len(domains) != 1 {
			t.Errorf("an insert uses the relations %v and the domains %v", relations, domains)
		}
		if f.analyzer.QuickFor(text, Lexing{}, onPath("one")) != old || f.analyzer.Lookup(text, Lexing{}) != nil {
			t.Error("the analysis is not kept for just the other tenants")
		}

		for _, shadow := range []string{"create table empty.orders ()", "alter schema three rename to fresh", "create schema fresh2; create view fresh2.orders as select"} {
			q, was := f.analyzer.Analyze(text, Lexing{}), f.analyzer.Version()
			execute(t, conn, shadow)
			f.read(t, conn, Changes{Names: []string{"orders"}})
			if uses := f.analyzer.Footprint(q, text, onPath("fresh2, fresh, empty, one")); !uses.ChangedSince(was) {
				t.Errorf("after %s, the name means the same", shadow)
			}
		}
	})
}

func TestAStatementDrawsOnlyOnTheSequencesOfItsFootprint(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, tenantSchemas("one", "two", "three")+`
		create function draw() returns trigger language plpgsql as 'begin insert into orders default values; return null; end';
		create function opens() returns refcursor language plpgsql as $$ declare c refcursor; begin open c for select nextval('orders_id_seq'); return c; end $$;
		create table later (); create constraint trigger draw after insert on later initially deferred for each row execute function draw()`)
	var f follower
	f.read(t, conn, Changes{All: true})
	for line, want := range map[string]int{
		"one: insert into orders default values":                        1,
		"one: select nextval('orders_id_seq')":                          1,
		"one, two: insert into orders default values":                   2,
		"one: insert into orders values (nextval('two.orders_id_seq'))": 2,
		": insert into orders default values":                           3,
		"one: insert into later default values":                         3,
		"one: select opens()":                                           3,
		"one: declare c cursor for select nextval('orders_id_seq')":     3,
	} {
		path, text, _ := strings.Cut(line, ": ")
		q := f.analyzer.Analyze([]byte(text), Lexing{})
		uses := f.analyzer.Footprint(q, []byte(text), onPath(path))
		if st := uses.Drawing(&q.Statements[0]); len(st.Sequences) != want || st.Namesakes != (want > 1) {
			t.Errorf("%s draws on %v, and not on %d", line, st.Sequences, want)
		}
	}
}

func TestABackendTellsWhereItHasChangedObjects(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, tenantSchemas("one", "two", "three"))
		var f follower
		f.read(t, conn, Changes{All: true})
		const renaming = "alter schema two rename to deux; alter table orders add x int"
		for sql, want := range map[string]string{
			renaming:                       "orders[deux one two]",
			"alter table orders add x int": "orders[one]",
			"alter table orders add x int; alter table two.orders add x int": "orders[one two]",
			"create table public.orders ()":                                  "orders[public]",
			"create schema four; create table four.orders ()":                "orders[four]",
			"drop table notes": "notes[one]",
			"drop table notes; create table two.fresh ()":                       "fresh[two] notes[one]",
			"alter table notes rename to memos":                                 "memos[one] notes[one]",
			"alter table notes set schema public":                               "notes[one public]",
			"create policy p on notes using (true)":                             "notes[one]",
			"create or replace view recent as table orders":                     "recent[one]",
			"alter sequence orders_id_seq cycle":                                "orders_id_seq[one]",
			"create or replace function total() returns bigint return 1":        "total[one]",
			"alter function total() rename to sum_up":                           "sum_up[one] total[one]",
			"alter function total() set schema public":                          "total[one public]",
			"drop function total()":                                             "total[one]",
			"alter domain amount add check (value < 9)":                         "amount[one]",
			"alter domain amount set default 1":                                 "amount[one]",
			"drop table if exists missing":                                      "",
			"savepoint s; alter table two.notes add x int; release s":           "notes[two]",
			"set transaction isolation level repeatable read; drop view recent": "",
		} {
			c := Changes{}
			for _, st := range f.analyzer.Analyze([]byte(sql), Lexing{}).Statements {
				if st.Changes != nil {
					c = c.Add(*st.Changes)
				}
			}
			if sql == renaming {
				c = Changes{Names: []string{"notes", "orders"}} // as probe.Changed tells
			}
			execute(t, conn, "begin; set local search_path = one, public;"+sql)
			answer := conn.ExecParams(t.Context(), probe.Places, [][]byte{c.PlacesArgument()}, nil, nil, nil).Read()
			testkit.Must(t, answer.Err)
			execute(t, conn, "rollback")
			in := f.analyzer.Placed(c, answer.Rows[0][0]).In
			var got []string
			for _, name := range slices.Sorted(maps.Keys(in)) {
				got = append(got, fmt.Sprintf("%s%v", name, in[name]))
			}
			if strings.Join(got, " ") != want {
				t.Errorf("%s has changed %v, want %s", sql, got, want)
			}
		}
	})
}

func TestAChangeInAnUnknownSchemaStaysSo(t *testing.T) {
	sum := ChangeIn("one", "a").Add(ChangeIn("two", "a")).Add(ChangeIn("one", "b")).Add(Changes{Names: []string{"b"}}).Add(ChangeIn("two", "b"))
	if got := fmt.Sprint(sum.Names, sum.In); got != "[a b] map[a:[one two]]" {
		t.Errorf("they add up to %s", got)
	}
}
