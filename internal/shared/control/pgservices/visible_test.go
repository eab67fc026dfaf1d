package pgservices_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestOnlyALongStatementThatMayBeACommitHasTheLocksRead(t *testing.T) {
	const (
		spin   = "public.spin()"
		marker = "select pg_catalog.pg_advisory_xact_lock(" + probe.GuardClass + ", pg_backend_pid())"
	)
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTriggered(t, version)
		r.exec(t, `create table t (n int); create table late (n int); create sequence spinning;
			create function spin() returns int language plpgsql as $$ begin perform setval('spinning', pg_backend_pid()); loop end loop; end $$;
			create function spins() returns trigger language plpgsql as 'begin perform spin(); end';
			create constraint trigger spins after insert on late initially deferred for each row execute function spins()`)
		observer := pgtest.Connect(t, r.DSN)
		for _, c := range []struct {
			before, running string
			named, scans    bool
		}{
			{"", "", false, false},
			{marker, "", false, false},
			{"", "update t set n = " + spin, false, false},
			{"", "/* batch */ SELECT " + spin, false, false},
			{"", "explain analyze select " + spin, false, true},
			{"", marker + ", " + spin, true, true},
			{"insert into late values (1); " + marker, "/* /* */ select */ commit", true, true},
			{"insert into late values (1); " + probe.LongCommit + "; " + marker, "commit", false, true},
			{"set track_activities = off; insert into late values (1); " + marker, "commit", true, true},
		} {
			client := pgtest.Connect(t, r.DSN)
			pid := client.Exec(t, "select pg_backend_pid()")[0]
			client.Exec(t, "begin", "insert into t values (1)", c.before)
			lasts := "wait_event = 'ClientRead'"
			if c.running != "" {
				_, err := client.Do("Query " + c.running + " | until nothing")
				testkit.Must(t, err)
				lasts = "pid = (select last_value from spinning) and coalesce(query_start < now() - interval '30 ms', true)"
			}
			await := func(condition string, rows int) {
				testkit.Eventually(t, c.running, func() error {
					if got := observer.Exec(t, "select pid from pg_stat_activity where pid = "+pid+" and "+condition); len(got) != rows {
						return fmt.Errorf("%d backends have %s", len(got), condition)
					}
					return nil
				})
			}
			await(lasts+" and (wait_event is null or wait_event = 'ClientRead')", 1)
			names, err := r.services.Unshown(t.Context())
			testkit.Must(t, err)
			named := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, pid+" ") })
			rows, _ := r.conn.Query(t.Context(), "explain analyze "+pgservices.UnshownQuery) // the rows carry the error
			plan, err := pgx.CollectRows(rows, pgx.RowTo[string])
			testkit.Must(t, err)
			scans := slices.ContainsFunc(plan, func(line string) bool {
				return strings.Contains(line, "pg_lock_status") && !strings.Contains(line, "never executed")
			})
			if named != c.named || scans != c.scans {
				t.Errorf("%+v: named %v, scans %v", c, named, scans)
			}
			observer.Exec(t, "select pg_terminate_backend("+pid+")")
			await("true", 0)
		}
	})
}
