package subscription

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/wait"
)

// A worker that is ended while it waits for the standbys has committed here, and its successor would confirm that at once.
// Every worker begins with a shared lock on its subscription. So the agent keeps a request for the exclusive one waiting, behind
// a shared one of its own. Whoever queues behind that goes on once the standbys have all that was in the log, and the next such
// pair is in the queue by then. The pair writes nothing and has no xid.

const (
	// turnstileLife bounds the age of the waiting request's snapshot.
	turnstileLife = time.Second

	shareSubscription = `begin; select pg_get_object_address('subscription', array[%s], '{}')`
	// It locks before it does anything else, and would then fail, since the name is taken.
	barSubscription = `alter subscription %[1]s rename to %[1]s`
	awaitsLock      = `select pg_stat_clear_snapshot(); select from pg_stat_get_activity(%d) where wait_event_type = 'Lock'`
	queuedBehind    = `select pg_stat_clear_snapshot(); select from pg_stat_get_activity(null)
  where case when wait_event = 'object' and (pg_get_userbyid(usesysid), application_name) <> (session_user, '` + turnstileName + `') then %d = any (pg_blocking_pids(pid)) end`

	turnstileName = "holdfast turnstile"
)

// turnstileSettings keep event triggers out, and the routine waits and cancels out of the server's log.
var turnstileSettings = map[string]string{
	"application_name": turnstileName, "session_replication_role": "replica", "log_min_messages": "panic", "log_min_error_statement": "panic",
}

type Subscription struct{ Database, Name string }

// Crowd is the number of a server's turnstiles, and the shield that they share.
type Crowd struct {
	atomic.Int64
	shield *shield
}

// stretch lengthens a turnstile's interval, so that many cost no more logins and queries than a few.
func (c *Crowd) stretch(interval time.Duration) time.Duration {
	return interval * time.Duration(max(c.Load(), usualWorkers)) / usualWorkers
}

// TurnstileRoom is the connections that they take beyond spareConnections, given max_logical_replication_workers. Each is two, and four as it is replaced.
func TurnstileRoom(setting string) int {
	workers, _ := strconv.Atoi(setting) // zero if not given
	return 4 * max(0, workers-usualWorkers)
}

// KeepTurnstile replaces one with the next while it has that duty.
func (sub Subscription) KeepTurnstile(ctx, duty context.Context, config *pgx.ConnConfig, crowd *Crowd) error {
	config = config.Copy()
	config.Database = sub.Database
	maps.Copy(config.RuntimeParams, turnstileSettings)
	t, err := sub.enqueue(ctx, config, nil)
	for t != nil {
		var next *turnstile
		if err = t.stand(ctx, duty, crowd); err == nil && duty.Err() == nil {
			next, err = sub.enqueue(ctx, config, t)
		}
		if next == nil {
			t.outlastOrphans(ctx, config)
		}
		t.open(ctx, next == nil, crowd.shield)
		t = next
	}
	return err
}

// request is a connection that asks for a lock. It is never opened again, since the lock would be gone.
type request struct {
	conn *pgx.Conn
	done chan struct{} // once it has been answered, with err
	err  error
}

func (r *request) send(ctx context.Context, sql string) {
	r.done = make(chan struct{})
	go func() {
		defer close(r.done)
		_, r.err = r.conn.Exec(ctx, sql)
	}()
}

// any reports whether the last of the statements returns a row.
func (r *request) any(ctx context.Context, format string, about *request) (bool, error) {
	tag, err := r.conn.Exec(ctx, fmt.Sprintf(format, about.conn.PgConn().PID()))
	return tag.RowsAffected() > 0, err
}

// awaitQueued returns once the other has been answered or waits for a lock.
func (r *request) awaitQueued(ctx context.Context, other *request) error {
	for ; !isDone(other.done); time.Sleep(time.Millisecond) {
		if queued, err := r.any(ctx, awaitsLock, other); queued || err != nil {
			return err
		}
	}
	return other.err
}

type turnstile struct{ share, bar request }

// enqueue puts a turnstile behind all who wait at the last one, if there is one.
func (sub Subscription) enqueue(ctx context.Context, config *pgx.ConnConfig, last *turnstile) (_ *turnstile, err error) {
	t := &turnstile{}
	var logins sync.WaitGroup
	for _, r := range []*request{&t.share, &t.bar} {
		logins.Go(func() { r.conn, r.err = pgnode.Connect(ctx, config) })
	}
	logins.Wait()
	if err = errors.Join(t.share.err, t.bar.err); err == nil {
		t.share.send(ctx, fmt.Sprintf(shareSubscription, pgconf.Literal(sub.Name)))
		err = t.bar.awaitQueued(ctx, &t.share)
	}
	if err == nil {
		if t.bar.send(ctx, fmt.Sprintf(barSubscription, pgx.Identifier{sub.Name}.Sanitize())); last != nil {
			err = last.share.awaitQueued(ctx, &t.bar)
		}
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// stand returns when the turnstile is to be replaced. An ALTER SUBSCRIPTION that is ahead of it stands in for it meanwhile.
func (t *turnstile) stand(ctx, duty context.Context, crowd *Crowd) error {
	if <-t.share.done; t.share.err != nil {
		return t.share.err
	}
	crowd.shield.cover(ctx, t.share.conn) // those that have started before the first turnstile
	for began := time.Now(); time.Since(began) < crowd.stretch(turnstileLife) && wait.Sleep(duty, crowd.stretch(guardInterval)) == nil; {
		if isDone(t.bar.done) {
			return t.bar.err
		}
		if queued, err := t.share.any(ctx, queuedBehind, &t.bar); queued || err != nil {
			return err
		}
	}
	return nil
}

// outlastOrphans keeps the last turnstile shut if the postmaster alone has died. No other can log in, and the workers live until they are killed.
func (t *turnstile) outlastOrphans(ctx context.Context, config *pgx.ConnConfig) {
	network, address := pgconn.NetworkAddress(config.Host, config.Port)
	for ; !isDone(t.bar.done); time.Sleep(guardInterval) {
		conn, err := config.DialFunc(ctx, network, address)
		if err == nil {
			conn.Close()
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return
		}
	}
}

// open lets through those who wait, after a barrier. The last one has a barrier for those who are yet to come.
// Whatever fails here has cost the connection its lock already.
func (t *turnstile) open(ctx context.Context, last bool, shield *shield) {
	defer t.close()
	if queued, err := t.share.any(ctx, queuedBehind, &t.bar); err == nil && (queued || last) {
		shield.cover(ctx, t.share.conn)
		if _, err := t.share.any(ctx, noteCaughtUp, &t.bar); err != nil {
			_, _ = t.share.conn.Exec(ctx, "rollback to note")
		}
		_, _ = t.share.conn.Exec(ctx, pgnode.EmptyCommit+"; commit")
	}
	// The request would otherwise wait for every worker that has the lock, and all others would wait behind it.
	if !isDone(t.bar.done) {
		_, _ = t.share.any(ctx, "select pg_cancel_backend(%d)", &t.bar)
	}
}

func (t *turnstile) close() {
	for _, conn := range []*pgx.Conn{t.share.conn, t.bar.conn} {
		if conn != nil {
			conn.PgConn().Conn().Close()
		}
	}
}
