package pgservices

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// Barrier implements server.Database.
func (s *Services) Barrier(ctx context.Context) (control.LSN, error) {
	return s.commitOwn(ctx, s.general)
}

// LocalBarrier implements server.Ending.
func (s *Services) LocalBarrier(ctx context.Context) (control.LSN, error) {
	return s.commitOwn(ctx, s.flushes)
}

// commitOwn commits a barrier's message, and returns its end. It waits for the standbys if that pool's connections do.
func (s *Services) commitOwn(ctx context.Context, pool *pgxpool.Pool) (position control.LSN, err error) {
	err = pool.AcquireFunc(ctx, func(pooled *pgxpool.Conn) error {
		row, err := Confirm(ctx, pooled.Conn().PgConn(), flushQuery+ownXID) // probe.Barrier waits for a lock that any role can take
		if err == nil {
			position = binaryLSN(row[0])
			s.noteOwnCommit(binary.BigEndian.Uint64(row[1]))
		}
		return err
	})
	return position, err
}

// scanSettings keep event triggers quiet, and a scan's rows in memory.
const scanSettings = `set local session_replication_role = replica; set local work_mem = '64MB';`

// borrowScanner learns how this server's pg_walinspect declares its scanner,
// as a statement that declares it for one session. The extension is then rolled
// back: nobody else ever sees it, and another scan need not wait for its name.
const borrowScanner = `savepoint borrow;
create extension if not exists pg_walinspect schema pg_catalog;
select string_agg(format('create function pg_temp.%s(%s) returns setof record language c strict as %L, %L',
  ours, pg_get_function_arguments(p.oid), probin, prosrc), ';')
from pg_proc p join pg_depend d on d.classid = 'pg_proc'::regclass and d.objid = p.oid
  join pg_extension e on d.refclassid = 'pg_extension'::regclass and d.refobjid = e.oid
  join (values ('pg_get_wal_records_info', 'wal_records'), ('pg_get_wal_stats', 'wal_stats')) n(theirs, ours) on proname = theirs
where extname = 'pg_walinspect' and deptype = 'e' having count(*) = 2;
rollback to borrow`

// declareScanner gives the transaction the functions pg_temp.wal_records and pg_temp.wal_stats.
func (s *Services) declareScanner(ctx context.Context, tx pgx.Tx) error {
	conn := tx.Conn().PgConn()
	declaration, err := s.scannerDeclaration(ctx, conn)
	if err != nil {
		return err
	}
	return conn.Exec(ctx, scanSettings+declaration).Close()
}

// scannerDeclaration borrows it once. A failover's first scans come together, and would each wait for the extension's name and create it again.
func (s *Services) scannerDeclaration(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	if err := s.borrowing.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer s.borrowing.Release(1)
	release := conn.ParameterStatus("server_version")
	if s.scanners[release] == "" {
		results, err := conn.Exec(ctx, scanSettings+borrowScanner).ReadAll()
		if err != nil {
			return "", err
		}
		found := results[len(results)-2].Rows
		if len(found) != 1 {
			return "", errors.New("it lacks pg_get_wal_records_info or pg_get_wal_stats")
		}
		s.scanners = map[string]string{release: string(found[0][0])}
	}
	return s.scanners[release], nil
}

// markerDescription is how pg_walinspect begins to describe a marker. The
// payload's length and its bytes in hex follow.
const markerDescription = `transactional, prefix "` + probe.MarkerPrefix + payloadDescription

const payloadDescription = `"; payload (`

const barrierDescription = markerDescription + "0 bytes)"

// recordsQuery gives the markers and barriers, in the log's order, and if $4 is true what a
// control.LockWatch needs. It also tells the record that ends the range, as proof that the scan
// got there. That record is a barrier, which shows that descriptions still have the form that we expect.
// Anybody can write a barrier's message, so a commit also tells whether its transaction did more than that.
const recordsQuery = `with records as materialized (
  select resource_manager, record_type, xid, start_lsn, end_lsn, case when resource_manager in ('LogicalMessage', 'Transaction') then description end as description
  from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn))
select record_type, xid::text::int8, (start_lsn - '0/0')::int8, (end_lsn - '0/0')::int8,
  record_type = 'COMMIT' and description ~ 'inval msgs:( (catcache|snapshot) \d+)+$',
  record_type = 'COMMIT' and (description ~ 'subxacts:|inval msgs:' or xid in (select xid from records
    where resource_manager <> 'Transaction' and record_type !~ '^(FPI|PRUNE)' and starts_with(description, $3 || '0 bytes)') is not true)),
  case when resource_manager = 'LogicalMessage' then description else '' end,
  case when record_type = 'COMMIT' and description ~ 'subxacts:|relcache' or record_type = 'COMMIT_PREPARED' then description else '' end
from records
where resource_manager = 'LogicalMessage' and starts_with(description, $3)
  or $4 and (resource_manager = 'Transaction' or resource_manager = 'XLOG' and record_type in ('END_OF_RECOVERY', 'CHECKPOINT_SHUTDOWN'))`

