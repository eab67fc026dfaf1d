package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"holdfast/internal/shared/wait"
)

// UnloggedCarrier is a Database whose unlogged relations are logged for a planned handover.
type UnloggedCarrier interface {
	// RestoreUnlogged makes them unlogged again, whichever node has changed them. It does nothing on a standby.
	RestoreUnlogged(ctx context.Context) error
}

// ErrStaysLogged means that the server refuses that, so that only another epoch is worth another attempt.
var ErrStaysLogged = errors.New("they stay LOGGED")

// restorePatience is how long the traffic waits for that. Those who use the tables then wait for their locks.
const restorePatience = 5 * time.Second

// RestoreUnlogged goes on until it has succeeded or ctx ends. The result is closed when the traffic may flow.
// A table that clients wrote to while it is logged would be in every publication of all tables.
func (s *Server) RestoreUnlogged(ctx context.Context) <-chan struct{} {
	ready := make(chan struct{})
	release := sync.OnceFunc(func() { close(ready) })
	db, able := s.db.(UnloggedCarrier)
	if !able {
		release()
		return ready
	}
	go func() {
		defer release()
		defer time.AfterFunc(restorePatience, release).Stop()
		for pause := firstSealRetry; ; pause *= 2 {
			err := db.RestoreUnlogged(ctx)
			final := errors.Is(err, ErrStaysLogged)
			if final || err != nil && pause > restorePatience {
				s.log.Warn("cannot make the tables of a handover UNLOGGED again", "error", err)
			}
			if pause = min(pause, time.Minute); final || err == nil || wait.Sleep(ctx, pause) != nil {
				return
			}
		}
	}()
	return ready
}
