package pgservices

import (
	"context"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
)

var _ server.Retainer = (*Services)(nil)

const retentionQuery = `select json_build_object(
  'Archive', (select json_build_object('Waiting', count(*), 'Oldest', coalesce(extract(epoch from now() - min(modification)), 0), 'Failures', (select failed_count from pg_stat_archiver))
    from pg_ls_archive_statusdir() where name like '%.ready' having current_setting('archive_mode') <> 'off'),
  'Slots', (select json_agg(json_build_object('Name', slot_name, 'Type', slot_type, 'Active', active,
    'Lost', wal_status is not distinct from 'lost', 'Retained', greatest(pg_current_wal_lsn() - restart_lsn, 0)::int8))
    from pg_replication_slots where not temporary))`

// Retention implements server.Retainer. It fails on a standby.
func (s *Services) Retention(ctx context.Context) (r control.Retention, err error) {
	err = s.general.QueryRow(ctx, retentionQuery).Scan(&r)
	return r, err
}
