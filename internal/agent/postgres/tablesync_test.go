package postgres_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

// lostSlot is a primary whose table t has been copied and has no slot. No worker tries to go on with it.
type lostSlot struct {
	*node
	server    *testkit.Postgres
	publisher *pgx.Conn
}

func loseSlot(t *testing.T, version int) lostSlot {
	server := testkit.StartPostgres(t, version, "wal_level=logical")
	a := newNode(t, version, "a", func(o *engine.Options) { o.Settings["max_sync_workers_per_subscription"] = "0" })
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	a.promote(2)
	publisher := testkit.Connect(t, server.DSN)
	_, err := publisher.Exec(a.ctx, "create table t (); create publication feed for table t")
	testkit.Must(t, err)
	a.exec("create table t ()", "create subscription feed connection '"+server.DSN+"' publication feed with (synchronous_commit = on)",
		"update pg_subscription_rel set srsubstate = 'f'",
		"select pg_replication_origin_create('mine')", // that function refuses a worker's name
		"update pg_replication_origin set roname = format('pg_%s_%s', srsubid, srrelid) from pg_subscription_rel where roname = 'mine'",
		"select pg_replication_origin_advance(format('pg_%s_%s', srsubid, srrelid), 'FF/0') from pg_subscription_rel")
	return lostSlot{a, server, publisher}
}

const tablesSlots = " from pg_replication_slots where slot_name <> 'feed' and not temporary"

func (l lostSlot) wantSlots(when string, want int) {
	l.t.Helper()
	var slots int
	testkit.Must(l.t, l.publisher.QueryRow(l.ctx, "select count(*)"+tablesSlots).Scan(&slots))
	if slots != want {
		l.t.Fatalf("%s the table has %d slots", when, slots)
	}
}

// A transaction stands for a worker that has dropped its slot, and has yet to end.
func TestATableThatIsFinishingGetsNoSlot(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := loseSlot(t, version)
		worker := a.connect()
		for _, end := range []struct {
			sql   string
			slots int
		}{{"commit", 0}, {"update pg_subscription_rel set srsubstate = 'f'; commit", 1}} {
			_, err := worker.Exec(a.ctx, "begin; update pg_subscription_rel set srsubstate = 's', srsublsn = 'FF/0'")
			testkit.Must(t, err)
			mended := make(chan error, 1)
			go func() { mended <- subscription.MendOnce(a.ctx, a.Admin(), a.opts.Log) }()
			a.await("exists (select from pg_locks where locktype = 'transactionid' and not granted)")
			_, err = worker.Exec(a.ctx, end.sql)
			testkit.Must(t, errors.Join(err, testkit.Receive(t, mended)))
			a.wantSlots("after "+end.sql, end.slots)
			a.exec("update pg_subscription_rel set srsubstate = 'f'")
		}
	})
}

func TestASlotIsMendedByTheLoginThatAWorkerWouldMake(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := loseSlot(t, version)
		login := a.publisher.Config()
		byFile := fmt.Sprintf("hostaddr=127.0.0.1 port=%d user=%s dbname=%s passfile=secret", login.Port, login.User, login.Database)
		testkit.Must(t, a.Write(a.DataPath("secret"), []byte("*:*:*:*:"+a.server.Password+"\n")))
		a.exec(`create role "a feeder"`, `update pg_subscription set subowner = '"a feeder"'::regrole`)
		mend := func(conninfo string, slots int) {
			t.Helper()
			a.exec("update pg_subscription set subconninfo = '" + conninfo + "'")
			if err := subscription.MendOnce(a.ctx, a.Admin(), a.opts.Log); (err == nil) != (slots == 1) {
				t.Fatalf("with %s: %v", conninfo, err)
			}
			a.wantSlots("with "+conninfo, slots)
			_, err := a.publisher.Exec(a.ctx, "select pg_drop_replication_slot(slot_name)"+tablesSlots)
			testkit.Must(t, err)
			testkit.Eventually(t, "the trial's slot is gone", func() error { return holds(a.ctx, a.publisher, slotCount+" = 1") })
		}
		mend(a.server.DSN, 1)
		mend(a.server.DSN+"?keepalives=1", 1)
		if version > 15 {
			mend(byFile, 0) // this owner must give a password
			a.exec("update pg_subscription set subpasswordrequired = false")
		}
		mend(byFile, 1)
	})
}

func TestAHushOutlastsItsAgentUntilTheSlotsAreMended(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const interval = "current_setting('wal_receiver_status_interval')"
		a := loseSlot(t, version)
		a.exec("checkpoint") // nothing else flushes the origin's advance
		a.tendUntil("true")
		a.awaitLogged("gave a subscription's table the slot")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		a.promote(3)
		slow := a.connect()
		_, err := slow.Exec(a.ctx, "begin; select from pg_subscription_rel for update")
		testkit.Must(t, err)
		_, err = a.publisher.Exec(a.ctx, "select pg_drop_replication_slot(slot_name)"+tablesSlots)
		testkit.Must(t, err)

		next, err := postgres.New(*a.opts)
		testkit.Must(t, err)
		defer next.Close()
		_, err = next.Inspect(a.ctx)
		testkit.Must(t, err)
		_, err = next.Status(a.ctx)
		testkit.Must(t, errors.Join(err, next.SetQuorum(a.ctx, cluster.Quorum{})))
		next.Brake(cluster.Quorum{}, time.Microsecond)
		a.await("current_setting('commit_delay') = '1'")
		a.want(interval, "0")

		testkit.Must(t, slow.Close(a.ctx))
		a.await(interval + " = '1s'")
		a.wantSlots("after the hush", 1)
		a.want("current_setting('commit_delay')", "1")
	})
}

func TestAWorkerThatFailsDoesNotPassForOneThatHasCaughtUp(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		server := testkit.StartPostgres(t, version, "wal_level=logical")
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		publisher, blocker := testkit.Connect(t, server.DSN), a.connect()
		run := func(conn *pgx.Conn, sql string) {
			_, err := conn.Exec(a.ctx, sql)
			testkit.Must(t, err)
		}
		run(publisher, "create table t (id int); insert into t values (1); create publication feed for table t")
		a.exec("create table t (id int primary key)")
		run(blocker, "begin; insert into t values (1)")
		a.exec("create subscription feed connection '" + server.DSN + "' publication feed with (synchronous_commit = on, disable_on_error)")
		a.tendUntil("(select count(distinct locktype) from pg_locks where not granted and locktype in ('transactionid', 'object')) = 2")
		run(publisher, "insert into t values (1)")
		var position string
		testkit.Must(t, publisher.QueryRow(a.ctx, "select pg_current_wal_lsn()::text").Scan(&position))
		a.await("select received_lsn >= '" + position + "' from pg_stat_subscription where relid is null")
		run(blocker, "rollback")
		a.await("select not subenabled from pg_subscription")
		a.want("select concat(srsubstate, srsublsn) from pg_subscription_rel", "f")
	})
}
