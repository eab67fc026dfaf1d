package agent

import (
	"context"
	"time"

	"holdfast/internal/cluster"
	"holdfast/internal/wait"
)

// AnnounceRestart comes before ErrRestart. It returns once too many standbys know of the restart
// for the rest to replace this primary, or if that takes longer than a lease.
func (a *Agent) AnnounceRestart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, a.cfg.Lease)
	defer cancel()
	announced := make(chan time.Time, 1)
	go a.post(func(n *cluster.Node, now time.Time) cluster.Output {
		announced <- now
		return n.AnnounceRestart(now)
	})
	select {
	case at := <-announced:
		for s := a.published.snapshot(); s.Serving && s.Acknowledged.Before(at) && wait.Sleep(ctx, time.Millisecond) == nil; {
			s = a.published.snapshot()
		}
	case <-ctx.Done():
	}
}
