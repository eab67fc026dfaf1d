package pgservices_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
)

// triggered is a server whose database app has the event trigger.
type triggered struct {
	*testkit.Postgres
	services *pgservices.Services
	conn     *pgx.Conn
	warnings []*pgconn.Notice

	mu    sync.Mutex // the agent stands still while it is held
	told  effects.Changes
	byOID bool // of objects without names
}

func startTriggered(t *testing.T, version int) *triggered {
	r := &triggered{Postgres: testkit.StartPostgres(t, version)}
	admin, err := pgx.ParseConfig(r.URL("postgres"))
	testkit.Must(t, err)
	r.services = pgservices.New(admin)
	t.Cleanup(r.services.Close)
	testkit.Must(t, r.services.TendTrigger(t.Context(), "app"))
	config, err := pgx.ParseConfig(r.DSN)
	testkit.Must(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { r.warnings = append(r.warnings, n) }
	r.conn, err = pgx.ConnectConfig(t.Context(), config)
	testkit.Must(t, err)
	t.Cleanup(func() { r.conn.Close(context.Background()) })
	return r
}

// watch plays the agent, and returns once the trigger can see it.
func (r *triggered) watch(t *testing.T) {
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	began := make(chan struct{})
	begin := sync.OnceFunc(func() { close(began) })
	watching.Go(func() {
		_ = r.services.WatchDDL(t.Context(), func(open []server.DirectDDL) error { // it ends with the test
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, ddl := range open {
				r.told, r.byOID = r.told.Add(ddl.Changes), r.byOID || ddl.Changes.Empty() && len(ddl.Objects) > 0
			}
			begin()
			return nil
		})
	})
	testkit.Receive(t, began)
}

func (r *triggered) exec(t *testing.T, sql string) {
	t.Helper()
	_, err := r.conn.Exec(testkit.Context(t), sql)
	testkit.Must(t, err)
}

func (r *triggered) value(t *testing.T, sql string) (value string) {
	t.Helper()
	testkit.Must(t, r.conn.QueryRow(testkit.Context(t), "select ("+sql+")::text").Scan(&value))
	return value
}

func TestTheTriggerTellsTheAgentWhatDirectDDLChanges(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTriggered(t, version)
		r.watch(t)
		r.exec(t, `create role clerk; grant create on database app to clerk; create schema clerk authorization clerk; set role clerk;
			create table t (n int constraint positive check (n > 0)); create domain d as int; create type e as enum ();
			create function f() returns trigger language plpgsql as 'begin return new; end'`)
		const barrier = "begin; create function barrier() returns int return 1; rollback" // after which no earlier reading is on its way
		long := strings.Repeat("é", 31)
		for _, c := range []struct{ sql, want string }{
			{"alter table t alter n type bigint", "t"},
			{"do $$ begin execute 'alter table t add m int'; end $$", "t"},
			{"alter table t rename to " + long, long},
			{"alter table t rename constraint positive to good", "t"},
			{"create table u (id serial primary key)", "u u_id_seq"},
			{"create trigger g before insert on t for each row execute function f()", "t"},
			{"create policy p on t using (true)", "t"},
			{"create rule r as on delete to t do nothing", "t"},
			{"alter domain d set default 1", "d"},
			{"alter type e add value 'x'", "e"},
			{"create or replace function f() returns trigger language plpgsql as 'begin end'", "f"},
			{"set local holdfast.node = db1; set local holdfast.announced = 'all'; alter table t add m int", "t"},
			{"set local holdfast.announced = '" + probe.ProxyProof(r.services.DDLSecret(), 1) + "'; alter table t add m int", "t"},
			{"set local holdfast.announced = '" + probe.ProxyProof(r.services.DDLSecret(), r.conn.PgConn().PID()) + "'; alter table t add m int", ""},
			{"select pg_advisory_xact_lock_shared(x'68664400'::int, 0); alter table t add m int", "all"},
			{"set local exit_on_error = on; alter table t add m int", "t"},
			{"drop table t", "by OID"},
			{"alter table t validate constraint positive; alter table t set (fillfactor = 50), alter n set statistics 10", ""},
			{"alter table t validate constraint positive, enable row level security", "t"},
			{"alter schema clerk rename to other", "all"},
			{"create cast (e as int) with inout", "all"},
			{"reset role; set session_replication_role = replica; create operator class c for type int using btree as operator 1 <", "all"},
			{"create extension hstore", "all"},
			{`create temp table x (id serial primary key); create trigger g before insert on x for each row execute function f(); create policy p on x using (true);
				create temp view y as table x; alter table x add n int; create domain pg_temp.z as int; drop table x cascade`, ""},
			{"create index i on t (n); drop index i; grant select on t to public; comment on table t is ''; analyze t; truncate t", ""},
		} {
			r.exec(t, barrier)
			r.mu.Lock()
			r.told, r.byOID = effects.Changes{}, false
			r.mu.Unlock()
			r.exec(t, "begin isolation level repeatable read;"+c.sql)
			locked := r.value(t, "select count(*) from pg_locks where pid = pg_backend_pid() and relation in ('pg_authid'::regclass, 'pg_policy'::regclass)")
			r.exec(t, "rollback")
			r.exec(t, barrier)
			r.mu.Lock()
			got := strings.Join(slices.DeleteFunc(r.told.Names, func(name string) bool { return name == "barrier" }), " ")
			if r.told.All {
				got = "all"
			} else if got == "" && r.byOID {
				got = "by OID"
			}
			r.mu.Unlock()
			if got != c.want || locked != "0" {
				t.Errorf("%s: the agent was told %q, want %q; %s catalogs stayed locked", c.sql, got, c.want, locked)
			}
		}
		if _, err := r.conn.Exec(t.Context(), "select holdfast_ddl()"); err == nil {
			t.Error("a role can call the function")
		}
	})
}

