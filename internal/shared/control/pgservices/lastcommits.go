package pgservices

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/probe"
)

var _ server.CommitLister = (*Services)(nil)

// segmentQuery gives the commits, Holdfast's messages, the next xid of each list of running transactions and the records that tell whether
// a transaction is autovacuum's, as far as they start from $1 and before $3, the latest first. The scan goes on to $2, for the record
// that crosses into later segments. A last row gives the end of the first record.
// The four files are those of pg_statistic, pg_statistic_ext_data and their TOAST tables, unless they have been rewritten.
const segmentQuery = `select kind, case kind when 'next' then substring(description from 'nextXid (\d+)')
    when 'commit' then coalesce(substring(description from '^(\d+): '), xid::text) else xid::text end::int8,
  case when kind = 'commit' then substring(description from '^(?:\d+: )?([^;]*)')::timestamptz end,
  case when kind in ('marker', 'note') then description when kind = 'commit' and strpos(description, 'subxacts:') > 0 then 'nested'
    when kind = 'analysis' then split_part(block_ref, '/', 2) else '' end,
  (end_lsn - '0/0')::int8
from (select xid, start_lsn, end_lsn, description, block_ref, row_number() over () as n, case
    when xid <> '0' and resource_manager = 'Heap' and xid = lag(xid) over () and block_ref = lag(block_ref) over ()
      and record_type = lag(record_type) over () then '' -- it tells no more than the record before
    when resource_manager = 'Transaction' and record_type in ('COMMIT', 'COMMIT_PREPARED') then 'commit'
    when resource_manager = 'LogicalMessage' and starts_with(description, $4) then 'marker'
    when resource_manager = 'LogicalMessage' and starts_with(description, 'non-' || $4) then 'note'
    when resource_manager = 'Standby' and record_type = 'RUNNING_XACTS' then 'next'
    when resource_manager = 'XLOG' and record_type in ('END_OF_RECOVERY', 'CHECKPOINT_SHUTDOWN') then 'fork'
    when xid = '0' or resource_manager in ('Standby', 'XLOG', 'Btree') or record_type in ('INPLACE', 'NEW_CID', 'INVALIDATION', 'VISIBLE')
      or starts_with(record_type, 'PRUNE') then ''
    when resource_manager = 'Storage' and record_type = 'TRUNCATE' then 'upkeep'
    when resource_manager = 'Heap' and split_part(split_part(block_ref, '/', 3), ' ', 1) in ('2619', '2840', '3429', '3430') then 'analysis'
    else 'work' end as kind
  from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn)) records
where start_lsn < $3::text::pg_lsn and (kind <> '' or n = 1)
order by start_lsn desc`

const runningQuery = `select pg_size_bytes(current_setting('wal_segment_size')),
  array(select backend_xid::text::int8 from pg_stat_activity where backend_xid is not null union select transaction::text::int8 from pg_prepared_xacts)`

const abortedQuery = `select case when $1::text::xid8 < pg_snapshot_xmax(pg_current_snapshot()) then coalesce(pg_xact_status($1::text::xid8) = 'aborted', true) else true end`

// commitList is the state of a walk back through the log. A marker is logged when its commit begins, which may be long before
// that ends. So the walk goes beyond the span, until each transaction of the span has shown its marker or is known to have none,
// and until the claimBook is closed.
type commitList struct {
	control.CommitsRequest
	control.Commits
	proxy    uint32
	listed   map[control.Author]time.Time
	callers  map[control.Author]bool // whose earlier calls get no line
	sought   map[uint32]time.Time    // the transactions whose markers may be still to come, with the time of their commit if any
	upkeep   map[uint32]bool         // whether one of those has so far only stored statistics or shortened a file
	unnamed  map[uint32]time.Time    // those that have no marker
	undated  map[uint32]time.Time    // those whose markers have no date
	open     []control.Commit        // markers with no commit
	claims   claimBook
	analyses analysisBook
	end      control.LSN // of the record at hand
	reached  time.Time   // the time of the earliest commit so far
}

func (l *commitList) authorOf(token string) (author control.Author, date control.Date, known bool) {
	if author, known = control.AuthorOf(token); known && l.Key != nil {
		date, known = l.Key.Signed(token, l.end)
	}
	return author, date, known
}

func (l *commitList) pastSpan() bool { return l.reached.Before(l.Since) }
func (l *commitList) settled() bool  { return l.pastSpan() && len(l.sought) == 0 }

