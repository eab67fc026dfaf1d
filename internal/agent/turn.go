package agent

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

var errStopping = errors.New("the agent is stopping")

// turn puts switchovers, the agent's restart and its stop one after the other.
type turn struct {
	taken chan struct{}
	wish  *atomic.Pointer[wish]
}

type wish struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newTurn() turn {
	t := turn{taken: make(chan struct{}, 1), wish: new(atomic.Pointer[wish])}
	t.renew()
	return t
}

// wanted ends when a stop can wait no longer for the switchover that has the turn.
func (t turn) wanted() context.Context { return t.wish.Load().ctx }

func (t turn) want() { t.wish.Load().cancel() }

// renew undoes want, for a stop that is put off.
func (t turn) renew() {
	var w wish
	w.ctx, w.cancel = context.WithCancel(context.Background())
	t.wish.Store(&w)
}

func (t turn) try() bool {
	select {
	case t.taken <- struct{}{}:
		return true
	default:
		return false
	}
}

func (t turn) await(ctx context.Context) error {
	select {
	case t.taken <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// seize is await, and has the switchover that is under way give up after that long.
func (t turn) seize(ctx context.Context, patience time.Duration) error {
	defer time.AfterFunc(patience, t.want).Stop()
	return t.await(ctx)
}

func (t turn) release() { <-t.taken }
