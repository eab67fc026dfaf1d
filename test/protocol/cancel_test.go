package protocol

import (
	"context"
	"errors"
	"testing"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// keepWriting moves the primary's log on until the test ends, so that some reads reach a replica too early.
func keepWriting(t *testing.T, dsn string) {
	pgtest.Exec(t, dsn, "create table noise (n int)")
	writer := testkit.Connect(t, dsn)
	statements := testkit.LongContext(t)
	ctx, stop := context.WithCancel(statements)
	var writing errgroup.Group
	writing.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			_, err = writer.Exec(statements, "insert into noise values (1)")
		}
		return err
	})
	t.Cleanup(func() { stop(); testkit.Must(t, writing.Wait()) })
}

// countSleepers returns a function that says how many backends of all nodes are in pg_sleep.
func countSleepers(t *testing.T, cluster *testkit.Cluster) func() int {
	var nodes []*pgtest.Client
	for _, node := range cluster.Info().Nodes {
		nodes = append(nodes, pgtest.Connect(t, node.DSN))
	}
	return func() (n int) {
		for _, node := range nodes {
			n += len(node.Exec(t, "select from pg_stat_activity where wait_event = 'PgSleep'"))
		}
		return n
	}
}

// wantCancelled cancels the client's request, which must then end as a cancelled one does.
func wantCancelled(t *testing.T, dsn string, client *pgtest.Client) {
	t.Helper()
	testkit.Must(t, pgtest.Cancel(dsn, client.CancelRequest()))
	if replies, err := client.Do("until ReadyForQuery"); err != nil || replies.Failure() != "ERROR 57014" {
		t.Fatalf("%v\n%s", err, replies)
	}
}

// That a read was too early may show only when it ends, and a cancel ends it too.
func TestACancelledReadIsNotRunAgain(t *testing.T) {
	t.Parallel()
	cluster, _, dsn := startSmall(t, 18, 30)
	keepWriting(t, dsn)
	client, sleepers := pgtest.Connect(t, dsn), countSleepers(t, cluster)
	for round := range 60 {
		// A new shape each time, since one that is known to be slow waits for proof. Every other has rows to hold.
		read := inSlot("select pg_sleep(600) as s@", round)
		if round%2 == 1 {
			read = "select 1; " + read
		}
		_, err := client.Do("Query " + read + " | until nothing")
		testkit.Must(t, err)
		testkit.Eventually(t, "the read runs", func() error {
			if sleepers() == 0 {
				return errors.New("it is on no node")
			}
			return nil
		})
		wantCancelled(t, dsn, client)
	}
}
