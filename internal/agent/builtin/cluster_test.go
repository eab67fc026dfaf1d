package builtin_test

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func pgbench(t testing.TB, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), filepath.Join(testkit.PGBin(t, 15), "pgbench"), args...)
}

func runPgbench(t testing.TB, args ...string) string {
	output, err := pgbench(t, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("pgbench: %v\n%s", err, output)
	}
	return string(output)
}

func TestPgbenchAcrossTheDeathOfThePrimaryAndItsAgent(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "builtin"})
	runPgbench(t, "-i", c.DSN(0))
	c.Healthy(t)

	const clients, each = 8, 300
	var output bytes.Buffer
	run := pgbench(t, "-M", "prepared", "-c", fmt.Sprint(clients), "-t", fmt.Sprint(each), "--max-tries", "10", c.DSN(0))
	run.Stdout, run.Stderr = &output, &output
	testkit.Must(t, run.Start())
	watcher := testkit.Connect(t, c.DSN(1))
	var written int
	testkit.Eventually(t, "pgbench writes", func() error {
		if err := watcher.QueryRow(t.Context(), "select count(*) from pgbench_history").Scan(&written); err != nil || written > 0 {
			return err
		}
		return errors.New("no history yet")
	})
	first := c.PrimaryNode(t).Name
	testkit.Must(t, c.Kill(first))
	if err := run.Wait(); err != nil || written == clients*each {
		t.Fatalf("pgbench, with %d transactions done before the kill: %v\n%s", written, err, &output)
	}

	acknowledged := regexp.MustCompile(`actually processed: (\d+)`).FindStringSubmatch(output.String())[1]
	got := pgtest.Exec(t, c.DSN(1), `select count(*), sum(delta) = (select sum(abalance) from pgbench_accounts),
		sum(delta) = (select sum(bbalance) from pgbench_branches) from pgbench_history`)[0]
	if want := fmt.Sprint(clients * each); acknowledged != want || got != want+" t t" {
		t.Errorf("of %s transactions, %s were acknowledged; history rows and balances: %s", want, acknowledged, got)
	}
	c.Healthy(t)
}

// Wherever in its commit the primary dies, the client is told once and the row is there once.
func TestACrashAtEachPointOfACommit(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "builtin"})
	client := pgtest.Connect(t, c.DSN(0))
	client.Exec(t, "create table t (point text)")
	points := []string{"after_flush", "after_quorum", "before_log"}
	for _, point := range points {
		c.Healthy(t)
		primary := c.PrimaryNode(t)
		direct := pgtest.Connect(t, primary.DSN)
		direct.Exec(t, "alter system set crash_at = "+point, "select pg_reload_conf()")
		client.Exec(t, "insert into t values ('"+point+"')")
		if replies, err := direct.Do("Query select 1"); err == nil && replies.Failure() == "" {
			t.Errorf("%s: the primary did not crash", point)
		}
	}
	c.Healthy(t)
	for _, node := range append(c.Standbys(t), c.PrimaryNode(t)) {
		testkit.Eventually(t, node.Name+" has each row once", func() error {
			if got := pgtest.Exec(t, node.DSN, "select * from t order by 1"); !slices.Equal(got, points) {
				return fmt.Errorf("it has %q", got)
			}
			return nil
		})
	}
}
