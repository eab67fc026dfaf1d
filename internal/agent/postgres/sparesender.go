package postgres

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
)

// A vote needs a replication connection to the standby's own server. A login takes longer than the
// rest of the detach, so the connection of the last rehearsal stays open.

const identifySystem = "IDENTIFY_SYSTEM"

// renewSpareSender opens the next one.
func (s *Server) renewSpareSender(ctx context.Context) error {
	conn, err := s.Replicate(ctx)
	if err != nil {
		return err
	}
	err = conn.Exec(ctx, identifySystem).Close()
	s.setSpareSender(conn)
	return err
}

// setSpareSender closes the one before.
func (s *Server) setSpareSender(conn *pgconn.PgConn) {
	if old := s.spareSender.Swap(conn); old != nil {
		old.Close(context.Background())
	}
}

// takeSender logs in unless the spare still answers.
func (s *Server) takeSender(ctx context.Context) (*pgconn.PgConn, error) {
	if conn := s.spareSender.Swap(nil); conn != nil {
		if conn.Exec(ctx, identifySystem).Close() == nil {
			return conn, nil
		}
		conn.Close(ctx)
	}
	return s.Replicate(ctx)
}
