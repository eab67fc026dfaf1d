package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// heldByPlans lists expressions whose plans keep something of the session that had them made: a setting, or without one the time or the data.
var heldByPlans = []struct{ expression, setting, value string }{
	{expression: "'now'::timestamptz >= now()"},
	{expression: "E'n\\157w'::timestamptz >= now()"},
	{expression: "('{2000-01-01,NOW}'::timestamptz[])[2] >= now()"},
	{expression: "frozen_time() >= now()"},
	{expression: "frozen_start() >= now()"},
	{"'other.whose'::regclass::oid", "role", "alice"},
	{expression: "frozen_count() = (select count(*) from visits)"},
	{expression: "(1 ### 1) >= now()"},
	{"frozen_setting()", "app.tenant", "a"},
	{"frozen_name()", "application_name", "mine"},
	{"frozen_user()", "role", "alice"},
	{"extract(epoch from '2020-01-01'::timestamptz)", "timezone", "Asia/Tokyo"},
	{"extract(month from '01/02/2020'::date)", "datestyle", "ISO, DMY"},
	{"extract(epoch from '-1 2:00:00'::interval)", "intervalstyle", "sql_standard"},
	{"(1 / 3::float8)::text", "extra_float_digits", "-5"},
	{"'a'::bytea::text", "bytea_output", "escape"},
	{"quote_ident('a')", "quote_all_identifiers", "on"},
	{"('{null}'::text[])[1] is null", "array_nulls", "off"},
	{"null = null", "transform_null_equals", "on"},
	{"(select who from whose)", "search_path", "other, public"},
	{"whoever()", "search_path", "other, public"},
	{"'whose'::regclass::oid", "search_path", "other, public"},
	{"(select count(*) from guarded)", "role", "alice"},
	{"(select n from shuffled where n > 0 limit 1)", "enable_seqscan", "off"},
}

const heldByPlansSchema = `create table visits (); create table whose as select 'public' as who; create function whoever() returns text return 'public';
	create schema other; create table other.whose as select 'other' as who; create function other.whoever() returns text return 'other';
	create table guarded as select 1 as n; alter table guarded enable row level security; grant select on guarded to public;
	create table shuffled (n int primary key); insert into shuffled values (2), (1); analyze shuffled;
	create function frozen_time() returns timestamptz immutable language plpgsql as 'begin return now(); end';
	create function frozen_time(int, int) returns timestamptz immutable return now(); create operator ### (leftarg = int, rightarg = int, function = frozen_time);
	create function frozen_start() returns timestamptz immutable language plpgsql as 'begin return statement_timestamp(); end';
	create function field(wide bool) returns text language plpgsql as
		'declare r record; begin if wide then select 1::int8 as id into r; else select 1 as id into r; end if; return r.id; end';
	create function enter(brief bool) returns void language plpgsql as
		$$ declare local bool; begin if brief then local := true; end if; perform set_config('app.tenant', 'a', local); end $$;
	create function frozen_count() returns bigint immutable language sql as 'select count(*) from visits';
	create function frozen_setting() returns text immutable language sql as $$ select coalesce(current_setting('app.tenant', true), '') $$;
	create function frozen_name() returns text immutable return current_setting('application_name');
	create function frozen_user() returns text immutable language sql as 'select current_user';
	create procedure commits(out v text) language plpgsql as 'begin commit; v := f0(); end';
	create function secret() returns int stable return 1; revoke execute on function secret from public;
	create function tells() returns int language plpgsql as 'begin return (select secret() from whose); end';`

