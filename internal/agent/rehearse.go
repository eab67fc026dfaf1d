package agent

import (
	"context"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

const (
	rehearsalInterval = 5 * time.Second
	// rehearsalRetry follows a failure, which may have been a moment's.
	rehearsalRetry = time.Second
	// rehearsalDelay keeps the logins that one costs out of a failover.
	rehearsalDelay = 300 * time.Millisecond
)

// rehearse keeps finding out whether this standby could be promoted.
func (a *Agent) rehearse(ctx context.Context) {
	var run uint64
	var due time.Time
	var last string
	for wait.Sleep(ctx, rehearsalDelay) == nil {
		self := a.published.snapshot().Self
		if self.Following == 0 {
			continue
		}
		if self.Run != run {
			run, due = self.Run, time.Time{}
			continue
		}
		if time.Now().Before(due) {
			continue
		}
		obstacle := a.rehearseOnce(ctx)
		if a.published.snapshot().Self.Run != run || ctx.Err() != nil {
			continue
		}
		if due = time.Now().Add(rehearsalInterval); obstacle != "" {
			due = time.Now().Add(rehearsalRetry)
		}
		if obstacle != last && obstacle != "" {
			a.log.Warn("this standby could not be promoted", "reason", obstacle)
		}
		last = obstacle
		a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Rehearsed(now, obstacle) })
	}
}

func (a *Agent) rehearseOnce(ctx context.Context) (obstacle string) {
	rehearser, ok := a.engine.(engine.Rehearser)
	if !ok {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, rehearsalInterval)
	defer cancel()
	if m, ok := a.database.(*managed); ok {
		m.Refresh(ctx)
	}
	if err := rehearser.Rehearse(ctx); err != nil {
		return err.Error()
	}
	return ""
}
