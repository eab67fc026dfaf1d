package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// The log may be on a disk of its own too. If that comes back old, the tables may have pages of lost commits
// that no record tells a rewind of. So the log is stamped first, and no other stamp may be newer than its.

// stampOf is zero if there is none, or if a copy has given it a time of its own, which is no whole second.
func (s *Server) stampOf(dir string) int64 {
	if at := changedAt(s.stampPath(dir)); !at.IsZero() && at.Nanosecond() == 0 {
		return at.Unix()
	}
	return 0
}

func (s *Server) setStamp(dir string, at int64) error {
	path := s.stampPath(dir)
	return errors.Join(s.makeStamp(dir), os.Chtimes(path, time.Time{}, time.Unix(at, 0)), pgnode.SyncDir(path))
}

// tablesStamp is the newest stamp beside any table.
func (s *Server) tablesStamp() (newest int64) {
	for _, dir := range append(s.tablespaces("*"), s.Opts.DataDir) {
		newest = max(newest, s.stampOf(dir))
	}
	return newest
}

func (s *Server) checkLogStamp() error {
	if log := s.stampOf(s.LogDir()); log != 0 && log < s.tablesStamp() {
		return fmt.Errorf("%w: the disk of %s is older than that of some tables", pgnode.ErrBadData, s.LogDir())
	}
	return nil
}

// forgetLogStamp is for a database that has been put together from others' files. The data directory's goes too.
func (s *Server) forgetLogStamp() error {
	return errors.Join(pgnode.RemoveIfExists(s.stampPath(s.LogDir()), s.stampPath(s.Opts.DataDir)), pgnode.SyncDir(s.LogDir()), pgnode.SyncDir(s.Opts.DataDir))
}

// recentBytes is how much of the tables is read at least, the files that changed last first.
const recentBytes = 2 << 30

// notePages finds what a log has lost since its last stamp. It must go as far as any page does. The pages of
// a table that was being rewritten may be ahead of a sound log too, so this never keeps a server from starting.
// It returns the files whose pages from beyond the fork prove nothing of the log, and which it may not name.
func (l *ownLog) notePages(ctx context.Context, fork cluster.LSN) (others map[string]cluster.LSN) {
	if fork == wal.Endless {
		return nil
	}
	c, _ := l.readPageCheck()
	if c.Ahead > fork {
		l.Reaches = max(l.Reaches, c.Ahead)
	}
	if l.Led || c.Files == nil {
		c.Files = l.recentTables()
	}
	logged, others := l.pagesBeyond(ctx, c.Files, l.PageSize, fork)
	for name, newest := range logged {
		l.Reaches = max(l.Reaches, newest)
		delete(others, name)
	}
	return others
}

// pagesBeyond has the newest page of each of those files that has one from beyond that place. See newestPage.
func (s *Server) pagesBeyond(ctx context.Context, names []string, pageSize int64, place cluster.LSN) (logged, all map[string]cluster.LSN) {
	logged, all = map[string]cluster.LSN{}, map[string]cluster.LSN{}
	chunk := make([]byte, 128*pageSize)
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		newestLogged, newest := newestPage(s.DataPath(name), place, chunk, int(pageSize))
		if newestLogged > place {
			logged[name] = newestLogged
		}
		if newest > place {
			all[name] = newest
		}
	}
	return logged, all
}

// recentTables names files in the data directory. It leaves out what cannot be read, which shows nothing.
// A page that is ahead of a primary's log was written after it, so all files of that time are included, however large.
func (l *ownLog) recentTables() (names []string) {
	files := l.relationFiles()
	maps.DeleteFunc(files, func(name string, info fs.FileInfo) bool { return !parseRelationFile(name).main || info.Size() == 0 })
	names = slices.SortedFunc(maps.Keys(files), func(a, b string) int { return files[b].ModTime().Compare(files[a].ModTime()) })
	left, logged := int64(recentBytes), l.lastWrite()
	for i, name := range names {
		if left <= 0 && (!l.Led || files[name].ModTime().Before(logged)) {
			return names[:i]
		}
		left -= files[name].Size()
	}
	return names
}

// lastWrite is zero if the log has been put back with new times, as its stamp shows.
func (l *ownLog) lastWrite() (last time.Time) {
	if pgnode.Exists(l.stampPath(l.LogDir())) && l.stampOf(l.LogDir()) == 0 {
		return last
	}
	names, _ := l.wal.Files() // without a log, every file is later
	for _, name := range names {
		if at := changedAt(l.DataPath("pg_wal", name)); len(name) == wal.SegmentNameLength && at.After(last) {
			last = at
		}
	}
	return last
}

// newestPage leaves a new index out of logged, since its pages do not wait for their records. Its first page is written last.
func newestPage(path string, fork cluster.LSN, chunk []byte, pageSize int) (logged, newest cluster.LSN) {
	first, _, _ := strings.Cut(filepath.Base(path), ".")
	begun := lastChange(filepath.Join(filepath.Dir(path), first), 0)
	isNew := begun == 0 || begun > fork
	file, err := os.Open(path)
	if err != nil {
		return 0, 0
	}
	defer file.Close()
	for err == nil {
		var n int
		n, err = io.ReadFull(file, chunk)
		for page := range slices.Chunk(chunk[:n-n%pageSize], pageSize) {
			if newest = max(newest, pageLSN(page)); !isNew || isHeap(page) {
				logged = max(logged, pageLSN(page))
			}
		}
	}
	return logged, newest
}
