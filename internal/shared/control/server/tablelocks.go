package server

import (
	"context"

	"holdfast/internal/shared/control"
)

// LockWatcher is a Database that can tell who waits for a lock.
type LockWatcher interface {
	// WaitingForTables counts the backends, of those given, that wait for one.
	WaitingForTables(ctx context.Context, pids []uint32) (int, error)
	// LockWaits lists all clients' backends that wait for any lock.
	LockWaits(ctx context.Context) ([]control.LockWait, error)
}

func (s *Server) waitingForTables(ctx context.Context, pids []uint32) (int, error) {
	if db, able := s.db.(LockWatcher); able {
		return db.WaitingForTables(ctx, pids)
	}
	return 0, nil
}

func (s *Server) lockWaits(ctx context.Context, _ struct{}) ([]control.LockWait, error) {
	if db, able := s.db.(LockWatcher); able {
		return db.LockWaits(ctx)
	}
	return nil, nil
}
