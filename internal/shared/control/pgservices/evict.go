package pgservices

import (
	"context"

	"holdfast/internal/shared/control"
)

const endSenderQuery = `select pg_terminate_backend(pid) from pg_stat_get_activity($1)
where backend_start = timestamptz '2000-01-01 00:00+00' + ($2::int8 || ' microseconds')::interval and backend_type = 'walsender'
  and wait_event is distinct from 'SyncRep'`

// Evict is Fence for a session that may be a WAL sender, for whose end it does not wait.
func (s *Services) Evict(ctx context.Context, b control.Backend) error {
	if _, err := s.general.Exec(ctx, endSenderQuery, b.PID, b.Started); err != nil {
		return err
	}
	return s.Fence(ctx, b)
}
