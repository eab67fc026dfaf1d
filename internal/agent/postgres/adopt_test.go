package postgres_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func founding(o *engine.Options) {
	o.Record = func(context.Context) (cluster.Record, error) { return cluster.Record{}, nil }
}

func adopting(o *engine.Options) {
	founding(o)
	o.Adopt = true
}

// runPlain runs the node's stopped database as an operator would, with settings that lie outside it.
func (n *node) runPlain(settings string, statements ...string) {
	n.t.Helper()
	n.t.Cleanup(func() { local.KillServer(n.opts.DataDir) })
	host, port, _ := strings.Cut(n.opts.Listen, ":")
	_, err := engine.Output(n.Command(n.ctx, "pg_ctl", "start", "-D", n.opts.DataDir, "-l", n.DataPath("plain.log"),
		"-o", "-k '' -c shared_buffers=16MB -h "+host+" -p "+port+" "+settings))
	testkit.Must(n.t, err)
	n.exec(statements...)
	_, err = engine.Output(n.Command(n.ctx, "pg_ctl", "stop", "-D", n.opts.DataDir))
	testkit.Must(n.t, err)
}

func (n *node) wantRefusal(words string) {
	n.t.Helper()
	if found, err := n.Inspect(n.ctx); err == nil || !strings.Contains(err.Error(), words) {
		n.t.Fatalf("found %+v, %v; want an error that says %q", found, err, words)
	}
}

func (n *node) wantFound(hasData bool) {
	n.t.Helper()
	if found, err := n.Inspect(n.ctx); err != nil || found.HasData != hasData {
		n.t.Fatalf("found %+v, %v", found, err)
	}
}

func TestAdoptionKeepsEverythingOrRefuses(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const settings = "-c track_commit_timestamp=on -c wal_level=logical -c max_prepared_transactions=2"
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), os.Remove(a.DataPath(postgres.FormatFile))))
		a.runPlain(settings, "create unlogged table t (id serial primary key)", "insert into t default values",
			"select pg_create_logical_replication_slot('own', 'pgoutput')", "create table stamped as select 1 id",
			"begin; insert into stamped values (2); prepare transaction 'open'")
		a.opts.Adopt = true
		a.wantRefusal("has a database already")
		founding(a.opts)

		marker := filepath.Join(a.opts.Dir, "server", "unfinished") // of a first start with another data_dir
		testkit.Must(t, a.Write(marker, nil))
		a.wantRefusal("delete " + marker)
		a.opts.Adopt = false
		a.wantRefusal("delete " + marker)
		a.opts.Adopt = true
		testkit.Must(t, os.Remove(marker))

		a.wantRefusal("commit timestamps")

		a.opts.Settings["track_commit_timestamp"], a.opts.Settings["wal_level"] = "on", "logical"
		a.wantFound(true)
		testkit.Must(t, a.Start(a.ctx))
		a.promote(2)
		a.want("(select count(pg_xact_commit_timestamp(xmin)) from stamped)", "1")
		a.want("(select count(*) from pg_replication_slots where slot_name = 'own')", "1")
		a.want("(select gid from pg_prepared_xacts)", "open")
		a.want("(select count(*) from t where id = 1) || ' ' || nextval('t_id_seq')", "1 2")
	})
}

func TestAdoptionKeepsWhatAlterSystemDidOutsideTheCluster(t *testing.T) {
	t.Parallel()
	a, b, _, _ := newTrio(t, 18)
	a.exec("alter system set app.changed = old", "alter system set app.kept = old")
	listen(b).tell(a, b)

	// Its data is restored elsewhere, and runs there as a plain server.
	restored := newNode(t, 18, "restored")
	testkit.Must(t, errors.Join(b.Quit(b.ctx), os.RemoveAll(restored.opts.DataDir), os.Rename(b.opts.DataDir, restored.opts.DataDir)))
	testkit.Must(t, os.Remove(restored.DataPath("standby.signal")))
	restored.runPlain("", "alter system set app.changed = new", "alter system set app.added = new")
	adopting(restored.opts)
	restored.wantFound(true)
	testkit.Must(t, restored.Start(restored.ctx))
	restored.promote(3)
	restored.want(settingsNamed("app.kept,app.changed,app.added"), "old new new")
}

func TestAServerThatRanWithoutItsAgentHasNoRank(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		testkit.Must(t, errors.Join(a.Quit(a.ctx), b.Quit(b.ctx)))
		a.wantFound(true)

		a.runPlain("", "insert into t values (7)")
		a.wantRefusal("may hold writes that the cluster lacks")
		adopting(a.opts)
		a.wantFound(true)
		testkit.Must(t, a.Start(a.ctx))
		a.want(ids, "7")

		b.runPlain("-c max_wal_senders=40", "select pg_promote()") // as a restore ends
		b.wantFound(false)
		b.wantFound(false)
		founding(b.opts) // it is all that is left
		b.wantFound(true)
		testkit.Must(t, b.Start(b.ctx))
		b.want("(select count(*) from t)", "0")
	})
}