func TestDirectDDLFailsWhileTheAgentStandsStill(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTriggered(t, version)
		r.watch(t)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.exec(t, "do $$ begin create subscription s connection '' publication p with (connect = false, slot_name = none); end $$")
		made := r.value(t, "select subsynccommit from pg_subscription")
		r.exec(t, "alter subscription s set (synchronous_commit = local)")
		if altered := r.value(t, "select subsynccommit from pg_subscription"); made != "on" || altered != "on" {
			t.Errorf("a subscription's synchronous_commit was %s, and then %s", made, altered)
		}
		r.exec(t, "begin; set local holdfast.node = db1; create table proxied (); commit")
		if _, err := r.conn.Exec(testkit.Context(t), "create table t ()"); !strings.Contains(fmt.Sprint(err), "55000") {
			t.Errorf("the command got %v", err)
		}
	})
}

func TestOnlyAProxyCanLendABackendATime(t *testing.T) {
	t.Parallel()
	const then = "2020-01-02 03:04:05.678+00"
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTriggered(t, version)
		r.watch(t)
		r.exec(t, "create role clerk; create function public.moment() returns timestamptz language plpgsql as 'begin return now(); end'; set role clerk")
		secret, pid := r.services.DDLSecret(), r.conn.PgConn().PID()
		begin := func() (began []byte) {
			r.exec(t, "begin")
			testkit.Must(t, r.conn.QueryRow(t.Context(), "select timestamptz_send(now())").Scan(&began))
			return began
		}
		lend := func(proof string) error {
			_, err := r.conn.Exec(t.Context(), probe.LendClock, proof, probe.OlderClockProof(secret, pid, then))
			return err
		}
		var used string
		for _, path := range []string{"", `"$user", public`, "public, pg_catalog"} {
			r.exec(t, "select set_config('search_path', '"+path+"', false), public.moment()")
			used = probe.ClockProof(secret, pid, begin(), then)
			testkit.Must(t, lend(used))
			lent := r.value(t, "public.moment() = '"+then+"'")
			r.exec(t, probe.ReturnClock)
			if back := r.value(t, "public.moment() = now() and current_setting('search_path') = '"+path+"'"); lent != "true" || back != "true" {
				t.Errorf("with the path %q, the time is lent: %s, and taken back: %s", path, lent, back)
			}
			r.exec(t, "commit")
		}
		for name, forge := range map[string]func(began []byte) string{
			"none":        func([]byte) string { return "" },
			"a bare time": func([]byte) string { return then },
			"no time":     func([]byte) string { return strings.Repeat("x|", 64) },
			"another time": func(began []byte) string {
				return strings.Replace(probe.ClockProof(secret, pid, began, then), "2020-", "2019-", 1)
			},
			"another backend's":  func(began []byte) string { return probe.ClockProof(secret, pid+1, began, then) },
			"another secret's":   func(began []byte) string { return probe.ClockProof("", pid, began, then) },
			"the older schema's": func([]byte) string { return probe.OlderClockProof(secret, pid, then) },
			"an earlier block's": func([]byte) string { return used },
		} {
			forged := forge(begin())
			r.exec(t, "set local search_path = "+probe.ClockSchema+", pg_catalog; set local "+probe.ClockSetting+" = '"+forged+"'")
			if r.value(t, "public.moment() = pg_catalog.now() and clock_timestamp() > now() and statement_timestamp() = pg_catalog.statement_timestamp()") != "true" {
				t.Errorf("with %s for a proof, the clock is not the server's", name)
			}
			if lend(forged) == nil {
				t.Errorf("%s is taken for a proof", name)
			}
			r.exec(t, "rollback")
		}
		r.exec(t, fmt.Sprintf("begin; set local %s = '%x%s'", probe.ClockSetting, sha256.Sum256(fmt.Append(nil, secret, " time ", pid, " ", then)), then))
		if r.value(t, probe.ClockSchema+".now() = '"+then+"'") != "true" {
			t.Error("a proxy of the release before would go on with another time")
		}
		r.exec(t, "rollback; reset role; alter function "+probe.ClockSchema+".lent() rename to renamed")
		r.exec(t, "create or replace function "+probe.ClockSchema+".now() returns timestamptz return split_part(substr(current_setting('"+probe.ClockSetting+"'), 65), '|', 1)::timestamptz")
		testkit.Must(t, lend(probe.ClockProof(secret, pid, begin(), then)))
		if r.value(t, "current_setting('"+probe.ClockSetting+"')") != probe.OlderClockProof(secret, pid, then) {
			t.Error("the schema of the release before is given a proof that it does not take")
		}
	})
}

