package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestEveryKindOfPrimaryFailureEndsInANewEpoch(t *testing.T) {
	t.Parallel()
	for _, version := range testkit.Versions {
		t.Run("pg"+strconv.Itoa(version), func(t *testing.T) {
			r := newRig(t, version, local.Options{})
			signalServer := func(n local.NodeInfo, signal syscall.Signal) {
				testkit.Must(t, syscall.Kill(local.ServerPIDs(n.DataDir)[0], signal))
			}
			for _, fault := range []struct {
				name        string
				begin, undo func(local.NodeInfo)
			}{
				{"the postmaster is killed", func(n local.NodeInfo) { signalServer(n, syscall.SIGKILL) }, nil},
				{"the postmaster is frozen", func(n local.NodeInfo) { signalServer(n, syscall.SIGSTOP) }, nil},
				{"the host dies", func(n local.NodeInfo) { r.powerOff(n.Name) }, func(n local.NodeInfo) { r.powerOn(n.Name) }},
				{
					"the host is frozen",
					func(n local.NodeInfo) { r.signalHost(n.Name, syscall.SIGSTOP) },
					func(n local.NodeInfo) { r.signalHost(n.Name, syscall.SIGCONT) },
				},
				{
					"the agent dies and leaves its server",
					func(n local.NodeInfo) {
						testkit.Must(t, errors.Join(r.Hold(n.Name), syscall.Kill(n.AgentPID, syscall.SIGKILL)))
					},
					func(n local.NodeInfo) { r.powerOn(n.Name) },
				},
			} {
				t.Log(fault.name)
				primary, epoch := r.PrimaryNode(t), r.epoch()
				r.underLoad(func() {
					fault.begin(primary)
					r.awaitEpochAfter(epoch)
				})
				if fault.undo != nil {
					fault.undo(primary)
				}
				r.audit()
			}
			testkit.Eventually(t, "etcd's leader is off the primary's host", func() error {
				if leader, err := r.EtcdLeader(r.ctx()); err != nil || leader == r.PrimaryNode(t).Name {
					return fmt.Errorf("it is %s (%w)", leader, err)
				}
				return nil
			})
		})
	}
}

func TestOldAndEmptyDisksHeal(t *testing.T) {
	r := newRig(t, 15, local.Options{})
	victim, backup := r.Standbys(t)[0].Name, filepath.Join(testkit.Dir(t), "backup")
	r.powerOff(victim)
	run(t, "cp", "-a", r.dir(victim), backup)
	r.powerOn(victim)
	r.audit()
	restore := func() {
		testkit.Must(t, os.RemoveAll(r.dir(victim)))
		run(t, "cp", "-a", backup, r.dir(victim))
	}

	// etcd's leader remembers a longer log than the member comes back with.
	testkit.Must(t, r.Switchover(r.ctx(), victim))
	r.audit()
	r.powerOff(victim)
	restore()
	r.powerOn(victim)
	r.audit()

	// The rows of this step are on the victim and the primary alone. With the
	// primary away, the other two must not take the old disk's word.
	if r.PrimaryNode(t).Name == victim {
		testkit.Must(t, r.Switchover(r.ctx(), ""))
		r.audit()
	}
	primary, epoch := r.PrimaryNode(t).Name, r.epoch()
	other := slices.DeleteFunc(r.names(), func(name string) bool { return name == victim || name == primary })[0]
	r.powerOff(other)
	r.write()
	r.powerOff(victim, primary)
	refuse := func(reason string) {
		t.Helper()
		logs := func() (both [2][]byte) {
			for i, name := range []string{victim, other} {
				both[i], _ = os.ReadFile(r.LogPath(name))
			}
			return both
		}
		before, says := logs(), regexp.MustCompile(reason)
		r.powerOn(victim, other)
		testkit.Eventually(t, "an agent logs "+reason, func() error {
			if status, err := r.Control().Status(r.ctx()); err == nil && status.Epoch > epoch {
				t.Fatalf("epoch %d opened without the only good copy", status.Epoch)
			}
			if now := logs(); !says.Match(now[0][len(before[0]):]) && !says.Match(now[1][len(before[1]):]) {
				return errors.New("neither has")
			}
			return nil
		})
	}
	// With its old etcd too, the two might have no majority there, and never come to a vote.
	etcd, newEtcd := filepath.Join(r.dir(victim), "etcd"), backup+"-etcd"
	testkit.Must(t, os.Rename(etcd, newEtcd))
	restore()
	testkit.Must(t, errors.Join(os.RemoveAll(etcd), os.Rename(newEtcd, etcd)))
	outvoted := "its disk may be old; waiting to hear from " + primary
	refuse(outvoted)
	r.powerOff(victim, other)
	restore()
	refuse(outvoted + "|no failover is possible")
	r.powerOn(primary)
	r.audit()

	primary = r.PrimaryNode(t).Name
	r.underLoad(func() {
		r.powerOff(primary)
		testkit.Must(t, os.RemoveAll(r.dir(primary)))
		r.powerOn(primary)
		r.Healthy(t)
	})
	r.audit()

	// The replaced member counts again, in etcd too.
	r.underLoad(func() {
		epoch, name := r.epoch(), r.PrimaryNode(t).Name
		r.powerOff(name)
		r.awaitEpochAfter(epoch)
		r.powerOn(name)
	})
	r.audit()
}

