package agent_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"holdfast/internal/agent"
	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// command runs the binary as an operator would.
func (r *rig) command(args ...string) (string, error) {
	output, err := testkit.Command(r.t, r.Options.Binary, append(args, "--config", r.ConfigPath("db1"))...).CombinedOutput()
	return string(output), err
}

func (r *rig) wantRefusal(want string, args ...string) {
	r.t.Helper()
	if output, err := r.command(args...); err == nil || !strings.Contains(output, want) {
		r.t.Fatalf("%v: got %q (%v), want a refusal that says %q", args, output, err, want)
	}
}

func TestSwitchover(t *testing.T) {
	r := newRig(t, 18, local.Options{Configure: patient})
	r.underLoad(func() {
		for range 4 {
			to := r.Standbys(t)[0].Name
			if output, err := r.command("switchover", "--to", to); err != nil || r.PrimaryNode(t).Name != to {
				t.Fatalf("switchover to %s: %s (%v)", to, output, err)
			}
			r.Healthy(t)
		}
	})

	// A transaction that could not be replayed is let finish, or nothing happens.
	epoch, conn := r.epoch(), testkit.Connect(t, r.DSN(0))
	_, err := conn.Exec(r.ctx(), "begin isolation level serializable; insert into t values (-1)")
	testkit.Must(t, err)
	r.underLoad(func() { r.wantRefusal("did not finish", "switchover", "--timeout", "1s") })
	r.wantEpoch(epoch)
	done := make(chan error)
	go func() { done <- r.Switchover(r.ctx(), "") }()
	time.Sleep(300 * time.Millisecond)
	_, err = conn.Exec(r.ctx(), "commit")
	testkit.Must(t, errors.Join(err, <-done))
	r.acknowledged = append(r.acknowledged, -1)
	r.audit()

	r.wantRefusal("no member", "switchover", "--to", "db9")
	r.wantRefusal("primary already", "switchover", "--to", r.PrimaryNode(t).Name)
	epoch = r.epoch()
	r.powerOff(r.Standbys(t)[0].Name)
	time.Sleep(500 * time.Millisecond) // a few heartbeats
	r.wantRefusal("too few standbys", "switchover")
	r.write()
	r.wantEpoch(epoch)
}

func TestStoppingPrimaryDoesNotWaitForStandbysThatHaveStoppedToo(t *testing.T) {
	r := newRig(t, 18, local.Options{Configure: patient})
	primary, standbys := r.PrimaryNode(t), r.Standbys(t)
	for _, standby := range standbys { // so that the election cannot end
		replayer := r.replayer(standby)
		r.awaitValue(standby, "select wait_event = 'RecoveryWalStream' from pg_stat_activity where backend_type = 'startup'", "true")
		testkit.Must(t, syscall.Kill(replayer, syscall.SIGSTOP))
	}
	testkit.Must(t, errors.Join(r.Hold(primary.Name), syscall.Kill(primary.AgentPID, syscall.SIGTERM)))
	r.awaitLog(primary.Name, "no longer the primary: switchover", 1)
	r.powerOff(standbys[0].Name, standbys[1].Name)
	r.awaitLog(primary.Name, "too few agents are left", 1)
}

func TestRollingRestartFailsNoTransaction(t *testing.T) {
	r := newRig(t, 15, local.Options{Configure: patient})
	epoch := r.epoch()
	open := testkit.Connect(t, r.DSN(0))
	_, err := open.Exec(r.ctx(), "begin isolation level serializable; insert into t values (-1)")
	testkit.Must(t, err)
	r.underLoad(func() {
		for _, n := range r.Info().Nodes {
			server := local.ServerPIDs(n.DataDir)[0]
			testkit.Must(t, syscall.Kill(n.AgentPID, syscall.SIGUSR2))
			r.awaitLog(n.Name, "the agent has started", 2)
			r.Healthy(t)
			testkit.Must(t, syscall.Kill(n.AgentPID, syscall.SIGKILL))
			r.awaitLog(n.Name, "the agent has started", 3)
			r.Healthy(t)
			if local.ServerPIDs(n.DataDir)[0] != server {
				t.Errorf("the server of %s was restarted with its agent", n.Name)
			}
		}
	})
	_, err = open.Exec(r.ctx(), "commit")
	testkit.Must(t, err)
	r.wantEpoch(epoch)

	// Stopping a node for good, as for a new PostgreSQL, hands its role over first.
	r.underLoad(func() {
		primary := r.PrimaryNode(t)
		testkit.Must(t, syscall.Kill(primary.AgentPID, syscall.SIGTERM))
		r.awaitLog(primary.Name, "the agent has started", 4)
	})
	r.audit()
	status, err := r.Control().Status(r.ctx())
	if err != nil || len(status.Failovers) != 1 || status.Failovers[0].Reason != "switchover" {
		t.Errorf("the failovers are %+v (%v), want one switchover", status.Failovers, err)
	}
}

