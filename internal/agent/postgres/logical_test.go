package postgres_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/tools/testkit"
)

func TestANewPrimaryHasNoLogicalSlotFromAnotherNodesLog(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const slots = "(select string_agg(slot_name, ',' order by slot_name) from pg_replication_slots where slot_name !~ '^holdfast_standby')"
		a, b := newPair(t, version, func(o *engine.Options) { o.Settings["wal_level"] = "logical" })
		a.exec("select pg_create_logical_replication_slot('holdfast_feed', 'pgoutput')", "select pg_create_physical_replication_slot('mine')")
		if version >= 16 { // a standby can decode
			made := b.begin("select pg_create_logical_replication_slot('feed', 'pgoutput')")
			for len(made) == 0 {
				a.exec("select pg_log_standby_snapshot()")
				a.awaitReplay(b)
			}
			testkit.Must(t, <-made)
			b.consume("feed")
		}
		a.awaitReplay(b)
		testkit.Must(t, errors.Join(a.Quit(a.ctx), a.Start(a.ctx)))
		at := a.settle()
		testkit.Must(t, b.Fetch(b.ctx, a.opts.Listen, at.LSN))
		up := b.promote(3, "a")
		a.follow(up)

		// The agent that has promoted it need not be the one that opens the epoch.
		b.Close()
		var err error
		b.Server, err = postgres.New(*b.opts)
		testkit.Must(t, err)
		b.wantFound(true)
		b.awaitReplay(a)
		b.want(slots, "")
		b.exec("select pg_create_logical_replication_slot('feed', 'pgoutput')")
		b.awaitReplay(a)
		b.want(slots, "feed")

		a.want(slots, "holdfast_feed,mine")
		a.promote(4)
		testkit.Must(t, a.Barrier(a.ctx))
		a.want(slots, "mine")
	})
}

// consume keeps a logical slot in use.
func (n *node) consume(slot string) {
	n.t.Helper()
	config := n.Admin().Config
	config.Database, config.RuntimeParams["replication"] = engine.Database, "database"
	conn, err := pgconn.ConnectConfig(n.ctx, &config)
	testkit.Must(n.t, err)
	n.t.Cleanup(func() { conn.Conn().Close() })
	conn.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT " + slot + " LOGICAL 0/0 (proto_version '1', publication_names 'feed')"})
	testkit.Must(n.t, conn.Frontend().Flush())
	n.await("(select active from pg_replication_slots where slot_name = '" + slot + "')")
}
