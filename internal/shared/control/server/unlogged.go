package server

import (
	"context"
	"errors"
	"time"

	"holdfast/internal/shared/wait"
)

// UnloggedCarrier is a Database whose unlogged relations an agent of 18bf6ada may have made logged for a handover.
type UnloggedCarrier interface {
	// RestoreUnlogged makes them unlogged again. It does nothing on a standby.
	RestoreUnlogged(ctx context.Context) error
}

// ErrStaysLogged means that the server refuses that, so that only another epoch is worth another attempt.
var ErrStaysLogged = errors.New("they stay LOGGED")

// restorePatience is for how long another attempt is begun.
const restorePatience = 5 * time.Second

// restoreUnlogged closes its result when the traffic may flow. No attempt runs after that, since a rewrite hides all rows from older snapshots.
func (s *Server) restoreUnlogged(ctx context.Context) <-chan struct{} {
	ready := make(chan struct{})
	db, able := s.db.(UnloggedCarrier)
	if !able {
		close(ready)
		return ready
	}
	go func() {
		defer close(ready)
		for began, pause := time.Now(), firstSealRetry; ; pause = min(2*pause, lastSealRetry) {
			err := db.RestoreUnlogged(ctx)
			final := errors.Is(err, ErrStaysLogged) || err != nil && time.Since(began) > restorePatience
			if final {
				s.log.Warn("cannot make the tables of a handover UNLOGGED again; the next primary tries again", "error", err)
			}
			if final || err == nil || wait.Sleep(ctx, pause) != nil {
				return
			}
		}
	}()
	return ready
}
