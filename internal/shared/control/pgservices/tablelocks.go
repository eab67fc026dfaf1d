package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
)

var _ server.LockWatcher = (*Services)(nil)

// WaitingForTables implements server.LockWatcher.
func (s *Services) WaitingForTables(ctx context.Context, pids []uint32) (n int, err error) {
	const query = `select count(*) from pg_stat_get_activity(null) where pid = any($1::int8[]) and wait_event_type = 'Lock' and wait_event = 'relation'`
	err = s.general.QueryRow(ctx, query, pids).Scan(&n)
	return n, err
}

// lockWaitsQuery scans pg_locks only if somebody waits.
const lockWaitsQuery = `with waiter as materialized (
  select pid, query_start from pg_stat_get_activity(null) where backend_type = 'client backend' and wait_event_type = 'Lock')
select pid, (waitstart - query_start <= greatest('1 s', now() - waitstart)) is not false
from waiter join pg_locks using (pid) where not granted and exists (select from waiter)`

// LockWaits implements server.LockWatcher.
func (s *Services) LockWaits(ctx context.Context) ([]control.LockWait, error) {
	rows, err := s.general.Query(ctx, lockWaitsQuery)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, pgx.RowToStructByPos[control.LockWait])
}