// Search implements server.Database.
func (s *Services) Search(ctx context.Context, search control.Search) (control.Found, error) {
	found, err := s.scan(ctx, search, 1)
	if sqlState(err) != noRecordThere {
		return found, err
	}
	segment, err := s.segmentSize(ctx)
	if err != nil {
		return found, err
	}
	return s.scan(ctx, search, segment)
}

// noRecordThere is the error of a scan that starts in the zeros after a switch of segments. A standby's position
// can lie there, and so can any that is counted back from another. The start of a segment always will do.
const noRecordThere = internalError

func (s *Services) segmentSize(ctx context.Context) (size control.LSN, err error) {
	err = s.general.QueryRow(ctx, `select pg_size_bytes(current_setting('wal_segment_size'))`).Scan((*uint64)(&size))
	return size, err
}

// scan starts to read only at multiples of unit.
func (s *Services) scan(ctx context.Context, search control.Search, unit control.LSN) (found control.Found, err error) {
	pool := s.general
	if search.To == 0 { // a scan that comes meanwhile does best to wait for it
		pool = s.scans
	} else if !slices.ContainsFunc(search.Holders, func(h control.Holder) bool { return h.Sight.Narrowed() }) && s.scanning.CompareAndSwap(false, true) {
		defer s.scanning.Store(false)
		pool = s.scans
	}
	tx, err := pool.Begin(ctx)
	if err != nil {
		return found, err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect

	if err := s.declareScanner(ctx, tx); err != nil {
		return found, fmt.Errorf("load pg_walinspect: %w", err)
	}
	if search.To == 0 { // to find the scanner, and to plan with cold caches, takes longer than most scans
		if _, err = tx.Exec(ctx, "explain "+recordsQuery, pgx.QueryExecModeExec, "0/0", "0/0", markerDescription, true); err == nil {
			_, err = haveCommitted(ctx, tx, nil, nil)
		}
		return found, err
	}
	if len(search.Tokens) == 0 {
		if search.From, err = skipToAborts(ctx, tx, search.From, search.To, unit); err != nil {
			return found, err
		}
		for _, h := range search.Holders {
			search.From = min(search.From, cmp.Or(h.Sight.To, search.From))
		}
	}
	var horizons []xidHorizon
	if slices.ContainsFunc(search.Holders, func(h control.Holder) bool { return h.Sight.To != 0 }) {
		horizons = s.horizons.of(ctx, tx)
	}
	from, isWhole := wholeFrom(horizons, search.From)
	search.From = from - from%unit
	locks := control.NewLockWatch(search.Holders)
	xids, err := readRecords(ctx, tx, search, locks, isWhole)
	if err != nil {
		return found, err
	}
	if found.Committed, err = haveCommitted(ctx, tx, search.Tokens, xids); err != nil {
		return found, err
	}
	if err := s.excuse(ctx, tx, search.To, horizons, locks); err != nil {
		found.Trouble = err.Error()
	}
	found.KeptLocks, found.Suspects = locks.Kept(), locks.Guarded()
	return found, nil
}

// quietTail is left to the full scan in any case, since a failover brings aborts of its own.
const quietTail = 256 << 10

// skipQuery finds the first record of the tail, and tells whether none before it is an abort.
const skipQuery = `select (edge - '0/0')::int8
from (select min(start_lsn) as edge from pg_temp.wal_records($2::text::pg_lsn, $3::text::pg_lsn)) tail
where (select bool_and(count = 0 or "resource_manager/record_type" <> 'Transaction/ABORT') from pg_temp.wal_stats($1::text::pg_lsn, edge, true))`

// skipToAborts shortens the range for a transaction that has long been idle. Counting
// records is many times faster than describing them, and nothing matters before an abort.
func skipToAborts(ctx context.Context, tx pgx.Tx, from, to, unit control.LSN) (control.LSN, error) {
	tail := (to - quietTail) / unit * unit
	if to-from < 4*quietTail || tail <= from {
		return from, nil
	}
	var edge uint64
	err := tx.QueryRow(ctx, skipQuery, pgx.QueryExecModeExec, (from - from%unit).String(), tail.String(), to.String()).Scan(&edge)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return from, nil
	case sqlState(err) == undefinedFile:
		return 0, fmt.Errorf("%w: %w", control.ErrNoEvidence, err)
	}
	return control.LSN(edge), err
}

