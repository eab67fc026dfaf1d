package postgres

import (
	"context"
)

// Relister keeps its connection between calls.
func (s *Server) Relister() func(context.Context) error {
	conn := s.slots.ListingSession()
	return func(ctx context.Context) error { return s.slots.Relist(ctx, conn) }
}
