package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

const defineRun = "create function run(x text) returns void language plpgsql as $$ begin execute 'select ' || x; end $$"

// The backend is lost at one reply after another, from a block's last write to its epilogue.
func TestFreeTextLosesNothingUntoldWithItsBackend(t *testing.T) {
	const stride = 13
	cases := []struct {
		name, work, look string
		committed, not   string // what look gives
		mayEnd           bool
	}{
		{"nothing", "select run('abs(1)')", "show statement_timeout", "10min", "10min", false},
		{"a setting beneath a local one", "set local work_mem = '8MB'|select run($$set_config('work_mem', '8MB', false)$$)", "show work_mem", "8MB", "5MB", true},
		{"a temporary table", "select run('1; create temp table mine ()')", "select to_regclass('mine') is null", "f", "t", true},
		{"a lock", "select run('pg_advisory_lock_shared(7)')", "select pg_advisory_unlock_shared(7)", "t", "t", true},
	}
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, tap, dsn := startSmall(t, version, 20)
		pgtest.Exec(t, dsn, defineRun, "create table done (tag text)")
		for _, c := range cases {
			for after, fired := 0, true; fired; after += stride {
				client, err := pgtest.Dial(dsn, map[string]string{"DateStyle": "ISO", "statement_timeout": "600000", "work_mem": "5120", "jit": "false"})
				testkit.Must(t, err)
				client.Exec(t, strings.Split("begin|"+c.work, "|")...)
				cut := tap.CutTagged(pgtest.ToProxy, after)
				stop := severWhenFired(cut)
				replies, _ := client.Do(fmt.Sprintf("Run insert into done values ('%s') | Run commit | Sync", cut.Tag))
				stop()
				_, fired = cut.Disarm()
				want := c.not
				if pgtest.Exec(t, dsn, fmt.Sprintf("select 1 from done where substr(tag, 2) = '%s'", cut.Tag[1:])) != nil {
					want = c.committed
				}
				got, err := client.Do("Query " + c.look)
				ended := err != nil || got.Failure() == stateLost
				if client.Close(); ended && !c.mayEnd || !ended && !slices.Equal(got.Of("DataRow"), []string{want}) {
					t.Errorf("%s, cut after %d: the commit got\n%s\nand then, in place of %q,\n%s", c.name, after, replies, want, got)
				}
			}
		}
	})
}
