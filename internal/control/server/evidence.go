package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/wait"
)

const (
	// farScan is the length of log past which a doubt is kept from delaying the others.
	farScan = 32 << 20
	// idleScan is the same for the locks of a transaction that has been idle. Replays wait
	// for that answer and the fleet waits for them, so it has only idlePatience.
	idleScan, idlePatience = 1 << 20, 2 * time.Second
)

// evidence settles the commits in doubt of one term.
type evidence struct {
	term     *term
	barriers wait.Batcher[struct{}, control.LSN]
	first    atomic.Uint64 // this term's first barrier; earlier epochs end before it
	proven   atomic.Uint64 // its latest
	took     atomic.Int64  // the time that a barrier takes, smoothed
	nudging  atomic.Bool

	near, far, idle wait.Batcher[Inquiry, []bool]
}

// isSlow also holds for a transaction whose tables must be looked for, in a second scan.
func (s Inquiry) isSlow() bool {
	return s.Token == "" && (s.To-s.From > idleScan || s.Holder.Sight.Narrowed())
}

func newEvidence(t *term) *evidence {
	e := &evidence{term: t}
	e.barriers.Run, e.near.Run, e.far.Run, e.idle.Run = e.commitBarrier, e.scan, e.scan, e.scan
	e.near.Linger, e.idle.Linger = control.DoubtLinger, control.DoubtLinger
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
	t.timeline.note(lastVerdict)
	t.log.Debug("doubt settled", "token", d.Token, "committed", v.Committed, "kept_locks", v.KeptLocks, "took", time.Since(began))
	if d.Terminated && d.Backend.Node == t.node {
		v.Incidental = t.fleet.hasSwept(d.Backend) || !t.admitsConnections(ctx, d.Backend)
	}
	return v, nil
}

// resolveAll is resolve for doubts that need no fence, of which none takes much longer than the rest.
func (t *term) resolveAll(ctx context.Context, doubts []control.Doubt) ([]control.Outcome, error) {
	outcomes := make([]control.Outcome, len(doubts))
	var all sync.WaitGroup
	for i, d := range doubts {
		all.Go(func() {
			v, err := t.resolve(ctx, d)
			if outcomes[i].Verdict = v; err != nil {
				outcomes[i].Error, outcomes[i].Status = err.Error(), control.StatusOf(err)
			}
		})
	}
	all.Wait()
	return outcomes, nil
}

// admitsConnections tells a server that carries on from one that is shutting
// down. That one ends its backends one by one, and a barrier can pass before the
// agent's turn comes. Cancelling a backend that is gone only takes a new connection.
func (t *term) admitsConnections(ctx context.Context, gone control.Backend) bool {
	err := t.db.Cancel(ctx, gone)
	return err == nil || errors.Is(err, control.ErrNoDatabase)
}

// Find implements Evidence.
func (e *evidence) Find(ctx context.Context, s Inquiry) (bool, error) {
	shared := &e.near
	if s.isSlow() {
		shared = &e.idle
	} else if s.To-s.From > farScan {
		shared = &e.far
	}
	answers, i, err := shared.Ask(ctx, s)
	if errors.Is(err, errSharedScan) {
		answers, err = e.scan([]Inquiry{s})
		i = 0
	}
	return err == nil && answers[i], err
}

// errSharedScan says that a scan failed, though perhaps only for another doubt.
var errSharedScan = errors.New("a shared scan failed")

func (e *evidence) scan(searches []Inquiry) ([]bool, error) {
	all, places := control.Search{From: searches[0].From}, make([]int, len(searches))
	for i, s := range searches {
		if all.From, all.To = min(all.From, s.From), max(all.To, s.To); s.Token != "" {
			places[i], all.Tokens = len(all.Tokens), append(all.Tokens, s.Token)
		} else {
			places[i], all.Holders = len(all.Holders), append(all.Holders, s.Holder)
		}
	}
	patience := control.SlowQueryTimeout
	if searches[0].isSlow() {
		patience = idlePatience
	}
	ctx, cancel := context.WithTimeout(e.term.ctx, patience)
	defer cancel()
	began := time.Now()
	found, err := e.term.db.Search(ctx, all)
	// Whatever is wrong with a holder's part of the log must not cost a marker its verdict.
	if len(searches) > 1 && ctx.Err() == nil && (errors.Is(err, control.ErrNoEvidence) || err != nil && len(all.Holders) > 0) {
		return nil, errSharedScan
	}
	if err != nil {
		e.term.log.Warn("the search of the log failed", "doubts", len(searches), "error", err)
		return nil, err
	}
	if found.Trouble != "" {
		e.term.log.Warn("cannot tell which tables the last commits changed, so some replays fail", "error", found.Trouble)
	}
	e.term.log.Debug("log searched", "doubts", len(searches), "bytes", uint64(all.To-all.From), "took", time.Since(began))
	answers := make([]bool, len(searches))
	for i, s := range searches {
		if s.Token != "" {
			answers[i] = found.Committed[places[i]]
		} else {
			if answers[i] = found.KeptLocks[places[i]]; found.Suspects != nil {
				*s.Suspects = found.Suspects[places[i]]
			}
		}
	}
	return answers, nil
}
