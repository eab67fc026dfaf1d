package control_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func startCluster(t testing.TB, version int) (*testkit.Cluster, *standIn) {
	c := testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, version), Proxies: testkit.None})
	return c, startStandIn(t, clientConfig(t, c), "proxy")
}

func primaryBackend(t testing.TB, c *testkit.Cluster, p *standIn) backend {
	primary := c.PrimaryNode(t)
	view := p.await(t, "the view names the primary", func(v control.View) bool { return v.Primary == primary.Name })
	return openBackend(t, primary.DSN, primary.Name, view.Epoch)
}

func freeze(pid int) error { return syscall.Kill(pid, syscall.SIGSTOP) }
func thaw(pid int) error   { return syscall.Kill(pid, syscall.SIGCONT) }

// Writers commit as fast as they can until the primary fails. Each one's last
// commit is then in doubt, and the verdict must match the surviving table, also
// when it is asked for again a failover later, with the lost xids long reused.
func TestVerdictsMatchTheSurvivingRows(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c, p := startCluster(t, version)
		primaryBackend(t, c, p).run(t, "create table t (token text primary key)")
		var doubts []control.Doubt
		for round, fail := range []func(local.NodeInfo) (mend func()){
			func(n local.NodeInfo) func() {
				local.KillServer(n.DataDir)
				return func() {}
			},
			func(n local.NodeInfo) func() {
				pids := append(local.ServerPIDs(n.DataDir), n.AgentPID)
				signalAll(pids, freeze)
				return func() { signalAll(pids, thaw) }
			},
		} {
			from := p.dialFrontier(t).ask(t)
			prefix := "round" + strconv.Itoa(round)

			// Two whose outcomes are certain, so that both verdicts are always seen.
			done, open := primaryBackend(t, c, p), primaryBackend(t, c, p)
			open.mark(t, prefix+"-open")
			done.mark(t, prefix+"-done")
			done.run(t, "commit")
			doubts = append(doubts, done.doubt(prefix+"-done", from), open.doubt(prefix+"-open", from))

			stop := startWriters(t, c, p, prefix, from)
			mend := fail(c.PrimaryNode(t))
			doubts = append(doubts, stop()...)

			verdicts := resolveAll(t, p, doubts)
			survivor := primaryBackend(t, c, p)
			for i, d := range doubts {
				rows := count(t, survivor.Conn, "select count(*) from t where token = $1", d.Token)
				if v := verdicts[i]; v.Committed != (rows == 1) || v.Epoch <= d.Backend.Epoch {
					t.Errorf("%s of epoch %d has %d rows, but the verdict is %+v", d.Token, d.Backend.Epoch, rows, v)
				}
			}
			mend()
			c.Healthy(t)
		}
	})
}

// startWriters returns once they are all committing. stop returns each one's last attempt.
func startWriters(t *testing.T, c *testkit.Cluster, p *standIn, prefix string, from control.Frontier) (stop func() []control.Doubt) {
	const writers, warmUp = 12, 20
	last := make([]control.Doubt, writers)
	conns := make([]backend, writers)
	var warm, ended sync.WaitGroup
	for i := range conns {
		b := primaryBackend(t, c, p)
		conns[i] = b
		warm.Add(1)
		ended.Go(func() {
			isWarm := sync.OnceFunc(warm.Done)
			defer isWarm()
			for n := 0; ; n++ {
				token := fmt.Sprintf("%s-%d-%d", prefix, i, n)
				last[i] = b.doubt(token, from)
				if b.commitMarked(testkit.Context(t), token) != nil {
					return
				}
				if n == warmUp {
					isWarm()
				}
			}
		})
	}
	warm.Wait()
	return func() []control.Doubt {
		for _, b := range conns {
			b.PgConn().Conn().Close()
		}
		ended.Wait()
		return last
	}
}

func resolveAll(t testing.TB, p *standIn, doubts []control.Doubt) []control.Verdict {
	t.Helper()
	verdicts, errs := make([]control.Verdict, len(doubts)), make([]error, len(doubts))
	ctx := testkit.Context(t)
	var calls sync.WaitGroup
	for i, d := range doubts {
		calls.Go(func() { verdicts[i], errs[i] = p.Resolve(ctx, d) })
	}
	calls.Wait()
	testkit.Must(t, errors.Join(errs...))
	return verdicts
}

