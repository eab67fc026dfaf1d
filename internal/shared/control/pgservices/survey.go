package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control/server"
)

// A session that changes a catalog is either still in pg_stat_activity, where the time of its state has moved, or has added
// its rows to its database's counts, which it does before it leaves that view. So the view is read first.
const (
	sessionsQuery = `select datid, concat(max(state_change)), bool_or(state is null or not starts_with(state, 'idle')) from pg_stat_get_activity(null)
where datid is not null and (usesysid is distinct from (select oid from pg_authid where rolname = session_user) or not starts_with(application_name, 'holdfast '))
group by 1`

	// Roles, tablespaces and settings belong to every database's catalog.
	countsQuery = `select oid, datname::text, current_setting('track_counts') <> 'on', concat_ws(' ', oid, xmin,
  pg_stat_get_db_tuples_inserted(oid), pg_stat_get_db_tuples_updated(oid), pg_stat_get_db_tuples_deleted(oid),
  (select sum(hash_record_extended((tableoid, ctid, xmin), 0)) from (select tableoid, ctid, xmin from pg_authid
    union all select tableoid, ctid, xmin from pg_auth_members union all select tableoid, ctid, xmin from pg_db_role_setting
    union all select tableoid, ctid, xmin from pg_tablespace) shared))
from pg_database`
)

// Survey implements server.Surveyed.
func (s *Services) Survey(ctx context.Context) (map[string]server.Activity, error) {
	var batch pgx.Batch
	var oid uint32
	var one server.Activity
	sessions, all := map[uint32]server.Activity{}, map[string]server.Activity{}
	batch.Queue(sessionsQuery).Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, []any{&oid, &one.Sign, &one.Busy}, func() error {
			sessions[oid] = one
			return nil
		})
		return err
	})
	batch.Queue(countsQuery).Query(func(rows pgx.Rows) error {
		var name string
		_, err := pgx.ForEachRow(rows, []any{&oid, &name, &one.Busy, &one.Sign}, func() error {
			all[name] = server.Activity{Sign: one.Sign + " " + sessions[oid].Sign, Busy: one.Busy || sessions[oid].Busy}
			return nil
		})
		return err
	})
	err := s.general.SendBatch(ctx, &batch).Close()
	return all, err
}
