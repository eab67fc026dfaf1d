package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
)

func TestEveryFileThatMayBeAheadOfALogIsRead(t *testing.T) {
	node := &pgnode.Node{Opts: engine.Options{Name: "a", DataDir: t.TempDir()}}
	l := &ownLog{Server: &Server{Node: node, wal: wal.Dir{Node: node}}, Log: &wal.Log{Led: true}}
	put := func(path string, size int64, changed time.Time) {
		t.Helper()
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600), os.Truncate(path, size), os.Chtimes(path, changed, changed)); err != nil {
			t.Fatal(err)
		}
	}
	for second := range int64(6) {
		put(l.DataPath("base/1", strconv.FormatInt(second, 10)), recentBytes/2, time.Unix(100+second, 0))
	}
	for logged, want := range map[time.Time]int{time.Unix(110, 0): 2, time.Unix(102, 0): 4, time.Unix(110, 1): 6} {
		put(l.wal.SegmentPath(1, 0, 1<<20), 0, logged)
		put(l.stampPath(l.LogDir()), 0, logged) // the agent's are whole seconds
		if got := l.recentTables(); len(got) != want {
			t.Errorf("with a log of %s, it reads %v, want %d files", logged, got, want)
		}
	}
}
