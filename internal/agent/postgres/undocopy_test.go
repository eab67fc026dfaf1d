package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/tools/testkit"
)

func (n *node) awaitLogged(text string) {
	n.t.Helper()
	testkit.Eventually(n.t, "the log to say "+text, func() error {
		if !strings.Contains(n.log.String(), text) {
			return errors.New("it does not")
		}
		return nil
	})
}

// The table's worker copies rows 1 to 3, applies one transaction, and fails at the next. Then its slot goes.
func TestATableThatHasMissedChangesIsCopiedAgainAndKeepsOtherRows(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const rows = `select string_agg(id || v, ',' order by id) from "it's"`
		server := testkit.StartPostgres(t, version, "wal_level=logical")
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		publisher, blocker := testkit.Connect(t, server.DSN), a.connect()
		run := func(conn *pgx.Conn, sql string) {
			t.Helper()
			_, err := conn.Exec(a.ctx, sql)
			testkit.Must(t, err)
		}
		run(publisher, `create table "it's" (id int primary key, v text); insert into "it's" values (1, 'a'), (2, 'a'), (3, 'a');
			create publication feed for table "it's"`)
		a.exec(`create table "it's" (id int constraint key primary key constraint lucky check (id <> 13), v text) partition by range (id)`,
			`create table part partition of "it's" default`, `create role "an owner"`, `alter table "it's" owner to "an owner"`,
			`alter table part owner to "an owner"`, `insert into "it's" values (100, 'own')`)
		run(blocker, `begin; insert into "it's" values (1)`)
		a.exec("create subscription feed connection '" + server.DSN + "' publication feed with (synchronous_commit = on)")
		a.await("exists (select from pg_locks where not granted and locktype = 'transactionid')")
		run(publisher, `update "it's" set v = 'b' where id = 2; insert into "it's" values (4, 'b')`)
		run(publisher, `insert into "it's" values (13, 'c'); delete from "it's" where id in (1, 4); update "it's" set v = 'c' where id = 3`)
		var position string
		testkit.Must(t, publisher.QueryRow(a.ctx, "select pg_current_wal_lsn()::text").Scan(&position))
		testkit.Eventually(t, "the subscription to pass over that", func() error {
			return holds(a.ctx, publisher, "select confirmed_flush_lsn >= '"+position+"' from pg_replication_slots where slot_name = 'feed'")
		})
		second := a.connect() // puts the end of a log file between the worker's commits
		run(second, `begin; insert into "it's" values (4)`)
		run(blocker, "rollback")
		a.await("select srsubstate = 'f' from pg_subscription_rel")
		a.exec(`insert into "it's" values (101, 'own')`, "select pg_switch_wal()")
		run(second, "rollback")
		const before = "1a,2b,3a,4b,100own,101own"
		a.await("(" + rows + ") = '" + before + "'")
		testkit.Eventually(t, "the slot to be dropped", func() error {
			_, err := publisher.Exec(a.ctx, "select pg_drop_replication_slot(slot_name)"+tablesSlots)
			return err
		})
		a.exec(`alter table "it's" drop constraint lucky`, "vacuum freeze part")

		for _, obstacle := range []struct {
			conn               *pgx.Conn
			make, undo, reason string
		}{
			{publisher, `alter publication feed drop table "it's"`, `alter publication feed add table "it's"`, "no longer published"},
			{publisher, "alter publication feed set (publish = 'insert, update, truncate')", "alter publication feed set (publish = 'insert, update, delete, truncate')", "not all of its"},
			{blocker, `alter table "it's" add own int default 7`, `alter table "it's" drop own`, "not all of its"},
			{blocker, `alter table "it's" drop constraint key`, `alter table "it's" add primary key (id)`, "no unique index"},
			{blocker, "create trigger t before update on part for each row execute function suppress_redundant_updates_trigger(); alter table part enable always trigger t",
				"alter table part enable trigger t", "fires on a replica"},
		} {
			run(obstacle.conn, obstacle.make)
			if err := subscription.MendOnce(a.ctx, a.Admin(), a.opts.Log); err == nil || !strings.Contains(err.Error(), obstacle.reason) {
				t.Fatalf("after %s: %v", obstacle.make, err)
			}
			a.want(rows, before)
			run(obstacle.conn, obstacle.undo)
			testkit.Eventually(t, "the trial's slot is gone", func() error { return holds(a.ctx, publisher, slotCount+" = 1") })
		}
		a.exec(`create table child (id int references "it's" on delete cascade)`, "insert into child values (2)")
		a.tendUntil("true")
		a.await("select srsubstate in ('s', 'r') from pg_subscription_rel")
		a.want(rows, "2b,3c,13c,100own,101own")
		a.want("select count(*) from child", "1")
	})
}