func TestWithoutAQuorumThereIsNoVerdictAndNoLease(t *testing.T) {
	t.Parallel()
	c, p := startCluster(t, 15)
	b := primaryBackend(t, c, p)
	b.run(t, "create table t (token text)")
	frontier := p.dialFrontier(t)
	from := frontier.await(t, "both standbys are listed", func(f control.Frontier) bool { return len(f.Replicas) == 2 })

	var standbys []int
	for _, n := range c.Standbys(t) {
		standbys = append(standbys, local.ServerPIDs(n.DataDir)...)
	}
	signalAll(standbys, freeze)
	defer signalAll(standbys, thaw)
	b.mark(t, "x")
	go b.Exec(testkit.Context(t), "commit") //nolint:errcheck // its outcome is the doubt
	observer := testkit.Connect(t, b.Config().ConnString())
	testkit.Eventually(t, "the commit waits", func() error {
		if count(t, observer, "select count(*) from pg_stat_activity where pid = $1 and wait_event = 'SyncRep'", b.id.PID) == 0 {
			return errors.New("it does not")
		}
		return nil
	})

	testkit.Must(t, p.Cancel(testkit.Context(t), b.id))
	brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if v, err := p.Resolve(brief, b.doubt("x", from)); err == nil {
		t.Fatalf("got the verdict %+v on a commit that no standby has", v)
	}
	if count(t, observer, "select count(*) from t") != 0 {
		t.Fatal("a signal made the unreplicated commit visible")
	}
	testkit.Eventually(t, "the lease is withheld", func() error {
		if f, err := frontier.try(); err == nil && f.Lease > 0 {
			return fmt.Errorf("the frontier is %+v", f)
		}
		return nil
	})

	signalAll(standbys, thaw)
	v := resolveAll(t, p, []control.Doubt{b.doubt("x", from)})[0]
	if rows := count(t, primaryBackend(t, c, p).Conn, "select count(*) from t"); v.Committed != (rows == 1) {
		t.Fatalf("there are %d rows, but the verdict is %+v", rows, v)
	}
}

func TestSharesOutlastAFailover(t *testing.T) {
	t.Parallel()
	c, a := startCluster(t, 15)
	b := startStandIn(t, clientConfig(t, c), "other")
	a.update(func(u *control.Usage) { u.Wanted = 80 })
	b.update(func(u *control.Usage) { u.Wanted = 20 })
	before := a.await(t, "the busy proxy has what it wants", func(v control.View) bool { return v.Share == 80 })
	b.await(t, "the other has the rest", func(v control.View) bool { return v.Share == 20 })

	testkit.Must(t, c.Kill(before.Primary))
	a.await(t, "the new epoch is announced with the share", func(v control.View) bool { return v.Epoch > before.Epoch && v.Share == 80 })
	a.update(func(u *control.Usage) { u.Wanted = 0 })
	b.update(func(u *control.Usage) { u.Wanted = 100 })
	b.await(t, "the new keeper moves it all", func(v control.View) bool { return v.Share == 100 })
	if share := a.current().Share; share != 0 {
		t.Fatalf("the idle proxy still has %d", share)
	}
}

func TestACancelWaitsForAnAgentAndForTheSessionsProxy(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, 15)
	// Neither has a link yet, as when no agent is up.
	owner, other := newStandIn(t, clientConfig(t, c), "owner"), newStandIn(t, clientConfig(t, c), "other")
	key, passed := control.CancelKey{PID: 1, Secret: 2}, make(chan error, 1)
	go func() { passed <- other.BroadcastCancel(testkit.Context(t), key) }()
	other.start(t)
	testkit.Must(t, testkit.Receive(t, passed))
	next := time.Now() // the client may send another request
	owner.start(t)
	if got := testkit.Receive(t, owner.cancels); got.key != key || got.by.After(next) {
		t.Errorf("the proxy acted on %v, for requests until %s after the cancel had ended", got.key, got.by.Sub(next))
	}
}

func TestACancelGoesRoundASilentAgent(t *testing.T) {
	t.Parallel()
	c, first := startCluster(t, 15)
	cfg := clientConfig(t, c)
	cfg.Agents = []string{first.current().AgentAddr(c.Standbys(t)[0].Name)} // so that it surely has a link to that one
	p := startStandIn(t, cfg, "other")
	p.await(t, "it has a link to the primary's agent", func(v control.View) bool { return v.Grant != (control.View{}).Grant })
	for secret := range uint32(4) {
		if secret == 3 {
			silent := c.PrimaryNode(t).AgentPID
			testkit.Must(t, freeze(silent))
			defer signalAll([]int{silent}, thaw)
		}
		key := control.CancelKey{PID: 1, Secret: secret}
		testkit.Must(t, p.BroadcastCancel(testkit.Context(t), key))
		if got := testkit.Receive(t, p.cancels); got.key != key {
			t.Fatalf("the proxy acted on %v in place of %v", got.key, key)
		}
	}
}
