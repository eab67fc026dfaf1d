package faults_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The primary's agent is heard late, and the log reaches each standby later still.
// So some standby always lacks an acknowledged commit.
func TestReadsAreFreshWhileSomeStandbyLacksACommit(t *testing.T) {
	t.Parallel()
	cluster, network := pgtest.StartOnNetwork(t, local.Options{PGBin: testkit.PGBin(t, 18), Backends: 60})
	cluster.Healthy(t)
	l := startCounting(t, cluster)
	// arrange makes the standbys ever slower in turn, and returns the quickest.
	arrange := func() local.NodeInfo {
		standbys := cluster.Standbys(t)
		rand.Shuffle(len(standbys), func(i, j int) { standbys[i], standbys[j] = standbys[j], standbys[i] })
		network.Delay(cluster.PrimaryNode(t).Name, 20*time.Millisecond, 0)
		for i, standby := range standbys {
			network.Delay(standby.Name, 0, time.Duration(50+45*i)*time.Millisecond)
		}
		return standbys[0]
	}
	// strike plays a fault between two spells in which standbys are seen to serve reads.
	strike := func(what string, fault func(quickest local.NodeInfo)) {
		quickest := arrange()
		l.awaitStandbys(t, "before "+what)
		fault(quickest)
		l.check(t, "while "+what)
	}

	strike("the standby that acknowledges is heard later than the primary", func(quickest local.NodeInfo) {
		network.Delay(quickest.Name, 45*time.Millisecond, 50*time.Millisecond)
		time.Sleep(700 * time.Millisecond)
	})
	strike("it acknowledges without replaying", func(quickest local.NodeInfo) {
		conn := testkit.Connect(t, quickest.DSN)
		execute(t, conn, "SELECT pg_wal_replay_pause()", "SELECT pg_sleep(0.7)", "SELECT pg_wal_replay_resume()")
	})
	strike("its receiver is replaced", func(quickest local.NodeInfo) {
		testkit.Must(t, syscall.Kill(pids(t, quickest, "SELECT pid FROM pg_stat_wal_receiver")[0], syscall.SIGTERM))
	})
	strike("its agent is frozen until the primary no longer lists it", func(quickest local.NodeInfo) {
		testkit.Must(t, syscall.Kill(quickest.AgentPID, syscall.SIGSTOP))
		time.Sleep(1700 * time.Millisecond)
		testkit.Must(t, syscall.Kill(quickest.AgentPID, syscall.SIGCONT))
	})
	strike("its host restarts", func(quickest local.NodeInfo) { testkit.Must(t, cluster.Kill(quickest.Name)) })
	strike("commits turn asynchronous", func(local.NodeInfo) {
		l.flood.Store(true)
		defer l.flood.Store(false)
		isAsync := func() bool {
			status, err := cluster.Control().Status(testkit.Context(t))
			return err == nil && status.Commits.Mode == commitmode.Async
		}
		testkit.Eventually(t, "standbys to serve reads in that mode", func() error {
			if isAsync() {
				if l.awaitStandbys(t, "in that mode"); isAsync() {
					return nil
				}
			}
			return errors.New("it is not on")
		})
	})
	strike("the primary crashes", func(local.NodeInfo) {
		cluster.KillPrimary(t)
		cluster.Healthy(t)
	})
	// These come last, since the network cannot slow a new node as the primary.
	strike("a node joins, and the quorum grows", func(local.NodeInfo) {
		_, err := cluster.AddNode(testkit.Context(t))
		testkit.Must(t, err)
	})
	strike("a node leaves, and the quorum shrinks", func(quickest local.NodeInfo) {
		testkit.Must(t, cluster.RemoveNode(testkit.Context(t), quickest.Name))
	})
	arrange()
	l.awaitStandbys(t, "at the end")
}

