package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// holdReplies passes connections on to target. Once one has sent that text, it is not answered until release.
func holdReplies(t *testing.T, target, text string) (addr string, release func()) {
	listener, err := net.Listen("tcp", testkit.Addr(testkit.Ports(t, 1)))
	testkit.Must(t, err)
	released := make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(func() { release(); listener.Close() })
	serve := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		var holding sync.Mutex
		go func() {
			defer server.Close()
			_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
				if bytes.Contains(data, []byte(text)) {
					holding.Lock()
					go func() { <-released; holding.Unlock() }()
				}
				return server.Write(data)
			}), client)
		}()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			holding.Lock()
			defer holding.Unlock()
			return client.Write(data)
		}), server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener.Addr().String(), release
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestRaisingASubscriptionsOptionHarmsNoWorker(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		const (
			ids     = "select string_agg(id::text, ',' order by id) from t"
			raised  = "set synchronous_commit = on for subscriptions"
			lower   = "update pg_subscription set subsynccommit = 'off'" // ALTER SUBSCRIPTION would wait for the worker
			workers = "select string_agg(pid::text, ',' order by pid) from pg_stat_subscription"
			waiting = "select count(*) from pg_stat_subscription join pg_stat_activity using (pid) where wait_event = "
		)
		publisher := testkit.StartPostgres(t, version, "wal_level=logical")
		direct(t, publisher.DSN, "create table t (id bigint primary key)", "insert into t values (1)", "create publication feed for table t")
		addr, release := holdReplies(t, publisher.Addr, "DROP_REPLICATION_SLOT")
		r := slotRig(t, version, local.Options{Configure: patient})
		r.Healthy(t)
		primary := r.PrimaryNode(t)

		// The table's worker has dropped its slot, and not yet committed that it is done.
		direct(t, primary.DSN, "create subscription feed connection '"+at(publisher.DSN, addr)+"' publication feed with (synchronous_commit = on, disable_on_error)")
		awaitAnswer(t, primary.DSN, "select srsubstate::text from pg_subscription_rel", "f")
		awaitAnswer(t, publisher.DSN, "select count(*) from pg_replication_slots", "1")
		before, err := ask(t, primary.DSN, workers)
		testkit.Must(t, err)
		direct(t, primary.DSN, lower)
		r.awaitLog(primary.Name, raised, 1)
		direct(t, publisher.DSN, "insert into t values (2)")
		if after, err := ask(t, primary.DSN, workers); after != before {
			t.Fatalf("the workers were %s, and are %s (error: %v)", before, after, err)
		}
		release()
		awaitAnswer(t, primary.DSN, "select srsubstate::text from pg_subscription_rel", "r")
		awaitAnswer(t, primary.DSN, ids, "1,2")

		// A transaction that began while the option was off waits for the standbys all the same.
		user, blocker := testkit.Connect(t, primary.DSN), testkit.Connect(t, primary.DSN)
		_, err = user.Exec(r.ctx(), "begin; "+lower)
		testkit.Must(t, err)
		locked := make(chan error, 1)
		go func() {
			_, err := blocker.Exec(r.ctx(), "begin; lock t; savepoint s; lock pg_subscription in share mode")
			locked <- err
		}()
		awaitAnswer(t, primary.DSN, "select count(*) from pg_locks where not granted and mode = 'ShareLock'", "1")
		_, err = user.Exec(r.ctx(), "commit")
		testkit.Must(t, err)
		testkit.Must(t, testkit.Receive(t, locked))
		direct(t, publisher.DSN, "insert into t values (3)")
		awaitAnswer(t, primary.DSN, waiting+"'relation'", "1")
		hasty, err := ask(t, primary.DSN, workers)
		testkit.Must(t, err)
		_, err = blocker.Exec(r.ctx(), "rollback to s")
		testkit.Must(t, err)
		r.awaitLog(primary.Name, raised, 2)
		awaitAnswer(t, primary.DSN, waiting+"'relation' and pid <> "+hasty, "1") // a new worker starts only while the standbys answer
		resume := testkit.StopSenders(t, primary.DSN, "true")
		_, err = blocker.Exec(r.ctx(), "rollback")
		testkit.Must(t, err)
		awaitAnswer(t, primary.DSN, waiting+"'SyncRep'", "1")
		resume()
		awaitAnswer(t, primary.DSN, ids, "1,2,3")

		// A crash at that moment leaves this, which PostgreSQL never mends.
		direct(t, primary.DSN, "alter subscription feed set (disable_on_error = false)", "update pg_subscription_rel set srsubstate = 'f'")
		r.awaitCheck("the table public.t of the subscription feed was copied but is not catching up")
	})
}

