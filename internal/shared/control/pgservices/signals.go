package pgservices

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wait"
)

// backendQuery finds a backend, and tells whether it waits for the standbys, or is blocked. Its start is only
// a name: a clock can step back, so no order of times says which process is which.
// A proxy names the backend, so the server's own processes and the agent's are never found.
const backendQuery = `select (wait_event = 'SyncRep') is true, ` + probe.IsBlocked + ` is true
from pg_stat_get_activity($1)
where backend_start = timestamptz '2000-01-01 00:00+00' + ($2::int8 || ' microseconds')::interval
  and backend_type = 'client backend' and usesysid is distinct from to_regrole('` + engine.AgentRole + `')`

// guardQuery takes the lock that a backend holds from its marker to the end of
// its commit. Advisory locks are per database.
const guardQuery = `select pg_try_advisory_lock(` + probe.GuardClass + `, $1)`

// interruptibleQuery tells whether a backend's commit is one whose wait may be cut short without harm.
const interruptibleQuery = `select exists (select from pg_locks where ` + probe.IsInterruptible + ` and pid = $1)`

// awaitsStatementQuery tells whether a backend would drop a cancel. One that waits for the rows of a COPY keeps it.
const awaitsStatementQuery = `select exists (select from pg_stat_get_activity($1) where wait_event = 'ClientRead' and state <> 'disabled')
  and not exists (select from pg_stat_get_progress_info('COPY') where pid = $1)`

type backendState int

const (
	gone backendState = iota
	running
	blocked
	awaitingStandbys
)

type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

func stateOf(ctx context.Context, q querier, b control.Backend) (backendState, error) {
	var waiting, isBlocked bool
	err := q.QueryRow(ctx, backendQuery, b.PID, b.Started).Scan(&waiting, &isBlocked)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return gone, nil
	case waiting:
		return awaitingStandbys, err
	case isBlocked:
		return blocked, err
	}
	return running, err
}

// signalFunctions send the signals from within the server.
var signalFunctions = map[syscall.Signal]string{
	syscall.SIGINT:  `select pg_cancel_backend($1)`,
	syscall.SIGTERM: `select pg_terminate_backend($1)`,
}

// signal reaches the backend only where it cannot be committing. A signal during
// the wait for standbys would show everyone a commit that a failover may lose.
func (s *Services) signal(ctx context.Context, b control.Backend, signal syscall.Signal) (sent bool, err error) {
	err = s.visit(ctx, b.Database, func(conn *pgx.Conn) error {
		var guarded bool // until the connection closes
		if err := conn.QueryRow(ctx, guardQuery, b.PID).Scan(&guarded); err != nil {
			return err
		}
		if !guarded {
			if err := conn.QueryRow(ctx, interruptibleQuery, b.PID).Scan(&guarded); err != nil {
				return err
			}
		}
		// The state matters under the guard too: a statement that commits by itself takes none.
		state, err := stateOf(ctx, conn, b)
		idle := false
		if err == nil && state == blocked && signal == syscall.SIGINT {
			err = conn.QueryRow(ctx, awaitsStatementQuery, b.PID).Scan(&idle)
		}
		switch {
		case idle:
			return control.ErrNothingToCancel
		case err != nil || state == gone || state == awaitingStandbys:
		case guarded:
			err = conn.QueryRow(ctx, signalFunctions[signal], b.PID).Scan(&sent)
		case state == blocked:
			sent, err = signalStill(ctx, conn, b, signal)
		}
		return err
	})
	return sent, err
}

// Cancel implements server.Database.
func (s *Services) Cancel(ctx context.Context, b control.Backend) error {
	_, err := s.signal(ctx, b, syscall.SIGINT)
	return err
}

// Fence implements server.Database.
func (s *Services) Fence(ctx context.Context, b control.Backend) error {
	const longestPause = 50 * time.Millisecond
	signalled := false
	// Most backends end by themselves when their connection breaks, so the first look only waits.
	for pause, first := time.Millisecond, true; ; pause, first = min(2*pause, longestPause), false {
		state, err := stateOf(ctx, s.general, b)
		if err != nil || state == gone {
			return err
		}
		if state != awaitingStandbys && !first && !signalled {
			if signalled, err = s.terminate(ctx, b); signalled {
				pause = time.Millisecond
			}
			// A database that takes no new connections leaves us to wait for the backend.
			if err != nil && !errors.Is(err, control.ErrNoDatabase) {
				return err
			}
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}
