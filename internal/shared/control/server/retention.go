package server

import (
	"context"

	"holdfast/internal/shared/control"
)

// Retainer is a Database that may archive its log, and keep it for slots.
type Retainer interface {
	Retention(ctx context.Context) (control.Retention, error)
}

func (s *Server) retention(ctx context.Context, _ struct{}) (control.Retention, error) {
	ctx, cancel := context.WithTimeout(ctx, control.QueryTimeout)
	defer cancel()
	if db, able := s.db.(Retainer); able {
		return db.Retention(ctx)
	}
	return control.Retention{}, nil
}
