package protocol

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each reader is the first to run anything after its backend has shown the new setting.
func TestAFirstCallAfterAReloadHasNoOlderConstant(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		pgtest.Exec(t, dsn, `create function f() returns text language plpgsql as $$ begin perform txid_current(); return 'a'::bytea::text; end $$;
			create procedure p(out v text) language plpgsql as 'begin commit; v := f(); end'`)
		admin := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		for i, c := range [][2]string{
			{"Query select 1", "Query select f()"},
			{"Parse s select f() | Sync", "Bind - s | Execute - | Sync"},
			{"Query prepare s as select f()", "Query execute s"},
			{"Query begin", "Query select f(); commit"},
			{"Query select 1", "Query call p(null)"},
			{"Query set default_transaction_isolation = 'repeatable read'", "Run call p(null) | Sync"},
		} {
			output, want := []string{"escape", "hex"}[i%2], []string{"a", `"\\x61"`}[i%2]
			reader := pgtest.Connect(t, dsn)
			pgtest.Exec(t, dsn, "select f()")
			pgtest.Exec(t, dsn, "select f()")
			_, err := reader.Must(c[0])
			testkit.Must(t, err)
			admin.Exec(t, "alter system set bytea_output = "+output)
			admin.Exec(t, "select pg_reload_conf()")
			for shown := ""; shown != output; {
				shown = reader.Exec(t, "select current_setting('bytea_output') from txid_current_if_assigned()")[0]
			}
			wantRows(t, reader, c[1], want)
		}
	})
}

func TestABranchFirstTakenAfterAReloadHasNoOlderConstant(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		cases := []struct{ expression, setting, value, want string }{
			{"'a'::bytea::text", "bytea_output", "escape", "a"},
			{"length(decode('61', 'hex')::text)", "bytea_output", "hex", "4"},
			{"(select v from folded)", "bytea_output", "escape", "a"},
			{"length(shown(taken, 'a'))", "bytea_output", "hex", "4"},
			{"length(pi()::text)", "extra_float_digits", "-12", "4"},
			{"length(quote_ident('a'))", "quote_all_identifiers", "on", "3"},
			{"('{null}'::text[])[1] is null", "array_nulls", "off", "false"},
			{"taken = null", "transform_null_equals", "on", "false"},
		}
		schema := "create view folded as select 'a'::bytea::text as v; create function shown(bool, bytea) returns text stable language sql as 'select $2::text';"
		for i, c := range cases {
			schema += fmt.Sprintf(`create function f%d(taken bool) returns text language plpgsql as
				$$ begin perform txid_current(); if taken then return %s; end if; return ''; end $$;`, i, c.expression)
		}
		pgtest.Exec(t, dsn, schema)
		admin := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		for i, c := range cases {
			t.Run(c.expression, func(t *testing.T) {
				reader, call := pgtest.Connect(t, dsn), fmt.Sprintf("select f%d(1 = 1)", i)
				pgtest.Exec(t, dsn, call)
				pgtest.Exec(t, dsn, call)
				reader.Exec(t, fmt.Sprintf("select f%d(1 = 2)", i))
				pgtest.Exec(t, dsn, call)
				admin.Exec(t, "alter system set "+c.setting+" = "+c.value)
				admin.Exec(t, "select pg_reload_conf()")
				for shown := ""; shown != c.value; {
					shown = reader.Exec(t, "select current_setting('"+c.setting+"') from txid_current_if_assigned()")[0]
				}
				wantRows(t, reader, "Query "+call, c.want)
			})
		}
	})
}

