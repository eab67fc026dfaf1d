package pgservices

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
	"holdfast/internal/probe"
)

// backendQuery finds a backend, and tells whether it waits for the standbys.
const backendQuery = `select wait_event is not distinct from 'SyncRep' from pg_stat_get_activity($1)
where backend_start <= timestamptz '2000-01-01 00:00+00' + ($2::int8 || ' microseconds')::interval`

// guardQuery takes the lock that a backend holds from its marker to the end of
// its commit. Advisory locks are per database.
const guardQuery = `select pg_try_advisory_lock(` + probe.GuardClass + `, $1)`

type backendState int

const (
	gone backendState = iota
	running
	awaitingStandbys
)

type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

func stateOf(ctx context.Context, q querier, b control.Backend) (backendState, error) {
	var waiting bool
	err := q.QueryRow(ctx, backendQuery, b.PID, b.Started).Scan(&waiting)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return gone, nil
	case waiting:
		return awaitingStandbys, err
	}
	return running, err
}

// underGuard runs signal while the backend cannot begin to commit, and does
// nothing if it is committing or gone. A signal during the wait for standbys
// would show everyone a commit that a failover may lose.
func (s *Services) underGuard(ctx context.Context, b control.Backend, signal func(*pgx.Conn) error) error {
	return s.visit(ctx, b.Database, func(conn *pgx.Conn) error {
		var locked bool // until the connection closes
		if err := conn.QueryRow(ctx, guardQuery, b.PID).Scan(&locked); err != nil || !locked {
			return err
		}
		// A statement that commits by itself takes no guard.
		if state, err := stateOf(ctx, conn, b); err != nil || state != running {
			return err
		}
		return signal(conn)
	})
}

// Cancel implements control.Database.
func (s *Services) Cancel(ctx context.Context, b control.Backend) error {
	return s.underGuard(ctx, b, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `select pg_cancel_backend($1)`, b.PID)
		return err
	})
}

// Fence implements control.Database.
func (s *Services) Fence(ctx context.Context, b control.Backend) error {
	const longestPause = 50 * time.Millisecond
	signalled := false
	// Most backends end by themselves when their connection breaks, so the first look only waits.
	for pause, first := time.Millisecond, true; ; pause, first = min(2*pause, longestPause), false {
		state, err := stateOf(ctx, s.general, b)
		if err != nil || state == gone {
			return err
		}
		if state == running && !first && !signalled {
			err := s.underGuard(ctx, b, func(conn *pgx.Conn) error {
				signalled, pause = true, time.Millisecond/2
				_, err := conn.Exec(ctx, `select pg_terminate_backend($1)`, b.PID)
				return err
			})
			// A database that takes no new connections leaves us to wait for the backend.
			if err != nil && !errors.Is(err, control.ErrNoDatabase) {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}
