package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

// awaitStamps returns once the agent has stamped the disks from the first to the last.
func (n *node) awaitStamps() {
	n.t.Helper()
	seen := map[int64]bool{}
	testkit.Eventually(n.t, "the disks are stamped", func() error {
		_, err := n.Status(n.ctx)
		if info, missing := os.Stat(n.DataPath("holdfast.stamp." + n.opts.Name)); missing == nil && info.ModTime().Nanosecond() == 0 {
			seen[info.ModTime().Unix()] = true
		}
		if len(seen) < 3 { // the second may have been under way
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})
}

func TestAFormerPrimaryWhoseLogComesBackOldIsCopiedAfresh(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		a.exec("insert into t values (1), (2)", "checkpoint")
		a.awaitStamps()
		a.awaitReplay(b)
		b.settle()
		snapshot, control := filepath.Join(a.opts.Dir, "snapshot"), a.DataPath("global/pg_control")
		testkit.Must(t, exec.Command("cp", "-a", a.DataPath("pg_wal"), snapshot).Run())
		before, err := os.ReadFile(control)
		testkit.Must(t, err)

		// The pages are on the disk, and the checkpoint has not ended.
		a.exec(locally, "delete from t", "checkpoint")
		a.awaitStamps()
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Process.Stop(a.ctx), a.Write(control, before)))
		testkit.Must(t, errors.Join(os.RemoveAll(a.DataPath("pg_wal")), os.Rename(snapshot, a.DataPath("pg_wal"))))
		up := b.promote(3)

		if err := a.Start(a.ctx); err == nil || errors.Is(err, cluster.ErrNotTheData) {
			t.Fatalf("its start gives %v", err)
		}
		a.rebuild(up)
		b.awaitReplay(a)
		a.want("(select count(*) from t)", "2")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
	})
}

// No stamp is made, as in the time between two.
func TestPagesShowWhatALogHasLostSinceItsLastStamp(t *testing.T) {
	for _, diverges := range []bool{false, true} {
		t.Run(fmt.Sprint("the old log diverges=", diverges), func(t *testing.T) {
			eachVersion(t, func(t *testing.T, version int) {
				a, b := newPair(t, version, func(o *engine.Options) { o.Settings["autovacuum"] = "off" })
				a.exec("insert into t values (1), (2)", "checkpoint")
				a.awaitReplay(b)
				b.exec("checkpoint") // or else a rewind's replay would write the page anew
				system := a.text("select system_identifier from pg_control_system()")
				if diverges {
					b.settle()
					a.exec(locally, "create table lost ()")
				}
				a.loseLogAfter(func() {
					if !diverges {
						a.exec("create table kept ()")
						a.awaitReplay(b)
						b.settle()
					}
					a.exec(locally, "delete from t", "checkpoint")
				})
				up := b.promote(3)
				if !a.Diverged(a.ctx, system, up.History) {
					t.Fatal("it would follow as it is")
				}
				a.rebuild(up)
				b.awaitReplay(a)
				a.want("(select count(*) from t)", "2")
			})
		})
	}
}

func TestANewIndexDoesNotPassForLostLog(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version, quiet)
		system := a.text("select system_identifier from pg_control_system()")
		a.exec("create table filled as select generate_series(1, 1000) id", "checkpoint")
		// The log is put back, as if its last records had not been flushed.
		snapshot := filepath.Join(a.opts.Dir, "snapshot")
		testkit.Must(t, exec.Command("cp", "-a", a.DataPath("pg_wal"), snapshot).Run())
		a.awaitReplay(b)
		b.settle()
		_, err := a.connect().Exec(a.ctx, "begin; create index on t (id); create index on filled (id)")
		testkit.Must(t, errors.Join(err, a.Stop(a.ctx), a.Process.Stop(a.ctx)))
		testkit.Must(t, errors.Join(os.RemoveAll(a.DataPath("pg_wal")), os.Rename(snapshot, a.DataPath("pg_wal"))))
		if a.Diverged(a.ctx, system, b.promote(3).History) {
			t.Error("it would be rebuilt")
		}
	})
}

