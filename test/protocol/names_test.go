package protocol

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// pair is a session through the proxy, and one on a connection of its own.
type pair struct{ proxied, direct *pgtest.Client }

func connectPair(t *testing.T, proxied, direct string) pair {
	return pair{pgtest.Connect(t, proxied), pgtest.Connect(t, direct)}
}

// agree sends both the steps.
func (p pair) agree(t *testing.T, steps ...string) {
	t.Helper()
	for _, step := range steps {
		want, err := p.direct.Do(step)
		testkit.Must(t, err)
		got, err := p.proxied.Do(step)
		if testkit.Must(t, err); !slices.Equal(got.Brief(), want.Brief()) {
			t.Fatalf("of %q, %s", steps, difference(pgtest.Step{Text: step}, got, want))
		}
	}
}

func (p pair) close() {
	p.proxied.Close()
	p.direct.Close()
}

// Sixteen sessions, each with its own choice of settings, share one backend.
func TestAReadByAComputedNameNeedsNoOtherBackend(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		primary := cluster.PrimaryNode(t)
		pgtest.Exec(t, dsn, `create table features as select unnest('{a,B,c,d}'::text[]) as code; create table seen (on_ text);
			create function lenient(code text) returns text language plpgsql as $$ begin return nullif(current_setting('feature.' || code, true), ''); end $$;
			create function strictly(code text) returns text language plpgsql as $$ begin return current_setting('feature.' || code, true); end $$;
			create function elsewhere(code text) returns text language plpgsql as $$ begin return current_setting('other.' || code, true); end $$`)
		var sessions []pair
		for i := range 16 {
			p := connectPair(t, dsn, primary.DSN)
			for bit, code := range "abcd" {
				if i>>bit&1 != 0 {
					p.agree(t, fmt.Sprintf("Query set feature.%c = '%.*s'", code, bit%2, "y"))
				}
			}
			p.agree(t, "Parse count select count(current_setting('feature.' || code, true)) from features | Sync", "Query select 1")
			sessions = append(sessions, p)
		}
		backend := func() []string {
			return pgtest.Exec(t, dsn, "set holdfast.pids = backend", "select pg_backend_pid() from pg_current_xact_id()")
		}
		const each = "select current_setting('Feature.' || code, true) from features"
		first := backend()
		for _, steps := range [][]string{
			{"Query " + each},
			{"Run " + each + " | Sync"},
			{"Bind - count | Execute - | Sync"},
			{"Bind - count | Execute - 1 | Sync"},
			{"Run select current_setting($1, true) <- feature.a | Sync"},
			{"Query select pg_catalog.current_setting('feature.' || max(code), true) from features"},
			{"Query select current_setting('feature.' || unnest('{a,b,NULL}'::text[]), true)"},
			{"Query select current_setting('feature.' || code, true), count(*) from features group by 1 order by 1"},
			{"Query select lenient(code), elsewhere(code), coalesce(current_setting('feature.' || code, true), '') from features"},
			{"Query begin", "Query insert into seen " + each + " returning *", "Query rollback"},
			{"Query begin; " + each + "; set local feature.d = late; " + each + "; rollback", "Query " + each},
		} {
			for _, p := range sessions {
				p.agree(t, steps...)
			}
			if now := backend(); !slices.Equal(now, first) {
				t.Errorf("%q had the backend %v replaced by %v", steps, first, now)
				first = now
			}
		}

		// These cannot be given a list of names, and are right on another backend.
		for _, steps := range [][]string{
			{"Query select strictly(code) from features"},
			{"Query load 'plpgsql'", "Query begin; set local feature.a = x; commit", "Query " + each},
			{"Query select current_setting('feature.' || code) from features"},
			{"Query prepare each as " + each, "Query execute each"},
			{"Query select set_config('feature.a', 'now', true), current_setting('feature.' || code, true) from features"},
			{"Query begin", "Query declare c cursor for " + each, "Query set local feature.c = late", "Query fetch all c", "Query commit"},
			{"Query begin", "Query " + each, "Parse - " + each + " | Bind p - | Execute p 1 | Sync", "Query set local feature.c = late", "Execute p | Sync", "Query commit"},
		} {
			sessions[15].agree(t, "Query select 1")
			p := connectPair(t, dsn, primary.DSN)
			p.agree(t, steps...)
			p.close()
		}

		// A setting that the configuration leaves empty is not NULL for anybody.
		conf, err := os.OpenFile(filepath.Join(primary.DataDir, "postgresql.auto.conf"), os.O_APPEND|os.O_WRONLY, 0)
		testkit.Must(t, err)
		_, err = conf.WriteString("feature.a = ''\n")
		testkit.Must(t, err)
		testkit.Must(t, conf.Close())
		pgtest.Exec(t, primary.DSN, "select pg_reload_conf()")
		testkit.Eventually(t, "the empty value to show", func() error {
			sessions[15].agree(t, "Query select 1")
			if got := pgtest.Exec(t, dsn, "select count(current_setting('feature.' || code, true)) from features"); got[0] != "1" {
				return fmt.Errorf("%s settings are not NULL", got[0])
			}
			return nil
		})
	})
}

