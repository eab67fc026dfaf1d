package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

// The standby writes the page out, with its hints, at a restartpoint that is later than the page's last record.
func TestARewoundStandbyKeepsNoHintOfALostCommit(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec(unswept, "insert into t select generate_series(1, 100)", "create table work ()", "vacuum freeze t", "checkpoint")
		job := a.connect()
		_, err := job.Exec(a.ctx, "begin; delete from t; truncate work")
		testkit.Must(t, err)
		a.exec("checkpoint")
		a.awaitReplay(b, c)
		b.settle()
		_, err = job.Exec(a.ctx, "commit")
		testkit.Must(t, err)
		a.awaitReplay(c)
		c.want("select count(*) from t", "0")
		c.exec("checkpoint")
		lost := a.text("select pg_walfile_name(pg_current_wal_lsn())")
		testkit.Must(t, a.Stop(a.ctx))

		up := b.promote(3)
		b.exec("checkpoint")
		c.settle()
		c.rebuild(up)
		if strings.Contains(c.log.String(), "equal the source's") {
			t.Error("it was not rewound")
		}
		if sizeOf(c.DataPath("pg_wal/holdfast_diverged/"+lost)) == 0 {
			t.Error("the diverged log was not kept")
		}
		b.awaitReplay(c)
		c.promote(4)
		c.want("select count(*) from t", "100")
	})
}

func TestThePrimaryKeepsTheLogThatItsQuorumLacks(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, up := newTrio(t, version)
		a.exec("alter system set wal_keep_size = 0", "alter system set max_wal_size = '4MB'", "alter system set min_wal_size = '2MB'", "select pg_reload_conf()")
		c.settle()
		a.exec("select pg_switch_wal()", "insert into t values (0)")
		b.settle()
		for range 8 {
			a.exec(locally, "insert into t values (1)", "select pg_switch_wal()")
		}
		a.tendUntil("select restart_lsn is null from pg_replication_slots where slot_name = '" + slots.Name("c") + "'")
		a.exec("checkpoint")
		a.want("select wal_status in ('reserved', 'extended') from pg_replication_slots where slot_name = '"+slots.Name("b")+"'", "true")
		b.follow(up)
		a.awaitReplay(b)
		status, err := a.Status(a.ctx)
		if _, listed := status.Senders["b"]; err != nil || !listed || len(status.Senders) != 1 {
			t.Errorf("the primary's senders are %v (error: %v)", status.Senders, err)
		}
	})
}

func TestATablespaceIsNeitherSharedNorTrustedWhenItComesBackOld(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newNode(t, version, "a"), newNode(t, version, "b")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		up := a.promote(2)
		space := filepath.Join(a.opts.Dir, "server", "space")
		a.exec("copy (select where false) to program 'mkdir "+space+"'", "create tablespace space location '"+space+"'",
			"create table t tablespace space as select 1 id", "checkpoint")
		link := b.DataPath("pg_tblspc/" + a.text("select oid from pg_tablespace where spcname = 'space'"))
		if err := b.Rebuild(b.ctx, up); err == nil || !strings.Contains(err.Error(), "not known to be this node's") {
			t.Fatalf("a copy into another node's tablespace gives %v", err)
		}
		testkit.Must(t, os.Symlink(space, link))
		if err := b.Rebuild(b.ctx, up); err == nil || !strings.Contains(err.Error(), "in the same directory") {
			t.Fatalf("a copy into the source's own tablespace gives %v", err)
		}

		volume, snapshot := filepath.Join(b.opts.Dir, "server", "space"), filepath.Join(b.opts.Dir, "snapshot")
		testkit.Must(t, errors.Join(os.Remove(link), os.Mkdir(volume, 0o700), os.Symlink(volume, link)))
		b.rebuild(up)
		noted := ""
		awaitStamp := func() {
			testkit.Eventually(t, "a new stamp", func() error {
				_, err := b.Status(b.ctx)
				if text, _ := os.ReadFile(filepath.Join(b.opts.Dir, "server", "tablespaces")); string(text) != noted {
					noted = string(text)
					return nil
				}
				return errors.Join(err, errors.New("there is none"))
			})
		}
		awaitStamp()
		// A DROP TABLESPACE that is refused may have taken the stamp.
		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Process.Stop(b.ctx)))
		stamps, err := filepath.Glob(filepath.Join(volume, "PG_*", "holdfast.stamp.*"))
		if testkit.Must(t, err); len(stamps) != 1 {
			t.Fatalf("the stamps are %q", stamps)
		}
		testkit.Must(t, errors.Join(os.Remove(stamps[0]), b.Start(b.ctx)))
		b.follow(up)
		awaitStamp()
		awaitStamp() // the first may have been noted before the stop
		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Start(b.ctx), exec.Command("cp", "-a", volume, snapshot).Run()))
		b.follow(up)
		a.exec("insert into t values (2)", "checkpoint")
		a.awaitReplay(b)
		b.exec("checkpoint")
		awaitStamp()
		awaitStamp() // the first may have been under way at the snapshot
		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Process.Stop(b.ctx), os.Rename(volume, volume+".gone"), os.Rename(snapshot, volume)))
		if err := b.Start(b.ctx); err == nil || errors.Is(err, cluster.ErrNotTheData) {
			t.Fatalf("a start on the old disk gives %v", err)
		}

		// Only the tablespace is left, and the log has a disk of its own.
		logs := filepath.Join(b.opts.Dir, "server", "logs")
		b.rebuild(up)
		b.want(ids, "1,2")
		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Process.Stop(b.ctx), os.RemoveAll(b.opts.DataDir), os.Mkdir(b.opts.DataDir, 0o700),
			os.MkdirAll(filepath.Join(logs, "lost+found"), 0o700), os.Symlink(logs, b.LogDir())))
		a.exec("drop table t", "drop tablespace space")
		b.rebuild(up)
		if target, err := os.Readlink(b.LogDir()); target != logs {
			t.Errorf("a fresh copy has dropped the link to the log's disk: %v", err)
		}
	})
}

