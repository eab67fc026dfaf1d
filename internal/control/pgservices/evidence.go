package pgservices

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/control"
	"holdfast/internal/probe"
)

// Barrier implements control.Database.
func (s *Services) Barrier(ctx context.Context) (position control.LSN, err error) {
	err = s.general.AcquireFunc(ctx, func(pooled *pgxpool.Conn) error {
		conn := pooled.Conn().PgConn()
		delete(conn.CustomData(), lastWarning)
		result := conn.ExecParams(ctx, probe.Barrier, nil, nil, nil, allBinary).Read()
		if result.Err != nil {
			return result.Err
		}
		// A cancelled wait for the standbys ends in a warning and a success.
		if warning, ok := conn.CustomData()[lastWarning]; ok {
			return fmt.Errorf("the quorum did not confirm: %s", warning)
		}
		row := result.Rows[0]
		position = binaryLSN(row[len(row)-1])
		return nil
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
select format('create function pg_temp.wal_records(%s) returns setof record language c strict as %L, %L',
  pg_get_function_arguments(p.oid), probin, prosrc)
from pg_proc p join pg_depend d on d.classid = 'pg_proc'::regclass and d.objid = p.oid
  join pg_extension e on d.refclassid = 'pg_extension'::regclass and d.refobjid = e.oid
where extname = 'pg_walinspect' and proname = 'pg_get_wal_records_info' and deptype = 'e';
rollback to borrow`

// declareScanner gives the transaction the function pg_temp.wal_records.
func (s *Services) declareScanner(ctx context.Context, tx pgx.Tx) error {
	conn := tx.Conn().PgConn()
	release := conn.ParameterStatus("server_version")
	declaration, known := s.scanners.Load(release)
	if !known {
		results, err := conn.Exec(ctx, scanSettings+borrowScanner).ReadAll()
		if err != nil {
			return err
		}
		found := results[len(results)-2].Rows
		if len(found) != 1 {
			return errors.New("it has no single function pg_get_wal_records_info")
		}
		declaration = string(found[0][0])
		s.scanners.Store(release, declaration)
	}
	return conn.Exec(ctx, scanSettings+declaration.(string)).Close()
}

// markerDescription is how pg_walinspect begins to describe a marker. The
// payload's length and its bytes in hex follow.
const markerDescription = `transactional, prefix "` + probe.MarkerPrefix + `"; payload (`

// markersQuery also returns the record that ends the range, as proof that the
// scan got there. That record is a barrier, which shows that descriptions still
// have the form that we expect.
const markersQuery = `select description, end_lsn >= $2::text::pg_lsn
from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn)
where resource_manager = 'LogicalMessage' and starts_with(description, $3)`

// Committed implements control.Database.
func (s *Services) Committed(ctx context.Context, from, to control.LSN, tokens []string) ([]bool, error) {
	committed, err := s.scan(ctx, from, to, tokens)
	if sqlState(err) != internalError {
		return committed, err
	}
	// A standby's position can lie in the zeros that follow a switch of segments,
	// where no scan can start. The start of a segment always will do.
	var segment uint64
	if err := s.general.QueryRow(ctx, `select pg_size_bytes(current_setting('wal_segment_size'))`).Scan(&segment); err != nil {
		return nil, err
	}
	return s.scan(ctx, from-from%control.LSN(segment), to, tokens)
}

func (s *Services) scan(ctx context.Context, from, to control.LSN, tokens []string) ([]bool, error) {
	tx, err := s.general.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect

	if err := s.declareScanner(ctx, tx); err != nil {
		return nil, fmt.Errorf("load pg_walinspect: %w", err)
	}
	xids, err := findMarkers(ctx, tx, from, to, tokens)
	if err != nil {
		return nil, err
	}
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

// findMarkers maps each token to the xid in its marker, or to nil if it has none.
func findMarkers(ctx context.Context, tx pgx.Tx, from, to control.LSN, tokens []string) (map[string]*string, error) {
	xids := make(map[string]*string, len(tokens))
	for _, token := range tokens {
		xids[token] = nil
	}
	var description string
	var last, complete bool
	rows, _ := tx.Query(ctx, markersQuery, pgx.QueryExecModeExec, from.String(), to.String(), markerDescription)
	_, err := pgx.ForEachRow(rows, []any{&description, &last}, func() error {
		complete = complete || last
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
	return xids, nil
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
