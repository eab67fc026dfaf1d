package agent

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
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
	op.Upstream.SQLAddr, op.Upstream.SuccessorAddr = a.cfg.route(op.Upstream.SQLAddr), a.cfg.route(op.Upstream.SuccessorAddr)
	heir, isHeir := a.engine.(engine.Heir)
	comparer, compares := a.engine.(engine.Comparer)
	switch op.Kind {
	case cluster.OpInspect:
		r.Found, r.Err = a.engine.Inspect(ctx)
	case cluster.OpInit:
		r.Err = a.engine.Init(ctx)
	case cluster.OpSurvey:
		if surveyor, ok := a.engine.(engine.Surveyor); ok {
			r.Diverged = surveyor.Diverged(ctx, op.System, op.Upstream.History)
		}
		if compares && !r.Diverged {
			r.Difference, _ = comparer.Compare(ctx, op.Upstream) // it is compared again once it has settled
		}
	case cluster.OpCompare:
		r.Difference, r.Err = comparer.Compare(ctx, op.Upstream)
	case cluster.OpStart:
		r.Err = a.engine.Start(ctx)
	case cluster.OpStop:
		if r.Err = a.engine.Stop(ctx); r.Err == nil {
			r.Found, r.Err = a.engine.Inspect(ctx)
		}
	case cluster.OpSettle:
		a.control.HoldPlaces()
		if patient, ok := a.engine.(engine.Patient); ok && op.Patient {
			r.Settled, r.Err = patient.AwaitReplay(ctx)
		} else {
			r.Settled, r.Err = a.engine.Settle(ctx)
		}
		if isHeir {
			r.Settled.Overrides = heir.Overrides()
		}
		r.Settled.Unchecked = compares && comparer.Unchecked()
		r.Settled.LogWhole = r.Settled.Unchecked && comparer.LogIsWhole()
	case cluster.OpFetch:
		a.fetch(ctx, op)
	case cluster.OpPromote:
		if r.Err = a.fetchShelves(ctx, op.Epoch); r.Err != nil {
			break
		}
		if isHeir {
			heir.Inherit(op.Overrides)
		}
		a.control.HoldWorkers()
		a.control.AwaitPlaces(ctx)
		r.History, r.Err = a.engine.Promote(ctx, op.Epoch, op.Quorum)
	case cluster.OpSetQuorum:
		r.Err = a.engine.SetQuorum(ctx, op.Quorum)
	case cluster.OpBrake:
		if braker, ok := a.engine.(engine.Braker); ok {
			braker.Brake(op.Quorum, op.Delay)
		}
	case cluster.OpBarrier:
		r.Err = a.engine.Barrier(ctx)
	case cluster.OpExpect:
		if expecter, ok := a.engine.(engine.Expecter); ok {
			expecter.Expect(op.Epoch, op.Until)
		}
	case cluster.OpFollow:
		r.Err = a.engine.Follow(ctx, op.Upstream)
		a.control.ReleasePlaces()
	case cluster.OpRebuild:
		op.Upstream.Distant = a.serversBeyond(op.Upstream.Name)
		r.Err = a.engine.Rebuild(ctx, op.Upstream)
	}
	r.Instance = a.engine.Instance()
	return r
}

// fetch cannot fail, since the election goes on without it.
func (a *Agent) fetch(ctx context.Context, op cluster.Op) {
	if fetcher, ok := a.engine.(engine.Fetcher); ok {
		ctx, cancel := context.WithTimeout(ctx, op.Delay)
		defer cancel()
		if err := fetcher.Fetch(ctx, op.Upstream.SQLAddr, op.Until); err != nil {
			a.log.Warn("cannot fetch log from another standby", "from", op.Upstream.Name, "error", err)
		}
	}
}

// pollStatus tells the rules how far the server has come, and that it answers.
func (a *Agent) pollStatus(ctx context.Context) {
	var steal stealMeter
	for {
		select {
		case <-a.observe:
		case <-ctx.Done():
			return
		}
		if !a.published.snapshot().Runs {
			continue
		}
		asked := time.Now()
		attempt, cancel := context.WithTimeout(ctx, 2*a.rules.Patience())
		status, err := a.engine.Status(attempt)
		cancel()
		status.Stolen = steal.percent()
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
	if err := engine.TestDisk(a.engine.LogDir()); err != nil {
		a.log.Debug("the test of the disk failed", "error", err)
		return
	}
	a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.DiskWorks(now, began) })
}
