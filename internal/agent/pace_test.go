package agent_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// value asks a node's server directly.
func (r *rig) value(node local.NodeInfo, sql string) (text string) {
	r.t.Helper()
	conn := testkit.Connect(r.t, node.DSN)
	defer conn.Close(r.ctx())
	testkit.Must(r.t, conn.QueryRow(r.ctx(), "select ("+sql+")::text").Scan(&text))
	return text
}

func (r *rig) awaitValue(node local.NodeInfo, sql, want string) {
	r.t.Helper()
	testkit.Eventually(r.t, sql+" to be "+want, func() error {
		if got := r.value(node, sql); got != want {
			return fmt.Errorf("it is %s", got)
		}
		return nil
	})
}

// replayer returns the process that replays a standby's log.
func (r *rig) replayer(node local.NodeInfo) int {
	r.t.Helper()
	pid, err := strconv.Atoi(r.value(node, "select pid from pg_stat_activity where backend_type = 'startup'"))
	testkit.Must(r.t, err)
	return pid
}

func TestWritersAreSlowedWhileTheyOutrunReplay(t *testing.T) {
	r := newRig(t, 18, local.Options{Configure: patient})
	const braking = "current_setting('commit_delay') <> '0'"
	primary, epoch := r.PrimaryNode(t), r.epoch()
	conn := testkit.Connect(t, r.DSN(0))

	ctx, stop := context.WithCancel(r.ctx())
	var busy sync.WaitGroup
	defer busy.Wait()
	defer stop()
	// One standby replays for a millisecond at a time.
	replayer := r.replayer(r.Standbys(t)[0])
	time.Sleep(time.Second) // the primary looks twice a second, and must have seen it keep up
	defer testkit.FreezeAtRest(t, replayer)()
	// Rows are slow to replay and messages quick to write, so the writer wins on any machine.
	r.exec("create table bulk (n int primary key); insert into bulk select generate_series(1, 150000)")
	busy.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_ = syscall.Kill(replayer, syscall.SIGSTOP) // if it has gone, the test fails below
			time.Sleep(200 * time.Millisecond)
			_ = syscall.Kill(replayer, syscall.SIGCONT)
		}
	})
	busy.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if _, err := conn.Exec(r.ctx(), "select pg_logical_emit_message(true, 'test', repeat('x', 500000))"); err != nil {
				t.Errorf("a writer got an error: %v", err)
				return
			}
		}
	})
	r.awaitValue(primary, braking, "true")
	r.write()
	stop()
	r.awaitValue(primary, braking, "false")
	r.wantEpoch(epoch)
	r.audit()
}
