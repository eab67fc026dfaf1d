package pgservices

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// eventsQuery gives Holdfast's messages, the commits and the forks. A commit comes with the OID of the database whose rows it has changed.
// It is left out if it has changed only pg_replication_origin, as a reservation does.
// It is upkeep if it has changed only pg_statistic, pg_statistic_ext_data, their TOAST tables, and rows in place.
// The records of a subtransaction that has committed come with its parent's xid.
const eventsQuery = `with logged as materialized (
  select resource_manager, record_type, xid, end_lsn, case when resource_manager = 'LogicalMessage' then description end as description,
    case when resource_manager = 'Heap' or starts_with(record_type, 'MULTI_INSERT') then block_ref end as block,
    case when resource_manager = 'Transaction' and record_type = 'COMMIT' then substring(description from 'subxacts: ([\d ]+)') end as children
  from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn)),
parents as (
  select child::xid as xid, xid as parent from logged, string_to_table(children, ' ') child where children is not null),
records as not materialized (
  select resource_manager, record_type, coalesce(parent, xid) as xid, end_lsn, description, block from logged left join parents using (xid)),
writers as (
  select xid, max(split_part(block, '/', 2)) as database, bool_and(block like '%/0/6000 %') as reserves,
    bool_and(record_type = 'INPLACE' or block ~ '/(2619|2840|3429|3430) ') as upkeep from records where block is not null group by xid)
select record_type, xid::text::int8, (end_lsn - '0/0')::int8, coalesce(description, database, ''), upkeep is true
from records left join writers using (xid)
where starts_with(description, $3) or starts_with(description, 'non-' || $3)
  or resource_manager = 'Transaction' and record_type in ('COMMIT', 'COMMIT_PREPARED') and reserves is not true
  or resource_manager = 'XLOG' and record_type in ('END_OF_RECOVERY', 'CHECKPOINT_SHUTDOWN')
order by end_lsn`

// Events implements server.Witness.
func (s *Services) Events(ctx context.Context, from, to control.LSN) ([]control.Event, error) {
	events, err := s.readEvents(ctx, from, to)
	if sqlState(err) != noRecordThere && sqlState(err) != undefinedFile {
		return events, err
	}
	segment, err := s.segmentSize(ctx)
	if err != nil {
		return nil, err
	}
	// A server's WAL begins at its base backup or its last checkpoints, and most claims need less than they ask for.
	var gap []control.Event
	for start := from - from%segment; ; start += segment {
		if events, err = s.readEvents(ctx, start, to); sqlState(err) != undefinedFile || start+segment >= to {
			return append(gap, slices.DeleteFunc(events, func(e control.Event) bool { return e.End <= from })...), err
		}
		gap = []control.Event{{Kind: control.GapEvent, End: start + segment}}
	}
}

func (s *Services) readEvents(ctx context.Context, from, to control.LSN) ([]control.Event, error) {
	tx, err := s.general.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect
	r := eventReader{assurances: map[uint32]control.Assurance{}, copies: map[uint32]notificationsRecord{}}
	if err := tx.QueryRow(ctx, `select json_object_agg(oid, datname) from pg_database`).Scan(&r.databases); err != nil {
		return nil, err
	}
	if err := s.declareScanner(ctx, tx); err != nil {
		return nil, fmt.Errorf("load pg_walinspect: %w", err)
	}
	var kind, detail string
	var e control.Event
	rows, _ := tx.Query(ctx, eventsQuery, pgx.QueryExecModeExec, from.String(), to.String(), markerDescription) // the rows carry the error
	_, err = pgx.ForEachRow(rows, []any{&kind, &e.XID, (*uint64)(&e.End), &detail, &e.Upkeep}, func() error { return r.read(kind, e, detail) })
	if err == nil && e.End < to {
		err = errors.New("the scan of the log stopped before its barrier")
	}
	return r.events, err
}

// eventReader takes the rows of eventsQuery.
type eventReader struct {
	databases  map[string]string              // by OID
	assurances map[uint32]control.Assurance   // of the transactions that have yet to commit
	copies     map[uint32]notificationsRecord // of their notifications
	events     []control.Event
}

// notificationsRecord is a probe.NotificationsRecord.
type notificationsRecord struct {
	messages []byte
	database string
	seal     []byte
}

