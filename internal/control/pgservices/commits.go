package pgservices

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
)

// event is a record that a control.LockWatch may need.
type event struct {
	kind       string
	xid        uint32
	start, end control.LSN
	suspect    bool // it commits changes to the catalog, with no marker
}

// tidyQuery tells which of some transactions did nothing but drop functions. A session that
// has temporary ones does that as it ends, as the agent's does in every shutdown. The files are pg_proc, pg_depend and pg_shdepend.
const tidyQuery = `select xid::text::int8 from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn)
where xid::text::int8 = any($3::int8[]) and resource_manager <> 'Transaction' and record_type !~ '^(FPI|PRUNE|NEW_CID)' group by 1
having bool_and(resource_manager = 'Heap' and record_type = 'DELETE' and block_ref ~ ' rel \d+/\d+/(1255|2608|1214) ')`

// tellWatch passes over those. They have done nothing with a lock that they may have had, and a replay that needs such a function fails.
func tellWatch(ctx context.Context, tx pgx.Tx, search control.Search, events []event, locks *control.LockWatch) (err error) {
	var tidy []int64
	for _, e := range events {
		if e.suspect {
			tidy = append(tidy, int64(e.xid))
		}
	}
	if tidy != nil {
		rows, _ := tx.Query(ctx, tidyQuery, search.From.String(), search.To.String(), tidy) // the rows carry the error
		if tidy, err = pgx.CollectRows(rows, pgx.RowTo[int64]); err != nil {
			return err
		}
	}
	for _, e := range events {
		switch e.kind {
		case "ABORT":
			locks.Abort(e.xid)
		case "COMMIT", "PREPARE", "COMMIT_PREPARED":
			if !e.suspect || !slices.Contains(tidy, int64(e.xid)) {
				locks.Commit()
				locks.Missed(e.end, func(snapshot string) bool { return e.kind == "COMMIT" && shows(snapshot, e.xid) })
			}
		case "END_OF_RECOVERY", "CHECKPOINT_SHUTDOWN":
			locks.Fork(e.start)
		}
	}
	return nil
}

// touchedQuery gives the log's last change to the rows of each of some files, for each transaction.
const touchedQuery = `select file[1], xid::text::int8, (max(start_lsn) - '0/0')::int8
from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn), regexp_matches(block_ref, ' rel \d+/\d+/(\d+) ', 'g') file
where resource_manager in ('Heap', 'Heap2') and record_type !~ '^(PRUNE|VACUUM|FREEZE|VISIBLE|LOCK)' and file[1] = any(string_to_array($3, ','))
group by 1, 2`

// excuseUntouched returns the holders, without the Sight of those whose Files nobody else has written to.
func excuseUntouched(ctx context.Context, tx pgx.Tx, search control.Search) ([]control.Holder, error) {
	var files []string
	for _, h := range search.Holders {
		if h.Sight.Files != "" {
			files = append(files, h.Sight.Files)
		}
	}
	if files == nil {
		return search.Holders, nil
	}
	type touch struct {
		File string
		XID  uint32
		At   uint64
	}
	rows, _ := tx.Query(ctx, touchedQuery, pgx.QueryExecModeExec, search.From.String(), search.To.String(), strings.Join(files, ",")) // the rows carry the error
	touches, err := pgx.CollectRows(rows, pgx.RowToStructByPos[touch])
	holders := slices.Clone(search.Holders)
	for i, h := range holders {
		own := strings.Split(h.Sight.Files, ",")
		if h.Sight.Files != "" && !slices.ContainsFunc(touches, func(t touch) bool {
			return t.XID != uint32(h.XID) && control.LSN(t.At) >= h.Sight.Untouched && slices.Contains(own, t.File)
		}) {
			holders[i].Sight = control.Sight{}
		}
	}
	return holders, err
}

// shows tells whether a transaction had ended for a pg_snapshot, which reads xmin:xmax:running,running.
func shows(snapshot string, xid uint32) bool {
	_, rest, _ := strings.Cut(snapshot, ":")
	next, running, _ := strings.Cut(rest, ":")
	xmax, err := strconv.ParseUint(next, 10, 64)
	age := int32(uint32(xmax) - xid)
	return err == nil && age > 0 && !slices.Contains(strings.Split(running, ","), strconv.FormatUint(xmax-uint64(age), 10))
}