// Each session is new, and meets the one backend just after another has made the setting there.
func TestASettingThatMayHaveBeenMadeIsNeverGuessed(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		direct := cluster.PrimaryNode(t).DSN
		pgtest.Exec(t, dsn, "create table visits (who text); create sequence calls")
		for i, c := range []struct {
			steps   []string
			unknown bool
		}{
			{[]string{"Query select enter@('b'), 1/0"}, true},
			{[]string{"Query select set_config('work_mem', 'wrong', true), set_config('app.who@', 'b', true)"}, true},
			{[]string{"Query select set_config('app.who@', 'b', true), 1 / (random() * 0)::int"}, false},
			{[]string{"Run select set_config('app.who@', 'b', true), 1 / (random() * 0)::int | Sync"}, false},
			{[]string{"Query select set_config('app.who@', 'b', true), 1/0"}, true},
			{[]string{"Query begin", "Query select 1", "Run select enter@($1) <- late | Sync", "Query rollback"}, true},
			{[]string{"Query begin", "Query insert into visits values ('a')", "Query select try@('skip')", "Query commit"}, true},
			{[]string{"Query select try@('early')", "Query reset all", "Query discard all"}, true},
			{[]string{"Query select try@('')"}, false},
			{[]string{"Query select try@('early')", "Query select try@('b')", "Query reset all"}, false},
			{[]string{"Query select try@('early')", "Query set app.who@ = ''"}, false},
			{[]string{"Query select try@('early')", "Query begin", "Query set local app.who@ = b", "Query rollback"}, false},
			{[]string{"Query prepare p as select enter@('skip')", "Query execute p"}, false},
			{[]string{"Query prepare p as select enter@('')", "Run execute p | Sync"}, false},
			{[]string{"Query select set_config('app.who@', who, false) from visits where false"}, false},
			{[]string{"Run select set_config($1, 'b', true) where false <- app.who@ | Sync"}, false},
			{[]string{"Query select set_config('app.who@', '', true) from pg_am"}, false},
		} {
			own := func(text string) string { return strings.ReplaceAll(text, "@", fmt.Sprint(i)) }
			pgtest.Exec(t, dsn, own(`create function enter@(v text) returns void language plpgsql as $$ begin
					if v = 'early' then raise 'refused'; end if;
					if v <> 'skip' then perform set_config('app.who@', v, false); end if;
					if v = 'late' then raise 'refused'; end if;
				end $$;
				create function try@(v text) returns void language plpgsql as $$ begin perform enter@(v); exception when others then null; end $$`))
			read := own("Query select current_setting('app.who@', true)")
			// The first refusal has the sessions that follow begin on a backend that can tell.
			for _, refused := range []bool{c.unknown, false} {
				pgtest.Exec(t, dsn, own("select set_config('app.who@', 'a', false)"))
				p := connectPair(t, dsn, direct)
				for _, step := range c.steps {
					p.agree(t, own(step))
				}
				p.agree(t, own("Query select nullif(current_setting('app.who@', true), '')"), "Query select current_setting('other.' || amname, true) from pg_am")
				if refused {
					got, err := p.proxied.Do(read)
					if testkit.Must(t, err); got.Failure() != "ERROR 55000" {
						t.Errorf("after %q, a read got\n%s", c.steps, got)
					}
					p.agree(t, own("Query reset app.who@"))
				}
				p.agree(t, read)
				if p.close(); strings.Contains(c.steps[0], "work_mem") {
					break // a failure of so plain a statement is worth no backend
				}
			}
		}

		// A second run would be on a new backend, and so would not sleep.
		pgtest.Exec(t, dsn, `create function job(v text, slow int) returns void language plpgsql as $$ begin
				if v is not null then perform set_config('app.job', v, false); end if;
				if pg_backend_pid() = slow then perform pg_sleep(60); end if;
			exception when query_canceled then raise 'stopped'; end $$`)
		pid := pgtest.Exec(t, dsn, "set holdfast.pids = backend", "select job('a', 0)", "select pg_backend_pid() from pg_current_xact_id()")[0]
		worker := pgtest.Connect(t, dsn)
		worker.Exec(t, "set holdfast.pids = backend", "set statement_timeout = '1s'")
		if got, err := worker.Do("Query select job(null, " + pid + ")"); err != nil || got.Failure() != "ERROR P0001" {
			t.Errorf("a call that trapped its timeout got %v and\n%s", err, got)
		}
	})
}

