package pgservices

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
)

// event is a record that a control.LockWatch may need.
type event struct {
	kind       string
	xid        uint32
	start, end control.LSN
	suspect    bool   // it commits changes to the catalog, with no marker
	details    string // the description of a commit that has subtransactions, alters a relation or was prepared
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
				locks.MissedWriter(e.end, e.writer(), e.shownBy)
			}
		case "END_OF_RECOVERY", "CHECKPOINT_SHUTDOWN":
			locks.Fork(e.start)
		}
	}
	return nil
}

func (e event) shownBy(snapshot string) bool {
	if e.kind != "COMMIT_PREPARED" {
		return shows(snapshot, e.xid)
	}
	digits, _, _ := strings.Cut(e.details, ":")
	xid, err := strconv.ParseUint(digits, 10, 32)
	return err == nil && shows(snapshot, uint32(xid))
}

// shows tells whether a transaction had ended for a pg_snapshot, which reads xmin:xmax:running,running.
func shows(snapshot string, xid uint32) bool {
	_, rest, _ := strings.Cut(snapshot, ":")
	next, running, _ := strings.Cut(rest, ":")
	xmax, err := strconv.ParseUint(next, 10, 64)
	age := int32(uint32(xmax) - xid)
	return err == nil && age > 0 && !slices.Contains(strings.Split(running, ","), strconv.FormatUint(xmax-uint64(age), 10))
}
