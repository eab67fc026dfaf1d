package patroni

import (
	"errors"
	"syscall"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Patroni's primaries end in ways that those of Holdfast's own agents do not.
func TestAWriterIsReplayedOnlyOnceItsServerHasEnded(t *testing.T) {
	r := start(t)
	conn := testkit.Connect(t, r.dsns[0])
	r.run(conn, "create table note (text text)")
	wants := map[string]string{"kill the primary's server": "1", "crash one of its backends": "1", "switchover": "1", "restart its agent": "40001"}
	for _, fault := range faults {
		want, played := wants[fault.name]
		if !played {
			continue
		}
		epoch := r.healthy().Epoch
		r.run(conn, "begin; insert into note values ('open')")
		fault.strike(r, r.primary(), epoch)
		if got := answer(testkit.LongContext(t), conn, "select count(*)::text from note"); got != want {
			t.Errorf("%s: the transaction got %s, want %s", fault.name, got, want)
		}
		r.run(conn, "rollback")
	}
}

// The standbys never get the log of the draws, and the proxy is frozen until another has drawn.
func TestShownValuesAreNotIssuedAgain(t *testing.T) {
	r := start(t)
	primary, epoch := r.primary(), r.healthy().Epoch
	draws := pgtest.OpenDraws(t, r.dsns[0], "ids", false)
	draws.Reserve(t, primary.URL.String(), r.dsns[1], "ids")
	// Under Patroni every reply waits for what has been flushed, so the draw must come before the next flush.
	direct := pgtest.Connect(t, primary.URL.String())
	testkit.Eventually(t, "a reserved value is shown while the standbys get nothing", func() error {
		resume, shown := testkit.StopSenders(t, primary.URL.String(), "true"), make(chan error, 1)
		go func() { shown <- draws.ShowReserved() }()
		for len(shown) == 0 {
			if direct.Exec(t, "select pid from pg_stat_replication where flush_lsn < pg_current_wal_flush_lsn()") != nil {
				resume()
				testkit.Must(t, <-shown)
				return errors.New("the log was flushed first")
			}
		}
		testkit.Must(t, <-shown)
		return nil
	})
	draws.Start(t)
	thaw := testkit.Freeze(t, local.ProxyPIDs(r.path("proxy1", ".toml"))...)
	r.depose(primary)
	local.KillServer(primary.DataDir)
	r.awaitEpochAfter(epoch)
	draws.Check(t, r.dsns[1], thaw)
	if status, err := r.agents.Status(testkit.Context(t)); err != nil || status.Primary == primary.Name {
		t.Errorf("the server came back with its own log: %+v, %v", status, err)
	}
	primary.Process.Signal(syscall.SIGCONT)
}
