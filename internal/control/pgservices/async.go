package pgservices

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
	"holdfast/internal/probe"
)

// A commit flushes the log only if it has written some. Padding is no marker, which is transactional.
const (
	flushQuery = `select pg_logical_emit_message(true, '` + probe.MarkerPrefix + `', '')`
	padQuery   = flushQuery + `, pg_logical_emit_message(false, '` + probe.MarkerPrefix + `', repeat(' ', $1))`
)

// Flush implements control.Database.
func (s *Services) Flush(ctx context.Context, padding int) (err error) {
	if padding == 0 {
		// Without arguments, Exec would have the statement parsed each time.
		return s.flushes.QueryRow(ctx, flushQuery).Scan(nil)
	}
	_, err = s.flushes.Exec(ctx, padQuery, padding)
	return err
}

// committingQuery reads one consistent picture of the locks of all databases.
const committingQuery = `select virtualtransaction from pg_locks
where locktype = 'advisory' and classid = ` + probe.GuardClass + ` and objsubid = 2 and granted`

// Committing implements control.Database.
func (s *Services) Committing(ctx context.Context) ([]string, error) {
	rows, _ := s.general.Query(ctx, committingQuery) // the rows carry the error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

const clientsQuery = `select pid, (extract(epoch from backend_start - timestamptz '2000-01-01 00:00+00') * 1000000)::int8
from pg_stat_activity where backend_type = 'client backend' and backend_start <= clock_timestamp() - $1::interval
  and not (usename = session_user and application_name in ('` + ApplicationName + `', 'holdfast agent'))`

// Clients implements control.Database. The server's clock is only asked for an
// age, which the time that the query takes can only make include more.
func (s *Services) Clients(ctx context.Context, before time.Time) ([]control.Backend, error) {
	rows, _ := s.general.Query(ctx, clientsQuery, time.Since(before)) // the rows carry the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (b control.Backend, err error) {
		err = row.Scan(&b.PID, &b.Started)
		return b, err
	})
}
