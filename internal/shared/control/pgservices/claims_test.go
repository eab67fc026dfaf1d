package pgservices_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

// A claim is read from some way before its position, where a server may have only zeros, or no segment at all.
func TestEventsAreReadFromAnyByte(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		dsn := testkit.StartPostgres(t, version, "autovacuum=off").DSN
		config, err := pgx.ParseConfig(dsn)
		testkit.Must(t, err)
		services, conn := pgservices.New(config), testkit.Connect(t, dsn)
		defer services.Close()
		after := func(sql string) control.LSN {
			_, err := conn.Exec(testkit.Context(t), sql)
			testkit.Must(t, err)
			end, err := services.Barrier(testkit.Context(t))
			testkit.Must(t, err)
			return end
		}
		check := func(from, since, to control.LSN, want string) {
			t.Helper()
			events, err := services.Events(testkit.Context(t), from, to)
			claim := control.Claim{Since: control.Position{LSN: since}}
			refusal, _ := claim.Judge(control.Backend{Database: config.Database}, from, events)
			if err != nil || !strings.Contains(refusal, want) || want == "" && refusal != "" {
				t.Errorf("got %q and %v, want %q", refusal, err, want)
			}
		}
		early := after("create table t (n int); select pg_switch_wal()")
		zeros := early + 512<<10
		since := after("select pg_switch_wal()")
		written := after("insert into t values (1)")
		end := after("select")
		check(zeros, since, end, "has committed")
		check(zeros, written, end, "")

		since = after("select pg_switch_wal(); checkpoint")
		end = after("checkpoint")
		check(early, since, end, "")
		check(early, written, end, "lacks some of the WAL")
	})
}

func TestTheFirstScansCreateTheExtensionOnce(t *testing.T) {
	t.Parallel()
	ctx, pg := testkit.Context(t), testkit.StartPostgres(t, 18, "log_statement=all")
	config, err := pgx.ParseConfig(pg.DSN)
	testkit.Must(t, err)
	services, holder, observer := pgservices.New(config), testkit.Connect(t, pg.DSN), testkit.Connect(t, pg.DSN)
	defer services.Close()
	from, err := services.Barrier(ctx)
	testkit.Must(t, err)
	to, err := services.Barrier(ctx)
	testkit.Must(t, err)
	_, err = holder.Exec(ctx, "begin; create extension pg_walinspect")
	testkit.Must(t, err)
	var scans errgroup.Group
	for range 2 {
		scans.Go(func() error { _, err := services.Events(ctx, from, to); return err })
	}
	testkit.Eventually(t, "both scans have begun", func() error {
		return observer.QueryRow(ctx, "select from pg_stat_activity where xact_start is not null and query ~ '^(select json_object_agg|set local)' having count(*) >= 2").Scan()
	})
	_, err = holder.Exec(ctx, "rollback")
	testkit.Must(t, errors.Join(err, scans.Wait()))
	log, err := os.ReadFile(filepath.Join(pg.DataDir, "../server.log"))
	testkit.Must(t, err)
	if n := strings.Count(string(log), "savepoint borrow"); n != 1 {
		t.Errorf("it was created %d times", n)
	}
}
