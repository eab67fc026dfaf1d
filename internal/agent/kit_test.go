package agent_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// slots keeps the number of clusters in proportion to the machine.
var slots = make(chan struct{}, max(1, min(6, runtime.NumCPU()/2)))

// rig is a cluster of real processes, with a table of acknowledged writes.
type rig struct {
	*testkit.Cluster
	t    *testing.T
	next atomic.Int64

	mu           sync.Mutex
	acknowledged []int64
}

func newRig(t *testing.T, version int, o local.Options) *rig {
	t.Helper()
	t.Parallel()
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	return startRig(t, version, o)
}

func startRig(t *testing.T, version int, o local.Options) *rig {
	t.Helper()
	o.PGBin, o.Proxies = testkit.PGBin(t, version), 1
	r := &rig{Cluster: testkit.StartCluster(t, o), t: t}
	r.exec("create table if not exists t (id bigint primary key)")
	return r
}

func (r *rig) ctx() context.Context { return testkit.Context(r.t) }

func (r *rig) exec(sql string) {
	r.t.Helper()
	conn := testkit.Connect(r.t, r.DSN(0))
	defer conn.Close(r.ctx())
	_, err := conn.Exec(r.ctx(), sql)
	testkit.Must(r.t, err)
}

func (r *rig) insert(ctx context.Context, conn *pgx.Conn) error {
	id := r.next.Add(1)
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "insert into t values ($1)", id)
		return err
	})
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.acknowledged = append(r.acknowledged, id)
	}
	return err
}

// write commits a few rows through the proxy.
func (r *rig) write() {
	r.t.Helper()
	conn := testkit.Connect(r.t, r.DSN(0))
	defer conn.Close(r.ctx())
	for range 5 {
		testkit.Must(r.t, r.insert(r.ctx(), conn))
	}
}

// underLoad runs work while clients write, none of whom may see an error.
func (r *rig) underLoad(work func()) {
	r.t.Helper()
	var stop atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop.Store(true)
	for range 4 {
		conn, ctx := testkit.Connect(r.t, r.DSN(0)), r.ctx()
		clients.Go(func() {
			for ; !stop.Load(); time.Sleep(2 * time.Millisecond) {
				if err := r.insert(ctx, conn); err != nil {
					r.t.Errorf("a client got an error: %v", err)
					return
				}
			}
		})
	}
	r.write()
	work()
	r.write()
}

// audit waits for the cluster to heal, and looks for every acknowledged row on every node.
func (r *rig) audit() {
	r.t.Helper()
	r.Healthy(r.t)
	testkit.Eventually(r.t, "no node has a complaint", func() error {
		status, err := r.Control().Status(r.ctx())
		for _, n := range status.Nodes {
			if n.Detail != "" {
				return fmt.Errorf("%s: %s", n.Name, n.Detail)
			}
		}
		return err
	})
	r.write()
	for _, node := range r.Info().Nodes {
		testkit.Eventually(r.t, node.Name+" has every acknowledged row", func() error {
			conn, err := pgx.Connect(r.ctx(), node.DSN)
			if err != nil {
				return err
			}
			defer conn.Close(r.ctx())
			var found int
			if err := conn.QueryRow(r.ctx(), "select count(*) from t where id = any($1)", r.acknowledged).Scan(&found); err != nil {
				return err
			}
			if found != len(r.acknowledged) {
				return fmt.Errorf("it has %d of %d", found, len(r.acknowledged))
			}
			return nil
		})
	}
}

func (r *rig) epoch() uint64 {
	r.t.Helper()
	_, epoch, err := r.Primary(r.ctx())
	testkit.Must(r.t, err)
	return epoch
}

func (r *rig) awaitEpochAfter(old uint64) {
	r.t.Helper()
	testkit.Eventually(r.t, "a later epoch has opened", func() error {
		if r.epoch() <= old {
			return errors.New("none has")
		}
		return nil
	})
}

func (r *rig) wantEpoch(want uint64) {
	r.t.Helper()
	if got := r.epoch(); got != want {
		r.t.Fatalf("the epoch went from %d to %d", want, got)
	}
}

func (r *rig) node(name string) local.NodeInfo {
	nodes := r.Info().Nodes
	return nodes[slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n.Name == name })]
}

func (r *rig) dir(name string) string { return filepath.Join(r.Options.Dir, name) }

// powerOff kills the nodes, and keeps them down until powerOn.
func (r *rig) powerOff(names ...string) {
	r.t.Helper()
	for _, name := range names { // so that none outlives the others long enough to react
		testkit.Must(r.t, r.Hold(name))
		r.signalHost(name, syscall.SIGSTOP)
	}
	for _, name := range names {
		testkit.Must(r.t, r.Kill(name))
	}
}

func (r *rig) powerOn(names ...string) {
	r.t.Helper()
	for _, name := range names {
		testkit.Must(r.t, r.Release(name))
	}
}

func (r *rig) signalHost(name string, signal syscall.Signal) {
	node := r.node(name)
	for _, pid := range append(local.ServerPIDs(node.DataDir), node.AgentPID) {
		if pid != 0 {
			_ = syscall.Kill(pid, signal) // a backend may have just ended
		}
	}
}

func (r *rig) names() (names []string) {
	for _, n := range r.Info().Nodes {
		names = append(names, n.Name)
	}
	return names
}

// awaitLog waits until the member has logged the text that many times.
func (r *rig) awaitLog(name, text string, times int) {
	r.t.Helper()
	testkit.Eventually(r.t, name+" logs "+text, func() error {
		log, err := os.ReadFile(r.LogPath(name))
		if err == nil && strings.Count(string(log), text) < times {
			err = errors.New("not yet")
		}
		return err
	})
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := testkit.Command(t, program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
	return string(output)
}

// patient is for tests that forbid a failover, on a machine that other tests overload.
func patient(_ string, f *config.File) { f.Agent.FailureTimeout.Duration = 5 * time.Second }
