package proxy

import "context"

func (w world) WaitingForTables(node string, pids []uint32, done func(int)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		n, _ := w.agents.WaitingForTables(ctx, node, pids) // then none is known to
		return func() { done(n) }
	})
}
