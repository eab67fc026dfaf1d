package postgres_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestWhatPgUpgradeHasNotCompletedIsRefused(t *testing.T) {
	t.Parallel()
	old, a := newNode(t, 15, "old"), newNode(t, 18, "a", adopting)
	run := func(n *node, program string, args ...string) error {
		cmd := n.Command(n.ctx, program, args...)
		cmd.Dir = filepath.Join(a.opts.Dir, "server") // for its sockets and scripts
		_, err := engine.Output(cmd)
		return err
	}
	upgrade := func(more ...string) error {
		return run(a, "pg_upgrade", append(more, "-N", "-U", "postgres", "-b", old.opts.BinDir, "-B", a.opts.BinDir, "-d", old.opts.DataDir, "-D", a.opts.DataDir,
			"-p", strconv.Itoa(testkit.Ports(t, 1)), "-P", strconv.Itoa(testkit.Ports(t, 1)))...)
	}
	for _, n := range []*node{old, a} {
		testkit.Must(t, run(n, "initdb", "-N", "-k", "-U", "postgres", "--wal-segsize=1", n.opts.DataDir))
	}
	change := func(sql string) {
		sockets := filepath.Join(old.opts.Dir, "server")
		t.Cleanup(func() { local.KillServer(old.opts.DataDir) })
		testkit.Must(t, errors.Join(run(old, "pg_ctl", "start", "-D", old.opts.DataDir, "-l", old.DataPath("plain.log"), "-o", "-h '' -k "+sockets),
			run(old, "psql", "-h", sockets, "-U", "postgres", "-c", sql), run(old, "pg_ctl", "stop", "-D", old.opts.DataDir)))
	}
	change("create table unfit (f regproc)")
	if upgrade() == nil {
		t.Fatal("pg_upgrade has taken a column of regproc")
	}
	logs := a.DataPath("pg_upgrade_output.d")
	a.wantRefusal("delete " + logs)

	change("drop table unfit")
	testkit.Must(t, errors.Join(os.RemoveAll(logs), upgrade("--check")))
	a.wantRefusal("without --check")

	testkit.Must(t, upgrade("--retain"))
	a.wantFound(true)
}

func TestACopyThatHasNotEndedIsRefused(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create table t as select generate_series(1, 1000) id", `create database "-odd name" strategy file_copy`, "checkpoint")
		table := a.text("select pg_relation_filepath('t')")
		odd := a.text(`select 'base/' || oid || '/' || pg_relation_filenode('pg_language') from pg_database where datname = '-odd name'`)
		b := newNode(t, version, "b", adopting)
		b.takeBackupOf(a)
		without := func(name, words string) {
			t.Helper()
			aside := filepath.Join(b.opts.Dir, "aside")
			testkit.Must(t, os.Rename(b.DataPath(name), aside))
			b.wantRefusal(words)
			testkit.Must(t, os.Rename(aside, b.DataPath(name)))
		}

		without("global/pg_control", "its control file cannot be read")
		without(table, table+" is missing")
		manifest := b.DataPath("backup_manifest")
		testkit.Must(t, os.Rename(manifest, manifest+".tmp"))
		b.wantRefusal("pg_combinebackup has not ended")
		testkit.Must(t, os.Rename(manifest+".tmp", manifest))
		label, err := os.ReadFile(b.DataPath("backup_label"))
		testkit.Must(t, errors.Join(err, b.Write(b.DataPath("backup_label"), bytes.Replace(label, []byte("streamed"), []byte("pg_rewind"), 1))))
		b.wantRefusal("to catch up as a standby")
		testkit.Must(t, b.Write(b.DataPath("backup_label"), label))
		whole, err := os.ReadFile(b.DataPath(table))
		testkit.Must(t, errors.Join(err, os.Truncate(b.DataPath(table), 8192)))
		b.wantRefusal("shorter than its backup_manifest says")
		testkit.Must(t, errors.Join(os.WriteFile(b.DataPath(table), whole, 0), os.Remove(manifest)))
		without(odd, "lacks its file "+odd) // which takes the recovery
		b.wantFound(true)

		// A snapshot is recovered as a standby.
		testkit.Must(t, a.Quit(a.ctx))
		c := newNode(t, version, "c", founding)
		c.takeCopyOf(a)
		testkit.Must(t, os.Remove(c.DataPath(odd)))
		c.wantFound(true)
		testkit.Must(t, c.Start(c.ctx))
		c.settle()
		if _, err := c.Promote(c.ctx, 103, cluster.Quorum{}); err == nil || !strings.Contains(err.Error(), "lacks its file "+odd) {
			t.Errorf("a snapshot that lacks a file is promoted: %v", err)
		}

		// The backup is now a server that has stopped cleanly. pg_rewind writes to such a one, and to its control file last.
		testkit.Must(t, os.Remove(b.DataPath(postgres.FormatFile)))
		without(odd, "lacks its file "+odd)
		past, future := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
		testkit.Must(t, errors.Join(os.Chtimes(b.DataPath("PG_VERSION"), past, past), os.Chtimes(b.DataPath(table), future, future)))
		b.wantRefusal(table + " was written after its server had stopped")
		testkit.Must(t, os.Chtimes(b.DataPath("PG_VERSION"), future, future)) // as in a copy that keeps no times
		b.wantFound(true)
	})
}
