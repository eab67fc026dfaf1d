package faults_test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

const proxies = 3

// onEachVersion runs a test on three proxies, a primary and two standbys.
func onEachVersion(t *testing.T, test func(*testing.T, *testkit.Cluster)) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: proxies})
		cluster.Healthy(t)
		test(t, cluster)
	})
}

func execute(t *testing.T, conn *pgx.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := conn.Exec(testkit.Context(t), statement)
		testkit.Must(t, err)
	}
}

func number(t *testing.T, conn *pgx.Conn, query string) (n int) {
	t.Helper()
	testkit.Must(t, conn.QueryRow(testkit.Context(t), query).Scan(&n))
	return n
}

var processed = regexp.MustCompile(`number of transactions actually processed: (\d+)`)

func TestPgbenchRidesThroughACrash(t *testing.T) {
	onEachVersion(t, func(t *testing.T, cluster *testkit.Cluster) {
		// pgbench exits with an error if any of its clients is dropped or aborted.
		pgbench := func(args ...string) []byte {
			output, err := exec.CommandContext(testkit.Context(t), filepath.Join(cluster.Options.PGBin, "pgbench"), args...).CombinedOutput()
			if err != nil {
				t.Errorf("pgbench %v: %v\n%s", args, err, output)
			}
			return output
		}
		pgbench("-i", "-s", "2", cluster.DSN(0))
		auditor := testkit.Connect(t, cluster.DSN(0))
		const countHistory = "SELECT count(*) FROM pgbench_history"
		var acknowledged atomic.Int64
		for _, mode := range []string{"simple", "extended", "prepared"} {
			// At this rate the run lasts 3 s or more, so the crash comes in the middle.
			const clients, each = 4, 150
			before := number(t, auditor, countHistory)
			var runs sync.WaitGroup
			for proxy := range proxies {
				runs.Go(func() {
					output := pgbench("-n", "-M", mode, "-c", fmt.Sprint(clients), "-t", fmt.Sprint(each), "-R", "200", "--max-tries", "20", cluster.DSN(proxy))
					if match := processed.FindSubmatch(output); match != nil {
						count, _ := strconv.Atoi(string(match[1]))
						acknowledged.Add(int64(count))
					}
				})
			}
			testkit.Eventually(t, "pgbench is under way", func() error {
				if number(t, auditor, countHistory) < before+100 && !t.Failed() {
					return errors.New("too few transactions")
				}
				return nil
			})
			cluster.KillPrimary(t)
			atCrash := number(t, auditor, countHistory)
			runs.Wait()
			if rows := number(t, auditor, countHistory); rows != int(acknowledged.Load()) || rows != before+proxies*clients*each || rows == atCrash {
				t.Fatalf("%s: %d history rows (%d at the crash) for %d acknowledged transactions", mode, rows, atCrash, acknowledged.Load())
			}
			cluster.Healthy(t)
		}
		deltas := number(t, auditor, "SELECT sum(delta) FROM pgbench_history")
		for _, balances := range []string{"abalance) FROM pgbench_accounts", "tbalance) FROM pgbench_tellers", "bbalance) FROM pgbench_branches"} {
			if sum := number(t, auditor, "SELECT sum("+balances); sum != deltas {
				t.Errorf("sum(%s is %d, but the history adds up to %d", balances, sum, deltas)
			}
		}
	})
}

func TestReadsAreFreshWhileAReplicaLags(t *testing.T) {
	onEachVersion(t, func(t *testing.T, cluster *testkit.Cluster) {
		var conns []*pgx.Conn
		for proxy := range proxies {
			conns = append(conns, testkit.Connect(t, cluster.DSN(proxy)))
		}
		execute(t, conns[0], "CREATE TABLE counter (n int)", "INSERT INTO counter VALUES (0)")
		standbys := cluster.Standbys(t)
		late := testkit.Connect(t, standbys[0].DSN)
		const read = "SELECT n, current_setting('holdfast.node') FROM counter"
		var seen int
		var node string
		for _, conn := range conns { // a proxy reads a new table on the primary until it knows that every replica has it
			testkit.Eventually(t, "a replica serves the table", func() error {
				testkit.Must(t, conn.QueryRow(testkit.Context(t), read).Scan(&seen, &node))
				if node != standbys[0].Name && node != standbys[1].Name {
					return errors.New(node + " does")
				}
				return nil
			})
		}
		testkit.Eventually(t, "the row reaches the late replica", func() error {
			return late.QueryRow(testkit.Context(t), "SELECT n FROM counter").Scan(new(int))
		})
		// A delay that the agent can see would keep all reads from it.
		replay := number(t, late, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'")
		defer testkit.FreezeAtRest(t, replay)()

		writes, byHealthy := 0, 0
		for start := time.Now(); time.Since(start) < 3*time.Second; writes++ {
			execute(t, conns[writes%proxies], "UPDATE counter SET n = n + 1")
			testkit.Must(t, conns[(writes+1)%proxies].QueryRow(testkit.Context(t), read).Scan(&seen, &node))
			if seen != writes+1 {
				t.Fatalf("%s showed %d after write %d was acknowledged", node, seen, writes+1)
			}
			if node == standbys[1].Name {
				byHealthy++
			}
		}
		if shown := number(t, late, "SELECT n FROM counter"); shown == writes {
			t.Error("the late replica was not behind")
		}
		if t.Logf("the healthy replica served %d of %d reads", byHealthy, writes); byHealthy < writes/4 {
			t.Error("that is too few")
		}
	})
}

func TestSessionsOutliveATimeWithNoPrimary(t *testing.T) {
	onEachVersion(t, func(t *testing.T, cluster *testkit.Cluster) {
		execute(t, testkit.Connect(t, cluster.DSN(0)), "CREATE TABLE notes (tenant text)")
		statements := []string{"SELECT count(*) FROM notes", "INSERT INTO notes VALUES ('refused')", "EXECUTE note"}
		conns := make([]*pgx.Conn, proxies*len(statements))
		for i := range conns {
			conns[i] = testkit.Connect(t, cluster.DSN(i/len(statements)))
			execute(t, conns[i], fmt.Sprintf("SET app.tenant = '%d'", i), "PREPARE note AS INSERT INTO notes VALUES (current_setting('app.tenant'))")
		}
		down := []string{cluster.Standbys(t)[0].Name, cluster.PrimaryNode(t).Name}
		for _, name := range down {
			testkit.Must(t, errors.Join(cluster.Hold(name), cluster.Kill(name)))
		}

		var waits sync.WaitGroup
		for i, conn := range conns {
			waits.Go(func() {
				start, statement := time.Now(), statements[i%len(statements)]
				_, err := conn.Exec(testkit.Context(t), statement)
				refusal, _ := errors.AsType[*pgconn.PgError](err)
				if waited := time.Since(start); refusal == nil || refusal.Code != "57P03" || refusal.Severity != "ERROR" || waited > 10500*time.Millisecond {
					t.Errorf("%s: after %v: %v", statement, waited, err)
				}
			})
		}
		waits.Wait()

		for _, name := range down {
			testkit.Must(t, cluster.Release(name))
		}
		cluster.PrimaryNode(t)
		for i, conn := range conns {
			execute(t, conn, "EXECUTE note")
			own, all := number(t, conn, fmt.Sprintf("SELECT count(*) FROM notes WHERE tenant = '%d'", i)), number(t, conn, statements[0])
			if own != 1 || all != i+1 {
				t.Errorf("session %d finds %d notes of its own among %d", i, own, all)
			}
		}
	})
}
