package pgservices_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// trailed is a store of the database app that only the trail keeps up to date.
type trailed struct {
	*testkit.Postgres
	services *pgservices.Services
	trail    server.Trail
	store    effects.Store
}

func startTrailed(t *testing.T, version int, settings ...string) *trailed {
	r := &trailed{Postgres: testkit.StartPostgres(t, version, append(settings, "max_prepared_transactions=2", "autovacuum=off", "wal_writer_delay=10s")...)}
	admin, err := pgx.ParseConfig(r.URL("postgres"))
	testkit.Must(t, err)
	r.services = pgservices.New(admin)
	t.Cleanup(r.services.Close)
	r.trail = r.services.Trail()
	return r
}

func (r *trailed) connect(t *testing.T) (run func(sql string) error) {
	conn, err := pgx.Connect(t.Context(), r.DSN)
	testkit.Must(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return func(sql string) error {
		_, err := conn.Exec(t.Context(), sql)
		return err
	}
}

func (r *trailed) take(t *testing.T) (anything, whole bool) {
	t.Helper()
	changes, whole, err := r.trail.Changes(t.Context(), "app")
	if testkit.Must(t, err); whole {
		testkit.Must(t, r.services.ReadObjects(t.Context(), "app", &r.store, changes))
	} else {
		testkit.Must(t, r.services.ReadCatalog(t.Context(), "app", &r.store, effects.Changes{All: true}))
	}
	return !changes.Empty(), whole
}

// lacks returns the lines that only one has, of the store and of a first reading.
func (r *trailed) lacks(t *testing.T) (differing []string) {
	var fresh effects.Store
	testkit.Must(t, r.services.ReadCatalog(t.Context(), "app", &fresh, effects.Changes{All: true}))
	count := map[string]int{}
	for _, store := range []*effects.Store{&fresh, &r.store} {
		snapshot, _ := store.Since(nil)
		for line := range bytes.Lines(snapshot) {
			count[string(line)]++
		}
	}
	for line, n := range count {
		if n == 1 {
			differing = append(differing, line[:min(len(line), 400)])
		}
	}
	slices.Sort(differing)
	return differing
}

var trailedChanges = []string{
	"create table t (id serial primary key, n int); create table child (id int references t on delete cascade, n int)",
	"create function f() returns int language sql as 'select 1'",
	"create or replace function f() returns int language sql as 'insert into t default values returning id'",
	"create function g() returns trigger language plpgsql as 'begin perform f(); return new; end'; create trigger g before insert on child execute function g()",
	"alter table child disable trigger g",
	"alter table child enable trigger g",
	"create trigger second after update on child execute function g()",
	"alter table child alter n set default f()",
	"create policy p on t using (f() > 0); alter table t enable row level security",
	"alter policy p on t using (true)",
	"create view v as select 1 as n",
	"create or replace view v as select f() as n",
	"create rule r as on insert to v do instead select f()",
	"create domain d as int; create table typed (n d)",
	"alter domain d set default f()",
	"alter domain d add constraint c check (f() > 0)",
	"alter domain d drop constraint c",
	"alter domain d rename to e",
	"create type pair as (a int); create type mood as enum ('calm'); create type span as range (subtype = int)",
	"alter type pair add attribute b e",
	"alter type mood add value 'cross'",
	"create index i on child (n)",
	"alter index i rename to j",
	"create index concurrently k on child ((n + 1))",
	"reindex index concurrently k",
	"drop index concurrently k",
	"create statistics s on (n + 1), id from child",
	"truncate child",
	"vacuum full child",
	"vacuum full pg_class",
	"alter table typed set unlogged",
	"create table parts (n int) partition by list (n); create table part1 partition of parts for values in (1); create table part2 (n int)",
	"alter table parts attach partition part2 for values in (2)",
	"alter table parts detach partition part2 concurrently",
	"drop table part1",
	"create table heir () inherits (part2); create table heir2 () inherits (part2)",
	"alter table heir2 no inherit part2",
	"drop table heir",
	"create schema live; create table live.t (n serial); create domain live.d as int",
	"alter schema live rename to retired",
	"alter table part2 set schema retired",
	"create function plus(int, text) returns int language sql as 'select f()'; create operator + (function = plus, leftarg = int, rightarg = text)",
	"create function moody(int) returns mood language sql as 'select null::mood'; create cast (int as mood) with function moody",
	"create aggregate total(text) (sfunc = plus, stype = int)",
	"create extension citext",
	"alter type mood rename to temper",
	"revoke select on pg_locks from public",
	"alter database app set session_preload_libraries = auto_explain",
	"create role owner; alter function f owner to owner",
	"alter role owner rename to retired",
	"begin; savepoint a; create table kept (); release a; savepoint b; create table undone (); rollback to b; commit",
	"begin; create table prepared (n serial); prepare transaction 'p'",
	"commit prepared 'p'",
	"begin; create table never (); rollback",
	"begin; set local synchronous_commit = off; create table unwritten (); commit",
	"create table before_switch (); select pg_switch_wal(); create table after_switch ()",
	"select pg_switch_wal()",
	"create table wide as select repeat('x', 100) from generate_series(1, 100000); select pg_logical_emit_message(true, 'x', repeat('x', 100000))",
	"do $$ begin for i in 1..100 loop execute format('create table many%s (n serial primary key)', i); end loop; end $$",
	"drop function f cascade",
	"drop schema retired cascade",
}

func TestTheTrailLeadsToAllThatHasChanged(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTrailed(t, version)
		run := r.connect(t)
		r.take(t)
		for _, sql := range trailedChanges {
			testkit.Must(t, run(sql))
			if _, whole := r.take(t); !whole {
				t.Errorf("%s: the trail is broken", sql)
			}
			if differing := r.lacks(t); differing != nil {
				t.Errorf("%s: the store differs from the catalog in %s", sql, differing)
				testkit.Must(t, r.services.ReadCatalog(t.Context(), "app", &r.store, effects.Changes{All: true}))
			}
		}

		testkit.Must(t, run("insert into t (n) values (1)"))
		if anything, whole := r.take(t); anything || !whole {
			t.Errorf("after a write, something has changed: %t, and the trail is whole: %t", anything, whole)
		}
		testkit.Must(t, run("create role clerk; create table own (id serial primary key); alter table own owner to clerk"))
		r.take(t)
		for _, sql := range []string{
			"create temp table first ()", // which makes a schema
			"create temp table x (id serial primary key, name text not null default '' check (name > '')); create index on x (name); drop table x",
			"insert into own default values; analyze own", "truncate own",
		} {
			testkit.Must(t, run("set role clerk;"+sql+";reset role"))
			if changes, whole, err := r.trail.Changes(t.Context(), "app"); err != nil || !whole || changes.Other != strings.Contains(sql, "first") {
				t.Errorf("%s: more than relations have changed: %t, and the trail is whole: %t, %v", sql, changes.Other, whole, err)
			}
		}
		// Its message for all relations takes the place of the table's own.
		testkit.Must(t, run("create publication everything for all tables; create trigger hidden after delete on child execute function g()"))
		if r.take(t); r.lacks(t) != nil {
			t.Error("a change beside an invalidation of all relations was missed")
		}
	})
}

// A commit that waits for a standby is in the log long before it shows.
func TestTheTrailWaitsForACommitToShow(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTrailed(t, version, "synchronous_standby_names=absent", "synchronous_commit=local")
		run, change := r.connect(t), r.connect(t)
		for _, begun := range []bool{false, true} {
			ended := make(chan error, 1)
			go func() { ended <- change(fmt.Sprintf("set synchronous_commit = on; create table begun_%t ()", begun)) }()
			testkit.Eventually(t, "the commit waits", func() error { return run("select 1 / count(*) from pg_stat_activity where wait_event = 'SyncRep'") })
			r.take(t)
			if anything, whole := r.take(t); anything || !whole {
				t.Errorf("while it waits, something has changed: %t, and the trail is whole: %t", anything, whole)
			}
			testkit.Must(t, run("select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'"))
			testkit.Must(t, <-ended)
			if _, whole := r.take(t); whole != begun || r.lacks(t) != nil {
				t.Errorf("the trail had begun: %t, and is whole: %t; the store lacks %s", begun, whole, r.lacks(t))
			}
		}
	})
}
