package postgres_test

import (
	"context"
	"errors"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/tools/testkit"
)

func TestEverySubscriptionHasATurnstileAndRoomForIt(t *testing.T) {
	t.Parallel()
	a := newNode(t, 18, "a", func(o *engine.Options) { o.MaxConnections, o.Settings["max_logical_replication_workers"] = 100, "6" })
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	a.promote(2)
	a.want("current_setting('max_connections')", strconv.Itoa(a.opts.MaxConnections+postgres.SpareConnections+postgres.WatcherConnections+8))
	for i := range 6 {
		name := "feed" + strconv.Itoa(i)
		a.exec("create subscription "+name+" connection 'host=/nowhere' publication feed with (connect = false)", "alter subscription "+name+" enable")
	}
	a.tendUntil("(select count(distinct objid) from pg_locks where classid = 'pg_subscription'::regclass and mode = 'AccessExclusiveLock') = 6")
}

// Nothing commits until a standby is back, so what holds the workers meanwhile must not hold its rebuild.
func TestAStandbyIsRebuiltWhileASubscriptionsWorkerIsHeldBack(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		publisher := testkit.StartPostgres(t, version, "wal_level=logical")
		a, b, c, up := newTrio(t, version)
		publish := func(sql string) {
			_, err := testkit.Connect(t, publisher.DSN).Exec(a.ctx, sql)
			testkit.Must(t, err)
		}
		publish("create table t (id int, filler text); create publication feed for table t")
		a.exec("create subscription feed connection '" + publisher.DSN + "' publication feed with (synchronous_commit = on, copy_data = off)")
		publish("insert into t values (1)")
		a.await("exists (select from t)")
		a.tendUntil("exists (select from pg_locks where classid = 'pg_subscription'::regclass and not granted)")

		testkit.Must(t, errors.Join(b.Quit(b.ctx), c.Quit(c.ctx)))
		publish("insert into t values (2)")
		a.await("exists (select from pg_stat_activity where application_name = 'holdfast agent' and wait_event = 'SyncRep')")
		// A login that has to make the cache of the catalogs anew opens them all.
		testkit.Must(t, errors.Join(os.RemoveAll(a.DataPath("global/pg_internal.init")), os.RemoveAll(b.opts.DataDir)))
		b.rebuild(up)
		a.await("(select count(*) from t) = 2")
	})
}

func TestATurnstileStaysShutWhenThePostmasterAloneDies(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const barred = "exists (select from pg_locks where classid = 'pg_subscription'::regclass and not granted)"
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create subscription feed connection 'host=/nowhere' publication feed with (connect = false)")
		config, watcher := a.Admin(), a.connect()
		refusals, ended := make(chan struct{}), make(chan error, 1)
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if errors.Is(err, syscall.ECONNREFUSED) {
				select {
				case refusals <- struct{}{}:
				case <-a.ctx.Done():
				}
			}
			return conn, err
		}
		go func() {
			ended <- subscription.Subscription{Database: "app", Name: "feed"}.KeepTurnstile(context.WithoutCancel(a.ctx), a.ctx, config, &subscription.Crowd{})
		}()
		a.await(barred)
		testkit.Must(t, a.Process.Signal(syscall.SIGKILL))
		for range 5 { // two are the logins of the next turnstile
			select {
			case <-refusals:
			case err := <-ended:
				t.Fatalf("the turnstile has opened: %v", err)
			}
		}
		testkit.Must(t, holds(a.ctx, watcher, barred))
		testkit.Must(t, a.Stop(a.ctx))
		for {
			select {
			case <-refusals:
			case err := <-ended:
				t.Log("it has ended with the server:", err)
				return
			}
		}
	})
}
