package postgres_test

import (
	"errors"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/testkit"
)

// A transaction stands for a worker that has dropped its slot, and has yet to end.
func TestATableThatIsFinishingGetsNoSlot(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		server := testkit.StartPostgres(t, version, "wal_level=logical")
		a := newNode(t, version, "a", func(o *engine.Options) { o.Settings["max_sync_workers_per_subscription"] = "0" })
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		publisher, worker := testkit.Connect(t, server.DSN), a.connect()
		_, err := publisher.Exec(a.ctx, "create table t (); create publication feed for table t")
		testkit.Must(t, err)
		a.exec("create table t ()", "create subscription feed connection '"+server.DSN+"' publication feed with (synchronous_commit = on)",
			"update pg_subscription_rel set srsubstate = 'f'",
			"select pg_replication_origin_create('mine')", // that function refuses a worker's name
			"update pg_replication_origin set roname = format('pg_%s_%s', srsubid, srrelid) from pg_subscription_rel where roname = 'mine'",
			"select pg_replication_origin_advance(format('pg_%s_%s', srsubid, srrelid), 'FF/0') from pg_subscription_rel")

		for _, end := range []struct {
			sql   string
			slots int
		}{{"commit", 0}, {"update pg_subscription_rel set srsubstate = 'f'; commit", 1}} {
			_, err = worker.Exec(a.ctx, "begin; update pg_subscription_rel set srsubstate = 's', srsublsn = 'FF/0'")
			testkit.Must(t, err)
			mended := make(chan error, 1)
			go func() { mended <- postgres.MendSlots(a.ctx, a.Admin(), a.opts.Log) }()
			a.await("exists (select from pg_locks where locktype = 'transactionid' and not granted)")
			_, err = worker.Exec(a.ctx, end.sql)
			testkit.Must(t, errors.Join(err, testkit.Receive(t, mended)))
			var slots int
			testkit.Must(t, publisher.QueryRow(a.ctx, "select count(*) from pg_replication_slots where slot_name <> 'feed' and not temporary").Scan(&slots))
			if slots != end.slots {
				t.Fatalf("after %s the table has %d slots", end.sql, slots)
			}
			a.exec("update pg_subscription_rel set srsubstate = 'f'")
		}
	})
}
