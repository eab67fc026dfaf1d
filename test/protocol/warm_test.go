package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestOrdinaryWorkLeavesBackendsWarm(t *testing.T) {
	t.Parallel()
	cluster, tap, dsn := startSmall(t, 18, 1)
	tap.Requests()
	createRoles(t, dsn)
	pgtest.Exec(t, dsn, `create table t (id int, at timestamptz default now()); grant all on t to public;
		create function total() returns bigint stable language sql as 'select count(*) from t'`)
	sent := func(steps ...string) []string {
		tap.Requests()
		for _, step := range steps {
			client := pgtest.Connect(t, dsn)
			_, err := client.Must(step)
			testkit.Must(t, err)
			client.Close()
		}
		return tap.Requests().Statements
	}
	const call = "Query select total()"
	sent(call, call)
	for _, step := range []string{
		"Query set role alice | " + call,
		"Query begin | Query create function pg_temp.f() returns int language plpgsql as 'begin return 1; end'; select pg_temp.f(); drop function pg_temp.f() | " +
			"Query insert into t values (1) | Query insert into t values (2) | Query commit",
	} {
		if texts := sent(step, call); slices.Contains(texts, "DISCARD PLANS") || slices.Contains(texts, "DEALLOCATE ALL") {
			t.Errorf("%s has cost the backend its plans", step)
		}
	}

	hashes := func(settings string) bool {
		return slices.ContainsFunc(sent(settings+"Query begin | Query insert into t values (3) | Query commit"), func(text string) bool {
			return probe.FactsIn(text)&probe.SettingsHash != 0
		})
	}
	const zone = "Query set timezone = 'Asia/Tokyo' | "
	if hashes(""); hashes("") || !hashes(zone) || hashes(zone) || !hashes("Query begin; set local bytea_output = escape | ") {
		t.Error("a write's settings are not hashed just when they are new")
	}
	const loaded = "select pg_conf_load_time() from txid_current_if_assigned()"
	before := pgtest.Exec(t, dsn, loaded)[0]
	pgtest.Exec(t, cluster.PrimaryNode(t).DSN, "select pg_reload_conf()")
	for pgtest.Exec(t, dsn, loaded)[0] == before {
		testkit.Must(t, t.Context().Err())
	}
	if !hashes("") {
		t.Error("a write's settings are not hashed after a reload")
	}
}

// A transcript cannot show this: whether its pin is one of a stream depends on how fast the earlier ones ran.
func TestAnOccasionalPinTakesABackendWithoutOthersSettings(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, _, dsn := startSmall(t, version, 10)
		maker, pinned := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		maker.Exec(t, "select set_config('made.late', '1', false), txid_current() > 0")
		pinned.Exec(t, "select pg_advisory_lock(1)")
		wantRows(t, pinned, "Query select current_setting('made.late', true)", "NULL")
	})
}

func TestAStreamOfPinsReplacesNoBackend(t *testing.T) {
	t.Parallel()
	cluster, _, dsn := startSmall(t, 18, 2)
	pgtest.Exec(t, dsn, "create function f() returns int language plpgsql as 'begin return 1; end'")
	backends := map[string]bool{}
	for i := range 20 {
		client := pgtest.Connect(t, dsn)
		client.Exec(t, fmt.Sprintf("set holdfast.pids = backend; set feature.f%d = on", i))
		client.Exec(t, "select pg_advisory_lock(1)")
		if row := client.Exec(t, "select pg_backend_pid() from f()"); i >= 10 {
			backends[strings.Join(row, "")] = true
		}
		client.Exec(t, "select pg_advisory_unlock(1)")
		client.Close()
	}
	if len(backends) > 3 {
		t.Errorf("ten pins used %d backends", len(backends))
	}
	// What any session has read as unset is still foreseen.
	const read = "select current_setting('app.flag', true) is null"
	pgtest.Exec(t, dsn, read)
	for range 3 {
		pgtest.Exec(t, dsn, "set app.flag = on", "select txid_current()")
		p := connectPair(t, dsn, cluster.PrimaryNode(t).DSN)
		p.agree(t, "Query select pg_advisory_lock_shared(1)", "Query "+read, "Query select pg_advisory_unlock_all()")
		p.close()
	}
}

func TestASessionForgetsTheSequencesThatItHasDropped(t *testing.T) {
	t.Parallel()
	_, tap, dsn := startSmall(t, 18, 1)
	tap.Requests()
	client := pgtest.Connect(t, dsn)
	for range 10 {
		client.Exec(t, "create table t (id serial)")
		client.Exec(t, "insert into t default values")
		tap.Requests()
		client.Exec(t, "begin; drop table t; create table u (); insert into u default values; drop table u; commit")
	}
	if reads := slices.DeleteFunc(tap.Requests().Statements, func(text string) bool { return text != probe.Currval }); len(reads) > 2 {
		t.Errorf("the last migration was followed by %d calls of currval", len(reads))
	}
}
