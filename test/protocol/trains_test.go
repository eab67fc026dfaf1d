package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Reads that are sent together, each with its Sync, are answered as the server would answer them.
func TestPipelinedReadsThatEachHaveASync(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 20)
		pgtest.Exec(t, dsn, "create table few as select n from generate_series(0, 99) n", "create table counter as select 0 as n")
		client, direct := pgtest.Connect(t, dsn), pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		same := func(step string) {
			t.Helper()
			got, err := client.Do(step)
			want, errDirect := direct.Do(step)
			if testkit.Must(t, errors.Join(err, errDirect)); got.String() != want.String() {
				t.Fatalf("%.300s\ngave\n%.2000s\nand not\n%.2000s", step, got, want)
			}
		}
		same("Parse q select 1000 / n from few where n = $1 | Parse wide select repeat('x', $1) | Sync")
		reads := func(n int) string {
			var step strings.Builder
			for i := range n {
				fmt.Fprintf(&step, "Call q %d | Sync | ", i+1)
			}
			return step.String()
		}
		// inTrain waits until the shapes are known and a replica is at hand.
		inTrain := func() {
			testkit.Eventually(t, "reads to go together", func() error {
				before := metric(t, cluster, "holdfast_reads_stacked_total")
				if same(reads(8) + "Call wide 1 | Sync"); metric(t, cluster, "holdfast_reads_stacked_total") < before+8 {
					return errors.New("they went singly")
				}
				return nil
			})
		}
		for _, odd := range []string{
			"Call q 0 | Sync", "Call missing | Sync", "Call wide 100000 | Call wide 1 | Sync", "Sync", "Run  | Sync", "Execute - | Sync",
			"Parse q select 1 | Sync", "Parse new select 2 | Sync | Call new | Sync | Close S new | Sync | Call new | Sync",
			"Run update few set n = n where n = 1 | Sync", "Run begin | Sync | Call q 1 | Sync | Run rollback | Sync", "Query select 3",
		} {
			for _, ahead := range []int{1, 15, 16} {
				inTrain()
				same(reads(ahead) + odd + " | " + reads(20) + odd)
			}
		}

		for n := range 20 {
			direct.Exec(t, "update counter set n = n + 1")
			step := strings.Repeat("Run select n from counter | Sync | ", 19) + "Run select n from counter | Sync"
			wantRows(t, client, step, slices.Repeat([]string{fmt.Sprint(n + 1)}, 20)...)
		}

		// The client has the replies ahead of a slow read while that runs, and a cancel hits only it.
		inTrain()
		wantRows(t, client, reads(2)+"Run select pg_sleep(600) | Sync | Call q 4 | Sync | until 2 ReadyForQuery", "1000", "500")
		sleepers := countSleepers(t, cluster)
		testkit.Eventually(t, "it to run once", func() error {
			if n := sleepers(); n != 1 {
				return fmt.Errorf("it runs %d times", n)
			}
			return nil
		})
		wantCancelled(t, dsn, client)
		wantRows(t, client, "until ReadyForQuery", "250")
	})
}
