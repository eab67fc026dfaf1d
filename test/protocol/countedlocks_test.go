package protocol

import (
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each step is sent directly too. After each the two sessions must have the same locks, and one that has none must have no backend.
func TestOnlyHiddenCodeAndFailuresHaveTheLockTableRead(t *testing.T) {
	const (
		held   = "select classid, objid, objsubid, mode from pg_locks join pg_stat_activity using (pid) where locktype = 'advisory' and usename = 'alice' order by 1, 2, 3, 4"
		schema = `create function take(k int) returns void language plpgsql as 'begin perform pg_advisory_lock(k); end';
			create function run(text) returns void language plpgsql as 'begin execute $1; end'`
	)
	plain := [][]string{
		{"Query select pg_advisory_lock(1)", "Query select pg_advisory_lock(1)", "Query select pg_advisory_unlock(1)", "Query select pg_advisory_unlock(1)", "Query select pg_advisory_unlock(1)"},
		{"Run select pg_advisory_lock($1) <- -5 | Sync", "Run select pg_advisory_unlock_shared($1) <- -5 | Sync", "Run select pg_advisory_unlock($1) <- 0xfffffffffffffffb | Sync"},
		{"Query select pg_try_advisory_lock(99)", "Query SELECT pg_try_advisory_lock(2) got, pg_try_advisory_lock(99), pg_try_advisory_lock_shared(-1, -2)", "Query select pg_advisory_unlock_all()"},
		{"Run select pg_try_advisory_lock($1) <- 99 | Sync", "Run select pg_try_advisory_lock($1) as got <- 3 | Run select pg_advisory_lock(4) | Sync", "Query discard all"},
		{"Query select pg_advisory_lock(hashtext('job'))", "Run select pg_advisory_unlock(hashtext($1)) <- job | Sync"},
		{"Run select pg_try_advisory_lock($1, hashtext($2)) <- -7 job | Sync", "Run select pg_advisory_lock(hashtext($1)) <- NULL | Sync", "Query select pg_advisory_unlock(-7, hashtext('j' || 'ob'))"},
		{"Parse s select pg_advisory_lock(('x' || substr(md5($1), 1, 16))::bit(64)::bigint) | Sync", "Call s a | Call s b | Sync", "Query SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;"},
		{"Parse s (700) select pg_advisory_lock($1::int) | Call s 0x40e00000 | Sync", "Query select pg_advisory_unlock(7)"},
		{"Query begin; select pg_advisory_xact_lock(5); select pg_try_advisory_lock(6)", "Query select pg_advisory_lock(hashtext('a'))", "Query rollback", "Query select pg_advisory_unlock(6); select pg_advisory_unlock(hashtext('a'))"},
		{"Query select pg_advisory_lock(8); select 1 / (select 0)", "Query close all", "Run select pg_advisory_unlock(8) | Sync"},
		{"Query declare c cursor with hold for select 1", "Query close c"},
	}
	hidden := [][]string{
		{"Query select pg_advisory_lock(1)", "Query select take(1)", "Query select pg_advisory_unlock(1)", "Query select pg_advisory_unlock(1)"},
		{"Query select pg_advisory_lock(1)", "Query select run('select pg_advisory' || '_lock(1)')", "Query select pg_advisory_unlock(1)", "Query select pg_advisory_unlock(1)"},
		{"Query select run('select pg_advisory' || '_lock(1)')", "Query select pg_advisory_lock(2)", "Query select pg_advisory_unlock(2)", "Query select pg_advisory_unlock(1)"},
		{"Query begin; select run('select pg_advisory' || '_lock(1)'); select pg_advisory_lock(2); select pg_advisory_unlock(2); commit", "Query select pg_advisory_unlock(1)"},
		{"Query select pg_advisory_lock(1)", "Query select run('select pg_advisory' || '_unlock(1)')"},
		{"Query set lock_timeout = 1", "Query select pg_advisory_lock(1), pg_advisory_lock(99)", "Run select pg_advisory_lock(2) | Run select pg_advisory_lock(99) | Run select pg_advisory_unlock(1) | Sync", "Query select pg_advisory_unlock(1), pg_advisory_unlock(2)"},
		{"Query select pg_advisory_lock(1)", "Query begin; savepoint s; select pg_advisory_unlock(1), 1 / (random() * 0)::int", "Query rollback to s; select pg_advisory_lock(2); commit", "Query select pg_advisory_unlock(2)"},
	}
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startRig(t, version)
		r.tap.Requests()
		pgtest.Exec(t, r.direct, schema)
		pgtest.Exec(t, r.proxies[0], schema)
		observers := []*pgtest.Client{pgtest.Connect(t, pgtest.As(t, r.direct, "boss")), pgtest.Connect(t, r.cluster.PrimaryNode(t).DSN)}
		admin, err := pgtest.Dial(r.cluster.DSN(0), map[string]string{"database": "holdfast"})
		testkit.Must(t, err)
		defer admin.Close()
		for _, observer := range observers {
			observer.Exec(t, "select pg_advisory_lock(99)")
		}
		for i, steps := range slices.Concat(plain, hidden) {
			direct, proxied := pgtest.Connect(t, r.direct), pgtest.Connect(t, r.proxies[0])
			pid := proxied.Exec(t, "select pg_backend_pid()")[0]
			r.tap.Requests()
			for _, step := range steps {
				want, err := direct.Do(step)
				testkit.Must(t, err)
				got, err := proxied.Do(step)
				if testkit.Must(t, err); !slices.Equal(got.Brief(), want.Brief()) {
					t.Fatalf("%s gives\n%s\nand directly\n%s", step, got, want)
				}
				locks := observers[0].Exec(t, held)
				if has := observers[1].Exec(t, held); !slices.Equal(has, locks) {
					t.Fatalf("after %s it has the locks %v, and directly %v", step, has, locks)
				}
				if pin := clientRow(t, admin, pid); proxied.Status == 'I' && strings.Contains(pin, "advisory") != (len(locks) > 0) {
					t.Fatalf("after %s it has the locks %v, and the console shows %q", step, locks, pin)
				}
			}
			scans := slices.ContainsFunc(r.tap.Requests().Statements, func(text string) bool { return strings.Contains(text, "pg_lock_status") })
			if scans != (i >= len(plain)) {
				t.Errorf("%q: the lock table is read: %v", steps, scans)
			}
			direct.Close()
			proxied.Close()
		}
	})
}

func clientRow(t *testing.T, admin *pgtest.Client, pid string) string {
	rows := admin.Exec(t, "show clients")
	i := slices.IndexFunc(rows, func(row string) bool { return slices.Contains(strings.Fields(row), pid) })
	if i < 0 {
		t.Fatalf("%s is not among %q", pid, rows)
	}
	return rows[i]
}
