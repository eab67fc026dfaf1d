package pgservices

import (
	"context"
	"errors"
	"sync"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/control/trail"
	"holdfast/internal/shared/effects"
)

var _ server.Trailing = (*Services)(nil)

// longestTrail is the most log that is read at once. Past that, the trail begins again.
const longestTrail = 16 << 20

const (
	trailQuery = `select pg_snapshot_xmax(s)::text::int8, array(select pg_snapshot_xip(s)::text::int8),
  (pg_current_wal_lsn() - '0/0')::int8, (pg_current_wal_insert_lsn() - '0/0')::int8, coalesce((select oid from pg_database where datname = $1::text::name), 0)
from pg_current_snapshot() s`
	formatQuery = `select current_setting('wal_block_size')::int8, pg_size_bytes(current_setting('wal_segment_size')), current_setting('server_version_num')::int / 10000`
	// The name of a segment's first byte is the earlier segment's before PostgreSQL 17.
	logBytesQuery = `select pg_read_binary_file('pg_wal/' || pg_walfile_name('0/1'::pg_lsn + ($1::int8 - $2::int8)), $2, $3::int8)`
	fatesQuery    = `select xid, coalesce(pg_xact_status(xid::text::xid8), 'committed') from unnest($1::int8[]) xid`
)

// follower reads one term's log into a trail.
type follower struct {
	*Services
	mu     sync.Mutex
	format trail.Format
	trail  *trail.Trail      // nil until it has begun
	oids   map[string]uint32 // of the databases, when each was last asked for
}

// Trail implements server.Trailing.
func (s *Services) Trail() server.Trail { return &follower{Services: s, oids: map[string]uint32{}} }

// ReadObjects implements server.Trailing.
func (s *Services) ReadObjects(ctx context.Context, database string, into *effects.Store, changes trail.Changes) error {
	return s.inDatabase(ctx, database, func(conn *pgx.Conn) error { return into.ReadObjects(ctx, conn.PgConn(), changes.OIDs, changes.Other) })
}

// Changes implements server.Trail.
func (f *follower) Changes(ctx context.Context, database string) (changes trail.Changes, whole bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var shown trail.Snapshot
	var written, inserted uint64
	var oid uint32
	err = f.general.QueryRow(ctx, trailQuery, database).Scan(&shown.Next, &shown.Running, &written, &inserted, &oid)
	if err == nil && f.format.Page == 0 {
		err = f.general.QueryRow(ctx, formatQuery).Scan(&f.format.Page, &f.format.Segment, &f.format.Major)
	}
	switch {
	case err != nil:
		return changes, false, err
	case f.trail == nil || control.LSN(written) > f.trail.Needs()+longestTrail:
		f.trail = trail.New(f.format, shown, control.LSN(inserted))
	default:
		if err = f.advance(ctx, shown, control.LSN(written)); err != nil {
			f.trail = nil
			return changes, false, err
		}
	}
	changes, whole = f.trail.Take(oid)
	whole, f.oids[database] = whole && oid != 0 && f.oids[database] == oid, oid
	return changes, whole, nil
}

// advance has the trail take in every commit that a snapshot shows.
func (f *follower) advance(ctx context.Context, shown trail.Snapshot, written control.LSN) error {
	if err := f.read(ctx, written); err != nil {
		return err
	}
	unread, err := f.committed(ctx, f.trail.Advance(shown))
	if err != nil || len(unread) == 0 {
		return err
	}
	if written, err = f.LocalBarrier(ctx); err == nil { // with synchronous_commit off, a commit shows before it is written
		err = f.read(ctx, written)
	}
	f.trail.Advance(shown)
	f.trail.Missed(unread)
	return err
}

// committed returns those of some xids that are, and tells the trail of those that never will be.
func (f *follower) committed(ctx context.Context, xids []uint64) (committed []uint64, err error) {
	if len(xids) == 0 {
		return nil, nil
	}
	var xid uint64
	var fate string
	rows, _ := f.general.Query(ctx, fatesQuery, xids) // the rows carry the error
	_, err = pgx.ForEachRow(rows, []any{&xid, &fate}, func() error {
		switch fate {
		case "committed":
			committed = append(committed, xid)
		case "aborted":
			f.trail.Aborted(xid)
		}
		return nil
	})
	return committed, err
}

func (f *follower) read(ctx context.Context, to control.LSN) error {
	for f.trail.Needs() < to {
		from := uint64(f.trail.Needs())
		offset := from % f.format.Segment
		size := min(uint64(to)-from, f.format.Segment-offset)
		var data []byte
		if err := f.general.QueryRow(ctx, logBytesQuery, from, offset, size).Scan(&data); err != nil {
			return err
		}
		if uint64(len(data)) != size {
			return errors.New("a segment of the log is short")
		}
		if err := f.trail.Read(data); err != nil {
			return err
		}
	}
	return nil
}