// whole reports whether the log before that position can change nothing.
func (l *commitList) whole(from control.LSN) bool { return l.settled() && l.claims.closed(from) }

func (l *commitList) tooLate(at time.Time) bool { return !l.Before.IsZero() && !at.Before(l.Before) }

// LastCommits implements server.CommitLister.
func (s *Services) LastCommits(ctx context.Context, request control.CommitsRequest) (control.Commits, error) {
	var segment uint64
	var running []uint32
	if err := s.general.QueryRow(ctx, runningQuery).Scan(&segment, &running); err != nil {
		return control.Commits{}, err
	}
	l := &commitList{
		CommitsRequest: request, proxy: control.ProxyNumber(request.Proxy), claims: newClaimBook(request.Epoch), analyses: newAnalysisBook(),
		listed: map[control.Author]time.Time{}, callers: map[control.Author]bool{},
		sought: map[uint32]time.Time{}, upkeep: map[uint32]bool{}, unnamed: map[uint32]time.Time{}, undated: map[uint32]time.Time{},
	}
	for _, xid := range running {
		l.sought[xid] = time.Time{}
	}
	end, err := s.Barrier(ctx)
	for before := end; err == nil && !l.whole(before); {
		from := (before - 1) - (before-1)%control.LSN(segment)
		if end, err = l.read(ctx, s, from, before, end); from == 0 || sqlState(err) == undefinedFile {
			if err = nil; !l.whole(before) {
				l.LogStart = l.reached
			}
			break
		}
		before = from
	}
	if err != nil {
		return control.Commits{}, err
	}
	return l.finish(ctx, s)
}

// read returns how far the scan of the segment before has to go.
func (l *commitList) read(ctx context.Context, s *Services, from, before, to control.LSN) (control.LSN, error) {
	tx, err := s.general.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect
	if err := s.declareScanner(ctx, tx); err != nil {
		return 0, fmt.Errorf("load pg_walinspect: %w", err)
	}
	if _, err := tx.Exec(ctx, "set local timezone = 'UTC'"); err != nil { // descriptions abbreviate the zone
		return 0, err
	}
	var xid uint32
	l.end = to
	var at *time.Time
	var kind, description string
	rows, _ := tx.Query(ctx, segmentQuery, pgx.QueryExecModeExec, from.String(), to.String(), before.String(), markerDescription)
	_, err = pgx.ForEachRow(rows, []any{&kind, &xid, &at, &description, (*uint64)(&l.end)}, func() error {
		if kind == "commit" {
			l.analyses.takeCommit(*at)
		}
		switch {
		case kind == "commit" && l.settled() && at.After(l.reached): // times are not quite in the log's order
		case kind == "commit":
			if l.reached = *at; !l.pastSpan() {
				l.sought[xid] = *at
			}
			if description == "nested" { // its records have other xids
				l.takeWork(xid, false)
			}
		case kind == "upkeep" || kind == "work":
			l.takeWork(xid, kind == "upkeep")
		case kind == "analysis":
			l.takeAnalysis(xid, description)
		case kind == "fork":
			l.analyses.forked = true
			l.claims.fork(l.end)
		case kind == "next":
			l.settleFrom(xid)
		case strings.Count(description, payloadDescription) != 1: // it has another prefix
		case kind == "note":
			l.takeNote(description)
		case strings.HasPrefix(description, barrierDescription):
			l.found(xid)
		default:
			token, top, _ := parseMarker(description) // whatever it cannot read has no author
			if _, namesCommit := control.NameOf(token); namesCommit {
				l.takeMarker(token, top, false)
			}
		}
		return nil
	})
	return l.end, err
}

// settleFrom ends the search for the transactions that had not begun when that xid was the next.
func (l *commitList) settleFrom(next uint32) {
	for xid, at := range l.sought {
		if int32(xid-next) >= 0 {
			if !l.upkeep[xid] {
				l.unnamed[xid] = at
			} else {
				l.analyses.excused[xid] = at
			}
			l.found(xid)
		}
	}
}

// takeWork notes that a transaction has done what autovacuum does, or else something more.
func (l *commitList) takeWork(xid uint32, isUpkeep bool) {
	if _, sought := l.sought[xid]; sought {
		soFar, worked := l.upkeep[xid]
		l.upkeep[xid] = isUpkeep && (soFar || !worked)
	}
}

