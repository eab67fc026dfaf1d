package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The name stands for both tables, but the statement must keep its hands off the other's sequence.
func TestATenantDoesNotWaitForAnothersMigration(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.proxies[0], "create schema x; create schema y; create table x.ids (id serial); create table y.ids (id serial)")
		tenant, migration := pgtest.Connect(t, r.proxies[0]), pgtest.Connect(t, r.proxies[0])
		tenant.Exec(t, "set search_path = x")
		migration.Exec(t, "begin; truncate y.ids restart identity")
		for _, sql := range []string{"begin", "insert into ids default values returning id", "commit", "insert into ids default values"} {
			tenant.Exec(t, sql)
		}
		if got := tenant.Exec(t, "select currval('x.ids_id_seq') + lastval()"); !slices.Equal(got, []string{"4"}) {
			t.Errorf("the sum of its values is %q, and not 4", got)
		}
		migration.Exec(t, "rollback")
	})
}

// One session serves both tenants, and another takes its backend between any two of its transactions.
func TestASessionKeepsItsValueOfEachTenantsSequence(t *testing.T) {
	t.Parallel()
	cluster, _, dsn := startSmall(t, 18, 1)
	schema := "create table elsewhere (id serial);"
	for _, tenant := range []string{"x", "y"} {
		schema += strings.ReplaceAll(`create schema T; create table T.ids (id serial); create table T.later (); create table T.across ();
			create function T.draw() returns trigger language plpgsql as 'begin insert into ids default values; return null; end';
			create function T.spelt() returns trigger language plpgsql as 'begin insert into x.ids default values; return null; end';
			create constraint trigger draw after insert on T.later initially deferred for each row execute function T.draw();
			create trigger spelt after insert on T.across execute function T.spelt();`, "T", tenant)
	}
	pgtest.Exec(t, dsn, schema)
	session, server := pgtest.Connect(t, dsn), pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
	session.Exec(t, "select nextval('x.ids_id_seq'), nextval('y.ids_id_seq')")
	for _, steps := range []string{
		"set search_path = x | insert into ids default values",
		"set search_path = y | begin | insert into ids default values returning id | commit",
		"begin | insert into ids default values | set search_path = x | insert into ids default values | commit",
		"set search_path = y | insert into across default values",
		"begin | insert into later default values | set search_path = x | commit",
	} {
		for sql := range strings.SplitSeq(steps, " | ") {
			session.Exec(t, sql)
		}
		pgtest.Exec(t, dsn, "insert into elsewhere default values")
		got, want := session.Exec(t, "select currval('x.ids_id_seq') || ' ' || currval('y.ids_id_seq')"), server.Exec(t, "select x.last_value || ' ' || y.last_value from x.ids_id_seq x, y.ids_id_seq y")
		if !slices.Equal(got, want) {
			t.Errorf("after %s, its values are %q, and not %q", steps, got, want)
		}
	}
}

// Each session is new, and so has never made the setting that the view reads.
func TestAConnectionForEachRequestDoesNotUseUpBackends(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.proxies[0], "create table visits (who text); create view visitor as select current_setting('app.visitor') as who")
		const set, write = "set local app.visitor = 'v'", "insert into visits select * from visitor"
		server := pgtest.Connect(t, r.cluster.PrimaryNode(t).DSN)
		for _, request := range [][]string{
			{"begin; " + set + "; " + write + "; commit"},
			{"begin", "select count(*) from visits", set, write, "commit"},
			{"begin", "select set_config('app.request', random()::text, true)", set, write, "commit"},
		} {
			const requests = 20
			since, opened := server.Exec(t, "select now()")[0], map[string]bool{}
			for range requests {
				client := pgtest.Connect(t, r.proxies[0])
				for _, sql := range request {
					client.Exec(t, sql)
				}
				client.Close()
				for _, pid := range server.Exec(t, "select pid from pg_stat_activity where backend_start > '"+since+"'") {
					opened[pid] = true
				}
			}
			if len(opened) > requests/2 {
				t.Errorf("%d times %q opened %d backends", requests, request, len(opened))
			}
		}
	})
}

// The statement was taken to run no code. Once the change is known, nothing that it may have left is trusted.
func TestATriggerMadeOnTheServerLeavesNothingOnceItIsFound(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		server, caller, stranger := pgtest.Connect(t, r.cluster.PrimaryNode(t).DSN), pgtest.Connect(t, r.proxies[0]), pgtest.Connect(t, r.proxies[0])
		pgtest.Exec(t, r.proxies[0], "create table quiet (n int); create function loud() returns trigger language plpgsql as $$ begin set work_mem = '77MB'; return new; end $$")
		stranger.Exec(t, "set holdfast.pids = backend")
		clean := stranger.Exec(t, strangerView)
		caller.Exec(t, "insert into quiet values (1)")
		server.Exec(t, "create trigger loud before insert on quiet for each row execute function loud()")
		caller.Exec(t, "insert into quiet values (2)")
		testkit.Eventually(t, "a clean backend", func() error {
			if got := stranger.Exec(t, strangerView); !slices.Equal(got, clean) {
				return fmt.Errorf("a stranger sees %q, and not %q", got, clean)
			}
			return nil
		})
	})
}

// The backend knows a name that the session lacks and a view reads, so the block must not stay there. Its reply cannot be given twice.
func TestABlockThatBeginsWithAComputedSettingIsNotRunAgain(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.proxies[0], "create table events (); create view mine as select current_setting('app.owner', true)")
		pgtest.Exec(t, r.proxies[0], "set app.owner = a", "select txid_current()")
		pgtest.Exec(t, r.proxies[0], "begin", "select set_config('app.request', gen_random_uuid()::text, true)", "insert into events default values", "commit")
	})
}
