package postgres_test

import (
	"errors"
	"os"
	"testing"

	"holdfast/internal/testkit"
)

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
