package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/tools/testkit"
)

// newRestore returns a base backup, and the archive of what work has done since.
func newRestore(t *testing.T, version int, before, work func(*node)) (b *node, archive string) {
	a, b := newNode(t, version, "a"), newNode(t, version, "b", adopting)
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	a.promote(2)
	before(a)
	a.exec("select pg_create_physical_replication_slot('archive', true)")
	_, err := engine.Output(b.Command(b.ctx, "pg_basebackup", "-D", b.opts.DataDir, "-c", "fast", "--no-sync",
		"-d", "postgres://"+engine.AgentRole+":"+a.opts.AgentPassword+"@"+a.opts.Listen))
	testkit.Must(t, errors.Join(err, b.Write(b.DataPath("recovery.signal"), nil)))
	work(a)
	testkit.Must(t, a.Stop(a.ctx))
	return b, a.DataPath("pg_wal")
}

// restoreWith runs the command for a segment only when all before it have been replayed.
func (n *node) restoreWith(command string) {
	testkit.Must(n.t, n.Write(n.DataPath("postgresql.auto.conf"), fmt.Appendf(nil, "recovery_prefetch = off\nrestore_command = '%s'\n", command)))
}

func (n *node) nextSegment() string {
	n.exec("checkpoint", "select pg_logical_emit_message(true, 'test', '')", "select pg_switch_wal()", "select pg_logical_emit_message(true, 'test', '')")
	return n.text("select pg_walfile_name(pg_current_wal_lsn())")
}

func TestARestoreDoesNotKeepTheWholeArchive(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		var first, last string
		b, archive := newRestore(t, version, func(*node) {}, func(a *node) {
			first = a.nextSegment()
			for range 3 {
				last = a.nextSegment()
			}
			a.exec("create table t as select 7 id")
		})
		b.opts.Settings["max_wal_size"] = "2MB" // a restartpoint is due after each segment
		b.restoreWith(fmt.Sprintf("while test %%f = %s -a -e pg_wal/%s; do sleep 0.05; done; cp %s/%%f %%p", last, first, archive))
		b.wantFound(true)
		testkit.Must(t, b.Start(b.ctx))
		b.want(ids, "7")
	})
}

func TestABackupOfADelayedStandbyIsRestoredAtOnce(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		b, archive := newRestore(t, version, func(*node) {}, func(a *node) { a.exec("create table t as select 7 id") })
		b.restoreWith("cp " + archive + "/%f %p'\nrecovery_min_apply_delay = '1d")
		b.wantFound(true)
		testkit.Must(t, b.Start(b.ctx))
		b.want("select id || current_setting('recovery_min_apply_delay') from t", "70")
	})
}

func TestAnInterruptedRestoreNeverCopiesADatabaseFromLaterFiles(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		var last string
		b, archive := newRestore(t, version, func(a *node) {
			a.exec("create database live")
			a.in("live", "create table t as select generate_series(1, 100) id")
		}, func(a *node) {
			a.exec("create database january template live strategy file_copy", "drop database live")
			a.nextSegment()
			last = a.nextSegment()
		})
		b.restoreWith(fmt.Sprintf("test %%f != %s || kill -9 $PPID; cp %s/%%f %%p", last, archive))
		b.wantRefusal("Killed")
		b.restoreWith(fmt.Sprintf("cp %s/%%f %%p", archive))
		b.wantRefusal("restore the backup again")
	})
}
