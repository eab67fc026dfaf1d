package agent

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/cluster"
)

// startOp cancels the op in flight and runs this one after it.
func (a *Agent) startOp(ctx context.Context, op cluster.Op) {
	if a.cancelOp != nil {
		a.cancelOp()
	}
	previous, done := a.opDone, make(chan struct{})
	ctx, a.cancelOp = context.WithCancel(ctx)
	a.opDone = done
	go func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		if ctx.Err() != nil {
			return
		}
		began := time.Now()
		result := a.runOp(ctx, op)
		a.log.Debug("engine: "+string(op.Kind), "took", time.Since(began), "error", result.Err)
		if ctx.Err() == nil {
			a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Finished(now, op.ID, result) })
		}
	}()
}

func (a *Agent) runOp(ctx context.Context, op cluster.Op) (r cluster.Result) {
	op.Upstream.SQLAddr = a.cfg.route(op.Upstream.SQLAddr)
	switch op.Kind {
	case cluster.OpInspect:
		r.Found, r.Err = a.engine.Inspect(ctx)
	case cluster.OpInit:
		r.Err = a.engine.Init(ctx)
	case cluster.OpStart:
		r.Err = a.engine.Start(ctx)
	case cluster.OpStop:
		if r.Err = a.engine.Stop(ctx); r.Err == nil {
			r.Found, r.Err = a.engine.Inspect(ctx)
		}
	case cluster.OpSettle:
		r.Settled, r.Err = a.engine.Settle(ctx)
	case cluster.OpPromote:
		r.History, r.Err = a.engine.Promote(ctx, op.Epoch, op.Quorum)
	case cluster.OpSetQuorum:
		r.Err = a.engine.SetQuorum(ctx, op.Quorum)
	case cluster.OpBrake:
		if braker, ok := a.engine.(engine.Braker); ok {
			braker.Brake(op.Quorum, op.Delay)
		}
	case cluster.OpBarrier:
		r.Err = a.engine.Barrier(ctx)
	case cluster.OpFollow:
		r.Err = a.engine.Follow(ctx, op.Upstream)
	case cluster.OpRebuild:
		r.Err = a.engine.Rebuild(ctx, op.Upstream)
	}
	r.Instance = a.engine.Instance()
	return r
}

// pollStatus tells the rules how far the server has come, and that it answers.
func (a *Agent) pollStatus(ctx context.Context) {
	for {
		select {
		case <-time.After(a.rules.HeartbeatInterval()):
		case <-a.observe:
		case <-ctx.Done():
			return
		}
		if !a.published.snapshot().Runs {
			continue
		}
		asked := time.Now()
		attempt, cancel := context.WithTimeout(ctx, 2*a.cfg.FailureTimeout)
		status, err := a.engine.Status(attempt)
		cancel()
		answer := &status
		if err != nil {
			a.log.Debug("engine: status", "error", err)
			if _, refused := errors.AsType[*pgconn.PgError](err); !refused {
				continue
			}
			answer = nil
		}
		a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Observe(now, asked, answer) })
	}
}

// testDisk tells the rules once a new file has reached the disk of the server's log.
func (a *Agent) testDisk() {
	defer a.testing.Store(false)
	began := time.Now()
	file, err := os.CreateTemp(a.engine.LogDir(), "holdfast-test-")
	if err == nil {
		removed := os.Remove(file.Name())
		_, written := file.WriteString("test")
		err = errors.Join(removed, written, file.Sync(), file.Close())
	}
	if err != nil {
		a.log.Debug("the test of the disk failed", "error", err)
		return
	}
	a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.DiskWorks(now, began) })
}
