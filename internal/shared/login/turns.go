package login

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// Turns bounds how many claims are judged at once. A claim waits for as long as others get verdicts.
type Turns struct {
	taken    chan struct{}
	patience time.Duration
	verdict  atomic.Pointer[time.Time] // the latest
}

// NewTurns returns Turns that give a claim up once none has had a verdict for the patience.
func NewTurns(most int, patience time.Duration) *Turns {
	return &Turns{taken: make(chan struct{}, most), patience: patience}
}

// Take runs judge in its turn, whose verdicts are nil and control.ErrUnproven. If no turn comes, it returns control.ErrNoDirectory.
func (t *Turns) Take(ctx context.Context, judge func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for left := t.patience; left > 0 && wait.Sleep(ctx, left) == nil && t.verdict.Load() != nil; {
			left = t.patience - time.Since(*t.verdict.Load())
		}
	}()
	select {
	case t.taken <- struct{}{}:
		defer func() { <-t.taken }()
	case <-ctx.Done():
		return fmt.Errorf("%w: those ahead of it get no answer", control.ErrNoDirectory)
	}
	err := judge(ctx)
	if err == nil || errors.Is(err, control.ErrUnproven) {
		t.verdict.Store(new(time.Now()))
	}
	return err
}
