package postgres_test

import (
	"errors"
	"strconv"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/cluster"
	"holdfast/internal/testkit"
)

// A stopped sender stands for one that has not heard of its connection's reset.
func TestAStandbyThatReconnectsCountsOnce(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, up := newTrio(t, version)
		signal := func(n *node, view string, s syscall.Signal) (pid int) {
			pid, err := strconv.Atoi(n.text("select pid from " + view))
			testkit.Must(t, errors.Join(err, syscall.Kill(pid, s)))
			return pid
		}
		streams := func() bool { // as the agent asks all the time
			status, err := b.Status(b.ctx)
			testkit.Must(t, err)
			return status.Streaming
		}
		awaitStreaming := func() {
			testkit.Eventually(t, "b streams", func() error {
				if !streams() {
					return errors.New("it does not")
				}
				return nil
			})
		}
		c.settle()
		testkit.Must(t, a.SetQuorum(a.ctx, cluster.Quorum{Standbys: []string{"b", "c"}, Need: 2}))
		awaitStreaming()
		done := a.begin("insert into t values (1)")
		b.await("exists (select from t)")
		committed := a.text("select pg_current_wal_flush_lsn()")

		for _, fault := range []struct {
			what   string
			strike func()
		}{
			{"its receiver had ended", func() { signal(b, "pg_stat_wal_receiver", syscall.SIGTERM) }},
			{"its server had restarted", func() {
				testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Start(b.ctx)))
				b.follow(up)
			}},
			{"its receiver had ended under a new agent", func() {
				next, err := postgres.New(*b.opts)
				testkit.Must(t, err)
				b.Close()
				b.Server = next
				_, err = b.Inspect(b.ctx)
				testkit.Must(t, err)
				signal(b, "pg_stat_wal_receiver", syscall.SIGTERM)
			}},
		} {
			a.await("select flush_lsn >= '" + committed + "' from pg_stat_replication")
			sender := signal(a, "pg_stat_replication", syscall.SIGSTOP)
			fault.strike()
			for end := time.Now().Add(500 * time.Millisecond); time.Now().Before(end); streams() {
				select {
				case err := <-done:
					t.Fatalf("one standby made a quorum of two after %s (error: %v)", fault.what, err)
				case <-time.After(20 * time.Millisecond):
				}
			}
			a.want("select count(*) from pg_stat_replication", "1")
			testkit.Must(t, syscall.Kill(sender, syscall.SIGCONT))
			awaitStreaming()
		}
		c.follow(up)
		testkit.Must(t, testkit.Receive(t, done))
	})
}