func TestALogicalSlotNeitherCondemnsTheDataNorOutlivesItsPrimary(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version, func(o *engine.Options) { o.Settings["wal_level"] = "logical" })
		a.exec("select pg_create_logical_replication_slot('feed', 'pgoutput')", "select pg_create_physical_replication_slot('mine')")
		a.awaitReplay(b)
		testkit.Must(t, a.Stop(a.ctx))
		a.opts.Settings["wal_level"] = "replica"
		if err := a.Start(a.ctx); !errors.Is(err, cluster.ErrNotTheData) {
			t.Errorf("a start with too low a wal_level gives %v", err)
		}
		a.opts.Settings["wal_level"] = "logical"
		testkit.Must(t, a.Start(a.ctx))
		a.promote(3)
		const slots = "(select string_agg(slot_name, ',' order by slot_name) from pg_replication_slots where slot_name !~ '^holdfast')"
		a.want(slots, "feed,mine")

		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		listen(a).Store(&cluster.Heartbeat{Open: true})
		a.settle()
		a.tendUntil(slots + " = 'mine'")
	})
}

func TestAServerIsKilledThoughItsLockFileHasBeenRemoved(t *testing.T) {
	t.Parallel()
	a := newNode(t, testkit.Versions[0], "a")
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx), os.Remove(filepath.Join(a.opts.Dir, "server.lock")), a.Stop(a.ctx)))
	a.awaitGone()
	testkit.Must(t, a.Start(a.ctx))
}

func TestAStandbyStopsWhenAnotherNodeStampsItsTablespace(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		space := filepath.Join(testkit.Dir(t), "space")
		testkit.Must(t, errors.Join(os.Mkdir(space, 0o700), os.Chmod(filepath.Dir(space), 0o755), a.Own(space)))
		a.exec("create tablespace space location '" + space + "'")
		testkit.Eventually(t, "the standby is to be stopped", func() error {
			_, aErr := a.Status(a.ctx)
			if _, bErr := b.Status(b.ctx); len(b.exited) == 0 {
				return errors.Join(aErr, bErr, errors.New("it is not"))
			}
			return nil
		})
		testkit.Must(t, b.Stop(b.ctx))
		if err := b.Start(b.ctx); !errors.Is(err, cluster.ErrNotTheData) || !strings.Contains(err.Error(), "in the same directory") || len(a.exited) > 0 {
			t.Errorf("its start gives %v, and the primary was to be stopped %d times", err, len(a.exited))
		}
	})
}

func TestATablespaceFromAfterItsLastStampIsJudgedByItsPages(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		space, snapshot := filepath.Join(a.opts.Dir, "server", "space"), filepath.Join(a.opts.Dir, "snapshot")
		a.exec("copy (select where false) to program 'mkdir "+space+"'", "create tablespace space location '"+space+"'",
			"create table t (id int primary key) with (autovacuum_enabled = off) tablespace space", "insert into t values (1)", "checkpoint")
		testkit.Eventually(t, "a stamp", func() error {
			_, err := a.Status(a.ctx)
			_, missing := os.Stat(filepath.Join(a.opts.Dir, "server", "tablespaces"))
			return errors.Join(err, missing)
		})
		// From here on the agent is away. The start waits for a stamp that is under way.
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx), exec.Command("cp", "-a", space, snapshot).Run()))
		a.settle()
		_, err := a.Promote(a.ctx, 3, cluster.Quorum{})
		testkit.Must(t, err)
		a.exec("insert into t values (2)", "set default_tablespace = space", "create table dropped as select 1 id", "create table cut as select generate_series(1, 1000) id",
			"create database gone tablespace space", "checkpoint", "drop table dropped", "delete from cut", "vacuum cut")
		a.in("gone", "create table t as select 1 id")
		a.exec("checkpoint", "drop database gone", "insert into t values (3)")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))

		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Process.Stop(a.ctx), os.Rename(space, space+".gone"), os.Rename(snapshot, space)))
		notes, _ := filepath.Glob(filepath.Join(a.opts.Dir, "server", "restamp.*"))
		for _, note := range notes { // so that only the pages tell, as on a server with no gate
			testkit.Must(t, os.Remove(note))
		}
		if err := a.Start(a.ctx); err == nil || !strings.Contains(err.Error(), "older than the rest") {
			t.Fatalf("a start on the old disk gives %v", err)
		}
	})
}

