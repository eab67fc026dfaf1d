package control_test

import (
	"net"
	"syscall"
	"testing"

	"holdfast/internal/control"
	"holdfast/internal/testkit"
)

func TestAWitnessSpeaksForOneReceiverOfItsEpoch(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c, p := startCluster(t, version)
		writer, standbys, feed := primaryBackend(t, c, p), c.Standbys(t), p.dialFrontier(t)
		settled := feed.await(t, "the voters are settled", func(f control.Frontier) bool { return f.Settled != 0 })
		dial := func(v control.View, node string) (*frontierConn, error) {
			conn, err := p.DialWitness(testkit.Context(t), v, node, (&net.Dialer{}).DialContext)
			if err == nil {
				t.Cleanup(func() { conn.Close() })
			}
			return &frontierConn{Conn: conn}, err
		}
		var witnesses []*frontierConn
		for _, standby := range standbys {
			w, err := dial(p.current(), standby.Name)
			testkit.Must(t, err)
			witnesses = append(witnesses, w)
		}

		writer.run(t, "create table t (n int)")
		onStandbys := func(sql string) {
			for _, standby := range standbys {
				_, err := testkit.Connect(t, standby.DSN).Exec(testkit.Context(t), sql)
				testkit.Must(t, err)
			}
		}
		for i := range 200 {
			if i == 100 { // a standby acknowledges what it has flushed, replayed or not
				onStandbys("select pg_wal_replay_pause()")
			}
			before, most := feed.ask(t).Fresh, control.LSN(0)
			writer.run(t, "insert into t values (1)")
			for _, w := range witnesses {
				f, err := w.try()
				if most = max(most, f.Fresh); err != nil || f.Epoch != settled.Epoch {
					t.Fatalf("%+v, %v", f, err)
				}
			}
			if after := feed.ask(t).Fresh; most <= before || most > after {
				t.Fatalf("a commit between %v and %v was acknowledged, and the witnesses know of %v", before, after, most)
			}
		}
		onStandbys("select pg_wal_replay_resume()")

		later := p.current()
		later.Epoch++
		if _, err := dial(later, standbys[0].Name); err == nil {
			t.Error("a standby spoke for another epoch")
		}
		if _, err := dial(p.current(), p.current().Primary); err == nil {
			t.Error("the primary passed for a standby")
		}

		var old int
		ctx, standby := testkit.Context(t), testkit.Connect(t, standbys[0].DSN)
		testkit.Must(t, standby.QueryRow(ctx, "select pid from pg_stat_wal_receiver").Scan(&old))
		testkit.Must(t, syscall.Kill(old, syscall.SIGTERM))
		testkit.Eventually(t, "a new receiver has a witness", func() error {
			if err := standby.QueryRow(ctx, "select from pg_stat_wal_receiver where pid <> $1", old).Scan(); err != nil {
				return err
			}
			_, err := dial(p.current(), standbys[0].Name)
			return err
		})
		if f, err := witnesses[0].try(); err == nil {
			t.Errorf("the old connection spoke for the new receiver: %+v", f)
		}

		testkit.Must(t, c.Hold(standbys[1].Name))
		testkit.Must(t, c.Kill(standbys[1].Name))
		feed.await(t, "a voter is missed", func(f control.Frontier) bool { return f.Settled == 0 && len(f.Replicas) == 1 })
	})
}