// One backend serves a session that has a setting, in each way that it can have one, and then a session that lacks it.
func TestNoPlanKeepsAnythingOfAnotherSession(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		createRoles(t, dsn)
		schema, direct := heldByPlansSchema, cluster.PrimaryNode(t).DSN
		fill := func(i int, text string) string {
			c := heldByPlans[i]
			list := "'" + strings.ReplaceAll(c.value, ", ", "', '") + "'"
			return strings.NewReplacer("@", fmt.Sprint(i), "EXPRESSION", c.expression, "SETTING", c.setting, "LIST", list, "VALUE", "'"+c.value+"'").Replace(text)
		}
		for i, c := range heldByPlans {
			schema += fill(i, `create function f@() returns text language plpgsql as $$ begin return EXPRESSION; end $$;
				create function inlined@() returns text stable language sql as $$ select (EXPRESSION)::text $$;
				create function stamp@() returns trigger language plpgsql as $$ declare v text := EXPRESSION; begin new.v := v; return new; end $$;
				create table t@ (v text); grant all on t@ to public; create trigger stamp before insert on t@ for each row execute function stamp@();`)
			if c.setting != "" {
				schema += fill(i, `create function by_clause@() returns text language sql set SETTING = LIST as 'select f@()';
					create function by_call@() returns text language plpgsql as $$ begin perform set_config('SETTING', VALUE, true); return f@(); end $$;
					create function by_text@(name text) returns text language plpgsql as $$ begin execute format('set local %I = %L', name || '', VALUE); return f@(); end $$;`)
			}
		}
		pgtest.Exec(t, dsn, schema)
		visitor := pgtest.Connect(t, direct)
		session := func(i int, steps ...string) {
			t.Helper()
			p := connectPair(t, dsn, direct)
			defer p.close()
			for _, step := range steps {
				p.agree(t, fill(i, step))
			}
			visitor.Exec(t, "insert into visits default values")
		}
		const uses = "Parse s insert into t@ values (null) returning v, f@(), inlined@() | Bind - s | Execute - | Sync"
		for i, c := range heldByPlans {
			ways := [][]string{
				{"Query set SETTING = LIST", uses},
				{"Query set SETTING = LIST", uses, "Query reset SETTING"},
				{"Query begin; set local SETTING = LIST", uses, "Query rollback"},
				{"Query select by_clause@()"},
				{"Query select by_call@()"},
				{"Query select by_text@('SETTING')"},
			}
			if c.setting == "" {
				ways = [][]string{{uses}}
			}
			for _, way := range ways {
				session(i, append([]string{"Query discard plans"}, way...)...)
				session(i, uses)
			}
			if c.setting != "" { // the same code, with no query beside it
				const bare = "Query insert into t@ values (null) returning v, f@()"
				session(i, "Query discard plans", "Query set SETTING = LIST", bare)
				session(i, bare)
			}
		}
		session(0, "Parse s select 1 | Run call commits(null) | Sync")
		session(0, "Query select field(false) from txid_current()")
		session(0, "Query select field(true) from txid_current()")
		session(0, "Query select enter(false) from txid_current()")
		session(0, "Query select current_setting('app.tenant', true) is distinct from 'a' from txid_current()")
		session(0, "Query select tells()")
		session(0, "Query set role alice", "Query select tells()")
	})
}

// debug_print_plan shows one write for each request, and a second if its trigger is planned too.
func TestSessionsShareThePlansOfOrdinaryCode(t *testing.T) {
	t.Parallel()
	_, _, dsn := startSmall(t, 18, 1)
	createRoles(t, dsn)
	pgtest.Exec(t, dsn, `create table t (id serial, n int, at timestamptz); create table audit (n int); grant all on t, audit, t_id_seq to public;
		create function twice(int) returns int immutable language sql as 'select 2 * $1';
		create function log() returns trigger language plpgsql as $$ begin new.at := now(); insert into audit values (1); execute format('table %I', 'audit'); return new; end $$;
		create trigger log before insert on t for each row execute function log()`)
	for _, step := range []string{
		"set timezone = 'Etc/GMT+@' | Query insert into t (n) values (1)",
		"begin | Query select set_config('app.tenant', '@', true) | Query insert into t (n) values (twice(1)) | Query commit",
		"begin | Run select set_config('role', $1, true), set_config('app.tenant', '@', true) <- alice | Sync | Query insert into t (n) values (twice(1)) | Query commit",
	} {
		for i := range 8 {
			client := pgtest.Connect(t, dsn)
			client.Exec(t, "set debug_print_plan = on; set client_min_messages = log")
			replies, err := client.Must("Query " + strings.ReplaceAll(step, "@", fmt.Sprint(i)))
			testkit.Must(t, err)
			if plans := strings.Count(fmt.Sprintf("%#v", replies), "{MODIFYTABLE"); i > 0 && plans != 1 {
				t.Errorf("%s: %d writes were planned for session %d", step, plans, i)
			}
			client.Close()
		}
	}
}

// The server does not plan a function's query again when a new table hides the one that it reads.
// The migration has a role, and so a backend, of its own. It is over before the next session asks.
func TestNoSessionGetsAPlanFromBeforeATableWasHidden(t *testing.T) {
	t.Parallel()
	_, _, dsn := startSmall(t, 18, 3, func(f *config.File) { f.Proxy.ReplicaReads = false })
	createRoles(t, dsn)
	pgtest.Exec(t, dsn, `create schema mine; grant usage on schema mine to public; create table whose as select 'public' as who; grant select on whose to public;
		create function owner() returns text language plpgsql as 'begin return (select who from whose); end'`)
	first, second := pgtest.Connect(t, pgtest.As(t, dsn, "alice")), pgtest.Connect(t, pgtest.As(t, dsn, "alice"))
	first.Exec(t, "set search_path = mine, public")
	second.Exec(t, "set search_path = mine, public")
	pgtest.Exec(t, dsn, "alter default privileges in schema mine grant select on tables to public")
	wantRows(t, first, "Query select owner()", "public")
	pgtest.Exec(t, dsn, "create table mine.whose (who text)", "insert into mine.whose values ('mine')")
	wantRows(t, second, "Query select owner()", "mine")
}

