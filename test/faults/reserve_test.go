package faults_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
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

func TestTheSuccessorPlansTheWritesAndRunsNothing(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, dsn := startWorker(t, local.Options{PGBin: testkit.PGBin(t, version), Configure: func(_ string, f *config.File) {
			f.Agent.Settings = map[string]any{"shared_preload_libraries": "pg_stat_statements", "pg_stat_statements.track_planning": "on"}
		}})
		execute(t, testkit.Connect(t, cluster.DSN(0)), "CREATE EXTENSION pg_stat_statements", "CREATE SCHEMA east AUTHORIZATION worker",
			"CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END'")
		execute(t, testkit.Connect(t, dsn), "CREATE TABLE east.bound (n int)", "CREATE TABLE east.simple (n int)", "CREATE TABLE east.folded (n int)")
		writing, stop := context.WithCancel(t.Context())
		defer stop()
		var writers errgroup.Group
		for range 3 {
			conn, ctx := testkit.Connect(t, dsn), testkit.LongContext(t)
			execute(t, conn, "SET search_path = east")
			writers.Go(func() (err error) {
				for writing.Err() == nil && err == nil {
					_, folded := conn.Exec(ctx, "INSERT INTO folded VALUES (public.twice($1))", 1)
					_, bound := conn.Exec(ctx, "INSERT INTO bound SELECT $1 FROM pg_sleep(0.01)", 1)
					_, simple := conn.Exec(ctx, "INSERT INTO simple VALUES (1)")
					err = errors.Join(folded, bound, simple)
				}
				return err
			})
		}
		var successor local.NodeInfo
		count := func(column, table string) int {
			return pids(t, successor, "SELECT coalesce(sum("+column+"), 0)::int FROM pg_stat_statements WHERE query LIKE 'INSERT INTO "+table+"%'")[0]
		}
		testkit.Eventually(t, "three backends of the successor have planned the inserts", func() error {
			status, err := cluster.Control().Status(testkit.Context(t))
			nodes := cluster.Info().Nodes
			i := slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n.Name == status.Successor })
			if i < 0 {
				return fmt.Errorf("there is none: %w", err)
			}
			if successor = nodes[i]; min(count("plans", "bound"), count("plans", "simple")) < 3 {
				return errors.New("fewer have")
			}
			return nil
		})
		long := "/*" + strings.Repeat("x", 140_000) + "*/ INSERT INTO t VALUES (1)" // its analysis has no shape
		execute(t, testkit.Connect(t, dsn), long)
		stop()
		testkit.Must(t, writers.Wait())
		if folded, calls := count("plans", "folded"), count("calls", ""); folded+calls > 0 {
			t.Errorf("it has made %d plans that run a user's code, and has run %d inserts", folded, calls)
		}
		testkit.Must(t, cluster.Switchover(testkit.Context(t), successor.Name))
		execute(t, testkit.Connect(t, dsn), "INSERT INTO t VALUES (1)") // by the default search path
	})
}