func haveCommitted(ctx context.Context, tx pgx.Tx, tokens []string, xids map[string]*string) ([]bool, error) {
	// A marker in the surviving log reserves its xid, so this status is of the
	// marker's own transaction and not of a later one with the same number.
	ordered := make([]*string, len(tokens))
	for i, token := range tokens {
		ordered[i] = xids[token]
	}
	const statusQuery = `select case when xid is null then 'aborted' else coalesce(pg_xact_status(xid::xid8), 'forgotten') end
		from unnest($1::text[]) with ordinality x(xid, n) order by n`
	rows, _ := tx.Query(ctx, statusQuery, ordered) // the rows carry the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (bool, error) {
		var status string
		if err := row.Scan(&status); err != nil {
			return false, err
		}
		if status != "committed" && status != "aborted" {
			return false, fmt.Errorf("the transaction is %s: %w", status, control.ErrNoEvidence)
		}
		return status == "committed", nil
	})
}

// readRecords feeds the watch, and maps each token to the xid in its marker, or to nil if it has none.
func readRecords(ctx context.Context, tx pgx.Tx, search control.Search, locks *control.LockWatch, isWhole func(xid uint32) bool) (map[string]*string, error) {
	xids := make(map[string]*string, len(search.Tokens))
	for _, token := range search.Tokens {
		xids[token] = nil
	}
	var e event
	var events []event
	var description string
	var complete, worked bool
	barriers, marked := map[uint32]bool{}, map[uint32]bool{}
	rows, _ := tx.Query(ctx, recordsQuery, pgx.QueryExecModeExec, search.From.String(), search.To.String(), markerDescription, len(search.Holders) > 0)
	_, err := pgx.ForEachRow(rows, []any{&e.kind, &e.xid, (*uint64)(&e.start), (*uint64)(&e.end), &e.suspect, &worked, &description, &e.details}, func() error {
		if description == "" {
			if e.suspect = e.suspect && !marked[e.xid]; e.kind != "COMMIT" || worked || !barriers[e.xid] || !isWhole(e.xid) {
				events = append(events, e)
			}
			switch e.kind {
			case "COMMIT", "PREPARE":
				delete(barriers, e.xid)
			case "END_OF_RECOVERY", "CHECKPOINT_SHUTDOWN":
				clear(barriers)
			}
			return nil
		}
		if strings.Count(description, payloadDescription) > 1 {
			return nil // it has another prefix, which pg_walinspect does not quote
		}
		complete, marked[e.xid] = complete || e.end >= search.To, true
		if strings.HasPrefix(description, barrierDescription) {
			barriers[e.xid] = true
		}
		token, xid, err := parseMarker(description)
		earlier, wanted := xids[token]
		if err != nil || !wanted {
			return err
		}
		if earlier != nil && *earlier != xid {
			return fmt.Errorf("two transactions have the same token: %w", control.ErrNoEvidence)
		}
		xids[token] = &xid
		return nil
	})
	switch {
	case sqlState(err) == undefinedFile:
		return nil, fmt.Errorf("%w: %w", control.ErrNoEvidence, err)
	case err != nil:
		return nil, err
	case !complete:
		return nil, errors.New("the scan of the log stopped before its barrier")
	}
	return xids, tellWatch(ctx, tx, search, events, locks)
}

// parseMarker returns an empty token for a barrier.
func parseMarker(description string) (token, xid string, err error) {
	_, digits, found := strings.Cut(description, " bytes):")
	payload, err := hex.DecodeString(strings.ReplaceAll(digits, " ", ""))
	if err != nil || !found {
		return "", "", fmt.Errorf("cannot read the log record %.100q", description)
	}
	if i := strings.LastIndexByte(string(payload), ' '); i > 0 {
		token, xid = string(payload[:i]), string(payload[i+1:])
	}
	return token, xid, nil
}