// The backend then has a temporary schema, so the server would not parse a statement again for a later session's first temporary table.
func TestATemporaryFunctionLeavesItsBackendToThoseWhoMakeOne(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		pgtest.Exec(t, dsn, "create table t (id int primary key); insert into t values (1); create function backend_port() returns int return inet_client_port()")
		const attempt = `Query create or replace function pg_temp.attempt(out made t, out problem text) returns record language plpgsql as $$ begin insert into t values (@) returning * into made; ` +
			`exception when unique_violation then get stacked diagnostics problem = pg_exception_detail; end $$; select * from pg_temp.attempt(); drop function if exists pg_temp.attempt()`
		const backendPort = "select backend_port() from txid_current()"
		backends := map[string]bool{}
		var pairs []pair // a login needs a backend that has none
		for range 4 {
			pairs = append(pairs, connectPair(t, dsn, cluster.PrimaryNode(t).DSN))
		}
		pairs[0].agree(t, strings.ReplaceAll(attempt, "@", "1"))
		for i, id := range []string{"1", "2", "1 / 0", "3"} {
			p := pairs[i]
			p.agree(t, "Query begin | "+strings.ReplaceAll(attempt, "@", id)+" | Query rollback", strings.ReplaceAll(attempt, "@", "1"))
			backends[p.proxied.Exec(t, backendPort)[0]] = true
		}
		if len(backends) != 1 {
			t.Errorf("the sessions used %d backends", len(backends))
		}

		// Sessions that make one late in a block soon stop costing a backend each. One that has none can then look up a type, and is still shown none.
		const count = "Bind - s | Execute - | Sync"
		last := ""
		testkit.Eventually(t, "a session gets the backend of the last", func() error {
			client := pgtest.Connect(t, dsn)
			defer client.Close()
			before := last
			client.Exec(t, "begin")
			last = client.Exec(t, backendPort)[0]
			client.Exec(t, strings.TrimPrefix(strings.ReplaceAll(attempt, "@", "1"), "Query "), "commit")
			if last != before {
				return fmt.Errorf("it has %s after %s", last, before)
			}
			return nil
		})
		asker := pgtest.Connect(t, dsn)
		asker.Exec(t, "begin", "insert into t values (4)")
		asker.Exec(t, "select nspname = any(current_schemas(true)) from pg_type t join pg_namespace n on typnamespace = n.oid where t.oid = 3802")
		const failsIfShown = "Query select 1 / (count(*) = 0)::int from pg_namespace n left join pg_class on n.oid = relnamespace where n.oid = pg_my_temp_schema()"
		if replies, err := asker.Do(failsIfShown); err != nil || replies.Failure() != "" && replies.Failure() != "ERROR 55000" {
			t.Errorf("got %v, %v", replies, err)
		}
		asker.Exec(t, "rollback")
		connectPair(t, dsn, cluster.PrimaryNode(t).DSN).agree(t, "Parse s select count(*) from t, txid_current() | Sync", count, "Query create temp table t (id int)", count)
	})
}

// Sessions share the plans of a record that one query fills, and that query may find another table for each.
func TestARecordHasTheFieldsOfItsSessionsTable(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, tap, dsn := startSmall(t, version, 1)
		tap.Requests()
		pgtest.Exec(t, dsn, `create table items as select 1 as n; create schema other; create table other.items as select 'a'::text as n;
			create function first() returns text language plpgsql as 'declare r record; begin for r in select n from items loop return r.n; end loop; end'`)
		const call = "Query select first() from txid_current()"
		for i, path := range []string{"public", "public", "other, public", "public", "other, public"} {
			client := pgtest.Connect(t, dsn)
			client.Exec(t, "set search_path = "+path)
			wantRows(t, client, call, map[bool]string{true: "1", false: "a"}[path == "public"])
			if sent := tap.Requests().Statements; i > 0 && slices.Contains(sent, "DISCARD PLANS") {
				t.Errorf("session %d has had the plans discarded", i)
			}
		}
		earlier, hiding := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		earlier.Exec(t, "create temp table basket ()", "discard temp")
		wantRows(t, hiding, "Query create temp table items on commit drop as select 2.5 as n; select first()", "2.5")
		wantRows(t, earlier, call, "1")
	})
}
