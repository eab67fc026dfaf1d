package patroni

import (
	"strconv"
	"syscall"
	"testing"

	"holdfast/internal/local"
	"holdfast/internal/testkit"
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
	draws.Reserve(t, primary.URL.String(), "ids")
	for _, sender := range pgtest.Exec(t, primary.URL.String(), "select pid from pg_stat_replication") {
		pid, err := strconv.Atoi(sender)
		testkit.Must(t, err)
		testkit.Must(t, syscall.Kill(pid, syscall.SIGSTOP))
	}
	draws.Start(t)
	proxy := r.processes["proxy1"]
	proxy.Signal(syscall.SIGSTOP)
	r.depose(primary)
	local.KillServer(primary.DataDir)
	r.awaitEpochAfter(epoch)
	draws.Check(t, r.dsns[1], func() { proxy.Signal(syscall.SIGCONT) })
	if status, err := r.agents.Status(testkit.Context(t)); err != nil || status.Primary == primary.Name {
		t.Errorf("the server came back with its own log: %+v, %v", status, err)
	}
	primary.Process.Signal(syscall.SIGCONT)
}
