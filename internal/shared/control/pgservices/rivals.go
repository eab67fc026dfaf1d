package pgservices

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wait"
)

// A proxy's commit during the replays keeps off their tables, and has a marker. Any other but the agent's is a rival's.
// The log names the tables whose rows it
// changed or locked. A replay has a lock on each table that it has used, until it commits. The two must not meet.

const (
	// forkQuery gives the end of recovery, or else the checkpoint of a clean shutdown that the server has started from.
	forkQuery = `select pg_current_snapshot()::text,
  (coalesce(pg_last_wal_replay_lsn(), (select checkpoint_lsn from pg_control_checkpoint() where redo_lsn = checkpoint_lsn)) - '0/0')::int8`

	// committedQuery lists the transactions that have committed since a snapshot.
	committedQuery = `select later::text, array(select x from (
    select pg_snapshot_xip(earlier)::text::int8 union all select generate_series(pg_snapshot_xmax(earlier)::text::int8, pg_snapshot_xmax(later)::text::int8 - 1)) xids (x)
  where case when pg_visible_in_snapshot(x::text::xid8, later) then pg_xact_status(x::text::xid8) <> 'aborted' end)
from pg_current_snapshot() later, cast($1::text as pg_snapshot) earlier`

	// rivalsQuery gives the changed files and Holdfast's messages, and then the commits.
	rivalsQuery = `select distinct resource_manager, case when resource_manager = 'Transaction' then record_type else '' end, xid::text::int8,
  case when resource_manager = 'Transaction' then description when resource_manager = 'LogicalMessage' and not starts_with(description, $3 || '0 bytes)') then 'marker' else '' end,
  case when resource_manager like 'Heap%' then regexp_match(block_ref, ' rel (\d+)/(\d+)/(\d+) ')::oid[] end
from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn)
where resource_manager in ('Heap', 'Heap2') and record_type !~ '^(PRUNE|VACUUM|FREEZE|VISIBLE|INPLACE|NEW_CID)'
  or resource_manager = 'LogicalMessage' and starts_with(description, $3) or resource_manager = 'Transaction' and record_type like 'COMMIT%'
order by 1`

	// overtakenQuery lists the open transactions that have used one of the tables in $1 and $2, or have a lock that leaves no trace in the log
	// in one of the databases of $3. Zero stands for any. $4 is the locks that nobody else can have had.
	overtakenQuery = `select distinct virtualtransaction from pg_locks
where granted and virtualtransaction not like '%/0'
  and pid in (select pid from pg_stat_activity where backend_type = 'client backend' and (application_name <> '` + ApplicationName + `' or usename <> session_user))
  and (locktype = 'relation' and exists (select from unnest($1::oid[], $2::oid[]) changed (d, r) where d in (0, database) and r in (0, relation))
    or $3::oid[] && array[0, database] and (locktype = 'relation' and mode in ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
      or locktype = 'advisory' and classid <> ` + probe.GuardClass + ` and concat_ws(':', pid, classid, objid, objsubid, mode) <> all($4::text[])))`

	// rivalPatience is how long such a transaction may take to end, and so show that it is no replay.
	rivalPatience = 20 * time.Millisecond

	firstUserOID = 16384
)

// ownCatalogs are those that the agent changes, by its temporary functions and its reservations.
var ownCatalogs = []uint32{1214, 1255, 2608, 2615, 6000}

// file is the OIDs of a tablespace and a database, and a file's number.
type file [3]uint32

// rivalWatch implements server.RivalWatch.
type rivalWatch struct {
	*Services
	own sync.Map // the xids of barriers and flushes, for which no scan is needed

	snapshot string      // all the commits that it shows are accounted for
	scanned  control.LSN // and the log up to here
	open     map[uint32][]file
	marked   map[uint32]bool // those of them that are a proxy's
	changed  map[file]bool

	databases, relations []uint32 // in pairs
	busy                 []uint32 // the databases in which a rival has committed
}

// WatchRivals implements server.Contested.
func (s *Services) WatchRivals(ctx context.Context) server.RivalWatch {
	w := &rivalWatch{Services: s, open: map[uint32][]file{}, marked: map[uint32]bool{}, changed: map[file]bool{}}
	s.rivals.Store(w)
	context.AfterFunc(ctx, func() { s.rivals.CompareAndSwap(w, nil) })
	return w
}

// noteOwnCommit takes the xid of one that has changed nothing.
func (s *Services) noteOwnCommit(xid uint64) {
	if w := s.rivals.Load(); w != nil {
		w.own.Store(xid, nil)
	}
}

