package subscription

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgconf"
)

// A table that has lost its slot, and whose subscription may have passed over changes since, needs another copy. PostgreSQL makes one
// if the table is in state d. So the agent undoes the first: in one transaction it deletes the rows that the table's workers wrote, and
// sets that state. The table may also have rows from elsewhere, which nobody could bring back. The log tells them apart,
// since each commit of a worker names the table's origin.

const (
	// The log is read backwards, from the origin's last commit if the server remembers that.
	originQuery = `select local_id::int8, (coalesce(nullif(local_lsn, '0/0'), pg_current_wal_flush_lsn()) - '0/0')::int8,
       pg_size_bytes(current_setting('wal_segment_size')) from pg_replication_origin_status where external_id = $1`

	// This and the next function end with the session.
	createLogReader = `create or replace function pg_temp.records(pg_lsn, pg_lsn, out start pg_lsn, out pg_lsn, out pg_lsn, out xid xid, out manager text, out kind text,
  out int, out int, out int, out description text, out blocks text) returns setof record strict language c as '$libdir/pg_walinspect', 'pg_get_wal_records_info'`
	// No foreign key acts. What the planner evaluates runs as the table's owner, and a row-level policy would be an error.
	createEraser = `set local session_replication_role = replica; set local row_security = off; lock %s in row exclusive mode;
create or replace function pg_temp.erase(xid[]) returns bool security definer language sql as %s; alter function pg_temp.erase owner to %s`
	eraseRows = `delete from %[1]s where xmin in (select unnest($1)); select exists (select from %[1]s)`

	// It gives the first record's position, the origin's commits, and the transactions that have changed a table's state.
	scanLog = `select (coalesce(min(start), '0/0'::pg_lsn + $2::int8) - '0/0')::int8,
       array_agg(xid::text order by start desc) filter (where manager = 'Transaction' and kind = 'COMMIT' and description like format('%%origin: node %s,%%', $3::int8)),
       array_agg(xid::text) filter (where manager = 'Heap' and blocks like (
           select format('%%/%s/%s fork%%', oid, pg_relation_filenode('pg_subscription_rel')) from pg_database where datname = current_database()))
  from pg_temp.records('0/0'::pg_lsn + $1::int8, '0/0'::pg_lsn + $2::int8)`

	// What those have done for the first copy cannot be undone. The locks name the partitions too.
	firesQuery = `select exists (select from pg_locks where pid = pg_backend_pid() and relation in (
  select tgrelid from pg_trigger where tgenabled in ('A', 'R') union all select ev_class from pg_rewrite where ev_enabled in ('A', 'R'))),
       exists (select from pg_index where indrelid = $1::text::regclass and indisunique and indimmediate and indisvalid and indpred is null)`
	resetState = `with reset as (update pg_subscription_rel set srsubstate = 'd', srsublsn = null where format('pg_%s_%s', srsubid, srrelid) = $1)
  select pg_replication_origin_drop($1)`
)

// undoCopy works in the transaction that has locked the table's state.
func (t copiedTable) undoCopy(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, fmt.Sprintf(createEraser, t.Table, pgconf.Literal(fmt.Sprintf(eraseRows, t.Table)), t.Owner)+";"+createLogReader); err != nil {
		return err
	}
	var fires, hasKey, othersRemain bool
	if err := conn.QueryRow(ctx, firesQuery, t.Table).Scan(&fires, &hasKey); err != nil {
		return err
	}
	if fires {
		return errors.New("it has a trigger or a rule that fires on a replica")
	}
	commits, err := t.workersCommits(ctx, conn)
	if err != nil {
		return fmt.Errorf("find its first copy in the log: %w", err)
	}
	if err := conn.QueryRow(ctx, "select pg_temp.erase($1::text[]::xid[])", commits).Scan(&othersRemain); err != nil {
		return err
	}
	if othersRemain && !hasKey { // one may be a copied row that has been updated here, and would be there twice
		return errors.New("it has rows from elsewhere too, and no unique index")
	}
	_, err = conn.Exec(ctx, resetState, t.Origin)
	return err
}

// workersCommits returns the xids of the table's copy, which also changed its state, and of all that its workers have applied since.
func (t copiedTable) workersCommits(ctx context.Context, conn *pgx.Conn) ([]string, error) {
	var origin, end, segment int64
	if err := conn.QueryRow(ctx, originQuery, t.Origin).Scan(&origin, &end, &segment); err != nil {
		return nil, err
	}
	var commits []string // the latest first
	for start := (end - 1) / segment * segment; ; start -= segment {
		var found, changedState []string
		if err := conn.QueryRow(ctx, scanLog, start, end, origin).Scan(&end, &found, &changedState); err != nil {
			return nil, err
		}
		commits = append(commits, found...)
		// Before the copy, the origin's number was another table's.
		if i := slices.IndexFunc(commits, func(xid string) bool { return slices.Contains(changedState, xid) }); i >= 0 {
			return commits[:i+1], nil
		}
	}
}
