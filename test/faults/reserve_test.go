package faults_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/local"
	"holdfast/internal/testkit"
)

// Nothing is read, so the proxy has no other reason to log in to a standby.
func TestTheSuccessorHasBackendsForTheWriters(t *testing.T) {
	const writers, workers = 4, "SELECT pid FROM pg_stat_activity WHERE usename = 'worker'"
	t.Parallel()
	cluster, dsn := startWorker(t, local.Options{})
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	var group errgroup.Group
	for range writers {
		conn, ctx := testkit.Connect(t, dsn), testkit.LongContext(t)
		group.Go(func() (err error) {
			for writing.Err() == nil && err == nil {
				_, err = conn.Exec(ctx, "BEGIN; INSERT INTO t VALUES (1); SELECT pg_sleep(0.01); COMMIT")
			}
			return err
		})
	}
	var successor local.NodeInfo
	var ready []int
	testkit.Eventually(t, "the successor has a backend for each writer", func() error {
		status, err := cluster.Control().Status(testkit.Context(t))
		nodes := cluster.Info().Nodes
		i := slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n.Name == status.Successor })
		if i < 0 {
			return fmt.Errorf("there is none: %w", err)
		}
		if successor, ready = nodes[i], pids(t, nodes[i], workers); len(ready) < writers {
			return fmt.Errorf("it has %d", len(ready))
		}
		return nil
	})
	stop()
	testkit.Must(t, group.Wait())

	testkit.Must(t, cluster.Switchover(testkit.Context(t), successor.Name))
	execute(t, testkit.Connect(t, dsn), "INSERT INTO t VALUES (2)")
	if now := pids(t, successor, workers); !slices.ContainsFunc(ready, func(pid int) bool { return slices.Contains(now, pid) }) {
		t.Errorf("it had %v, and as the primary has %v", ready, now)
	}
}
