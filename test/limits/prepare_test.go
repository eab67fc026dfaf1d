package limits

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// pgbench blocks in PQprepare while its other clients hold every backend.
func TestOneThreadPreparesOnMoreConnectionsThanThereAreBackends(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Backends: 4})
	for _, args := range []string{"-i", "-n -M prepared -c 30 -t 10"} {
		pgbench := testkit.Command(t, filepath.Join(c.Options.PGBin, "pgbench"), append(strings.Fields(args), c.DSN(0))...)
		if output, err := pgbench.CombinedOutput(); err != nil || strings.Contains(string(output), "ERROR") {
			t.Fatalf("pgbench %s: %v\n%s", args, err, output)
		}
	}
	if rows := pgtest.Exec(t, c.DSN(0), "select count(*) from pgbench_history")[0]; rows != "300" {
		t.Errorf("the history has %s rows for 300 transactions", rows)
	}
}

// Slow shapes may not have the last backend while there is other work, so the pool is stalled with one idle.
func TestPrepareIsAnsweredWhileSlowTransactionsHoldTheirPart(t *testing.T) {
	const backends, slow = 4, "select pg_sleep(0.06) where txid_current() > 0"
	t.Parallel()
	dsn := start(t, backends, func(l *config.Limits) { l.QueueTimeout.Duration = 4 * time.Second }).DSN(0)
	other, preparer := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	other.Exec(t, slices.Repeat([]string{slow}, 5)...)
	for range backends - 1 {
		pgtest.Connect(t, dsn).Exec(t, "begin", slow)
	}
	other.Exec(t, "select txid_current()")
	_, err := preparer.Must("Parse s " + slow + " | Sync")
	testkit.Must(t, err)
}
