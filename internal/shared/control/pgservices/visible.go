package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// unshownQuery names transactions that have an xid. A commit without a marker, and one that has said that it will be long in
// coming, is known only by what it waits for from its flush until it is shown. One with a marker keeps its guard until it
// is shown, but has not begun while it waits for a lock or its client, or runs a statement of the kinds that come before a marker.
//
// Whether a backend has its guard takes a copy of the whole lock table, which a dump makes long. So any
// other counts as committing, and the table is read only for one whose statement has lasted, or is not tracked.
const unshownQuery = `select concat_ws(' ', pid, backend_xid, xact_start) from pg_stat_get_activity(null)
where backend_xid is not null and case
  when (pg_get_userbyid(usesysid), application_name) = (session_user, '` + ApplicationName + `') then false
  when wait_event ilike any ('{syncrep,wal%,xact%,procarray%,commit%}') then true
  when ` + probe.IsBlocked + ` or state = 'active' and query ~* '` + beforeMarker + `' then false
  when query_start is null or query_start < clock_timestamp() - interval '20 ms' then pid in (select pid from pg_locks
      where locktype = 'advisory' and classid = ` + probe.GuardClass + ` and objsubid = 2 and granted group by pid having min(objid) <> 0)
  else true end`

// beforeMarker matches no statement that a backend runs from its marker to the end of its commit: those are the proxy's own, and the client's COMMIT.
const beforeMarker = `^([[:space:]]|/[*][^*]*[*]/)*(insert|update|delete|merge|copy|with|call|do|create|alter|refresh|select(?! (where )?pg_catalog[.]))[[:>:]]`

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