// databaseName is empty unless the name is sure to be spelt as clients spell it.
func (r *eventReader) databaseName(oid string) string {
	if name := r.databases[oid]; isPlainName(name) {
		return name
	}
	return ""
}

func isPlainName(name string) bool {
	return len(name) < 63 && !strings.ContainsFunc(name, func(c rune) bool { return c > '~' })
}

func (r *eventReader) read(kind string, e control.Event, detail string) error {
	switch e.Upkeep = e.Upkeep && kind == "COMMIT"; {
	case strings.HasPrefix(kind, "COMMIT"):
		copies := r.copies[e.XID]
		_, marked := r.assurances[e.XID]
		e.Upkeep = e.Upkeep && !marked
		e.Database, e.Assurance = r.databaseName(detail), r.assurances[e.XID]
		e.Notifications, e.SealedIn, e.Seal = copies.messages, copies.database, copies.seal
		if delete(r.assurances, e.XID); e.Assurance == control.FullAssurance {
			return nil
		}
	case kind != "MESSAGE":
		e.Kind = control.ForkEvent
		clear(r.assurances) // the next server may use an xid again
		clear(r.copies)
	case strings.Count(detail, payloadDescription) > 1:
		return nil // it has another prefix, which pg_walinspect does not quote
	case strings.HasPrefix(detail, barrierDescription):
		if _, marked := r.assurances[e.XID]; !marked {
			r.assurances[e.XID] = control.FullAssurance
		}
		return nil
	case strings.HasPrefix(detail, markerDescription) && r.readCopies(e.XID, detail):
		return nil
	case strings.HasPrefix(detail, markerDescription):
		token, _, err := parseMarker(detail)
		r.assurances[e.XID] = control.AssuranceOf(token)
		return err
	case isCall(detail):
		e.Kind = control.CallEvent
	case !r.readLocks(&e, detail):
		return nil
	}
	r.events = append(r.events, e)
	return nil
}

// cutPayload returns the rest of a message that begins as given.
func cutPayload(description, start string) (string, bool) {
	_, digits, _ := strings.Cut(description, " bytes):")
	payload, _ := hex.DecodeString(strings.ReplaceAll(digits, " ", ""))
	return strings.CutPrefix(string(payload), start)
}

func isCall(description string) bool {
	_, is := cutPayload(description, probe.CallsRecord)
	return is
}

// readCopies reports whether a message is a probe.NotificationsRecord. It keeps none that is malformed, since listeners get those bytes.
func (r *eventReader) readCopies(xid uint32, description string) bool {
	record, is := cutPayload(description, probe.NotificationsRecord)
	if !is {
		return false
	}
	var fields [3][]byte
	for i, digits := range strings.SplitN(record, " ", len(fields)) {
		fields[i], _ = hex.DecodeString(digits)
	}
	messages, database, seal := fields[0], string(fields[1]), fields[2]
	if !isPlainName(database) {
		database = ""
	}
	for rest := messages; len(rest) > 0; {
		var n pgproto3.NotificationResponse
		size := wire.Size(rest)
		if size < wire.HeaderSize+4 || size > len(rest) || n.Decode(rest[wire.HeaderSize:size]) != nil || !utf8.ValidString(n.Channel+n.Payload) {
			break
		}
		if again, _ := n.Encode(nil); !bytes.Equal(again, rest[:size]) {
			break
		}
		if rest = rest[size:]; len(rest) == 0 {
			r.copies[xid] = notificationsRecord{messages, database, seal}
		}
	}
	return true
}

// readLocks reports whether a message is a probe.LocksRecord.
func (r *eventReader) readLocks(e *control.Event, description string) bool {
	rest, is := cutPayload(description, probe.LocksRecord)
	fields := strings.SplitN(rest, " ", 3)
	if !is || len(fields) < 3 {
		return false
	}
	pid, _ := strconv.ParseUint(fields[0], 10, 32)
	e.Kind, e.PID, e.Database = control.LocksEvent, uint32(pid), r.databaseName(fields[1])
	if locks, complete := probe.ParseAdvisoryLocks(fields[2]); complete {
		e.Locks = locks
	}
	return true
}
