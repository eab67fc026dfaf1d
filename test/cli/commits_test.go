package cli

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
	"holdfast/internal/local"
	"holdfast/internal/testkit"
)

func TestCommitsListsTheLastOfEachClientOfALostProxy(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Replicas: testkit.None, NoRestart: true})
		ctx, direct := testkit.Context(t), testkit.Connect(t, c.PrimaryNode(t).DSN)
		a, b, elsewhere := testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(1))
		do := func(conn *pgx.Conn, statements ...string) {
			for _, sql := range statements {
				_, err := conn.Exec(ctx, sql)
				testkit.Must(t, err)
			}
		}
		do(direct, "create table t (n int primary key)", "select pg_create_physical_replication_slot('keep', true)")
		do(a, "insert into t values (1)")
		do(b, "begin", "insert into t values (2)", "savepoint s", "insert into t values (20)", "commit")
		do(direct, "select pg_switch_wal()")
		between := time.Now()
		do(a, "insert into t values (3)", "begin", "insert into t values (4)", "rollback")
		do(elsewhere, "insert into t values (5)")
		do(direct, "select pg_logical_emit_message(true, 'holdfast', 'junk'), pg_switch_wal()")
		testkit.Must(t, c.Kill("proxy1"))

		wrote := func(conn *pgx.Conn, n int) (line string) {
			testkit.Must(t, direct.QueryRow(ctx, "select xmin::text from t where n = $1", n).Scan(&line))
			return fmt.Sprintln(conn.PgConn().Conn().LocalAddr(), conn.PgConn().PID(), line)
		}
		command := []string{"commits", "proxy1", "--config", c.ConfigPath("db1")}
		for flag, want := range map[string]string{
			"--span=1h":  wrote(a, 3) + wrote(b, 2),
			"--span=1ns": wrote(a, 3),
			"--before=" + between.Format(time.RFC3339Nano): wrote(b, 2) + wrote(a, 1),
		} {
			var commits control.Commits
			output, _ := run(t, append(command, "--json", flag)...)
			err, got := json.Unmarshal([]byte(output), &commits), ""
			for _, commit := range commits.Last {
				if time.Since(commit.Time).Abs() < testkit.Patience {
					got += fmt.Sprintln(commit.Address, commit.PID, commit.XID)
				}
			}
			if err != nil || got != want {
				t.Errorf("with %s it said\n%s\nwant\n%s", flag, output, want)
			}
		}
		expect(t, 0, a.PgConn().Conn().LocalAddr().String(), command...)
		expect(t, 1, `no commit through a proxy named "proxy9"`, "commits", "proxy9", "--config", c.ConfigPath("db1"))
		expect(t, 1, "takes the cluster's secret", "commits", "proxy1", "--config", c.ConfigPath("proxy2"))
	})
}
