package pgservices_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
	"holdfast/internal/control/pgservices"
	"holdfast/internal/testkit"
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
