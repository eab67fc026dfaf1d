package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// evidence settles the commits in doubt of one term.
type evidence struct {
	*scans
	term     *term
	barriers wait.Batcher[struct{}, control.LSN]
	first    atomic.Uint64 // this term's first barrier; earlier epochs end before it
	proven   atomic.Uint64 // its latest
	took     atomic.Int64  // the time that a barrier takes, smoothed
	nudging  atomic.Bool
}

func newEvidence(t *term) *evidence {
	e := &evidence{scans: t.newScans(t.ctx), term: t}
	e.barriers.Run = e.commitBarrier
	return e
}

// commitBarrier has no timeout: each one given up would leave a backend waiting for the quorum.
func (e *evidence) commitBarrier([]struct{}) (control.LSN, error) {
	t, began := e.term, time.Now()
	position, err := t.db.Barrier(t.ctx)
	if err != nil {
		return 0, fmt.Errorf("barrier: %w", err)
	}
	if t.lease() == 0 {
		return 0, control.ErrNotServing // the position may be of another history
	}
	e.first.CompareAndSwap(0, uint64(position))
	e.proven.Store(uint64(position))
	took, usual := int64(time.Since(began)), e.took.Load()
	e.took.Store((min(cmp.Or(usual, took), 2*took) + took) / 2) // one stall says little
	return position, nil
}

// Fence implements Evidence.
func (e *evidence) Fence(ctx context.Context, b control.Backend) error {
	return e.term.db.Fence(ctx, b)
}

// FirstBarrier implements Evidence.
func (e *evidence) FirstBarrier() control.LSN {
	e.first.CompareAndSwap(0, e.term.opener.Load())
	return control.LSN(e.first.Load())
}

// Barrier implements Evidence.
func (e *evidence) Barrier(ctx context.Context) (control.LSN, error) {
	position, _, err := e.barriers.Ask(ctx, struct{}{})
	return position, err
}

// barrierSoon commits a barrier for its side effects, unless it is still doing so.
func (e *evidence) barrierSoon() {
	if e.nudging.CompareAndSwap(false, true) {
		go func() {
			defer e.nudging.Store(false)
			_, _ = e.Barrier(e.term.ctx) // whoever needs another will ask again
		}()
	}
}

func (t *term) resolve(ctx context.Context, d control.Doubt) (control.Verdict, error) {
	began := time.Now()
	v, err := Judge{t.node, t.epoch, t.evidence}.Settle(ctx, d)
	if err != nil {
		return v, err
	}
	t.log.Debug("doubt settled", "token", d.Token, "committed", v.Committed, "kept_locks", v.KeptLocks, "took", time.Since(began))
	if d.Terminated && d.Backend.Node == t.node {
		v.Incidental = t.fleet.hasSwept(d.Backend) || !t.admitsConnections(ctx, d.Backend)
	}
	v.MayBeTerminated = !v.Committed && t.mayBeTerminated(ctx, d)
	return v, nil
}

// admitsConnections tells a server that carries on from one that is shutting
// down. That one ends its backends one by one, and a barrier can pass before the
// agent's turn comes. Cancelling a backend that is gone only takes a new connection.
func (t *term) admitsConnections(ctx context.Context, gone control.Backend) bool {
	err := t.db.Cancel(ctx, gone)
	return err == nil || errors.Is(err, control.ErrNoDatabase) || errors.Is(err, control.ErrNothingToCancel)
}