func TestMembersComeAndGoUnderLoad(t *testing.T) {
	r := newRig(t, 15, local.Options{Configure: patient})
	wantQuorum := func(want string) {
		t.Helper()
		var names string
		testkit.Must(t, testkit.Connect(t, r.PrimaryNode(t).DSN).QueryRow(r.ctx(), "show synchronous_standby_names").Scan(&names))
		if got := fmt.Sprintf("%.5s of %d", names, strings.Count(names, "@")); got != want {
			t.Fatalf("commits wait for %s, want %s", names, want)
		}
	}
	epoch := r.epoch()
	r.underLoad(func() {
		for range 2 {
			_, err := r.AddNode(r.ctx())
			testkit.Must(t, err)
		}
		wantQuorum("ANY 2 of 4")
		r.wantRefusal("switch over", "member", "remove", r.PrimaryNode(t).Name)
		r.wantRefusal("no member", "member", "remove", "db9")

		// One that embeds etcd leaves while it runs, and comes back.
		leaver := r.Standbys(t)[0]
		output, err := r.command("member", "remove", leaver.Name)
		if err != nil {
			t.Fatalf("%s: %v", output, err)
		}
		wantQuorum("ANY 2 of 3")
		r.awaitLog(leaver.Name, "has been removed from the cluster", 1)
		if output, err = r.command("member", "add", leaver.Name); err != nil {
			t.Fatalf("%s: %v", output, err)
		}
		wantQuorum("ANY 2 of 4")

		// Two leave after they have died.
		r.powerOff("db4", "db5")
		testkit.Must(t, errors.Join(r.RemoveNode(r.ctx(), "db4"), r.RemoveNode(r.ctx(), "db5")))
		wantQuorum("ANY 1 of 2")
	})
	r.wantEpoch(epoch)
	r.audit()
	r.underLoad(func() {
		r.powerOff(r.PrimaryNode(t).Name)
		r.awaitEpochAfter(epoch)
	})
}

// ownEtcd is Debian's etcd, with passwords on.
type ownEtcd struct {
	t        *testing.T
	dir, url string
	peer     string
	process  *exec.Cmd
}

func (e *ownEtcd) start() {
	e.process = exec.Command("etcd", "--data-dir", filepath.Join(e.dir, "data"), "--listen-client-urls", e.url, "--advertise-client-urls", e.url,
		"--listen-peer-urls", e.peer, "--initial-advertise-peer-urls", e.peer, "--initial-cluster", "default="+e.peer)
	e.process.SysProcAttr = engine.ChildAttributes(syscall.SIGKILL)
	if err := e.process.Start(); err != nil {
		e.t.Fatalf("%v; scripts/setup.sh installs etcd", err)
	}
}

func (e *ownEtcd) stop() {
	_ = e.process.Process.Kill() // it may have been stopped already
	_ = e.process.Wait()
}

func (e *ownEtcd) requirePassword(ctx context.Context) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{e.url}, Logger: zap.NewNop()})
	testkit.Must(e.t, err)
	defer client.Close()
	_, addErr := client.UserAdd(ctx, "root", "etcd-password")
	_, grantErr := client.UserGrantRole(ctx, "root", "root")
	_, enableErr := client.AuthEnable(ctx)
	testkit.Must(e.t, errors.Join(addErr, grantErr, enableErr))
}

func TestTrafficOutlastsTheUsersOwnEtcd(t *testing.T) {
	port := testkit.Ports(t, 2)
	etcd := &ownEtcd{t: t, dir: testkit.Dir(t), url: "http://" + testkit.Addr(port), peer: "http://" + testkit.Addr(port+1)}
	etcd.start()
	t.Cleanup(etcd.stop)
	etcd.requirePassword(testkit.Context(t))
	r := newRig(t, 18, local.Options{Configure: func(name string, f *config.File) {
		patient(name, f)
		f.Etcd.Endpoints, f.Etcd.Username, f.Etcd.Password = []string{etcd.url}, "root", "etcd-password"
		for i := range f.Nodes {
			f.Nodes[i].EtcdPeer, f.Nodes[i].EtcdClient = "", ""
		}
	}})
	epoch, primary := r.epoch(), r.PrimaryNode(t)
	r.underLoad(func() {
		etcd.stop()
		for _, name := range r.names() {
			r.awaitLog(name, "etcd does not answer", 1)
		}
		testkit.Must(t, syscall.Kill(primary.AgentPID, syscall.SIGKILL))
		r.awaitLog(primary.Name, "still the primary", 1)
		r.wantRefusal("etcd", "switchover")
	})
	r.wantEpoch(epoch)

	// It comes back empty, and is given the record again.
	testkit.Must(t, os.RemoveAll(filepath.Join(etcd.dir, "data")))
	etcd.start()
	etcd.requirePassword(r.ctx())
	r.awaitLog(r.Standbys(t)[0].Name, "etcd answers again", 1)
	r.underLoad(func() {
		r.KillPrimary(t)
		r.awaitEpochAfter(epoch)
	})
	r.audit()
}

