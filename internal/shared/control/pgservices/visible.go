package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// unshownQuery has two parts. A commit with a marker keeps its guard until it is
// shown, but has not begun while it waits for a lock or its client. Any other
// commit, and one that has said that it will be long in coming, is known only
// by what it waits for from its flush until it is shown.
const unshownQuery = `with waiting as materialized (
  select pid, backend_xid, xact_start, usesysid, application_name, wait_event_type, wait_event from pg_stat_get_activity(null) where wait_event is not null)
select virtualtransaction from pg_locks
where locktype = 'advisory' and classid = ` + probe.GuardClass + ` and objsubid = 2 and granted
  and pid not in (select pid from waiting where wait_event = 'ClientRead' or wait_event_type = 'Lock')
group by 1 having min(objid) <> 0
union all
select concat_ws(' ', pid, backend_xid, xact_start) from waiting
where (pg_get_userbyid(usesysid), application_name) <> (session_user, '` + ApplicationName + `')
  and (wait_event = 'SyncRep' or backend_xid is not null and wait_event ilike any ('{wal%,xact%,procarray%,commit%}'))`

// Unshown implements server.Database.
func (s *Services) Unshown(ctx context.Context) ([]string, error) {
	rows, _ := s.general.Query(ctx, unshownQuery) // the rows carry the error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// Gone implements server.Database.
func (s *Services) Gone(ctx context.Context, b control.Backend) (bool, error) {
	state, err := stateOf(ctx, s.general, b)
	return err == nil && state == gone, err
}