// counting raises counters through one proxy, and reads them through both.
type counting struct {
	cluster *testkit.Cluster
	ctx     context.Context // ends with the first violation
	flood   atomic.Bool     // all writers write, and wait for each other's rows

	mu         sync.Mutex
	known      [counters + 1]int // the highest values that a client has been told
	primary    string
	onStandbys int // reads that another node has served
}

// The last row is raised on the primary itself, by commits that wait for no standby.
const counters, unawaited = 4, 4

func startCounting(t *testing.T, cluster *testkit.Cluster) *counting {
	execute(t, testkit.Connect(t, cluster.DSN(0)), fmt.Sprintf("CREATE TABLE c AS SELECT id, 0 AS n FROM generate_series(0, %d) id", unawaited))
	running, stop := context.WithCancel(testkit.LongContext(t))
	group, ctx := errgroup.WithContext(running)
	l := &counting{cluster: cluster, ctx: ctx}
	repeat := func(step func() error) {
		group.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(rand.N(8 * time.Millisecond)) {
				err = step()
			}
			return err
		})
	}
	statements := testkit.LongContext(t) // ending one early would send a cancel
	for i := range 6 * counters {
		conn := testkit.Connect(t, cluster.DSN(0))
		repeat(func() error {
			if i >= counters && !l.flood.Load() {
				return nil
			}
			err := l.raise(statements, conn, i%counters)
			if e, ok := errors.AsType[*pgconn.PgError](err); ok && slices.Contains([]string{"40001", "08007"}, e.Code) {
				return nil
			}
			return err
		})
	}
	for i := range 8 {
		conn := testkit.Connect(t, cluster.DSN(i%2))
		repeat(func() error { return l.read(statements, conn) })
	}
	for _, node := range cluster.Info().Nodes {
		repeat(func() error {
			// This fails on a standby, and while the node is down.
			conn, err := pgx.Connect(statements, node.DSN)
			if err == nil {
				defer conn.Close(statements)
				_, err = conn.Exec(statements, "SET synchronous_commit = local")
			}
			for ; err == nil && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				err = l.raise(statements, conn, unawaited)
			}
			time.Sleep(200 * time.Millisecond)
			return nil
		})
	}
	t.Cleanup(func() {
		if stop(); !t.Failed() {
			testkit.Must(t, group.Wait())
		}
	})
	return l
}

func (l *counting) raise(ctx context.Context, conn *pgx.Conn, id int) error {
	var n int
	if err := conn.QueryRow(ctx, "UPDATE c SET n = n + 1 WHERE id = $1 RETURNING n", id).Scan(&n); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known[id] < n || id == unawaited { // a failover takes that one back
		l.known[id] = n
	}
	return nil
}

// read requires every value that any client had been told when it began, by a write or by a read.
func (l *counting) read(ctx context.Context, conn *pgx.Conn) error {
	l.mu.Lock()
	before := l.known
	l.mu.Unlock()
	var got []int
	var node string
	if err := conn.QueryRow(ctx, "SELECT array_agg(n ORDER BY id), current_setting('holdfast.node') FROM c").Scan(&got, &node); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, n := range got[:counters] {
		if n < before[id] {
			return fmt.Errorf("%s showed %d, after a client had been told %d", node, n, before[id])
		}
		l.known[id] = max(l.known[id], n)
	}
	if node != l.primary {
		l.onStandbys++
	}
	return nil
}

func (l *counting) check(t *testing.T, when string) {
	t.Helper()
	if l.ctx.Err() != nil {
		t.Fatalf("%s: %v", when, context.Cause(l.ctx))
	}
}

// awaitStandbys waits until they have served some more reads.
func (l *counting) awaitStandbys(t *testing.T, when string) {
	t.Helper()
	primary := l.cluster.PrimaryNode(t).Name
	l.mu.Lock()
	l.primary, l.onStandbys = primary, 0
	l.mu.Unlock()
	testkit.Eventually(t, "standbys to serve reads "+when, func() error {
		l.check(t, when)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.onStandbys < 60 {
			return fmt.Errorf("they have served %d", l.onStandbys)
		}
		return nil
	})
}