// Overtaken takes one quick query, unless something new has committed.
func (w *rivalWatch) Overtaken(ctx context.Context) (bool, error) {
	if err := w.catchUp(ctx); err != nil || len(w.relations)+len(w.busy) == 0 {
		return false, err
	}
	var lasting []string
	for due := time.Now().Add(rivalPatience); ; {
		rows, _ := w.general.Query(ctx, overtakenQuery, w.databases, w.relations, w.busy, w.places.exclusivelyPassed()) // the rows carry the error
		open, err := pgx.CollectRows(rows, pgx.RowTo[string])
		lasting = slices.DeleteFunc(open, func(name string) bool { return lasting != nil && !slices.Contains(lasting, name) })
		if err != nil || len(lasting) == 0 {
			return false, err
		}
		if time.Now().After(due) || wait.Sleep(ctx, time.Millisecond) != nil {
			return true, nil
		}
	}
}

func (w *rivalWatch) catchUp(ctx context.Context) (err error) {
	var snapshot string
	var committed []uint64
	if w.snapshot == "" {
		err = w.general.QueryRow(ctx, forkQuery).Scan(&snapshot, (*uint64)(&w.scanned))
	} else {
		err = w.general.QueryRow(ctx, committedQuery, w.snapshot).Scan(&snapshot, &committed)
	}
	if err == nil && (w.snapshot == "" || slices.ContainsFunc(committed, func(xid uint64) bool { _, own := w.own.Load(xid); return !own })) {
		err = w.readLog(ctx)
	}
	if err == nil {
		w.snapshot = snapshot
	}
	return err
}

// readLog flushes it first, since a commit can show before it is on disk.
func (w *rivalWatch) readLog(ctx context.Context) error {
	end, err := w.commitOwn(ctx, w.flushes)
	if err != nil {
		return err
	}
	if end > w.scanned+touchScan {
		return errors.New("too much has been logged since the promotion")
	}
	tx, err := w.general.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect
	if err := w.declareScanner(ctx, tx); err != nil {
		return fmt.Errorf("load pg_walinspect: %w", err)
	}
	var manager string
	var e event
	var touched []uint32
	fresh := map[uint32][]file{} // by database
	rows, _ := tx.Query(ctx, rivalsQuery, pgx.QueryExecModeExec, w.scanned.String(), end.String(), markerDescription)
	_, err = pgx.ForEachRow(rows, []any{&manager, &e.kind, &e.xid, &e.details, &touched}, func() error {
		switch {
		case manager == "Transaction" && w.marked[e.xid]:
		case manager == "LogicalMessage" && e.details != "":
			w.marked[e.xid] = true
		case manager == "Transaction":
			w.noteCommit(e.writer(), fresh)
		case touched != nil:
			w.open[e.xid] = append(w.open[e.xid], file(touched))
		case w.open[e.xid] == nil:
			w.open[e.xid] = []file{}
		}
		return nil
	})
	for database, files := range fresh {
		if err == nil {
			err = w.noteFiles(ctx, tx, database, files)
		}
	}
	if err == nil {
		w.scanned = end
	}
	return err
}

// noteCommit leaves the files whose tables must be looked up in fresh.
func (w *rivalWatch) noteCommit(writer *control.Writer, fresh map[uint32][]file) {
	if writer == nil { // it may have been prepared long ago
		w.note(0, 0)
		return
	}
	for _, relation := range writer.Altered {
		w.note(0, relation)
	}
	if !slices.ContainsFunc(writer.XIDs, func(xid uint32) bool { return w.open[xid] != nil }) && !slices.Contains(w.busy, 0) {
		w.busy = append(w.busy, 0) // its tables are unlogged
	}
	for _, xid := range writer.XIDs {
		for _, f := range w.open[xid] {
			switch {
			case w.changed[f] || slices.Contains(fresh[f[1]], f):
			case f[2] < firstUserOID: // a catalog's first file has its OID
				w.changed[f] = true
				w.note(f[1], f[2])
			default:
				fresh[f[1]] = append(fresh[f[1]], f)
			}
		}
	}
}

// noteFiles passes over a file that is no table's any more, since the commit that replaced it names the table.
func (w *rivalWatch) noteFiles(ctx context.Context, tx pgx.Tx, database uint32, files []file) error {
	var name string
	if err := tx.QueryRow(ctx, `select coalesce((select datname from pg_database where oid = $1), current_database())`, database).Scan(&name); err != nil {
		return err
	}
	return w.visit(ctx, name, func(conn *pgx.Conn) error {
		for _, f := range files {
			var relation *uint32
			if err := conn.QueryRow(ctx, `select pg_filenode_relation($1, $2)::oid`, f[0], f[2]).Scan(&relation); err != nil {
				return err
			}
			if w.changed[f] = true; relation != nil {
				w.note(database, *relation)
			}
		}
		return nil
	})
}

func (w *rivalWatch) note(database, relation uint32) {
	if slices.Contains(ownCatalogs, relation) {
		return
	}
	w.databases, w.relations = append(w.databases, database), append(w.relations, relation)
	if !slices.Contains(w.busy, database) {
		w.busy = append(w.busy, database)
	}
}