func TestWholeClusterComesBack(t *testing.T) {
	r := newRig(t, 18, local.Options{})
	r.write()
	t.Log("from a power loss")
	r.powerOff(r.names()...)
	r.powerOn(r.names()...)
	r.audit()

	t.Log("with most of etcd's data lost")
	epoch := r.epoch()
	r.powerOff(r.names()...)
	for _, name := range r.names()[:2] {
		testkit.Must(t, os.RemoveAll(filepath.Join(r.dir(name), "etcd")))
	}
	r.powerOn(r.names()...)
	r.awaitEpochAfter(epoch)
	r.audit()

	t.Log("at other addresses")
	r.Stop()
	moved := startRig(t, 18, local.Options{Dir: r.Options.Dir})
	moved.acknowledged = r.acknowledged
	moved.next.Store(r.next.Load())
	moved.audit()
}

func TestStandbyBeyondTheKeptLogIsCopiedAfresh(t *testing.T) {
	r := newRig(t, 15, local.Options{Configure: func(_ string, f *config.File) {
		f.Agent.Settings = map[string]any{"wal_keep_size": "4MB", "max_wal_size": "8MB", "min_wal_size": "2MB"}
	}})
	victim, primary := r.Standbys(t)[0].Name, r.PrimaryNode(t)
	r.powerOff(victim)
	direct := testkit.Connect(t, primary.DSN)
	for range 8 {
		_, err := direct.Exec(r.ctx(), "select pg_logical_emit_message(true, 'x', repeat('y', 4000000)); checkpoint")
		testkit.Must(t, err)
	}
	var kept int
	testkit.Must(t, direct.QueryRow(r.ctx(), "select count(*) from pg_ls_waldir()").Scan(&kept))
	if kept > 20 {
		t.Errorf("the primary keeps %d files of log for a standby that is away", kept)
	}
	r.powerOn(victim)
	r.awaitLog(victim, "no longer keeps the log", 1)
	r.audit()
}

func TestUnreadableDatabaseIsCopiedAfresh(t *testing.T) {
	r := newRig(t, 18, local.Options{})
	r.write()
	victim := r.Standbys(t)[0]
	r.powerOff(victim.Name)
	testkit.Must(t, os.Truncate(filepath.Join(victim.DataDir, "global", "pg_control"), 10))
	testkit.Must(t, os.WriteFile(filepath.Join(r.dir(victim.Name), "agent.json"), []byte("{"), 0o600))
	testkit.Must(t, os.Truncate(filepath.Join(r.dir(victim.Name), "etcd", "member", "snap", "db"), 5000))
	r.powerOn(victim.Name)
	r.audit()
}

func TestSmallClustersRestartTheirPrimary(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string]int{"alone": testkit.None, "one standby": 1} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 15, local.Options{Replicas: replicas})
			r.underLoad(func() {
				epoch := r.epoch()
				r.KillPrimary(t)
				r.awaitEpochAfter(epoch)
			})
			r.audit()
		})
	}
}

// Members that join etcd together can hold each other up, unseen until the first failure finds no quorum.
func TestEveryEtcdMemberRunsByTheTimeANewClusterOpens(t *testing.T) {
	r := newRig(t, 15, local.Options{Replicas: 4})
	status, err := r.Control().Status(r.ctx())
	testkit.Must(t, err)
	for _, n := range status.Nodes {
		if n.Detail != "" {
			t.Errorf("%s: %s", n.Name, n.Detail)
		}
	}
	r.underLoad(func() {
		r.powerOff(status.Primary, r.Standbys(t)[0].Name)
		r.awaitEpochAfter(status.Epoch)
	})
}
