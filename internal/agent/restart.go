package agent

import (
	"context"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// AwaitResumed is for an agent that has just taken another's place. If it was the primary, it returns once it
// could hand over again, or when the standbys have given it up.
func (a *Agent) AwaitResumed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, max(a.cfg.FailureTimeout, cluster.RestartGrace))
	defer cancel()
	for began := time.Now(); ; {
		s := a.published.snapshot()
		resumed := s.Serving && (s.CanHandOver || len(s.Record.Members) == 1 || time.Since(began) > cluster.RestartGrace)
		if resumed || s.Record.Primary != a.cfg.Name || wait.Sleep(ctx, cluster.TickInterval) != nil {
			return
		}
	}
}

// BetweenSwitchovers calls prepare when none is under way. If that succeeds, no other is begun.
func (a *Agent) BetweenSwitchovers(ctx context.Context, prepare func() error) error {
	err := a.turn.await(ctx)
	if err == nil {
		if err = prepare(); err != nil {
			a.turn.release()
		}
	}
	return err
}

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
