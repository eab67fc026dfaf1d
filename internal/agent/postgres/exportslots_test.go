package postgres

import "context"

const SlotStateQuery = slotStateQuery

// Relister keeps its connection between calls.
func (s *Server) Relister() func(context.Context) error {
	conn := s.listingSession()
	return func(ctx context.Context) error { return s.relist(ctx, conn) }
}