// takeAnalysis notes that a transaction has stored statistics in the database with that OID.
func (l *commitList) takeAnalysis(xid uint32, database string) {
	if _, sought := l.sought[xid]; sought {
		l.takeWork(xid, l.analyses.enter(xid, database))
	}
}

// found ends the search for a transaction's marker.
func (l *commitList) found(xid uint32) {
	delete(l.sought, xid)
	delete(l.upkeep, xid)
}

// takeNote takes a message that may name the client of work with no marker.
func (l *commitList) takeNote(description string) {
	start, text, _ := parseMarker(description) // whatever it cannot read has no author
	if token, is := strings.CutPrefix(start, probe.PreparesRecord); is {
		l.takeMarker(token, text, true)
	}
	token, is := strings.CutPrefix(start, probe.CallsRecord)
	author, _, known := l.authorOf(token)
	seconds, err := time.ParseDuration(text + "s")
	at := time.Unix(0, int64(seconds))
	if is && known && err == nil && author.Proxy == l.proxy && l.listed[author].IsZero() && !l.callers[author] && !l.tooLate(at) {
		l.callers[author] = true
		l.Last = append(l.Last, control.Commit{Address: author.Address, PID: author.PID, Time: at, Called: true})
	}
}

// takeMarker also lists a prepared transaction that is still open, or has committed after its client's later ones.
func (l *commitList) takeMarker(token, text string, prepared bool) {
	top, _ := strconv.ParseUint(text, 10, 64)
	author, date, known := l.authorOf(token)
	if !known {
		return
	}
	at, sought := l.sought[uint32(top)]
	l.found(uint32(top))
	if l.claims.compare(uint32(top), token, author.Proxy == l.proxy); sought || !l.pastSpan() {
		l.claims.enter(uint32(top), token, date, author.Proxy == l.proxy)
		if date.From == 0 && l.Key != nil && (!at.IsZero() || author.Proxy == l.proxy) {
			l.undated[uint32(top)] = cmp.Or(at, l.reached)
		}
	}
	later, listed := l.listed[author]
	outdone := listed && (!prepared || !sought || !at.IsZero() && at.Before(later))
	switch commit := (control.Commit{Address: author.Address, PID: author.PID, XID: top, Time: at}); {
	case author.Proxy != l.proxy || outdone || !sought && l.pastSpan() || l.tooLate(cmp.Or(at, l.reached)):
	case at.IsZero():
		l.open = append(l.open, commit)
	default:
		if l.Since.IsZero() && !prepared { // that may have been committed long after the proxy's end
			l.Since = at.Add(-l.Span)
		}
		l.listed[author] = at
		l.Last = append(l.Last, commit)
	}
}

func (l *commitList) finish(ctx context.Context, s *Services) (control.Commits, error) {
	slices.SortStableFunc(l.Last, func(a, b control.Commit) int { return b.Time.Compare(a.Time) })
	for _, commit := range l.open {
		var aborted bool
		if err := s.general.QueryRow(ctx, abortedQuery, fmt.Sprint(commit.XID)).Scan(&aborted); err != nil {
			return control.Commits{}, err
		} else if !aborted {
			l.Last = slices.Insert(l.Last, 0, commit)
		}
	}
	doubted, err := l.analyses.doubted(ctx, s)
	if err != nil {
		return control.Commits{}, err
	}
	maps.Copy(l.unnamed, doubted)
	maps.Copy(l.unnamed, l.sought)
	// One that still runs is not a lost proxy's, whose backends have been ended.
	maps.DeleteFunc(l.unnamed, func(_ uint32, at time.Time) bool { return at.IsZero() || at.Before(l.Since) || l.tooLate(at) })
	l.Last = slices.DeleteFunc(l.Last, func(c control.Commit) bool {
		return c.Called && c.Time.Before(l.Since) || l.claims.disputed[uint32(c.XID)]
	})
	maps.DeleteFunc(l.undated, func(_ uint32, at time.Time) bool { return at.Before(l.Since) || l.tooLate(at) })
	l.UndatedXIDs = firstXIDs(l.undated)
	l.Unnamed, l.UnnamedXIDs, l.DisputedXIDs = len(l.unnamed), firstXIDs(l.unnamed), firstXIDs(l.claims.disputed)
	return l.Commits, nil
}

func firstXIDs[V any](set map[uint32]V) []uint32 {
	xids := slices.Sorted(maps.Keys(set))
	return xids[:min(len(xids), control.MostUnnamed)]
}
