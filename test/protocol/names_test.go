package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/testkit"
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
			{[]string{"Query select set_config('app.who@', 'b', true), set_config('work_mem', 'wrong', true)"}, true},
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