// Sessions set the keys of a document, and another session has just set all of them on the one backend.
func TestASettingIsNotGuessedAfterComputedNames(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		pgtest.Exec(t, dsn, "create view me as select current_setting('claim.user', true) as name, current_setting('claim.team', true) as team")
		claim := func(document string) string {
			return "Query select set_config('claim.' || key, value, true) from json_each_text('" + document + "')"
		}
		session := func() pair {
			other := pgtest.Connect(t, dsn)
			_, err := other.Must(claim(`{"user": "a", "team": "a", "mail": "a", "zone": "a"}`) + "; set app.other = a")
			testkit.Must(t, err)
			return connectPair(t, dsn, cluster.PrimaryNode(t).DSN)
		}
		for _, document := range []string{`{"user": "b"}`, `{"team": ""}`, `{}`} {
			session().agree(t, claim(document), "Query table me", "Query select current_setting('app.other', true)")
			session().agree(t, "Query begin", claim(document), "Query table me", "Query commit", "Query begin", claim(document), "Query table me", "Query commit")
		}
		session().agree(t, "Query begin", claim(`{"zone": "b"}`), "Query select current_setting('claim.zone', true)", "Query commit", "Query select current_setting('claim.zone', true)")

		// Nothing was known to read this one.
		p, read := session(), "Query select current_setting('claim.mail', true)"
		p.agree(t, claim(`{"user": "b"}`))
		if got, err := p.proxied.Do(read); err != nil || got.Failure() != "ERROR 55000" {
			t.Errorf("the read of an unknown setting got %v and\n%s", err, got)
		}
		p.agree(t, "Query begin", claim(`{"mail": "b"}`), read, "Query commit", read)
		session().agree(t, claim(`{"user": "b"}`), read)
	})
}

// Each tenant's function has a variable of its own table's type, which a backend compiles once.
func TestTenantsKeepTheBackendsThatHaveCompiledTheirFunctions(t *testing.T) {
	t.Parallel()
	_, _, dsn := startSmall(t, 18, 16)
	pgtest.Exec(t, dsn, `create schema a; create schema b; create table a.prices (n numeric(9, 0)); create table b.prices (n numeric(9, 1)); set search_path = a;
		create function public.price() returns numeric language plpgsql as $$ declare v prices.n%type := 1.25; begin perform txid_current(); return v; end $$`)
	tenants, backends := map[string]*pgtest.Client{"1": pgtest.Connect(t, dsn), "1.3": pgtest.Connect(t, dsn)}, map[string]bool{}
	tenants["1"].Exec(t, "set search_path = a, public; set holdfast.pids = backend")
	tenants["1.3"].Exec(t, "set search_path = b, public; set holdfast.pids = backend")
	for range 20 {
		for want, tenant := range tenants {
			wantRows(t, tenant, "Query select price()", want)
			backends[tenant.Exec(t, "select pg_backend_pid() where price() > 0")[0]] = true
		}
	}
	if len(backends) > 6 {
		t.Errorf("two tenants used %d backends", len(backends))
	}
}

func TestAnApplicationNameNeedNotBeUTF8(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		dial := func(dsn string) *pgtest.Client {
			client, err := pgtest.Dial(dsn, map[string]string{"application_name": "caf\xe9", "client_encoding": "LATIN1"})
			testkit.Must(t, err)
			t.Cleanup(client.Close)
			return client
		}
		pair{dial(dsn), dial(cluster.PrimaryNode(t).DSN)}.agree(t, "Query show application_name", "Query reset all", "Query show application_name")
	})
}

// The backend at hand has not loaded the module that the session has used.
func TestAModulesSettingsAreKnownOnEveryBackend(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		createRoles(t, dsn)
		pgtest.Exec(t, dsn, "create extension pg_trgm; create table t (); grant all on t to public")
		dsn, direct := pgtest.As(t, dsn, "alice"), pgtest.As(t, cluster.PrimaryNode(t).DSN, "alice")
		const name = "pg_trgm.similarity_threshold"
		for _, steps := range [][]string{
			{"Query show " + name},
			{"Run show " + name + " | Sync"},
			{"Run select current_setting($1, true) <- " + name + " | Sync"},
			{"Query select current_setting('pg_trgm.' || n, true) from unnest('{similarity_threshold}'::text[]) n"},
			{"Query select setting from pg_settings where name = '" + name + "'"},
			{"Query show plpgsql.check_asserts"},
			{"Query set " + name + " = 7", "Query show " + name},
			{"Query set " + name + " = '0.50'", "Query show " + name, "Query reset " + name, "Query show " + name},
			{"Query begin", "Query insert into t default values", "Query select set_config('" + name + "', '7', true)", "Query rollback"},
			{"Query begin", "Query set local lock_timeout = 9000", "Query set local " + name + " = 0.1", "Query set transaction isolation level serializable", "Query show " + name, "Query commit"},
		} {
			p := connectPair(t, dsn, direct)
			p.agree(t, "Query do $$ begin perform similarity('a', 'b'); end $$")
			pgtest.Exec(t, dsn, "create temp table uses_up_the_backend ()")
			p.agree(t, steps...)
			p.close()
		}
	})
}
