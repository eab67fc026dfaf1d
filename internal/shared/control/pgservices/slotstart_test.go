package pgservices_test

import (
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

func TestASlotIsWholeOnlyWithASnapshot(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		pg, ctx := testkit.StartPostgres(t, version, "wal_level=logical"), testkit.Context(t)
		admin := testkit.Connect(t, pg.DSN)
		services := pgservices.New(admin.Config())
		defer services.Close()
		run := func(conn *pgx.Conn, sql string) {
			t.Helper()
			_, err := conn.Exec(ctx, sql)
			testkit.Must(t, err)
		}
		want := func(slot string, whole bool) {
			t.Helper()
			if got, err := services.SlotIsWhole(ctx, slot); got != whole || err != nil {
				t.Errorf("%s is whole: %t, %v", slot, got, err)
			}
		}
		run(admin, "create table t (id int)")
		run(admin, "select pg_create_logical_replication_slot(name, 'test_decoding') from unnest('{feed,unread}'::name[]) name")
		writers := []*pgx.Conn{testkit.Connect(t, pg.DSN), testkit.Connect(t, pg.DSN)}
		for i := range 4 {
			run(writers[i%2], "begin; insert into t values (1)")
			run(writers[1-i%2], "commit")
			run(admin, "checkpoint")
		}
		for range 4 { // until it begins just before the open transaction
			run(admin, "select pg_logical_slot_get_changes('feed', null, null)")
		}
		run(writers[1], "commit")
		want("feed", true)
		testkit.Must(t, testkit.Command(t, "find", filepath.Join(pg.DataDir, "pg_logical/snapshots"), "-type", "f", "-delete").Run())
		want("unread", true)
		want("feed", false)
		var sent bool
		testkit.Must(t, admin.QueryRow(ctx, "select exists (select from pg_logical_slot_peek_changes('feed', null, null) where data ~ 'INSERT')").Scan(&sent))
		if sent {
			t.Error("the server sends the transaction without the snapshot")
		}
	})
}