func TestASignalMakesNoWorkerConfirmAheadOfTheStandbys(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		const (
			workers = " from pg_stat_activity where backend_type like 'logical%worker' and wait_event = "
			barred  = "select count(distinct objid) from pg_locks where classid = 'pg_subscription'::regclass and mode = 'AccessExclusiveLock'"
		)
		publisher := testkit.StartPostgres(t, version, "wal_level=logical")
		direct(t, publisher.DSN, "create table t (id bigint primary key)", "create publication feed for table t")
		r := slotRig(t, version, local.Options{Configure: func(_ string, f *config.File) { f.Agent.FailureTimeout.Duration = time.Minute }})
		r.Healthy(t)
		primary := r.PrimaryNode(t)
		// The gate on the server's log would not let a wait be cut. The agent must do without one, as under Patroni.
		direct(t, primary.DSN, "alter role all set log_min_messages = error")
		direct(t, primary.DSN, "create subscription feed connection '"+publisher.DSN+"' publication feed with (synchronous_commit = on, copy_data = off)")
		direct(t, publisher.DSN, "insert into t values (1)")
		awaitAnswer(t, primary.DSN, "select count(*) from t", "1")

		watcher := testkit.Connect(t, primary.DSN)
		await := func(sql string) {
			testkit.Eventually(t, sql, func() error {
				var n int
				if err := watcher.QueryRow(r.ctx(), sql).Scan(&n); err != nil || n == 1 {
					return err
				}
				return errors.New("there is none")
			})
		}
		// An agent that stands still has no time to react.
		await(barred)
		thaw := testkit.Freeze(t, primary.AgentPID)
		resume := testkit.StopSenders(t, primary.DSN, "true")
		direct(t, publisher.DSN, "insert into t values (2)")
		await("select count(*)" + workers + "'SyncRep'")
		_, err := watcher.Exec(r.ctx(), "select pg_terminate_backend(pid)"+workers+"'SyncRep'")
		testkit.Must(t, err)
		await("select count(distinct pid) from pg_locks join pg_stat_subscription using (pid) where not granted")
		thaw()
		await("select count(*) from pg_stat_activity where application_name = 'holdfast turnstile' and wait_event = 'SyncRep'")
		await("select count(distinct pid) from pg_locks join pg_stat_subscription using (pid) where not granted")

		// A login that has to make the cache of the catalogs anew opens them all.
		testkit.Must(t, os.RemoveAll(filepath.Join(primary.DataDir, "global", "pg_internal.init")))
		awaitAnswer(t, primary.DSN, "select 1", "1")
		resume()
		direct(t, publisher.DSN, "insert into t values (3)")
		awaitAnswer(t, primary.DSN, "select count(*) from t", "3")

		// After a cancel the same worker would go on. It reaches the agent's barrier too.
		resume = testkit.StopSenders(t, primary.DSN, "true")
		direct(t, publisher.DSN, "insert into t values (4)")
		const barrier = " from pg_stat_activity where application_name = 'holdfast agent' and wait_event = 'SyncRep'"
		await("select count(*)" + barrier)
		var cancelled string
		testkit.Must(t, watcher.QueryRow(r.ctx(), "select backend_xid::text"+barrier).Scan(&cancelled))
		_, err = watcher.Exec(r.ctx(), "select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep' and application_name in ('', 'holdfast agent')")
		testkit.Must(t, err)
		await("select count(*)" + barrier + " and backend_xid::text <> '" + cancelled + "'")
		await("select count(*)" + workers + "'SyncRep'")
		resume()
		awaitAnswer(t, primary.DSN, "select count(*) from t", "4")

		direct(t, primary.DSN, "begin", "comment on subscription feed is 'old'", `alter subscription feed rename to "it's fed"`, "commit")
		await(barred)
		direct(t, primary.DSN, `alter subscription "it's fed" refresh publication`, `drop subscription "it's fed"`)
		awaitAnswer(t, primary.DSN, "select count(*) from pg_stat_activity where application_name = 'holdfast turnstile'", "0")
	})
}

