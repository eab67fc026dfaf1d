// Package subscription keeps a failover from losing the rows of a server's logical subscriptions.
package subscription

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgnode"
)

// An apply worker confirms a commit to its publisher once this server has flushed it, and is
// never sent it again. Only its subscription's own synchronous_commit, which is off by default
// and outranks every setting, makes it wait for the standbys first. So the agent raises that.

const (
	// subscriptionInterval is how long a new or altered subscription can run without waiting.
	subscriptionInterval = 5 * time.Millisecond

	hasty = `subsynccommit not in ('on', 'remote_apply')`
	// The catalog is shared, so one statement serves all databases. It reaches the workers as ALTER SUBSCRIPTION does.
	RaiseSubscriptions = `update pg_catalog.pg_subscription set subsynccommit = 'on' where oid in ` +
		`(select oid from pg_catalog.pg_subscription where ` + hasty + ` for update skip locked)`
	// Without the lock, a user's ALTER SUBSCRIPTION that has just read the row would fail.
	lockSubscriptions = `set local lock_timeout = 10; lock pg_subscription in exclusive mode; `
	lockNotAvailable  = "55P03"
)

// restartWorkers ends the apply workers of those subscriptions that are in a transaction, since they read the option as one begins.
//
// Workers that synchronise a table are spared, and so is the apply worker beside them. Such a worker drops its slot
// before it commits, and its successor would ask for that slot for ever. The apply worker waits for it meanwhile,
// and its successor would not, but skip that table's rows. A copy that a failover loses is simply made again.
//
// A parallel worker is ended through its leader, which would otherwise fail, and obey disable_on_error.
const restartWorkers = `select pg_sleep(0.002); select pg_terminate_backend(min(coalesce(a.leader_pid, a.pid)))
  from pg_stat_subscription s left join pg_stat_activity a using (pid) where subid in (%s) and s.pid is not null group by subid
  having min(xact_start) < now() and not bool_or(relid is not null or wait_event is not distinct from 'SyncRep')`

// Watch keeps a primary's subscriptions waiting for the standbys.
type Watch struct {
	watching atomic.Bool
	shield   atomic.Pointer[shield]
}

// Trouble says why the latest worker has no shield, if it needs one.
func (w *Watch) Trouble() error {
	if s := w.shield.Load(); s != nil && s.duty.Err() == nil && s.trouble.Load() != nil {
		return *s.trouble.Load()
	}
	return nil
}

// Start watches a server that somebody else has started, for as long as needed says so, unless it is watching already.
func (w *Watch) Start(admin func() *pgx.ConnConfig, log *slog.Logger, needed func() bool) {
	w.StartAs(admin, log, needed, true)
}

// StartAs is Start with the choice of a shield, which a server below a gate does not need.
func (w *Watch) StartAs(admin func() *pgx.ConnConfig, log *slog.Logger, needed func() bool, shielded bool) {
	if !needed() || !w.watching.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer w.watching.Store(false)
		conn := pgnode.LocalSession(admin())
		defer conn.Close()
		watching, over := context.WithCancel(context.Background())
		defer over()
		if shielded {
			w.shield.Store(&shield{duty: watching, log: log, workers: map[int]*os.Process{}})
		}
		go guardWorkers(watching, admin(), log, w.shield.Load())
		for ; needed(); time.Sleep(subscriptionInterval) {
			// It ends with the server at the latest.
			if err := MakeAllWait(context.Background(), conn, log); err != nil && needed() {
				log.Warn("cannot make the subscriptions wait for the standbys", "error", err)
				time.Sleep(pgnode.RetryPause)
			}
		}
	}()
}

func MakeAllWait(ctx context.Context, conn *pgnode.Session, log *slog.Logger) error {
	var needed bool
	if err := conn.Row(ctx, `select exists (select from pg_subscription where `+hasty+`)`, &needed); !needed || err != nil {
		return err
	}
	ids, err := raise(ctx, conn, lockSubscriptions)
	if pgnode.HasCode(err, lockNotAvailable) { // another is being created, which can take long
		ids, err = raise(ctx, conn, "")
	}
	if ids == "" || err != nil {
		return err
	}
	err = conn.Exec(ctx, fmt.Sprintf(restartWorkers, ids))
	log.Info("set synchronous_commit = on for subscriptions, so that a failover loses none of their rows", "oids", ids)
	return err
}

// raise returns the OIDs of those that it has changed, as a list for SQL.
func raise(ctx context.Context, conn *pgnode.Session, first string) (ids string, err error) {
	err = conn.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		sql := first + `with raised as (` + RaiseSubscriptions + ` returning oid) select string_agg(oid::text, ',') from raised`
		results, err := conn.PgConn().Exec(ctx, sql).ReadAll()
		if err == nil {
			ids = string(results[len(results)-1].Rows[0][0])
		}
		return err
	})
	return ids, err
}
