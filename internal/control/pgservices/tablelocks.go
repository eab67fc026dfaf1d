package pgservices

import (
	"context"

	"holdfast/internal/control/server"
)

var _ server.LockWatcher = (*Services)(nil)

// WaitingForTables implements server.LockWatcher.
func (s *Services) WaitingForTables(ctx context.Context, pids []uint32) (n int, err error) {
	const query = `select count(*) from pg_stat_get_activity(null) where pid = any($1::int8[]) and wait_event_type = 'Lock' and wait_event = 'relation'`
	err = s.general.QueryRow(ctx, query, pids).Scan(&n)
	return n, err
}
