package limits

import (
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/local"
	"holdfast/internal/testkit"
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
