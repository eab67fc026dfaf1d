package postgres_test

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

// streamAs begins a user's replication connection. next returns nil when a stream has begun and all log is confirmed, or else the error that ends the connection.
func (n *node) streamAs(name, kind, command string) (next func() error) {
	n.t.Helper()
	config, err := pgconn.ParseConfig("postgres://postgres@" + n.opts.Listen + "/app?replication=" + kind)
	testkit.Must(n.t, err)
	config.Password, config.RuntimeParams["application_name"] = n.opts.SuperuserPassword, name
	conn, err := pgconn.ConnectConfig(n.ctx, config)
	testkit.Must(n.t, err)
	n.t.Cleanup(func() { conn.Conn().Close() })
	conn.Frontend().Send(&pgproto3.Query{String: command})
	testkit.Must(n.t, conn.Frontend().Flush())
	end, err := cluster.ParseLSN(n.text("pg_current_wal_flush_lsn()"))
	testkit.Must(n.t, err)
	return func() error {
		for {
			reply, err := conn.ReceiveMessage(n.ctx)
			if err != nil {
				return err
			} else if _, begins := reply.(*pgproto3.CopyBothResponse); begins {
				conn.Frontend().Send(confirmation(end))
				return conn.Frontend().Flush()
			}
		}
	}
}

func confirmation(end cluster.LSN) *pgproto3.CopyData {
	update, _ := binary.Append([]byte{'r'}, binary.BigEndian, []cluster.LSN{end, end, end, 0}) // the sizes are fixed
	return &pgproto3.CopyData{Data: append(update, 0)}
}

func TestNoOtherSenderPassesForAStandby(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version, decodes)
		a.exec("select pg_create_logical_replication_slot('feed', 'test_decoding')")
		wantEnd := func(err error) {
			t.Helper()
			if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != "57P01" {
				t.Fatalf("the sender gives %v", err)
			}
		}
		const logical = "START_REPLICATION SLOT feed LOGICAL 0/0"
		wantEnd(a.streamAs("B@2", "database", logical)())
		wantEnd(a.streamAs("b@2", "true", "START_REPLICATION "+a.text("pg_current_wal_flush_lsn()"))())

		// This one has the name of a node that joins later.
		next := a.streamAs("d@2", "database", logical)
		testkit.Must(t, next())
		a.members.Store(&[]string{"a", "b", "d"})
		a.tendUntil("not exists (select from pg_stat_replication where application_name = 'd@2')")
		wantEnd(next())
		a.awaitReplay(b)

		// The server does not count these. The first is as one would be under Patroni, where nothing ends it.
		b.settle()
		a.await("not exists (select from pg_stat_replication)")
		testkit.Must(t, a.streamAs("b", "database", logical)())
		testkit.Must(t, a.streamAs("b@1", "true", "START_REPLICATION "+a.text("pg_current_wal_flush_lsn()"))())
		a.await("(select count(replay_lsn) from pg_stat_replication where state = 'streaming') = 2")
		services := pgservices.New(a.Admin())
		defer services.Close()
		if p, err := services.Positions(a.ctx); err != nil || len(p.Standbys) > 0 {
			t.Errorf("the standbys are %+v: %v", p.Standbys, err)
		}
	})
}
