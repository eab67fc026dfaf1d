package protocol

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/testkit"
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

		backend := func() string {
			return pgtest.Exec(t, dsn, "set holdfast.pids = backend", "select pg_backend_pid() from txid_current()")[0]
		}
		first := backend()
		for _, role := range []string{"insider", "colleague", "insider"} {
			session("Query begin; insert into visits default values; set local role "+role, "Query select f3()", "Query commit")
			session("Query set role outsider", "Query select owned(), lends() from txid_current()")
		}
		if backend() != first {
			t.Error("roles that lack no right did not share a backend")
		}
	})
}