func TestANewAgentTellsItsPredecessorsPromotionFromOneByHand(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		_, b, c, _ := newTrio(t, version)
		inspect := func(n *node) cluster.Found {
			next, err := postgres.New(*n.opts)
			testkit.Must(t, err)
			defer next.Close()
			found, err := next.Inspect(n.ctx)
			testkit.Must(t, err)
			return found
		}
		b.settle()
		startup, err := strconv.Atoi(b.text("select pid from pg_stat_activity where backend_type = 'startup'"))
		testkit.Must(t, err)
		testkit.FreezeAtRest(t, startup)
		ctx, die := context.WithCancel(b.ctx)
		done := make(chan error)
		go func() {
			_, err := b.Promote(ctx, 3, cluster.Quorum{Standbys: []string{"c"}, Need: 1})
			done <- err
		}()
		testkit.Eventually(t, "the promotion is asked for", func() error {
			_, err := os.Stat(b.DataPath("promote"))
			return err
		})
		die()
		_ = testkit.Receive(t, done)
		found := inspect(b)
		if testkit.Must(t, syscall.Kill(startup, syscall.SIGCONT)); !found.HasData || !found.Primary {
			t.Errorf("a server that is being promoted is found as %+v", found)
		}

		c.exec("select pg_promote()")
		if found := inspect(c); found.HasData {
			t.Errorf("a server that was promoted by hand is found as %+v", found)
		}
	})
}

// newBackup returns a node that holds a base backup of another.
func newBackup(t *testing.T, version int, change ...func(*engine.Options)) *node {
	a, b := newNode(t, version, "a"), newNode(t, version, "b", change...)
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	a.promote(2)
	_, err := engine.Output(b.Command(b.ctx, "pg_basebackup", "-D", b.opts.DataDir, "-c", "fast", "--no-sync",
		"-d", "postgres://"+engine.AgentRole+":"+a.opts.AgentPassword+"@"+a.opts.Listen))
	testkit.Must(t, err)
	return b
}

// The server asks for one more history file after it has removed recovery.signal, and before its last checkpoint.
func TestARecoveryThatDiesNearItsEndIsNotServed(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		b := newBackup(t, version, adopting)
		testkit.Must(t, b.Write(b.DataPath("recovery.signal"), nil))
		testkit.Must(t, b.Write(b.DataPath("postgresql.auto.conf"), []byte("restore_command = 'test -f recovery.signal || kill -9 $PPID; false'\n")))
		b.wantRefusal("Killed")
		b.wantRefusal("restore the backup again")
	})
}

func TestABackupIsNeverServedWithoutItsRecovery(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		b := newBackup(t, version)
		b.wantFound(true) // beside the cluster's database, which it will follow
		testkit.Must(t, b.Write(b.DataPath("recovery.signal"), nil))
		b.wantRefusal("holds a backup")
		b.opts.Adopt = true
		b.wantRefusal("has a database already")

		founding(b.opts)
		testkit.Must(t, os.Rename(b.DataPath("recovery.signal"), b.DataPath("standby.signal")))
		testkit.Must(t, b.Write(b.DataPath("postgresql.auto.conf"), []byte("restore_command = 'false'\n")))
		b.wantRefusal("no recovery.signal")
		b.opts.Adopt = false
		b.wantRefusal("holds a backup")
	})
}

func TestOnlyItsOwnAttemptIsTakenForAnUnfinishedDatabase(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a", founding)
		marker := filepath.Join(a.opts.Dir, "server", "unfinished")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Write(marker, nil)))
		a.wantFound(false)
		a.opts.DataDir = a.opts.Dir // a slip, and a directory with other things in it
		a.wantRefusal("delete " + marker)
	})
}

// The first epoch cannot open without this standby, so it must not wait for that.
func TestAnInterruptedCopyOfAnAdoptedDatabaseIsGivenUp(t *testing.T) {
	t.Parallel()
	_, b := newPair(t, 18)
	testkit.Must(t, errors.Join(b.Quit(b.ctx), b.Write(filepath.Join(b.opts.Dir, "server", "unfinished"), nil)))
	adopting(b.opts)
	b.wantRefusal("interrupted")
	b.opts.Record = func(context.Context) (cluster.Record, error) { return cluster.Record{Claimed: 2}, nil }
	b.wantFound(false)
}

func TestAnAdoptedDatabaseIsToldFromAnotherClustersCopy(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newNode(t, version, "a", adopting), newNode(t, version, "b")
		adopted := func(n *node) bool {
			testkit.Must(t, errors.Join(n.Stop(n.ctx), n.Start(n.ctx)))
			settled, err := n.Settle(n.ctx)
			testkit.Must(t, err)
			return settled.Adopted
		}
		testkit.Must(t, b.Init(b.ctx))
		testkit.Must(t, errors.Join(exec.Command("cp", "-aT", b.opts.DataDir, a.opts.DataDir).Run(), os.Remove(a.DataPath(postgres.FormatFile))))
		a.wantFound(true)
		if !adopted(a) || adopted(b) {
			t.Fatal("the adopted database is not told from the created one")
		}
		theirs := b.promote(2)
		for _, err := range []error{a.Follow(a.ctx, theirs), a.Rebuild(a.ctx, theirs)} {
			if err == nil || !strings.Contains(err.Error(), "has just been adopted") {
				t.Fatalf("it gives way to another cluster's primary, with the error %v", err)
			}
		}
		// Each is now the primary of an epoch 2, which begins at another place.
		up := a.promote(2)
		if adopted(b); b.Follow(b.ctx, up) == nil {
			t.Error("it follows another cluster's epoch of the same number")
		}
		if adopted(a) {
			t.Error("it still counts as adopted after its promotion")
		}
	})
}

func TestAnAdoptedDatabaseGetsTheFilesThatARestoreNeeds(t *testing.T) {
	t.Parallel()
	a := newNode(t, 18, "a")
	testkit.Must(t, errors.Join(a.Init(a.ctx), os.Remove(a.DataPath(postgres.FormatFile)), os.Remove(a.DataPath("postgresql.conf")), os.Remove(a.DataPath("pg_hba.conf"))))
	adopting(a.opts)
	a.wantFound(true)
	a.runPlain("", "select")
}
