package wal

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// Mark is a position that only rises and can be waited for. Its zero value is ready for use.
type Mark struct {
	at      atomic.Uint64
	mu      sync.Mutex
	waiters []waiter
}

// Each waiter has a channel of its own. Hundreds of commits wait at once, and
// on a shared one they would contend for its lock and wake before their turn.
type waiter struct {
	at      LSN
	reached chan struct{}
}

// Load returns the position.
func (m *Mark) Load() LSN { return m.at.Load() }

// Raise moves the mark to at, unless it is already past it.
func (m *Mark) Raise(at LSN) {
	m.mu.Lock()
	if at <= m.at.Load() {
		m.mu.Unlock()
		return
	}
	m.at.Store(at)
	var due []waiter
	m.waiters = slices.DeleteFunc(m.waiters, func(w waiter) bool {
		if w.at <= at {
			due = append(due, w)
		}
		return w.at <= at
	})
	m.mu.Unlock()
	for _, w := range due {
		close(w.reached)
	}
}

// Wait returns once the mark has reached at, or ctx has ended.
func (m *Mark) Wait(ctx context.Context, at LSN) error {
	m.mu.Lock()
	if m.at.Load() >= at {
		m.mu.Unlock()
		return nil
	}
	own := waiter{at, make(chan struct{})}
	m.waiters = append(m.waiters, own)
	m.mu.Unlock()
	select {
	case <-own.reached:
		return nil
	case <-ctx.Done():
		m.mu.Lock()
		defer m.mu.Unlock()
		m.waiters = slices.DeleteFunc(m.waiters, func(w waiter) bool { return w == own })
		return context.Cause(ctx)
	}
}
