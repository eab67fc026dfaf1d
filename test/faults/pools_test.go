package faults_test

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// startWorker makes a table, and a role whose backends are all the proxy's.
func startWorker(t *testing.T, o local.Options) (cluster *testkit.Cluster, dsn string) {
	o.Proxies = 1
	cluster = testkit.StartCluster(t, o)
	cluster.Healthy(t)
	execute(t, testkit.Connect(t, cluster.DSN(0)), "CREATE ROLE worker LOGIN PASSWORD 'x'", "CREATE TABLE t (n int)", "GRANT ALL ON t TO worker")
	u, err := url.Parse(cluster.DSN(0))
	testkit.Must(t, err)
	u.User = url.UserPassword("worker", "x")
	return cluster, u.String()
}

func pids(t *testing.T, node local.NodeInfo, query string) []int {
	t.Helper()
	conn := testkit.Connect(t, node.DSN)
	defer conn.Close(testkit.Context(t))
	rows, _ := conn.Query(testkit.Context(t), query) // the rows carry the error
	list, err := pgx.CollectRows(rows, pgx.RowTo[int])
	testkit.Must(t, err)
	return list
}

// warmStandbys reads until the proxy has a backend on every standby, and returns their PIDs.
func warmStandbys(t *testing.T, cluster *testkit.Cluster, conn *pgx.Conn) (all []int) {
	for _, standby := range cluster.Standbys(t) {
		testkit.Eventually(t, standby.Name+" has a backend", func() error {
			number(t, conn, "SELECT count(*) FROM t")
			found := pids(t, standby, "SELECT pid FROM pg_stat_activity WHERE usename = 'worker'")
			if all = append(all, found...); len(found) == 0 {
				return errors.New("it has none")
			}
			return nil
		})
	}
	return all
}

func TestAStandbysBackendWritesOnceItIsPromoted(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, dsn := startWorker(t, local.Options{PGBin: testkit.PGBin(t, version)})
		conn := testkit.Connect(t, dsn)
		execute(t, conn, "SET holdfast.pids = backend")
		// On a starved machine a standby can drop out for a moment, and its backends with it.
		const tries = 3
		for range tries {
			before := warmStandbys(t, cluster, conn)
			cluster.KillPrimary(t)
			cluster.PrimaryNode(t)
			var pid int
			var modes string
			testkit.Must(t, conn.QueryRow(testkit.Context(t), `INSERT INTO t VALUES (1) RETURNING pg_backend_pid(), concat_ws(' ',
				current_setting('transaction_read_only'), current_setting('in_hot_standby'), current_setting('synchronous_commit'))`).Scan(&pid, &modes))
			if told := conn.PgConn().ParameterStatus("in_hot_standby"); modes != "off off on" || told != "off" {
				t.Fatalf("read only, in hot standby and synchronous are %q, and the client was told %q of the second", modes, told)
			}
			if slices.Contains(before, pid) {
				return
			}
			cluster.Healthy(t)
		}
		t.Errorf("the first write ran on a new backend after each of %d failovers", tries)
	})
}

// leaseEnd asks the primary's agent until when a proxy may count on it. How much is left depends on its last heartbeat.
func leaseEnd(t *testing.T, cluster *testkit.Cluster) time.Time {
	status, err := cluster.Control().Status(testkit.Context(t))
	testkit.Must(t, err)
	view := control.View{Epoch: status.Epoch, Primary: status.Primary}
	for _, n := range status.Nodes {
		view.Nodes = append(view.Nodes, control.Node{Name: n.Name, AgentAddr: n.AgentAddr})
	}
	conn, err := cluster.Control().DialFrontier(testkit.Context(t), view, new(net.Dialer).DialContext)
	testkit.Must(t, err)
	defer conn.Close()
	asked, reply := time.Now(), make([]byte, 4096)
	_, err = conn.Write(control.AppendFrontierRequest(nil, control.FrontierRequest{}))
	testkit.Must(t, err)
	n, err := conn.Read(reply)
	testkit.Must(t, err)
	var frontier control.Frontier
	_, err = control.ParseFrontier(reply[:n], &frontier)
	testkit.Must(t, err)
	return asked.Add(frontier.Lease)
}

// The old primary's lease, made long here, keeps the winner's epoch from opening.
func TestProxiesLogInToTheWinnerButSendNothingUntilItsEpochOpens(t *testing.T) {
	const lease, writers = 5 * time.Second, 20
	t.Parallel()
	bin := testkit.PGBin(t, 18)
	cluster, dsn := startWorker(t, local.Options{PGBin: bin, NoRestart: true, Configure: func(_ string, f *config.File) {
		f.Agent.FailureTimeout.Duration, f.Agent.Lease.Duration, f.Proxy.ReplicaReads = lease, lease, false
	}})
	var conns []*pgx.Conn
	for range writers {
		conns = append(conns, testkit.Connect(t, dsn))
	}
	primary, standbys := cluster.PrimaryNode(t), cluster.Standbys(t)
	leaseEnds := leaseEnd(t, cluster)
	if left := time.Until(leaseEnds); left < lease/2 {
		t.Fatalf("only %s of the lease are left", left)
	}
	testkit.Must(t, syscall.Kill(primary.AgentPID, syscall.SIGKILL))
	local.KillServer(primary.DataDir)
	var writing errgroup.Group
	for _, conn := range conns {
		writing.Go(func() error {
			_, err := conn.Exec(testkit.Context(t), "INSERT INTO t VALUES (1)")
			if early := time.Until(leaseEnds); err == nil && early > 0 {
				return fmt.Errorf("a write was answered %s before the old lease ended", early)
			}
			return err
		})
	}
	var winner local.NodeInfo
	testkit.Eventually(t, "the proxy has logged in to the winner", func() error {
		for _, winner = range standbys {
			// Detaching ends any query on a standby, these too.
			open, _ := testkit.Command(t, filepath.Join(bin, "psql"), winner.DSN, "-XAtc",
				fmt.Sprintf("SELECT count(*) >= %d FROM pg_stat_activity WHERE usename = 'worker' AND NOT pg_is_in_recovery()", writers/2)).Output()
			if string(open) == "t\n" {
				return nil
			}
		}
		return errors.New("it has too few backends there")
	})
	if rows := pids(t, winner, "SELECT n FROM t"); len(rows) > 0 {
		t.Errorf("%d writes had run by then", len(rows))
	}
	testkit.Must(t, writing.Wait())
	if rows := pids(t, winner, "SELECT n FROM t"); len(rows) != writers {
		t.Errorf("%d writes left %d rows", writers, len(rows))
	}
}