// wantCompared has a crashed primary compared, before and after a start, and follow as its agent would have it.
func (n *node) wantCompared(up cluster.Upstream, differs bool) {
	n.t.Helper()
	up.Direct = !differs
	for _, start := range []bool{false, true} {
		if start {
			testkit.Must(n.t, n.Start(n.ctx))
			if n.settle(); !n.Unchecked() {
				n.t.Fatal("its crash is forgotten")
			}
		}
		if difference, err := n.Compare(n.ctx, up); err != nil || (difference != "") != differs {
			n.t.Fatalf("started=%t: the difference is %q, %v", start, difference, err)
		}
	}
	if differs {
		testkit.Must(n.t, n.Rebuild(n.ctx, up))
	}
	if n.Unchecked() || strings.Contains(n.log.String(), "equal the source's") {
		n.t.Error("it is still in doubt, or all its files were read")
	}
	n.follow(up)
}

func TestACrashedPrimaryIsRewoundIfItsFilesAreNotItsPeers(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version, quiet)
		a.exec("insert into t select generate_series(1, 5000)", "create unlogged table scratch as table t", "create table dropped as table t", "vacuum freeze", "checkpoint")
		epoch := uint64(2)
		// round crashes the primary with that work missing from its log, and has the two change places.
		round := func(differs bool, lost func()) {
			t.Helper()
			a.awaitReplay(b)
			a.loseLogAfter(func() {
				a.awaitReplay(b)
				b.settle()
				lost()
			})
			epoch++
			up := b.promote(epoch)
			b.exec("create table later"+fmt.Sprint(epoch)+" as table t", "insert into t values (0)")
			a.wantCompared(up, differs)
			b.awaitReplay(a)
			a.want(everyRow, b.text(everyRow))
			a, b = b, a
		}
		a.exec("drop table dropped")
		round(false, func() {})

		// Replay brings the last page back, and so the file's size.
		a.exec("checkpoint", "insert into t values (0)")
		round(true, func() { a.exec(locally, "truncate t") })

		// The promotion's checkpoint must be over, or it would write pages that show the loss.
		a.exec("checkpoint")
		var left string
		round(true, func() {
			conn := a.connect()
			_, err := conn.Exec(a.ctx, "begin; select count(lo_create(0)) from generate_series(1, 100); create unlogged table lost (id int)")
			testkit.Must(t, errors.Join(err, conn.QueryRow(a.ctx, "select pg_relation_filepath('lost') || '_init'").Scan(&left)))
		})
		if _, err := os.Stat(b.DataPath(left)); err == nil {
			t.Error("a lost table's file is left")
		}
		b.wantSound(a, epoch+1)
	})
}

// loseLogAfter crashes the server after that work, and gives it back the log and the control file from before.
func (n *node) loseLogAfter(work func()) {
	n.t.Helper()
	snapshot, control := filepath.Join(n.opts.Dir, "snapshot"), n.DataPath("global/pg_control")
	before, err := os.ReadFile(control)
	testkit.Must(n.t, errors.Join(err, exec.Command("cp", "-a", n.DataPath("pg_wal"), snapshot).Run()))
	work()
	testkit.Must(n.t, errors.Join(n.Stop(n.ctx), n.Process.Stop(n.ctx), n.Write(control, before)))
	testkit.Must(n.t, errors.Join(os.RemoveAll(n.DataPath("pg_wal")), os.Rename(snapshot, n.DataPath("pg_wal"))))
}

func quiet(o *engine.Options) {
	o.Settings["autovacuum"], o.Settings["bgwriter_lru_maxpages"] = "off", "0"
}

// restart returns what the server says of its pages when it has settled.
func (n *node) restart() (ahead cluster.LSN) {
	n.t.Helper()
	testkit.Must(n.t, errors.Join(n.Stop(n.ctx), n.Start(n.ctx)))
	settled, err := n.Settle(n.ctx)
	testkit.Must(n.t, err)
	return settled.Ahead
}

