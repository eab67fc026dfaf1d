package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// squattersQuery reads the locks only while somebody waits for an advisory one. A prepared transaction has no session, and its
// coordinator has been promised that it can commit. So whoever waits for one is listed in its place, and the next backend has another guard.
const squattersQuery = `select a.pid, (extract(epoch from a.backend_start - '2000-01-01 00:00+00') * 1000000)::int8, a.datname::text
from pg_stat_activity a
where exists (select from pg_stat_get_activity(null) where wait_event = 'advisory') and a.usename <> '` + engine.AgentRole + `' and a.pid in (
  select pid from pg_locks where locktype = 'advisory' and classid = ` + probe.GuardClass + ` and objsubid = 2 and case when granted
    then objid::int8 <> pid and (mode = 'ExclusiveLock' or objid not in (0, ` + probe.InterruptibleKey + `))
    else 0 = any(pg_blocking_pids(pid)) end)`

// Squatters implements server.Policed.
func (s *Services) Squatters(ctx context.Context) ([]control.Backend, error) {
	rows, _ := s.general.Query(ctx, squattersQuery) // the rows carry the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (b control.Backend, err error) {
		err = row.Scan(&b.PID, &b.Started, &b.Database)
		return b, err
	})
}
