package postgres_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

const logicalSlots = "(select string_agg(slot_name, ',' order by slot_name) from pg_replication_slots where slot_type = 'logical' and not temporary)"

func decodes(o *engine.Options) { o.Settings["wal_level"] = "logical" }

// ask runs replication commands, and returns where the first reply to the last will arrive.
func (n *node) ask(commands ...string) <-chan error {
	n.t.Helper()
	config := n.Admin().Config
	config.Database, config.RuntimeParams["replication"] = engine.Database, "database"
	conn, err := pgconn.ConnectConfig(n.ctx, &config)
	testkit.Must(n.t, err)
	n.t.Cleanup(func() { conn.Conn().Close() })
	for _, command := range commands[:len(commands)-1] {
		testkit.Must(n.t, conn.Exec(n.ctx, command).Close())
	}
	conn.Frontend().Send(&pgproto3.Query{String: commands[len(commands)-1]})
	testkit.Must(n.t, conn.Frontend().Flush())
	replied := make(chan error, 1)
	go func() {
		_, err := conn.ReceiveMessage(n.ctx)
		replied <- err
	}()
	return replied
}

func (n *node) tendUntilReply(reply <-chan error) error {
	n.t.Helper()
	n.tendUntil("true")
	return testkit.Receive(n.t, reply)
}

func TestACopyIsKeptOnlyIfItsConsumerWasHeldBack(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	hear := func(beat *cluster.Heartbeat) { b.beats.Load().Store(beat) }
	// They have no consumer, and the standby is well past them when it first looks.
	a.exec("select pg_create_logical_replication_slot(name, 'test_decoding', failover => true) from unnest('{kept,loose,late}'::name[]) name",
		"create table later ()", "checkpoint")
	a.awaitReplay(b)
	b.exec("checkpoint")
	hear(&cluster.Heartbeat{Upstream: cluster.Upstream{SQLAddr: a.opts.Listen, Epoch: 2}})
	b.tendUntil(logicalSlots + " = 'kept,late,loose'")
	hear(nil) // its copies now go out of date

	testkit.Must(t, a.tendUntilReply(a.ask("ALTER_REPLICATION_SLOT loose (failover false)", "START_REPLICATION SLOT loose LOGICAL 0/0")))

	b.settle()
	late := a.ask("ALTER_REPLICATION_SLOT late (failover false)", `START_REPLICATION SLOT "late" LOGICAL 0/0`)
	for len(late) == 0 && a.text(commitWaiting) != "true" {
		a.tendUntil("true")
	}
	if held, _ := filepath.Glob(a.DataPath(loggate.Consumers + "/*.late")); len(late) > 0 || len(held) != 1 {
		t.Fatal("a consumer has begun, although the standby believes that it is held back")
	}

	testkit.Must(t, errors.Join(a.Quit(a.ctx), a.Start(a.ctx)))
	if err := a.tendUntilReply(a.ask("START_REPLICATION SLOT kept LOGICAL 0/0")); err == nil {
		t.Error("the former primary sends the log that only it has")
	}

	b.promote(3)
	testkit.Must(t, b.Barrier(b.ctx))
	b.want(logicalSlots, "kept,late")
	b.exec("create table alone as select 7")
	b.want("select count(*) from pg_logical_slot_peek_changes('kept', null, null) where data ~ 'alone: INSERT'", "1")
}

func TestAnAbandonedSlotCannotFillTheDisk(t *testing.T) {
	const private = "HOLDFAST_TEST_HAS_OWN_MOUNTS"
	if os.Getenv(private) == "" {
		t.Parallel()
		if output, err := testkit.Command(t, "unshare", "--mount", "env", private+"=1", os.Args[0], "-test.run", t.Name()).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	eachVersion(t, func(t *testing.T, version int) {
		disk := testkit.Dir(t)
		testkit.Must(t, testkit.Command(t, "mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk).Run())
		t.Cleanup(func() { testkit.Must(t, testkit.Command(t, "umount", "-l", disk).Run()) })
		a := newNode(t, version, "a", decodes, func(o *engine.Options) {
			o.DataDir = filepath.Join(disk, "data")
			o.Settings["wal_keep_size"], o.Settings["max_wal_size"], o.Settings["min_wal_size"] = "16MB", "48MB", "32MB"
		})
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("select pg_create_logical_replication_slot('abandoned', 'test_decoding')")
		for written := 8; written <= 480; written += 8 {
			a.exec("select pg_logical_emit_message(true, 'filler', repeat('x', 8 << 20))")
			testkit.Must(t, a.BoundSlots(a.ctx))
			if written == 200 {
				a.want("select wal_status from pg_replication_slots where slot_name = 'abandoned'", "extended")
			}
		}
		a.want("select wal_status from pg_replication_slots where slot_name = 'abandoned'", "lost")
		a.await("current_setting('max_slot_wal_keep_size') = '64GB'")
	})
}

// PostgreSQL 19 has effective_wal_level, and decodes from its first logical slot on. A function stands in for its settings.
func TestSlotsAreWatchedWhereverOneCanBeMade(t *testing.T) {
	t.Parallel()
	conn := testkit.Connect(t, testkit.StartPostgres(t, 18, "wal_level=replica").DSN)
	watched := func() (decodes bool) {
		testkit.Must(t, conn.QueryRow(t.Context(), slots.StateQuery).Scan(&decodes, nil, nil))
		return decodes
	}
	if watched() {
		t.Error("a server that decodes nothing is watched")
	}
	_, err := conn.Exec(t.Context(), `set search_path = public, pg_catalog;
		create function current_setting(text, bool) returns text return case $1 when 'effective_wal_level' then 'replica' end`)
	if testkit.Must(t, err); !watched() {
		t.Error("a server whose first slot would turn decoding on is not watched")
	}
}
