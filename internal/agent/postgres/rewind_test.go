package postgres_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

const unswept = "alter table t set (autovacuum_enabled = off)"

func never(int64) bool { return false }

// readsFrom makes that standby the node's only peer, and counts what it sends.
func (n *node) readsFrom(standby *node, cut func(sent int64) bool) *atomic.Int64 {
	way, sent := through(n.t, cluster.Upstream{SQLAddr: standby.opts.Listen}, cut)
	n.Options().Peers = func() []string { return []string{way.SQLAddr} }
	return sent
}

const everyRow = `select string_agg(relname || md5(query_to_xml(format('select ctid, * from %I order by 1', relname), false, false, '')::text), ',' order by relname)
  from pg_class where relnamespace = 'public'::regnamespace and relkind = 'r' and relpersistence = 'p'`

// wantSound promotes the node, since a standby ignores some hints, and checks its tables, indexes, maps and checksums.
func (n *node) wantSound(primary *node, epoch uint64) {
	n.t.Helper()
	primary.awaitReplay(n)
	rows := primary.text(everyRow)
	n.promote(epoch)
	n.want(everyRow, rows)
	n.exec("create extension amcheck", "create extension pg_visibility",
		"select bt_index_parent_check(indexrelid, true) from pg_index join pg_class c on c.oid = indexrelid where relpersistence = 'p' and relam = 403")
	n.want(`select count(*) from pg_class c, lateral (select from verify_heapam(c.oid, check_toast => true) union all select from pg_check_visible(c.oid)) wrong
		where relkind = 'r' and relpersistence = 'p'`, "0")
	_, stopErr := engine.Output(n.Command(n.ctx, "pg_ctl", "stop", "-D", n.opts.DataDir))
	_, err := engine.Output(n.Command(n.ctx, "pg_checksums", "-D", n.opts.DataDir))
	testkit.Must(n.t, errors.Join(stopErr, err))
}

// tear leaves a page's header, as a write may that the power has cut short.
func tear(t *testing.T, path string, page int64) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	testkit.Must(t, err)
	_, err = file.WriteAt([]byte(strings.Repeat("torn", 1024)), page<<13+4096)
	testkit.Must(t, errors.Join(err, file.Close()))
}

func TestRewindTakesFromAStandbyOnlyWhatHasDiverged(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec(unswept, fill, index, "create table dropped as select generate_series(1, 2000) id", "create table shrunk as table dropped",
			"create table emptied as table dropped", "create table hinted as table dropped", "create table stale as table dropped", "vacuum freeze", "checkpoint")
		a.awaitReplay(b, c)
		c.exec("checkpoint")
		// The source has this change only in its buffers, and the replay from the old primary's checkpoint would not bring it.
		a.exec("update stale set id = -id where id = 1", "select pg_switch_wal()", "checkpoint")
		const restartpoint = "select redo_lsn from pg_control_checkpoint()"
		before := c.text(restartpoint)
		older := a.text("select pg_walfile_name('" + before + "')")
		open := a.connect()
		_, err := open.Exec(a.ctx, locally+"; begin; delete from hinted where id < 100")
		testkit.Must(t, err)
		table, dropped := a.DataPath(a.text("pg_relation_filepath('t')")), a.DataPath(a.text("pg_relation_filepath('dropped')"))
		a.awaitReplay(b, c)
		b.settle()
		c.settle()

		// No record shows the hints that this commit leaves. The last checkpoint is beyond the fork.
		_, err = open.Exec(a.ctx, "commit")
		testkit.Must(t, err)
		a.exec(locally, "select count(*) from hinted", "delete from stale where id = 2", "drop table dropped", "truncate emptied",
			"delete from shrunk where id > 500", "create table lost as select 1", "update t set filler = 'lost' where id in (1, 5000)",
			"vacuum shrunk", "checkpoint", "select pg_logical_emit_message(true, 'x', repeat('y', 1200000))", "delete from t where id = 30")
		testkit.Must(t, a.Stop(a.ctx))
		tear(t, table, 3)
		lacksLog := version == testkit.Versions[0]
		if lacksLog { // then the source must write its buffers out
			segments, _ := filepath.Glob(a.DataPath("pg_wal/" + strings.Repeat("?", len(older))))
			for _, path := range segments {
				if filepath.Base(path) <= older {
					testkit.Must(t, os.Remove(path))
				}
			}
		}
		up := b.promote(3, "c")
		c.follow(up)
		b.exec("create table kept as select 2", "update t set filler = 'kept' where id = 9000")
		b.awaitReplay(c)
		system := b.text("select system_identifier from pg_control_system()")
		if !a.Diverged(a.ctx, system, up.History) || a.Diverged(a.ctx, "another", up.History) {
			t.Fatal("the log of the stopped server is misjudged")
		}

		// The source dies, and the power fails with pages half written.
		way, fromPrimary := through(t, up, never)
		a.readsFrom(c, func(int64) bool { return sizeOf(dropped) > 0 })
		a.interrupted(a.ctx, way)
		tear(t, table, 0)
		testkit.Must(t, os.Truncate(dropped, 5000))

		fromStandby := a.readsFrom(c, never)
		testkit.Must(t, a.Rebuild(a.ctx, way))
		if fromPrimary.Load() > 0 || fromStandby.Load() > 4<<20 || strings.Contains(a.log.String(), "equal the source's") {
			t.Errorf("it took %d bytes from the primary and %d from the standby", fromPrimary.Load(), fromStandby.Load())
		}
		if flushed := c.text(restartpoint) != before; flushed != lacksLog {
			t.Errorf("the source has written out its buffers: %t", flushed)
		}
		a.follow(up)
		a.wantSound(b, 4)

		testkit.Must(t, c.Stop(c.ctx))
		if c.Diverged(c.ctx, system, up.History) {
			t.Error("a follower passes for diverged")
		}
	})
}

