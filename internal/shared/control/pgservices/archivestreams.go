package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// A receiver that reports no replay position only stores the log. One that never reports is taken for such a one after a while.
// A base backup has a second session under the same names, which does not stream.
const endStreamsQuery = `with senders as materialized (
  select w.pid, a.usesysid, a.application_name as name from pg_stat_get_wal_senders() w, pg_stat_get_activity(w.pid) a
  where w.state in ('catchup', 'streaming') and w.replay_lsn is null and (w.reply_time is not null or a.backend_start < now() - interval '10 s')
    and a.datid is null and a.usesysid <> (select oid from pg_authid where rolname = session_user)
), stores as materialized (
  select * from senders s where not exists (select from pg_stat_get_activity(null) b where (b.usesysid, b.application_name) = (s.usesysid, s.name)
    and b.pid not in (select pid from pg_stat_get_wal_senders() where state in ('catchup', 'streaming', 'stopping')))
) select name from stores where pg_terminate_backend(pid)`

// EndArchiveStreams terminates the physical streams that serve neither an agent, a standby nor a base backup, and returns their application names.
func (s *Services) EndArchiveStreams(ctx context.Context) ([]string, error) {
	rows, _ := s.general.Query(ctx, endStreamsQuery) // the rows carry the error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
