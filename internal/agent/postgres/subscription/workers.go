package subscription

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/wait"
)

// A subscription's worker whose wait for the standbys is cut short has committed here. If it lives on, as after
// a cancel or its postmaster's death, it confirms that to the publisher. If not, its successor does: see turnstile.

const (
	guardInterval = 20 * time.Millisecond

	// usualWorkers is PostgreSQL's default of max_logical_replication_workers.
	usualWorkers = 4

	wardsQuery = `select json_agg(ward), count(*) filter (where lasts) from (
  select json_build_object('database', datname, 'name', subname), true from pg_subscription join pg_database d on d.oid = subdbid where subenabled
  union all select json_build_object('waiter', pid), false from pg_stat_subscription join pg_stat_activity using (pid)
    where wait_event = 'SyncRep' and xact_start < now() - interval '20 ms') wards (ward, lasts)`

	awaitsStandbys = `select exists (select from pg_stat_get_activity($1) where wait_event = 'SyncRep')`
)

// ward is a subscription, or else the process of a worker that has waited long.
type ward struct {
	Subscription
	Waiter int
}

// guardWorkers looks after each ward, for as long as it is one, until ctx ends.
func guardWorkers(ctx context.Context, config *pgx.ConnConfig, log *slog.Logger, shield *shield) {
	conn := pgnode.Session{Config: config}
	defer conn.Close()
	type guard struct {
		dismiss context.CancelFunc
		done    chan struct{}
	}
	guards := map[ward]guard{}
	crowd := Crowd{shield: shield}
	enabled := make(chan struct{}, 1)
	go watchTables(ctx, config, log, enabled)
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		var wards []ward
		var subscriptions int64
		if pause = guardInterval; conn.Row(ctx, wardsQuery, &wards, &subscriptions) != nil {
			pause = pgnode.RetryPause // the watch beside this one reports it
			continue
		}
		if crowd.Swap(subscriptions) < subscriptions && len(enabled) == 0 {
			enabled <- struct{}{}
		}
		idle := maps.Clone(guards)
		for _, w := range wards {
			delete(idle, w)
			if g, found := guards[w]; found && !isDone(g.done) {
				continue
			}
			duty, dismiss := context.WithCancel(ctx)
			done := make(chan struct{})
			guards[w] = guard{dismiss, done}
			go func() {
				defer close(done)
				defer dismiss()
				if err := w.guard(duty, config, &crowd); err != nil {
					log.Debug("cannot keep a subscription's workers from confirming too early", "ward", w, "error", err)
					_ = wait.Sleep(duty, pgnode.RetryPause) // once it is dismissed, there is nothing to try again
				}
			}()
		}
		for w, g := range idle {
			if g.dismiss(); isDone(g.done) {
				delete(guards, w)
			}
		}
	}
}

// guard's own waits end with the server at the latest. A worker can outlive the postmaster, and so the duty.
func (w ward) guard(duty context.Context, config *pgx.ConnConfig, crowd *Crowd) error {
	if w.Waiter != 0 {
		return stillWaiter(context.WithoutCancel(duty), config, w.Waiter)
	}
	return w.KeepTurnstile(context.WithoutCancel(duty), duty, config, crowd)
}

// stillWaiter keeps a worker stopped, and so deaf to signals, until the standbys have its commit.
func stillWaiter(ctx context.Context, config *pgx.ConnConfig, pid int) error {
	barrier := pgnode.Session{Config: config}
	defer barrier.Close()
	conn, err := pgnode.Connect(ctx, config)
	if err != nil {
		return err
	}
	barrier.Conn = conn
	return pgservices.WhileStill(ctx, conn, pid, func(look context.Context, worker *os.Process) error {
		var waits bool
		if err := conn.QueryRow(look, awaitsStandbys, pid).Scan(&waits); err != nil || !waits {
			return err
		}
		// Whoever signals all that wait for the standbys reaches the barrier too.
		for ; ; time.Sleep(guardInterval) {
			var cut error
			lost := barrier.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
				if _, cut = pgservices.Confirm(ctx, conn.PgConn(), pgnode.EmptyCommit); conn.IsClosed() {
					return cut
				}
				return nil
			})
			if lost != nil {
				return errors.Join(lost, worker.Signal(syscall.SIGTERM)) // the server is ending, and the worker must not confirm first
			}
			if cut == nil {
				return nil
			}
		}
	})
}

func isDone(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
