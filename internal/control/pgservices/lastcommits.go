package pgservices

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
	"holdfast/internal/control/server"
)

var _ server.CommitLister = (*Services)(nil)

// segmentQuery gives the commits and markers that start from $1 and before $3, the latest first.
// The scan goes on to $2, for the record that crosses into the next segment.
const segmentQuery = `select xid::text::int8, case when record_type = 'COMMIT' then split_part(description, ';', 1)::timestamptz end,
  case when record_type = 'COMMIT' then '' else description end
from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn)
where start_lsn < $3::text::pg_lsn and (resource_manager = 'Transaction' and record_type = 'COMMIT'
  or resource_manager = 'LogicalMessage' and starts_with(description, $4))
order by start_lsn desc`

// overlap is longer than a commit's record, unless that has a quarter of a million subtransactions.
const overlap = 1 << 20

// commitList is the state of a walk back through the log.
type commitList struct {
	control.CommitsRequest
	control.Commits
	proxy   uint32
	listed  map[control.Author]bool
	times   map[uint32]time.Time // of the commits whose markers may be still to come
	reached time.Time            // the time of the earliest commit so far
	until   time.Time            // zero before the proxy's last commit has been found
}

func (l *commitList) done() bool { return l.reached.Before(l.until) }

// LastCommits implements server.CommitLister.
func (s *Services) LastCommits(ctx context.Context, request control.CommitsRequest, end control.LSN) (control.Commits, error) {
	var segment uint64
	if err := s.general.QueryRow(ctx, `select pg_size_bytes(current_setting('wal_segment_size'))`).Scan(&segment); err != nil {
		return control.Commits{}, err
	}
	l := &commitList{CommitsRequest: request, proxy: control.ProxyNumber(request.Proxy), listed: map[control.Author]bool{}, times: map[uint32]time.Time{}}
	for before := end; !l.done(); {
		from := (before - 1) - (before-1)%control.LSN(segment)
		err := l.read(ctx, s, from, before, min(end, before+overlap))
		if from == 0 || sqlState(err) == undefinedFile {
			l.LogStart = l.reached
			break
		} else if err != nil {
			return control.Commits{}, err
		}
		before = from
	}
	return l.Commits, nil
}

func (l *commitList) read(ctx context.Context, s *Services, from, before, to control.LSN) error {
	tx, err := s.general.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect
	if err := s.declareScanner(ctx, tx); err != nil {
		return fmt.Errorf("load pg_walinspect: %w", err)
	}
	if _, err := tx.Exec(ctx, "set local timezone = 'UTC'"); err != nil { // descriptions abbreviate the zone
		return err
	}
	var xid uint32
	var at *time.Time
	var description string
	rows, _ := tx.Query(ctx, segmentQuery, pgx.QueryExecModeExec, from.String(), to.String(), before.String(), markerDescription)
	type undecided struct {
		control.Author
		xid uint64
	}
	var open []undecided
	_, err = pgx.ForEachRow(rows, []any{&xid, &at, &description}, func() error {
		if l.done() || strings.Count(description, payloadDescription) > 1 { // the latter has another prefix
			return nil
		}
		if at != nil {
			l.times[xid], l.reached = *at, *at
			return nil
		}
		token, text, _ := parseMarker(description) // whatever it cannot read has no author
		top, _ := strconv.ParseUint(text, 10, 64)
		author, known := control.AuthorOf(token)
		committed, decided := l.times[uint32(top)]
		delete(l.times, uint32(top))
		switch {
		case !known || author.Proxy != l.proxy || l.listed[author]:
		case !decided:
			open = append(open, undecided{author, top})
		case l.Before.IsZero() || committed.Before(l.Before):
			if l.until.IsZero() {
				l.until = committed.Add(-l.Span)
			}
			l.listed[author] = true
			l.Last = append(l.Last, control.Commit{Address: author.Address, PID: author.PID, XID: top, Time: committed})
		}
		return nil
	})
	for _, u := range open {
		var aborted bool
		const abortedQuery = `select case when $1::text::xid8 < pg_snapshot_xmax(pg_current_snapshot()) then coalesce(pg_xact_status($1::text::xid8) = 'aborted', true) else true end`
		if err == nil {
			err = tx.QueryRow(ctx, abortedQuery, fmt.Sprint(u.xid)).Scan(&aborted)
		}
		if err == nil && !aborted && (l.Before.IsZero() || l.reached.Before(l.Before)) {
			l.Last = append([]control.Commit{{Address: u.Address, PID: u.PID, XID: u.xid}}, l.Last...)
		}
	}
	return err
}
