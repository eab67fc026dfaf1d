package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/probe"
)

// A commit flushes the log only if it has written some. Padding is no marker, which is transactional.
const (
	flushQuery = `select pg_logical_emit_message(true, '` + probe.MarkerPrefix + `', '')`
	padQuery   = flushQuery + `, pg_logical_emit_message(false, '` + probe.MarkerPrefix + `', repeat(' ', $1))`
	ownXID     = `, pg_current_xact_id()`
)

// Flush implements server.Database.
func (s *Services) Flush(ctx context.Context, padding int) (err error) {
	if padding == 0 {
		// Without arguments, Exec would have the statement parsed each time.
		var xid uint64
		err = s.flushes.QueryRow(ctx, flushQuery+ownXID).Scan(nil, &xid)
		s.noteOwnCommit(xid)
		return err
	}
	_, err = s.flushes.Exec(ctx, padQuery, padding)
	return err
}

// committingQuery reads one consistent picture of the locks of all databases.
const committingQuery = `select virtualtransaction from pg_locks
where locktype = 'advisory' and classid = ` + probe.GuardClass + ` and objsubid = 2 and granted`

// Committing implements server.Database.
func (s *Services) Committing(ctx context.Context) ([]string, error) {
	rows, _ := s.general.Query(ctx, committingQuery) // the rows carry the error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
