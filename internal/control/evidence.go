package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// farScan is the length of log past which a doubt is kept from delaying the others.
	farScan = 32 << 20
	// doubtLinger is spent on gathering doubts, which come in thousands. A scan takes many times as long.
	doubtLinger = 500 * time.Microsecond
)

// evidence settles the commits in doubt of one term.
type evidence struct {
	term     *term
	barriers batcher[struct{}, LSN]
	first    atomic.Uint64 // this term's first barrier; earlier epochs end before it
	proven   atomic.Uint64 // its latest
	took     atomic.Int64  // the time that a barrier takes, smoothed
	nudging  atomic.Bool

	near, far batcher[search, []bool]
}

// search is a token and the part of the log that holds its marker, if any does.
type search struct {
	token    string
	from, to LSN
}

func newEvidence(t *term) *evidence {
	e := &evidence{term: t}
	e.barriers.run, e.near.run, e.far.run = e.commitBarrier, e.scan, e.scan
	e.near.linger = doubtLinger
	return e
}

// commitBarrier has no timeout: each one given up would leave a backend waiting for the quorum.
func (e *evidence) commitBarrier([]struct{}) (LSN, error) {
	t, began := e.term, time.Now()
	position, err := t.db.Barrier(t.ctx)
	if err != nil {
		return 0, fmt.Errorf("barrier: %w", err)
	}
	if t.lease() == 0 {
		return 0, errNotServing // the position may be of another history
	}
	e.first.CompareAndSwap(0, uint64(position))
	e.proven.Store(uint64(position))
	took, usual := int64(time.Since(began)), e.took.Load()
	e.took.Store((min(cmp.Or(usual, took), 2*took) + took) / 2) // one stall says little
	return position, nil
}

func (e *evidence) barrier(ctx context.Context) (LSN, error) {
	position, _, err := e.barriers.ask(ctx, struct{}{})
	return position, err
}

// barrierSoon commits a barrier for its side effects, unless it is still doing so.
func (e *evidence) barrierSoon() {
	if e.nudging.CompareAndSwap(false, true) {
		go func() {
			defer e.nudging.Store(false)
			_, _ = e.barrier(e.term.ctx) // whoever needs another will ask again
		}()
	}
}

func (t *term) resolve(ctx context.Context, d Doubt) (Verdict, error) {
	v, err := t.judge(ctx, d)
	if err == nil && d.Terminated && d.Backend.Node == t.node {
		v.Incidental = t.fleet.hasSwept(d.Backend) || !t.admitsConnections(ctx, d.Backend)
	}
	return v, err
}

// resolveAll is resolve for doubts that need no fence, of which none takes much longer than the rest.
func (t *term) resolveAll(ctx context.Context, doubts []Doubt) ([]outcome, error) {
	outcomes := make([]outcome, len(doubts))
	var all sync.WaitGroup
	for i, d := range doubts {
		all.Go(func() {
			v, err := t.resolve(ctx, d)
			if outcomes[i].Verdict = v; err != nil {
				outcomes[i].Error, outcomes[i].Status = err.Error(), statusOf(err)
			}
		})
	}
	all.Wait()
	return outcomes, nil
}

// admitsConnections tells a server that carries on from one that is shutting
// down. That one ends its backends one by one, and a barrier can pass before the
// agent's turn comes. Cancelling a backend that is gone only takes a new connection.
func (t *term) admitsConnections(ctx context.Context, gone Backend) bool {
	err := t.db.Cancel(ctx, gone)
	return err == nil || errors.Is(err, ErrNoDatabase)
}

// judge proves three things in order: that the backend can add nothing to
// this history, that what it has added is on the quorum, and what that is.
func (t *term) judge(ctx context.Context, d Doubt) (Verdict, error) {
	b, began := d.Backend, time.Now()
	local := b.Node == t.node
	switch {
	case b.Epoch > t.epoch || d.From.Epoch > t.epoch:
		return Verdict{}, errNotServing
	case d.Token != "" && (d.From.LSN == 0 || d.From.Epoch < b.Epoch):
		return Verdict{}, fmt.Errorf("no position of its epoch was noted before the commit: %w", ErrNoEvidence)
	case d.Token != "" && !local && b.Epoch == t.epoch:
		return Verdict{}, fmt.Errorf("%s was not the primary of epoch %d: %w", b.Node, b.Epoch, ErrNoEvidence)
	}
	// Another node's backend is fenced by the epoch. One of ours may have
	// outlived its epoch, if the server was promoted again without a restart.
	if local && !d.Finished {
		if err := t.db.Fence(ctx, b); err != nil {
			return Verdict{}, fmt.Errorf("fence: %w", err)
		}
	}
	// Even without a token the barrier is needed, to show that this server is not
	// dying. What an earlier epoch left on another node was settled by the first.
	end, err := LSN(t.evidence.first.Load()), error(nil)
	if local || end == 0 || b.Epoch == t.epoch {
		end, err = t.evidence.barrier(ctx)
	}
	if err != nil || d.Token == "" {
		return Verdict{Epoch: t.epoch}, err
	}
	if !local {
		end = LSN(t.evidence.first.Load())
	}
	if d.From.LSN >= end {
		// A safe position can lie inside a record that was never completed, and so
		// beyond the fork. The marker came later still.
		if b.Epoch < t.epoch {
			return Verdict{Epoch: t.epoch}, nil
		}
		return Verdict{}, fmt.Errorf("the noted position is beyond this epoch's log: %w", ErrNoEvidence)
	}
	committed, err := t.evidence.find(ctx, search{d.Token, d.From.LSN, end})
	if err != nil {
		return Verdict{}, err
	}
	t.log.Debug("commit in doubt settled", "token", d.Token, "committed", committed, "log_bytes", uint64(end-d.From.LSN), "took", time.Since(began))
	return Verdict{Committed: committed, Epoch: t.epoch}, nil
}

func (e *evidence) find(ctx context.Context, s search) (bool, error) {
	shared := &e.near
	if s.to-s.from > farScan {
		shared = &e.far
	}
	committed, i, err := shared.ask(ctx, s)
	if errors.Is(err, errSharedScan) {
		committed, err = e.scan([]search{s})
		i = 0
	}
	return err == nil && committed[i], err
}

// errSharedScan says that a scan lacked evidence, though perhaps only for another doubt.
var errSharedScan = errors.New("a shared scan lacked evidence")

func (e *evidence) scan(searches []search) ([]bool, error) {
	from, to := searches[0].from, searches[0].to
	tokens := make([]string, len(searches))
	for i, s := range searches {
		from, to, tokens[i] = min(from, s.from), max(to, s.to), s.token
	}
	ctx, cancel := context.WithTimeout(e.term.ctx, slowQueryTimeout)
	defer cancel()
	committed, err := e.term.db.Committed(ctx, from, to, tokens)
	if errors.Is(err, ErrNoEvidence) && len(searches) > 1 {
		return nil, errSharedScan
	}
	if err != nil {
		e.term.log.Warn("the search for commit markers failed", "doubts", len(searches), "error", err)
	}
	return committed, err
}
