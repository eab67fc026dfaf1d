package control_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// Real proxies carry writers that queue for a few backends, and so turn the mode on by themselves.
func TestPlannedChangesFailNoAsynchronousCommit(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Backends: 8})
	c.Healthy(t)
	admin := testkit.Connect(t, c.DSN(0))
	_, err := admin.Exec(testkit.Context(t), "create table t as select 0 n")
	testkit.Must(t, err)

	var stop atomic.Bool
	var acknowledged atomic.Int64
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for i := range 64 {
		conn, ctx := testkit.Connect(t, c.DSN(i%2)), testkit.LongContext(t)
		writers.Go(func() {
			for ; !stop.Load(); acknowledged.Add(1) {
				if _, err := conn.Exec(ctx, "update t set n = n + $1", 1); err != nil {
					t.Errorf("a writer got %v", err)
					return
				}
			}
		})
	}
	awaitMode := func(what string, ok func(control.CommitStatus) bool) {
		testkit.Eventually(t, what, func() error {
			if status, err := c.Control().Status(testkit.Context(t)); err != nil || !ok(status.Commits) {
				return fmt.Errorf("the status is %+v, %w", status.Commits, err)
			}
			return nil
		})
	}
	isAsync := func(s control.CommitStatus) bool { return s.Mode == commitmode.Async }
	for range 2 {
		awaitMode("commits are asynchronous", isAsync)
		testkit.Must(t, c.Switchover(testkit.Context(t), ""))
		c.Healthy(t)
		awaitMode("the new primary's commits are", isAsync)
		testkit.Must(t, syscall.Kill(c.PrimaryNode(t).AgentPID, syscall.SIGUSR2))
		awaitMode("a new agent answers", func(s control.CommitStatus) bool { return s.Mode != "" && s.Switches == 0 })
	}
	stop.Store(true)
	writers.Wait()
	if n := count(t, admin, "select n from t"); int64(n) != acknowledged.Load() {
		t.Errorf("%d writes were acknowledged, and the table has %d", acknowledged.Load(), n)
	}
}

func TestTheBrakeEndsAsynchronousCommits(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	r := newModeRig(t, h.cfg)
	go r.reportTraffic()
	r.permit()
	h.change(func() { h.state.Braking = true })
	r.awaitSync()
	h.change(func() { h.state.Braking = false })
	r.permit()
}
