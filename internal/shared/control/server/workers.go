package server

import (
	"context"
	"time"
)

// Subscriber is a Database with workers that write by themselves, and so pass no gate.
type Subscriber interface {
	// HoldWorkers keeps them from writing, from the promotion until ctx ends, unless it is too slow for them.
	HoldWorkers(ctx context.Context) error
}

// workersWait is the longest that they wait for the replays.
const workersWait = 2 * time.Second

// HoldWorkers comes just before a promotion, since they start with it.
func (s *Server) HoldWorkers() {
	db, able := s.db.(Subscriber)
	if !able {
		return
	}
	ctx, release := context.WithTimeout(context.Background(), workersWait)
	s.workers.Store(&release)
	go func() {
		defer release()
		if err := db.HoldWorkers(ctx); err != nil {
			s.log.Debug("cannot keep subscriptions waiting for the replays", "error", err) // the RivalWatch will tell
		}
	}()
}

func (s *Server) releaseWorkers() {
	if release := s.workers.Load(); release != nil {
		(*release)()
	}
}
