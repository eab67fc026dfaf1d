package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
)

// A promotion's first record is short, and points to the last one of the timeline before.
const shutdownQuery = `select exists (select
  from (select prev_lsn, end_lsn from pg_temp.wal_records($1::text::pg_lsn, least($1::text::pg_lsn + 1024, pg_current_wal_flush_lsn())) limit 1) first,
    pg_temp.wal_records(first.prev_lsn, first.end_lsn) last
  where last.start_lsn = first.prev_lsn and last.record_type = 'CHECKPOINT_SHUTDOWN')`

// ShutDownAt reports whether the last record before a promotion at fork is a shutdown checkpoint.
func (s *Services) ShutDownAt(ctx context.Context, fork control.LSN) (clean bool, err error) {
	err = s.askScanner(ctx, shutdownQuery, fork.String(), &clean)
	return clean, err
}

// askScanner runs a query of one row that reads the log.
func (s *Services) askScanner(ctx context.Context, query, argument string, into ...any) error {
	tx, err := s.general.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect
	if err := s.declareScanner(ctx, tx); err != nil {
		return err
	}
	return tx.QueryRow(ctx, query, pgx.QueryExecModeExec, argument).Scan(into...)
}