func TestAFormerPrimaryThatStartsAloneSaysWhatItsLogHasLost(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version, quiet)
		a.exec("insert into t values (1), (2)", "checkpoint")
		a.awaitReplay(b)
		b.exec("checkpoint") // or else a rewind's replay would write the page anew
		b.settle()
		a.exec(locally, "create table lost ()") // a rewind would do for this
		a.loseLogAfter(func() { a.exec(locally, "delete from t", "checkpoint") })

		// Files that changed later hide it neither now nor after a start that was cut short.
		for _, name := range []string{"base/1/999998", "base/1/999999"} {
			testkit.Must(t, errors.Join(a.Write(a.DataPath(name), nil), os.Truncate(a.DataPath(name), 1<<30)))
		}
		testkit.Must(t, a.Start(a.ctx))
		if first, second := a.restart(), a.restart(); first == 0 || second != first {
			t.Fatalf("its pages are said to reach %s, and then %s", first, second)
		}
		a.rebuild(b.promote(3))
		b.awaitReplay(a)
		a.want("(select count(*) from t)", "2")
		if ahead := a.restart(); ahead != 0 {
			t.Errorf("after a rebuild its pages are said to reach %s", ahead)
		}
	})
}

func TestAnInterruptedRewriteDoesNotPassForLostLog(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a", quiet)
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create table filled as select generate_series(1, 10000) id", "create index sorted on filled (id)", "vacuum freeze filled", "checkpoint")
		a.loseLogAfter(func() { // as if its last records had not been flushed
			_, err := a.connect().Exec(a.ctx, "begin; cluster filled using sorted")
			testkit.Must(t, err)
		})
		if ahead := a.restart(); ahead != 0 {
			t.Errorf("its pages are said to reach %s", ahead)
		}
	})
}

func TestAnEmptiedFileShowsWhatALogHasLost(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a", quiet)
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		torn := func() string {
			testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
			settled, err := a.Settle(a.ctx)
			testkit.Must(t, err)
			return settled.Torn
		}
		a.promote(2)
		a.exec("create table cut as select 1 id", "create table vacuumed as table cut", "create table lost as table cut", "create unlogged table scratch as table cut", "checkpoint")
		a.exec("create table fresh (id int)", "truncate cut, scratch", "delete from vacuumed", "vacuum vacuumed")
		// A loss of power can take the log's times back, since its flushes leave those out.
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Process.Stop(a.ctx)))
		segments, _ := filepath.Glob(a.DataPath("pg_wal/0*"))
		for _, segment := range segments {
			testkit.Must(t, os.Chtimes(segment, time.Time{}, time.Unix(1, 0)))
		}
		if why := torn(); why != "" {
			t.Fatalf("with its whole log, %s", why)
		}

		a.promote(3)
		a.exec("checkpoint")
		file := a.text("select pg_relation_filepath('lost')")
		control, err := os.Stat(a.DataPath("global/pg_control"))
		testkit.Must(t, err)
		a.loseLogAfter(func() { a.exec("truncate lost") })
		testkit.Must(t, os.Chtimes(a.DataPath("global/pg_control"), time.Time{}, control.ModTime()))
		for range 2 {
			if why := torn(); !strings.HasPrefix(why, file+" ") {
				t.Fatalf("%s was emptied, and the server says %q", file, why)
			}
		}
	})
}

func TestTheGateNotesAVacuumThatALogMayLose(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a", quiet)
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create table long as select generate_series(1, 2000) id", "create unlogged table scratch as table long", "checkpoint")
		a.exec("delete from long where id > 1500", "delete from scratch where id > 500", "vacuum long, scratch")
		if ahead := a.restart(); ahead != 0 {
			t.Fatalf("with its whole log, its tables are said to reach %s", ahead)
		}

		a.promote(3)
		a.exec("checkpoint")
		file := a.text("select pg_relation_filepath('long')")
		a.loseLogAfter(func() { a.exec("delete from long where id > 500", "vacuum long") })
		testkit.Must(t, a.Start(a.ctx))
		if settled, err := a.Settle(a.ctx); err != nil || !strings.Contains(settled.Torn, file+" ") {
			t.Errorf("%s was shortened, and the server says %q, %v", file, settled.Torn, err)
		}
	})
}
