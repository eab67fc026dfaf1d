package server

import "context"

// LockWatcher is a Database that can tell a wait for a table's lock from other waits.
type LockWatcher interface {
	// WaitingForTables counts the backends, of those given, that wait for one.
	WaitingForTables(ctx context.Context, pids []uint32) (int, error)
}

func (s *Server) waitingForTables(ctx context.Context, pids []uint32) (int, error) {
	if db, able := s.db.(LockWatcher); able {
		return db.WaitingForTables(ctx, pids)
	}
	return 0, nil
}
