package minidb_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func (n *node) logFiles(t *testing.T) []string {
	paths, err := filepath.Glob(filepath.Join(n.dir, "store", "*.log"))
	testkit.Must(t, err)
	return paths
}

func edit(t *testing.T, path string, change func([]byte) []byte) {
	data, err := os.ReadFile(path)
	testkit.Must(t, err)
	testkit.Must(t, os.WriteFile(path, change(data), 0o600))
}

func TestARestartKeepsCommitsAndNothingElse(t *testing.T) {
	for _, middle := range []string{"select", "checkpoint"} {
		t.Run(middle, func(t *testing.T) {
			t.Parallel()
			n := startStandalone(t)
			connect(t, n).Exec(t,
				"create table t (id serial primary key, v text check (v <> ''), span interval default '-1 month 2 days'); create table gone (); create sequence s",
				"insert into t (v) values ('a'), ('b'), ('c')", "select nextval('s')", middle,
				"update t set v = 'B' where id = 2; delete from t where id = 3; drop table gone; alter table t add unique (v)",
				"begin; insert into t (v) values ('d'); savepoint s; truncate t restart identity; drop sequence s; rollback to s; commit",
				"begin; delete from t")
			n.stop()
			c := connect(t, n.start(t))
			expect(t, c, "select id, v from t where span = '-28 days' order by id", "1 a,2 B,4 d")
			expect(t, c, "insert into t (v) values ('e') returning id, nextval('s'), to_regclass('gone')", "5 2 NULL")
			expect(t, c, "insert into t (v) values ('B')", "ERROR 23505")
			expect(t, c, "insert into t (v) values ('')", "ERROR 23514")
		})
	}
}

// The last commit is torn, as by a power loss before its sync, while it waits for standbys.
func TestATornLogTailLosesNothingAcknowledged(t *testing.T) {
	a, b, c := startTrio(t, 1)
	writer := connect(t, a)
	writer.Exec(t, "insert into t (v) values ('one')", "checkpoint", "insert into t (v) values ('two')")
	b.settle(t)
	c.settle(t)
	acknowledged := a.flushed(t)
	startCommit(t, a, writer, "insert into t (v) select 'torn' from generate_series(1, 100)")
	inFlight := int(a.flushed(t) - acknowledged)
	a.stop()
	edit(t, a.logFiles(t)[0], func(data []byte) []byte { return data[:len(data)-inFlight/2] })

	if end := a.start(t).settle(t); uint64(end.LSN) != uint64(acknowledged) {
		t.Errorf("the log ends at %d, and the last acknowledged commit at %d", end.LSN, acknowledged)
	}
	a.promote(t, 3, 1, "b", "c")
	b.follow(t, a, 3)
	pgtest.Exec(t, a.dsn, "insert into t (v) values ('three')")
	await(t, b, "select v from t order by id", "one,two,three")
}

func TestACheckpointFreesTheLog(t *testing.T) {
	t.Parallel()
	n := newNode(t, "a").create(t, true)
	n.keepLog = 0
	c := connect(t, n.start(t))
	c.Exec(t, "create table t (v text); insert into t values (repeat('x', 9000000))")
	for range 4 {
		c.Exec(t, "update t set v = v || 'y'")
	}
	if c.Exec(t, "checkpoint"); len(n.logFiles(t)) != 1 {
		t.Errorf("the log is still in %v", n.logFiles(t))
	}
	n.stop()
	expect(t, connect(t, n.start(t)), "select length(v) from t", "9000004")
}

func TestUnusableDirectoriesAreRefused(t *testing.T) {
	t.Parallel()
	laterVersion := func(data []byte) []byte { data[7]++; return data }
	for _, test := range []struct {
		file   string
		damage func([]byte) []byte
		want   string
	}{
		{"identity", laterVersion, "format version 2"},
		{"store/checkpoint", laterVersion, "format version 2"},
		{"store/checkpoint", func(data []byte) []byte { return data[:len(data)-1] }, "damaged record"},
		{"store/checkpoint", func(data []byte) []byte { return data[:8] }, "incomplete"},
	} {
		n := newNode(t, "a").create(t, true)
		edit(t, filepath.Join(n.dir, test.file), test.damage)
		if err := n.serve(testkit.Context(t)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %q", test.file, err, test.want)
		}
	}
	if err := startStandalone(t).serve(testkit.Context(t)); err == nil || !strings.Contains(err.Error(), "another server") {
		t.Errorf("a second server in one directory: %v", err)
	}
}