func TestNoRoleGetsAnothersRightToASchema(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		schema := `set check_function_bodies = off; create role insider; create role colleague in role insider; create role outsider; create schema priv; grant usage on schema priv to insider;
			create table priv.t (id int); grant select on priv.t to public; create domain priv.d int; create collation priv.c from "C";
			create table visits (); grant insert on visits to public;
			create function owned() returns int language plpgsql security definer as 'declare v priv.t; begin return 1; end';`
		bodies := []string{
			`begin perform from U&"\0070riv".t;`, `begin perform U&'priv.t'::regclass;`, `begin perform E'priv\056t'::regclass;`,
			"declare v priv.t; begin", "declare v priv.t.id%type; begin", "declare v priv.d[]; begin", `declare v U&"priv".t; begin`,
			"declare v text collate priv.c; begin", "declare v t; begin", "declare v d; begin",
		}
		for i, body := range bodies {
			schema += fmt.Sprintf("create function f%d() returns int language plpgsql as $$ %s return 1; end $$;", i, body)
		}
		schema += `create function as_outsider() returns int language sql security definer as 'select f3()'; alter function as_outsider owner to outsider;
			create function as_colleague() returns int language sql security definer as 'select f3()'; alter function as_colleague owner to colleague;
			create function nested() returns int language sql security definer as 'select as_outsider()';
			create function by_clause() returns int language sql set role = outsider as 'select f3()';
			create function by_body(r text) returns int language plpgsql as $$ begin execute format('set local role %I', r); return f3(); end $$;
			create function become(r text) returns int language plpgsql as $$ declare v priv.t; begin perform f3(); perform set_config('role', r, true); return 1; end $$;
			create function by_callee() returns int language plpgsql as $$ begin perform become('outsider'); return f3(); end $$;
			create procedure commits() language plpgsql as 'begin commit; perform as_colleague(); end';
			create schema other; grant usage on schema other to outsider; create table other.u (); create table priv.u ();
			create function twin(int) returns int language plpgsql as 'declare v priv.u; begin return 1; end';
			create function twin(bool) returns int language plpgsql as 'declare v other.u; begin return 1; end';
			create function priv.tenant() returns int language plpgsql as 'declare v priv.u; begin return 1; end';
			create function other.tenant() returns int language plpgsql as 'declare v other.u; begin return 1; end';
			create view priv.calls as select priv.tenant();`
		pgtest.Exec(t, dsn, schema+"create function lends() returns int language sql security definer as 'select f3()'")
		session := func(steps ...string) {
			t.Helper()
			p := connectPair(t, dsn, cluster.PrimaryNode(t).DSN)
			defer p.close()
			p.agree(t, append([]string{"Query set search_path = priv, public"}, steps...)...)
		}
		for i := range bodies {
			for _, role := range []string{"insider", "outsider"} {
				session("Query set role "+role, fmt.Sprintf("Query select f%d() from txid_current()", i))
			}
		}
		ways := []string{
			"Query set role @; select f3() from txid_current()",
			"Run select set_config('role', $1, true) <- @ | Run select f3() from txid_current() | Sync",
			"Query begin | Query set local role @ | Query select f3() | Query commit",
			"Query set role @ | Query prepare s as select f3() from txid_current() | Query execute s",
			"Query set role @ | Run select f3() | Sync | Run select f3() | Sync",
		}
		for _, way := range ways {
			session(strings.ReplaceAll(way, "@", "insider"))
			session(strings.ReplaceAll(way, "@", "outsider"))
		}
		session("Query set role outsider", "Query select lends() from txid_current()")
		session("Query set role outsider", "Query select f3() from txid_current()")
		for _, call := range []string{"as_outsider()", "nested()", "by_clause()", "by_body('outsider')", "by_callee()", "set_config('role', 'outsider', true), f3()"} {
			session("Query select f3() from txid_current()")
			session("Query select " + call + " from txid_current()")
		}
		session("Query select twin(1) from txid_current()")
		session("Query set role outsider", "Query select twin(1) from txid_current()")
		session("Query select f3() from txid_current()")
		session("Query set default_transaction_isolation = 'repeatable read'", "Run call commits() | Sync")

		backend := func() string {
			return pgtest.Exec(t, dsn, "set holdfast.pids = backend", "select pg_backend_pid() from txid_current()")[0]
		}
		first := backend()
		for _, role := range []string{"insider", "colleague", "insider"} {
			session("Query begin; insert into visits default values; set local role "+role, "Query select f3()", "Query commit")
			session("Query set role outsider", "Query select owned(), lends(), as_colleague(), other.tenant() from txid_current()")
			session("Query set role "+role, "Query select tenant() from txid_current()", "Query select become('outsider') from txid_current()")
		}
		if backend() != first {
			t.Error("roles that lack no right did not share a backend")
		}

		pgtest.Exec(t, dsn, "revoke select on pg_depend from public")
		for _, role := range []string{"insider", "colleague", "outsider"} {
			session("Query set role "+role, "Query select f3() from txid_current()")
		}
	})
}
