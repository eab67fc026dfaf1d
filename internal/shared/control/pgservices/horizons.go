package pgservices

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/shared/control"
)

// A commit's record does not say where its transaction began to write. But a standby's next xid
// is past that of every record which it has replayed, so its agent notes the two from time to time.

// xidHorizon says that no record before a position is of this xid or a later one.
type xidHorizon struct {
	replayed control.LSN
	nextXID  uint32
}

// xidHorizons are those of one run of the server, which can have been rewound in between.
type xidHorizons struct {
	mu      sync.Mutex
	started time.Time
	all     []xidHorizon  // oldest first
	streams chan struct{} // unbuffered: see Streams
}

// horizonQuery reads the position first. The age counts up to the next xid.
const horizonQuery = `select pg_postmaster_start_time(), (replayed - '0/0')::int8, (age('3'::xid)::int8 + 3) & 4294967295
from (select pg_last_wal_replay_lsn() where pg_is_in_recovery() offset 0) standby (replayed)`

// follow notes a horizon for about each spacing of the log, while the server is a standby. For each run of that, it calls prepare until it succeeds.
func (h *xidHorizons) follow(ctx context.Context, pool *pgxpool.Pool, prepare func() error) {
	const spacing, shortest, longest, elsewhere = 256 << 10, 20 * time.Millisecond, 250 * time.Millisecond, time.Second
	var last control.LSN
	var prepared time.Time
	var streams <-chan struct{} // while the server does not answer as a standby
	for pause := shortest; ; {
		select {
		case <-ctx.Done():
			return
		case <-streams:
		case <-time.After(pause):
		}
		var started time.Time
		var now xidHorizon
		if err := pool.QueryRow(ctx, horizonQuery).Scan(&started, (*uint64)(&now.replayed), &now.nextXID); err != nil {
			pause, streams = min(2*pause, elsewhere), h.streams
			continue
		}
		if h.add(started, now); !started.Equal(prepared) && prepare() == nil {
			prepared = started
		}
		streams = nil
		pause, last = min(max(pause*spacing/time.Duration(max(1, now.replayed-last)), shortest), longest), now.replayed
	}
}

// Streams says that the server is a standby at work. Until its first horizon, no commit that it replays can be shown to be harmless.
func (s *Services) Streams() {
	select {
	case s.horizons.streams <- struct{}{}:
	default:
	}
}

func (h *xidHorizons) add(started time.Time, now xidHorizon) {
	const most = 4096
	h.mu.Lock()
	defer h.mu.Unlock()
	if !started.Equal(h.started) {
		h.started, h.all = started, nil
	}
	if last := len(h.all) - 1; last >= 0 && h.all[last].nextXID == now.nextXID {
		h.all = h.all[:last]
	}
	h.all = append(h.all[max(0, len(h.all)-most):], now)
}

// of returns the horizons that hold for a transaction's server.
func (h *xidHorizons) of(ctx context.Context, tx pgx.Tx) []xidHorizon {
	var started time.Time
	err := tx.QueryRow(ctx, `select pg_postmaster_start_time()`).Scan(&started)
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil || !started.Equal(h.started) {
		return nil
	}
	return slices.Clone(h.all)
}

// horizonBefore returns the latest from which the log has all of a transaction's records, if there is one.
func horizonBefore(all []xidHorizon, xid uint32) *xidHorizon {
	for i, h := range slices.Backward(all) {
		if int32(xid-h.nextXID) >= 0 {
			return &all[i]
		}
	}
	return nil
}

// farthestBack is how much a scan is made longer for the sake of its barriers. Horizons are a quarter of that apart.
const farthestBack = 1 << 20

// wholeFrom returns where a scan must start to have all the records of the transactions that may pass for barriers, and a test for those.
// Any role can write a barrier's message, at the end of a transaction that has done its work before the scan's start.
func wholeFrom(all []xidHorizon, from control.LSN) (control.LSN, func(xid uint32) bool) {
	for _, h := range slices.Backward(all) {
		if h.replayed <= from {
			if from-h.replayed <= farthestBack {
				from = h.replayed
			}
			return from, func(xid uint32) bool { return int32(xid-h.nextXID) >= 0 }
		}
	}
	return from, func(uint32) bool { return true }
}