func TestAStandbyStampsItsTablespacesWhileItsAgentIsAway(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newNode(t, version, "a"), newNode(t, version, "b", func(o *engine.Options) {
			o.Settings["wal_keep_size"], o.Settings["allow_in_place_tablespaces"] = "0", "on"
		})
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		up := a.promote(2)
		a.exec("set allow_in_place_tablespaces = on", "create tablespace space location ''", "create table t (id int) tablespace space")
		b.rebuild(up)
		b.tendUntil("(pg_stat_file('" + filepath.Join(b.opts.Dir, "server", "tablespaces") + "', true)).size > 0")
		space, snapshot := b.DataPath("pg_tblspc/"+a.text("select oid from pg_tablespace where spcname = 'space'")), filepath.Join(b.opts.Dir, "snapshot")
		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Start(b.ctx), exec.Command("cp", "-a", space, snapshot).Run()))
		b.follow(up)
		a.exec("insert into t values (1)")
		for range 3 {
			a.nextSegment()
		}
		a.awaitReplay(b)
		b.exec("checkpoint") // which removes the log of that row
		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Start(b.ctx)))

		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Process.Stop(b.ctx), os.RemoveAll(space), os.Rename(snapshot, space)))
		if err := b.Start(b.ctx); err == nil || !strings.Contains(err.Error(), "older than the rest") {
			t.Fatalf("a start on the old disk gives %v", err)
		}
	})
}

func TestASingleUserServerOfAnotherAgentIsLeftAlone(t *testing.T) {
	t.Parallel()
	a := newNode(t, testkit.Versions[0], "a")
	testkit.Must(t, a.Init(a.ctx))
	stray := exec.CommandContext(a.ctx, "cat")
	stray.Dir = a.opts.DataDir
	input, err := stray.StdinPipe()
	testkit.Must(t, errors.Join(err, stray.Start()))
	testkit.Must(t, a.Write(a.DataPath("postmaster.pid"), fmt.Appendf(nil, "-%d\n", stray.Process.Pid)))
	if _, err := a.Inspect(a.ctx); err == nil || !strings.Contains(err.Error(), "did not start") {
		t.Errorf("the inspection gives %v", err)
	}
	testkit.Must(t, errors.Join(input.Close(), stray.Wait()))
}

func TestACrashInDropDatabaseDoesNotPassForAnOldDisk(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		space := filepath.Join(a.opts.Dir, "server", "space")
		a.exec("copy (select where false) to program 'mkdir "+space+"'", "create tablespace space location '"+space+"'", "create database gone tablespace space")
		testkit.Eventually(t, "a stamp", func() error {
			_, err := a.Status(a.ctx)
			_, missing := os.Stat(filepath.Join(a.opts.Dir, "server", "tablespaces"))
			return errors.Join(err, missing)
		})
		a.in("gone", "create table t as select 1 id")
		// The statement waits for every backend between its checkpoint and its last record.
		frozen := a.connect()
		testkit.Must(t, syscall.Kill(int(frozen.PgConn().PID()), syscall.SIGSTOP))
		a.begin("drop database gone")
		a.await("exists (select from pg_stat_activity where wait_event = 'ProcSignalBarrier')")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
	})
}

func TestAFailedStartSaysWhetherTheStandbyIsDelayed(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		_, b := newPair(t, version)
		b.exec("alter system set recovery_min_apply_delay = '1h'")
		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Process.Stop(b.ctx), os.Remove(b.DataPath("global/pg_control"))))
		if err := b.Start(b.ctx); !errors.Is(err, cluster.ErrDelayed) {
			t.Errorf("with a delay, its start gives %v", err)
		}
		testkit.Must(t, b.Write(b.DataPath("postgresql.auto.conf"), nil))
		if err := b.Start(b.ctx); err == nil || errors.Is(err, cluster.ErrDelayed) || errors.Is(err, cluster.ErrNotTheData) {
			t.Errorf("without one, its start gives %v", err)
		}
	})
}
