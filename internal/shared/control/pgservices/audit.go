package pgservices

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
)

// auditQuery lists what is wrong with the server's settings. $1 is the
// connections that Holdfast may hold.
const auditQuery = `with s as (select name, setting, pending_restart from pg_settings),
n as (select name, setting::bigint as value from pg_settings where vartype = 'integer')
select true, format('%s is %s, so %s', name, setting, why) from s join (values
    ('fsync', 'off', 'a power loss can destroy acknowledged commits'),
    ('full_page_writes', 'off', 'a power loss can corrupt the database'),
    ('hot_standby', 'off', 'this server cannot be examined or read as a standby'),
    ('data_sync_retry', 'on', 'a failed write can be forgotten, and its data lost'),
    ('zero_damaged_pages', 'on', 'the rows of a damaged page vanish without an error'),
    ('ignore_checksum_failure', 'on', 'a damaged page gives wrong answers in place of an error'),
    ('ignore_invalid_pages', 'on', 'replay can skip changes without an error'),
    ('wal_level', 'minimal', 'no standby can follow this server'),
    ('wal_keep_size', '0', 'the log that settles a commit in doubt may be gone; keep at least 1GB')
  ) bad(name, setting, why) using (name, setting)
union all
select true, format('max_connections leaves %s connections for ordinary roles, but the budget is %s; restart the servers one by one, or lower backends', free, $1::int)
from (select sum(case name when 'max_connections' then value else -value end) as free from n
  where name in ('max_connections', 'superuser_reserved_connections', 'reserved_connections')) x where free < $1::int
union all
select true, 'the extension pg_walinspect is not installed, so every commit in doubt ends in error 08007; install the contrib package'
where not exists (select from pg_available_extensions where name = 'pg_walinspect')
union all
select true, 'the extension pageinspect is not installed, so a default that is set and reset during one backend''s login can reach later sessions; install the contrib package'
where not exists (select from pg_available_extensions where name = 'pageinspect')
union all
select false, format('%s is %s, which lets a query build up log that a failover to this server must replay', name, current_setting(name))
from n where name = 'max_standby_streaming_delay' and value not between 0 and 5000
union all
-- An agent that runs the server itself takes such a standby out of the quorum.
select false, format('%s is %s, which a failover to this server would end; give it Patroni''s tags nofailover and nosync', name, current_setting(name))
from n where name = 'recovery_min_apply_delay' and value > 0 and session_user <> 'holdfast_agent'
union all
select true, format('the subscription %s has synchronous_commit = %s, so a failover can lose its rows; set that option to on', subname, subsynccommit)
from pg_subscription where subsynccommit not in ('on', 'remote_apply') and not pg_is_in_recovery()
union all
select last_failed_wal like '%.history', format('the archive has refused %s, and taken nothing since', last_failed_wal)
  || case when last_failed_wal like '%.history' then ', so no restore reaches this epoch; if the file there is another cluster''s, use another archive or found this one again' else '' end
from pg_stat_archiver where last_failed_time > coalesce(last_archived_time, '-infinity')
  and exists (select from pg_ls_archive_statusdir() where name = last_failed_wal || '.ready')
union all
select false, format('the archive has taken nothing for over two minutes, and %s files wait for it', count(*))
from pg_ls_archive_statusdir(), pg_stat_archiver where name like '%.ready' and exists (select from pg_stat_activity where backend_type = 'archiver')
having greatest(min(modification), max(last_archived_time), max(last_failed_time)) < now() - interval '2 minutes'
union all
select true, format('the database %s was made with version %s of its collation, and this server has %s, so its indexes on text may miss rows; '
  'give every node the same C library and ICU, or REINDEX and run ALTER DATABASE ... REFRESH COLLATION VERSION', datname, datcollversion, actual)
from pg_database, pg_database_collation_actual_version(oid) actual where datcollversion <> actual
union all
select false, format('the new value of %s waits for a restart', name) from s where pending_restart
union all
select true, format('the standby %s streams through no replication slot, so it can count twice when it reconnects; '
  'under Patroni, turn on use_slots', application_name)
from pg_stat_replication r where sync_priority > 0 and not exists (select from pg_replication_slots where active_pid = r.pid)
  and substring(current_setting('synchronous_standby_names') from '(\d+)\s*\(')::int > 1
union all
select false, format('a failover does not carry the logical replication slot %s over; that takes its option failover, '
  'and PostgreSQL 17.7, 18.1 or later run by Holdfast''s own agents', slot_name)
from pg_replication_slots where slot_type = 'logical' and not temporary and current_setting('effective_wal_level', true) is distinct from 'replica'
  and not exists (select from pg_replication_origin where starts_with(roname, 'holdfast slot ') and split_part(roname, ' ', 4) = slot_name)`

// auditedDatabases bounds the databases that an audit enters.
const auditedDatabases = 50

const databasesQuery = `select datname::text from pg_database
where datallowconn and not datistemplate and not pg_is_in_recovery() order by oid limit $1`

const unloggedQuery = `select count(*), coalesce(min(oid::regclass::text), '') from pg_class where relpersistence = 'u' and relkind = 'r'`

// A worker drops its slot on the publisher before it commits that it is done, so a crash in between leaves the table so for ever.
const unfinishedQuery = `select format('%s of the subscription %s', srrelid::regclass, subname) from pg_subscription_rel join pg_subscription s on s.oid = srsubid
where srsubstate = 'f' and subenabled and not exists (select from pg_stat_subscription where subid = srsubid and relid = srrelid)`

var _ server.Auditor = (*Services)(nil)

// Audit implements server.Auditor.
func (s *Services) Audit(ctx context.Context, backends int) ([]control.Finding, error) {
	rows, _ := s.general.Query(ctx, auditQuery, backends) // the rows carry the error
	findings, err := pgx.CollectRows(rows, pgx.RowToStructByPos[control.Finding])
	if err != nil {
		return nil, err
	}
	rows, _ = s.general.Query(ctx, databasesQuery, auditedDatabases)
	databases, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, err
	}
	for _, database := range databases {
		var unlogged int
		var example string
		var unfinished []string
		err := s.visitBesideLimit(ctx, database, func(conn *pgx.Conn) (err error) {
			rows, _ := conn.Query(ctx, unfinishedQuery)
			if unfinished, err = pgx.CollectRows(rows, pgx.RowTo[string]); err != nil {
				return err
			}
			return conn.QueryRow(ctx, unloggedQuery).Scan(&unlogged, &example)
		})
		if err != nil && !errors.Is(err, control.ErrNoDatabase) {
			findings = append(findings, control.Finding{Severe: true, Text: fmt.Sprintf("the database %s cannot be checked: %v", database, err)})
		}
		for _, table := range unfinished {
			findings = append(findings, control.Finding{Text: fmt.Sprintf("in the database %s, the table %s was copied but is not catching up; "+
				"if the server's log says that its slot does not exist, it must be copied again", database, table)})
		}
		if unlogged > 0 {
			findings = append(findings, control.Finding{
				Text: fmt.Sprintf("a failover empties unlogged tables, and the database %s has %d, such as %s", database, unlogged, example),
			})
		}
	}
	return findings, nil
}
