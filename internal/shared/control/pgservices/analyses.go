package pgservices

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
)

// In the log, autovacuum's ANALYZE looks like that of a CALL which has also notified or filled an unlogged table.
// The server's counters tell them apart: only the latter sets last_analyze, which never goes back.

const mayHaveAnalyzedQuery = `select pg_stat_get_db_stat_reset_time(` + thisDatabase + `) >= $1 is true or not current_setting('track_counts')::bool
  or exists (select from pg_class where pg_stat_get_last_analyze_time(oid) >= $1)`

// analysisBook has the transactions that have stored statistics, as a walk back through the log finds them.
type analysisBook struct {
	forked   bool                 // the walk has reached the log of an earlier server, whose counters are gone
	database map[uint32]uint32    // by xid
	after    map[uint32]time.Time // the last commit before its first such record
	undated  map[uint32]bool      // that is still to come
	excused  map[uint32]time.Time // the commits that the log alone takes for autovacuum's
}

func newAnalysisBook() analysisBook {
	return analysisBook{database: map[uint32]uint32{}, after: map[uint32]time.Time{}, undated: map[uint32]bool{}, excused: map[uint32]time.Time{}}
}

// enter reports whether the counters can speak for that record.
func (b *analysisBook) enter(xid uint32, database string) bool {
	oid, err := strconv.ParseUint(database, 10, 32)
	b.database[xid], b.undated[xid] = uint32(oid), true
	delete(b.after, xid)
	return err == nil && !b.forked
}

func (b *analysisBook) takeCommit(at time.Time) {
	for xid := range b.undated {
		b.after[xid] = at
	}
	clear(b.undated)
}

// doubted returns the excused commits of the databases in which a session may have run ANALYZE since they began.
func (b *analysisBook) doubted(ctx context.Context, s *Services) (map[uint32]time.Time, error) {
	since := map[uint32]time.Time{}
	for xid := range b.excused {
		database, analyzed := b.database[xid]
		if soFar, known := since[database]; analyzed && (!known || b.after[xid].Before(soFar)) {
			since[database] = b.after[xid]
		}
	}
	doubted := map[uint32]time.Time{}
	for database, at := range since {
		var may bool
		err := s.visitByOID(ctx, database, func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, mayHaveAnalyzedQuery, at).Scan(&may)
		})
		if err != nil && !errors.Is(err, control.ErrNoDatabase) {
			return nil, err
		}
		for xid, at := range b.excused {
			if may && b.database[xid] == database {
				doubted[xid] = at
			}
		}
	}
	return doubted, nil
}
