package agent

import (
	"context"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// vouchInterval spaces a primary's looks for the answers to its next heartbeat.
const vouchInterval = 2 * time.Millisecond

// Vouch implements server.Voter. The loop publishes a promise before it votes, so the snapshot is never too old.
func (a *Agent) Vouch(ctx context.Context, epoch uint64) control.Vouch {
	for asked := time.Now(); ; {
		switch s := a.published.snapshot(); {
		case !s.Informed || s.Promised > epoch || !s.Record.Votes(a.cfg.Name):
			return control.ForNobody
		case !s.Serving || s.Promised < epoch:
			return control.ForItself
		case s.Acknowledged.After(asked):
			return control.ForQuorum
		case time.Since(asked) > a.cfg.Lease || wait.Sleep(ctx, vouchInterval) != nil:
			return control.ForItself
		}
	}
}