// The primary dies once the table's worker has dropped its slot. By then the subscription has confirmed more than the table's copy had.
func TestATableThatHasLostItsSlotCatchesUp(t *testing.T) {
	t.Parallel()
	for _, missed := range []bool{false, true} {
		t.Run(fmt.Sprint("missed=", missed), func(t *testing.T) {
			testkit.EachVersion(t, func(t *testing.T, version int) {
				publisher := testkit.StartPostgres(t, version, "wal_level=logical")
				direct(t, publisher.DSN, "create table t (id bigint primary key)", "insert into t values (1)", "create publication feed for table t")
				publish := func(sql string) {
					direct(t, publisher.DSN, sql)
					position, err := ask(t, publisher.DSN, "select pg_current_wal_lsn()::text")
					testkit.Must(t, err)
					awaitAnswer(t, publisher.DSN, "select count(*) from pg_replication_slots where slot_name = 'feed' and confirmed_flush_lsn >= '"+position+"'", "1")
				}
				addr, release := holdReplies(t, publisher.Addr, "DROP_REPLICATION_SLOT")
				r := slotRig(t, version, local.Options{Configure: patient})
				r.Healthy(t)
				primary := r.PrimaryNode(t)
				blocker := testkit.Connect(t, primary.DSN)
				_, err := blocker.Exec(r.ctx(), "begin; insert into t values (1)")
				testkit.Must(t, err)
				direct(t, primary.DSN, "create subscription feed connection '"+at(publisher.DSN, addr)+"?keepalives=1' publication feed with (synchronous_commit = on, disable_on_error)")
				awaitAnswer(t, primary.DSN, "select count(distinct locktype) from pg_locks where not granted and locktype in ('transactionid', 'object')", "2")
				publish("create table other ()")
				_, err = blocker.Exec(r.ctx(), "rollback")
				testkit.Must(t, err)
				awaitAnswer(t, publisher.DSN, "select count(*) from pg_replication_slots", "1")
				if missed {
					// The lock leaves the table for the next primary to mend.
					_, err = blocker.Exec(r.ctx(), "begin; select pg_terminate_backend(pid) from pg_stat_subscription where relid is not null; select from pg_subscription_rel for update")
					testkit.Must(t, err)
					publish("insert into t values (2)")
				}

				epoch := r.epoch()
				r.KillPrimary(t)
				release()
				r.awaitEpochAfter(epoch)
				if primary = r.PrimaryNode(t); missed {
					r.awaitLog(primary.Name, "so it is copied again", 1)
					testkit.Eventually(t, "the second copy", func() error {
						// A worker that has asked for the slot first disables it. An ALTER that meets it doing so fails.
						if enabled, _ := ask(t, primary.DSN, "select subenabled::text from pg_subscription"); enabled == "false" {
							direct(t, primary.DSN, "alter subscription feed enable")
						}
						if state, err := ask(t, primary.DSN, "select srsubstate::text from pg_subscription_rel"); state != "r" {
							return errors.Join(fmt.Errorf("the state is %s", state), err)
						}
						return nil
					})
					awaitAnswer(t, primary.DSN, "select count(*) from t", "2")
					awaitAnswer(t, publisher.DSN, "select count(*) from pg_replication_slots", "1")
					return
				}
				publish("insert into t values (2)")
				awaitAnswer(t, primary.DSN, "select count(*) from t", "2")
			})
		})
	}
}

func TestNoReplayCommitsAfterASubscriptionHasHadItsRow(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		const table = "create table counter (id int primary key, n int)"
		publisher := testkit.StartPostgres(t, version, "wal_level=logical")
		direct(t, publisher.DSN, table, "insert into counter values (1, 0)", "create publication feed for table counter")
		r := slotRig(t, version, local.Options{Configure: patient})
		r.Healthy(t)
		r.exec(table)
		r.exec("create subscription feed connection '" + publisher.DSN + "' publication feed")
		awaitAnswer(t, r.PrimaryNode(t).DSN, "select srsubstate::text from pg_subscription_rel", "r")
		client := testkit.Connect(t, r.DSN(0))
		for _, sql := range []string{"begin", "update counter set n = n + 1 where id = 1"} {
			_, err := client.Exec(r.ctx(), sql)
			testkit.Must(t, err)
		}
		direct(t, publisher.DSN, "update counter set n = 100")
		awaitAnswer(t, r.PrimaryNode(t).DSN, "select count(*) from pg_locks where not granted and locktype = 'transactionid'", "1")

		epoch, thaw := r.epoch(), testkit.Freeze(t, r.ProxyPIDs("proxy1")...)
		r.KillPrimary(t)
		r.awaitEpochAfter(epoch)
		awaitAnswer(t, r.PrimaryNode(t).DSN, "select n from counter", "100")
		thaw()
		_, err := client.Exec(r.ctx(), "commit")
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != "40001" {
			t.Errorf("the commit got %v", err)
		}
	})
}