// One standby alone gets a commit, and misses the election. It stays up, shows
// that commit, and has the proxy's connections from before.
func TestAStandbyThatIsAheadOfTheForkIsNotReadThroughItsOldBackends(t *testing.T) {
	t.Parallel()
	cluster, dsn := startWorker(t, local.Options{PGBin: testkit.PGBin(t, 18), Replicas: 4, NoRestart: true})
	conn, primary, ahead := testkit.Connect(t, dsn), cluster.PrimaryNode(t), cluster.Standbys(t)[0]
	writer, witness := testkit.Connect(t, primary.DSN), testkit.Connect(t, ahead.DSN)
	warmStandbys(t, cluster, conn)
	readers := []*pgx.Conn{conn}
	for range 15 {
		readers = append(readers, testkit.Connect(t, dsn))
	}

	testkit.StopSenders(t, primary.DSN, "application_name NOT LIKE '"+ahead.Name+"@%'")
	lost := writer.PgConn().Exec(testkit.Context(t), "INSERT INTO t VALUES (1)")
	testkit.Eventually(t, "the standby shows the commit", func() error {
		return witness.QueryRow(testkit.Context(t), "SELECT n FROM t").Scan(new(int))
	})
	testkit.Must(t, syscall.Kill(ahead.AgentPID, syscall.SIGSTOP))
	thaw := sync.OnceFunc(func() { testkit.Must(t, syscall.Kill(ahead.AgentPID, syscall.SIGCONT)) })
	defer thaw()
	testkit.Must(t, syscall.Kill(primary.AgentPID, syscall.SIGKILL)) // or it may be back in time to hand the commit to the winner
	local.KillServer(primary.DataDir)
	if lost.Close() == nil {
		t.Fatal("the commit was acknowledged")
	}

	// A lone client keeps to one backend. Several at once take all that the proxy trusts.
	read := func() []string {
		nodes := make([]string, len(readers))
		var reading errgroup.Group
		for i, reader := range readers {
			reading.Go(func() error {
				var rows int
				err := reader.QueryRow(testkit.Context(t), "SELECT count(*), current_setting('holdfast.node') FROM t").Scan(&rows, &nodes[i])
				if rows != 0 {
					return fmt.Errorf("%s showed a commit that the failover had lost", nodes[i])
				}
				return err
			})
		}
		testkit.Must(t, reading.Wait())
		return nodes
	}
	cluster.PrimaryNode(t)
	for start := time.Now(); time.Since(start) < 1500*time.Millisecond; {
		read()
	}
	number(t, witness, "SELECT n FROM t") // it still has the row
	thaw()
	testkit.Eventually(t, "the rewound standby serves reads", func() error {
		for range 100 {
			if slices.Contains(read(), ahead.Name) {
				return nil
			}
		}
		return errors.New("others do")
	})
}

func TestOtherWorkGoesOnBesideARowThatEveryoneWaitsFor(t *testing.T) {
	const backends = 16
	t.Parallel()
	cluster, dsn := startWorker(t, local.Options{Backends: backends})
	other, holder := testkit.Connect(t, dsn), testkit.Connect(t, cluster.PrimaryNode(t).DSN)
	execute(t, other, "INSERT INTO t VALUES (0)")
	var crowd []*pgx.Conn
	for range 3 * backends {
		crowd = append(crowd, testkit.Connect(t, dsn))
	}
	execute(t, holder, "BEGIN", "UPDATE t SET n = 0")
	var waiting sync.WaitGroup
	for _, conn := range crowd {
		waiting.Go(func() { _, _ = conn.Exec(testkit.Context(t), "UPDATE t SET n = n + 1 WHERE n < 1000") }) // its wait may run out
	}
	defer waiting.Wait()
	defer execute(t, holder, "COMMIT")
	testkit.Eventually(t, "most backends wait for the row", func() error {
		if n := number(t, holder, "SELECT count(*) FROM pg_locks WHERE NOT granted"); n < backends*3/4 {
			return fmt.Errorf("%d do", n)
		}
		return nil
	})
	for i := range 50 {
		execute(t, other, "INSERT INTO t VALUES (1000)")
		if rows := number(t, other, "SELECT count(*) FROM t"); rows != i+2 {
			t.Fatalf("%d rows after %d inserts", rows, i+1)
		}
	}
}
