package wal

import (
	"context"
	"sync"
	"sync/atomic"
)

// Mark is a position that only rises and can be waited for. Its zero value is ready for use.
type Mark struct {
	at    atomic.Uint64
	mu    sync.Mutex
	moved chan struct{} // nil while no one waits
}

// Load returns the position.
func (m *Mark) Load() LSN { return m.at.Load() }

// Raise moves the mark to at, unless it is already past it.
func (m *Mark) Raise(at LSN) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if at <= m.at.Load() {
		return
	}
	m.at.Store(at)
	if m.moved != nil {
		close(m.moved)
		m.moved = nil
	}
}

// Wait returns once the mark has reached at, or ctx has ended.
func (m *Mark) Wait(ctx context.Context, at LSN) error {
	for {
		m.mu.Lock()
		if m.at.Load() >= at {
			m.mu.Unlock()
			return nil
		}
		if m.moved == nil {
			m.moved = make(chan struct{})
		}
		moved := m.moved
		m.mu.Unlock()
		select {
		case <-moved:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