// runAgent runs an agent in this process, until stop is called or the test ends.
func runAgent(t *testing.T, cfg agent.Config) (stop func()) {
	a, err := agent.New(cfg, slog.New(slog.NewTextHandler(t.Output(), nil)))
	testkit.Must(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- a.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		testkit.Must(t, testkit.Receive(t, done))
	})
	t.Cleanup(stop)
	return stop
}

func TestAdoptedPrimaryGainsAStandbyFromWhichTheClusterIsFoundedAgain(t *testing.T) {
	old := testkit.StartPostgres(t, 15)
	conn := testkit.Connect(t, old.DSN)
	_, err := conn.Exec(testkit.Context(t), "create table t (id bigint primary key); insert into t values (-1)")
	testkit.Must(t, err)
	testkit.Must(t, syscall.Kill(local.ServerPIDs(old.DataDir)[0], syscall.SIGINT))
	testkit.Eventually(t, "the old server has stopped", func() error {
		if len(local.ServerPIDs(old.DataDir)) > 0 {
			return errors.New("it runs")
		}
		return nil
	})
	t.Cleanup(old.Kill)

	// The node that brings the data need not be the first.
	port := testkit.Ports(t, 10)
	var members []agent.Member
	for i, name := range []string{"empty", "adopter"} {
		members = append(members, agent.Member{Name: name, SQLAddr: testkit.Addr(port + 2*i), AgentAddr: testkit.Addr(port + 2*i + 1)})
	}
	members[0].EtcdPeerAddr, members[0].EtcdClientAddr = testkit.Addr(port+4), testkit.Addr(port+5)
	standby := agent.Config{Secret: "0123456789abcdef", Name: "empty", Members: members, Dir: testkit.Dir(t), PGBin: old.Bin}
	adopter := standby
	adopter.Name, adopter.Dir, adopter.DataDir, adopter.Adopt = "adopter", testkit.Dir(t), old.DataDir, true
	stopStandby, stopAdopter := runAgent(t, standby), runAgent(t, adopter)
	await := func(what, sql string) {
		testkit.Eventually(t, what, func() error {
			conn, err := pgx.Connect(testkit.Context(t), strings.Replace(old.DSN, old.Addr, members[0].SQLAddr, 1))
			if err != nil {
				return err
			}
			defer conn.Close(testkit.Context(t))
			return conn.QueryRow(testkit.Context(t), sql).Scan(nil)
		})
	}
	await("the standby has the adopted row, and acknowledges", "select id from t, pg_stat_wal_receiver where conninfo like '%empty@%'")

	// The way out when most of the cluster is lost for good.
	stopStandby()
	stopAdopter()
	testkit.Must(t, errors.Join(os.RemoveAll(filepath.Join(standby.Dir, "etcd")), os.Remove(filepath.Join(standby.Dir, "agent.json"))))
	standby.Members = members[:1]
	runAgent(t, standby)
	await("the survivor takes writes", "insert into t select -id from t where id < 0 returning id")
}

func TestStateOfALaterVersionIsRefused(t *testing.T) {
	cfg := agent.Config{
		Secret: "0123456789abcdef", Name: "db1", Dir: testkit.Dir(t), Engine: agent.EngineBuiltin,
		Members: []agent.Member{{Name: "db1", SQLAddr: ":1", AgentAddr: ":2", EtcdPeerAddr: ":3", EtcdClientAddr: ":4"}},
	}
	testkit.Must(t, os.WriteFile(filepath.Join(cfg.Dir, "agent.json"), []byte(`{"Format": 2, "Promised": {}}`), 0o600))
	if _, err := agent.New(cfg, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "newer holdfast") {
		t.Errorf("got %v", err)
	}
}

func TestTheLastNodeThatEmbedsEtcdIsNotRemoved(t *testing.T) {
	r := newRig(t, 18, local.Options{Replicas: 1})
	if r.PrimaryNode(t).Name == "db1" {
		testkit.Must(t, r.Switchover(r.ctx(), "db2"))
	}
	r.Healthy(t)
	r.wantRefusal("no other member embeds etcd", "member", "remove", "db1")
}