func TestTheTriggerIsNotDumpedAndCanBeRemoved(t *testing.T) {
	t.Parallel()
	const left = "select (select count(*) from pg_event_trigger) + (select count(*) from pg_proc where proname ~ 'holdfast') + (select count(*) from pg_namespace where nspname ~ 'holdfast')"
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTriggered(t, version)
		for _, option := range []string{"--create", "--binary-upgrade"} {
			dump, err := testkit.Command(t, filepath.Join(testkit.PGBin(t, version), "pg_dump"), option, r.DSN).Output()
			if testkit.Must(t, err); strings.Contains(string(dump), "holdfast_ddl") || strings.Contains(string(dump), probe.ClockSchema) {
				t.Errorf("pg_dump %s gives\n%s", option, dump)
			}
		}
		r.exec(t, "create table t (); create table u ()")
		if len(r.warnings) != 1 {
			t.Fatalf("without an agent, a transaction got %v", r.warnings)
		}
		_, byHand, _ := strings.Cut(r.warnings[0].Hint, ": ")
		if r.exec(t, byHand); r.value(t, left) != "0" {
			t.Error("the hint's commands do not remove it")
		}
		for _, c := range [][2]string{{"alter database app reset all", "4"}, {"alter role all set holdfast.event_trigger = off", "0"},
			{"alter database app set holdfast.event_trigger = on", "4"}} {
			before, err := r.services.Databases(t.Context())
			testkit.Must(t, err)
			r.exec(t, c[0])
			after, err := r.services.Databases(t.Context())
			testkit.Must(t, err)
			if testkit.Must(t, r.services.TendTrigger(t.Context(), "app")); r.value(t, left) != c[1] || slices.Equal(before, after) != strings.Contains(c[0], "reset") {
				t.Errorf("after %s there are %s objects, and the databases are %v", c[0], r.value(t, left), after)
			}
		}
	})
}

func TestTheTriggerIsNotDumpedForARoleThatHadDefaultPrivileges(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTriggered(t, version)
		for _, sql := range []string{
			"alter database app set holdfast.event_trigger = off",
			`create role "a clerk"; alter default privileges grant execute on functions to "a clerk"; alter database app reset all`,
		} {
			r.exec(t, sql)
			testkit.Must(t, r.services.TendTrigger(t.Context(), "app"))
		}
		if acl := r.value(t, "select coalesce(proacl::text, '') from pg_proc where proname = 'holdfast_ddl'"); strings.Contains(acl, "clerk") {
			t.Errorf("its privileges are %s", acl)
		}
		r.exec(t, `drop owned by "a clerk"; drop role "a clerk"`)
		dump, err := testkit.Command(t, filepath.Join(testkit.PGBin(t, version), "pg_dump"), r.DSN).Output()
		if testkit.Must(t, err); strings.Contains(string(dump), "holdfast_ddl") {
			t.Errorf("pg_dump gives\n%s", dump)
		}
	})
}
