package proxy

import (
	"context"
	"time"

	"holdfast/internal/shared/control"
)

func (w world) WaitingForTables(node string, pids []uint32, done func(int)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		n, _ := w.agents.WaitingForTables(ctx, node, pids) // then none is known to
		return func() { done(n) }
	})
}

func (w world) LockWaits(node string, done func([]control.LockWait)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		waits, _ := w.agents.LockWaits(ctx, node) // then none is known to
		return func() { done(waits) }
	})
}

func (w world) AwaitSignals(b control.Backend, done func(error)) {
	w.aside(callTimeout, func(ctx context.Context) func() {
		err := w.agents.AwaitSignals(ctx, b)
		return func() { done(err) }
	})
}

// loadTimeout is how long a silent agent can leave its node's limits as they are.
const loadTimeout = 500 * time.Millisecond

func (w world) Load(node string, request control.LoadRequest, done func(control.Load, error)) {
	w.aside(loadTimeout, func(ctx context.Context) func() {
		load, err := w.agents.Load(ctx, node, request)
		return func() { done(load, err) }
	})
}