func TestOldPrimaryThatCannotBeRewoundKeepsItsPages(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec(unswept, fill, index, "select count(*) from t", "checkpoint")
		table := a.DataPath(a.text("pg_relation_filepath('t')"))
		a.awaitReplay(b, c)
		b.settle()
		c.settle()
		a.exec(locally, "delete from t where id % 1000 = 0", "select count(*) from t", "checkpoint")
		testkit.Must(t, a.Stop(a.ctx))
		tear(t, table, 7)
		up := b.promote(3, "c")
		c.follow(up)
		b.exec("update t set filler = 'kept' where id % 900 = 0")
		// Nobody has the log from the fork on any more.
		fork := b.text("pg_walfile_name('" + up.History[2].Start.String() + "'::pg_lsn + 1)")
		b.exec("select pg_switch_wal()", "checkpoint")
		b.awaitReplay(c)
		testkit.Must(t, errors.Join(os.Remove(b.DataPath("pg_wal/"+fork)), os.Remove(c.DataPath("pg_wal/"+fork))))

		sent := a.readsFrom(c, never)
		a.rebuild(up)
		if sent.Load() > sizeOf(table)/3 || !strings.Contains(a.log.String(), "equal the source's") {
			t.Errorf("it fetched %d bytes, with a table of %d", sent.Load(), sizeOf(table))
		}
		a.wantSound(b, 4)
	})
}

// Two forks in one segment leave a rewound standby with it only under the second one's name.
func TestANewStandbyJoinsBesideOneThatWasRewoundPastTwoForks(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec("checkpoint", fill, index, "select pg_switch_wal()", "insert into t values (-1)") // the promotions' checkpoints are spread out
		a.awaitReplay(b, c)
		b.settle()
		c.settle()
		a.exec(locally, "delete from t where id = 1")
		testkit.Must(t, a.Stop(a.ctx))
		c.follow(b.promote(3, "c"))
		b.awaitReplay(c)
		c.settle()
		up := c.promote(4)
		a.rebuild(up)

		testkit.Must(t, b.Stop(b.ctx))
		empty := newNode(t, version, "b")
		empty.readsFrom(a, never)
		empty.rebuild(up)
		empty.wantSame(c)
	})
}

func TestARebuildLeavesANodeItsOwnFilesAndAccessRights(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		own := []string{"log/only-here", "log/on-both", "core", "postgresql.conf", "pg_wal/ballast"}
		for _, name := range own {
			testkit.Must(t, errors.Join(os.MkdirAll(filepath.Dir(a.DataPath(name)), 0o755), a.Write(a.DataPath(name), []byte("# mine\n"))))
		}
		testkit.Must(t, errors.Join(os.Mkdir(b.DataPath("log"), 0o755), b.Write(b.DataPath("log/on-both"), nil), a.Own(a.DataPath("log"))))
		b.settle()
		a.exec(locally, "insert into t values (1)")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Process.Stop(a.ctx), exec.Command("chmod", "-R", "g+rX,o=", a.opts.DataDir).Run()))
		up := b.promote(3)
		b.exec("create table later as select 1")
		for _, way := range []string{"rewound", "equal the source's"} { // a follower has nothing to rewind
			if a.rebuild(up); !strings.Contains(a.log.String(), way) {
				t.Fatalf("its log lacks %q", way)
			}
			testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Process.Stop(a.ctx)))
			for _, name := range own {
				if text, err := os.ReadFile(a.DataPath(name)); string(text) != "# mine\n" {
					t.Errorf("%s: %s has %q, %v", way, name, text, err)
				}
			}
			if closed, err := exec.Command("find", a.opts.DataDir, "!", "-perm", "-g+r").Output(); err != nil || len(closed) > 0 {
				t.Errorf("%s: the group cannot read %s (%v)", way, closed, err)
			}
		}
	})
}

func TestANodeWithoutChecksumsIsNotRewoundFromOneWithThem(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newNode(t, version, "a"), newNode(t, version, "b")
		checksums := func(n *node, option string) {
			_, err := engine.Output(n.Command(n.ctx, "pg_checksums", option, "-D", n.opts.DataDir))
			testkit.Must(t, err)
		}
		testkit.Must(t, a.Init(a.ctx))
		checksums(a, "--disable")
		testkit.Must(t, a.Start(a.ctx))
		up := a.promote(2)
		a.exec("create table t as select generate_series(1, 1000) id", "vacuum freeze", "checkpoint")
		b.rebuild(up)
		a.awaitReplay(b)
		testkit.Must(t, b.Process.Shutdown(b.ctx, syscall.SIGINT, testkit.Patience))
		checksums(b, "--enable")
		a.exec("create table lost ()")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), b.Stop(b.ctx), b.Start(b.ctx)))
		if a.rebuild(b.promote(3)); strings.Contains(a.log.String(), "msg=rewound") {
			t.Error("it was started with pages that have no checksums, which only a failed login would show")
		}
		a.wantSound(b, 4)
	})
}
