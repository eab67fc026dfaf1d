package server

import (
	"context"
	"errors"

	"holdfast/internal/shared/control"
)

// Tallier is a Database that counts how its tables, indexes and functions are used.
type Tallier interface {
	Tally(ctx context.Context, request control.TallyRequest) (control.Tally, error)
}

func (s *Server) tally(ctx context.Context, request control.TallyRequest) (control.Tally, error) {
	// The primary's counters drive autovacuum, and a client resets them there with its own rights.
	if state, _ := s.host.State(); request.Resets() && state.Primary == s.node {
		return nil, errors.New("only a standby's counters are reset for a proxy")
	}
	if db, able := s.db.(Tallier); able {
		return db.Tally(ctx, request)
	}
	return nil, nil
}
