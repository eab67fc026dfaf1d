package control_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// modeRig is a cluster whose one proxy reports ever more
// queued writes, or else transactions.
type modeRig struct {
	*testkit.Cluster
	*standIn
	t            *testing.T
	frontier     *frontierConn
	transactions atomic.Bool
}

func newModeRig(t *testing.T, cfg control.ClientConfig) *modeRig {
	r := &modeRig{t: t, standIn: startStandIn(t, cfg, "proxy")}
	r.frontier = r.dialFrontier(t)
	return r
}

func onEachEngine(t *testing.T, configure func(string, *config.File), test func(*testing.T, *modeRig)) {
	t.Parallel()
	for _, engine := range []string{"postgres", "builtin"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			c := testkit.StartCluster(t, local.Options{Engine: engine, Proxies: testkit.None, Configure: configure})
			c.Healthy(t)
			r := newModeRig(t, clientConfig(t, c))
			r.Cluster = c
			test(t, r)
		})
	}
}

func (r *modeRig) reportTraffic() {
	for n := uint64(10); r.t.Context().Err() == nil; n++ {
		r.update(func(u *control.Usage) {
			if u.Traffic.Commits += n; r.transactions.Load() {
				u.Traffic.Inside += 3 * n
			}
			u.Traffic.Queued += time.Second
		})
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *modeRig) backend() backend {
	b := primaryBackend(r.t, r.Cluster, r.standIn)
	r.update(func(u *control.Usage) { u.Backends = append(u.Backends, b.id) })
	return b
}

func (r *modeRig) permit() control.Frontier {
	r.t.Helper()
	return r.frontier.await(r.t, "commits need not wait", func(f control.Frontier) bool { return f.AsyncBelow != 0 })
}

func (r *modeRig) awaitSync() control.Frontier {
	r.t.Helper()
	return r.frontier.await(r.t, "replies need not be held", func(f control.Frontier) bool { return !f.Hold })
}

// staysFor checks every frontier for a time in which the mode would easily have changed.
func (r *modeRig) staysFor(d time.Duration, what string, ok func(control.Frontier) bool) {
	r.t.Helper()
	for start := time.Now(); time.Since(start) < d; time.Sleep(5 * time.Millisecond) {
		if f := r.frontier.ask(r.t); !ok(f) {
			r.t.Fatalf("%s, yet the frontier is %+v", what, f)
		}
	}
}

// markAsync leaves the backend short of its COMMIT, and tells whether that will wait for the standbys.
func (b backend) markAsync(t *testing.T, token string, permit control.LSN) (waits bool) {
	t.Helper()
	b.run(t, "begin")
	b.run(t, "insert into t values ($1)", token)
	args, types := [][]byte{[]byte(token), []byte(permit.String())}, []uint32{pgtype.TextOID, 3220}
	testkit.Must(t, b.PgConn().ExecParams(testkit.Context(t), probe.AsyncMarker, args, types, nil, nil).Read().Err)
	var setting string
	testkit.Must(t, b.QueryRow(testkit.Context(t), "show synchronous_commit").Scan(&setting))
	return setting == "on"
}

func TestTheFrontierCoversACommitThatDidNotWait(t *testing.T) {
	onEachEngine(t, nil, func(t *testing.T, r *modeRig) {
		go r.reportTraffic()
		b, reader := r.backend(), r.backend()
		b.run(t, "create table t (token text)")
		var standbys []int
		for _, n := range r.Standbys(t) {
			standbys = append(standbys, local.ServerPIDs(n.DataDir)...)
		}
		from := r.permit()
		if b.markAsync(t, "x", from.AsyncBelow) {
			t.Fatal("the server did not take the permit")
		}
		signalAll(standbys, freeze)
		defer signalAll(standbys, thaw)
		testkit.AwaitStopped(t, standbys...)
		b.run(t, "commit")
		if count(t, reader.Conn, "select count(*) from t") != 1 {
			t.Fatal("the commit is not visible")
		}
		shown := r.frontier.ask(t)
		r.staysFor(50*time.Millisecond, "no standby has the commit", func(f control.Frontier) bool { return f.Hold && f.Safe < shown.Written })
		signalAll(standbys, thaw)
		r.frontier.await(t, "the commit is safe", func(f control.Frontier) bool { return f.Safe >= shown.Written })

		doubt := b.doubt("x", from)
		doubt.Finished = true
		if v := resolveAll(t, r.standIn, []control.Doubt{doubt})[0]; !v.Committed {
			t.Errorf("the verdict is %+v", v)
		}
		b.run(t, "select 1") // it was not fenced
	})
}

// Neither a change of the traffic nor a new agent ends the holding while a commit may still skip its wait.
func TestRepliesAreHeldUntilNoPermitCanBeUsed(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			onEachEngine(t, testkit.Patient, func(t *testing.T, r *modeRig) {
				go r.reportTraffic()
				b := r.backend()
				b.run(t, "create table t (token text)")
				permit := r.permit().AsyncBelow
				if b.markAsync(t, "x", permit) {
					t.Fatal("the server did not take the permit")
				}
				if r.transactions.Store(true); restart {
					testkit.Must(t, syscall.Kill(r.PrimaryNode(t).AgentPID, syscall.SIGUSR2))
					testkit.Eventually(t, "the agent has restarted", func() (err error) {
						if _, err = r.frontier.try(); err == nil {
							return fmt.Errorf("the old one answers")
						}
						return nil
					})
					r.Healthy(t)
					r.frontier = r.dialFrontier(t)
				}
				r.frontier.await(t, "the permit is used up", func(f control.Frontier) bool { return f.Written >= permit && f.AsyncBelow == 0 })
				r.staysFor(time.Second, "a commit may yet skip its wait", func(f control.Frontier) bool { return f.Hold })

				b.run(t, "commit")
				shown := r.frontier.ask(t).Written
				r.awaitSync()
				if f := r.frontier.ask(t); f.Safe < shown {
					t.Errorf("the commit at %s is not safe, yet the frontier is %+v", shown, f)
				}
				if !b.markAsync(t, "late", permit) {
					t.Error("the server took a permit after the mode had closed")
				}
			})
		})
	}
}

func TestEpochBeginsInTheModeThatTheLastOneHad(t *testing.T) {
	onEachEngine(t, nil, func(t *testing.T, r *modeRig) {
		go r.reportTraffic()
		failOver := func() control.Frontier {
			time.Sleep(commitmode.LongestTrust) // the proxy passes the mode on, and no agent is new
			epoch := r.frontier.ask(t).Epoch
			signalAll(local.ServerPIDs(r.PrimaryNode(t).DataDir), func(pid int) error { return syscall.Kill(pid, syscall.SIGKILL) })
			testkit.Eventually(t, "there is a new epoch", func() error {
				if r.current().Epoch == epoch {
					return errors.New("not yet")
				}
				return nil
			})
			r.frontier = r.dialFrontier(t)
			return r.frontier.await(t, "it has a lease", func(f control.Frontier) bool { return f.Lease > 0 })
		}
		r.permit()
		if first := failOver(); !first.Hold || first.AsyncBelow <= first.Fresh {
			t.Fatalf("after asynchronous commits, the first frontier is %+v", first)
		}
		r.transactions.Store(true)
		r.awaitSync()
		r.Healthy(t)
		if first := failOver(); first.Hold || first.AsyncBelow != 0 {
			t.Errorf("after commits that waited, the first frontier is %+v", first)
		}
	})
}
