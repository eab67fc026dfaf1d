package postgres

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A mend is a base backup that is taken over whatever the data directory holds. Each page of each file is compared
// with the source's, and fetched if it differs. So it needs no log of its own, and what it has fetched serves the next attempt.

const noTail = math.MaxInt64

// A backup has these directories empty, and none of these files.
var (
	emptied = []string{"pg_dynshmem", "pg_notify", "pg_replslot", "pg_serial", "pg_snapshots", "pg_stat_tmp", "pg_subtrans"}
	omitted = []string{"postmaster.pid", "postmaster.opts", "backup_label", "backup_manifest", "tablespace_map", "pg_internal.init", pgnode.TempPrefix, "lost+found", stampPrefix, keptPrefix, crashFile, stopFile, pgconf.AutoConf + ".tmp"}
)

const listQuery = `select name, isdir, size, case when $1 = 'pg_tblspc' then pg_tablespace_location(substring(name from '^\d+$')::oid) end
from pg_ls_dir($1, true, false) name, pg_stat_file($1 || '/' || name, true) where size is not null`

// sourceFile is an entry of one of the source's directories.
type sourceFile struct {
	Name  string
	IsDir bool
	Size  int64
	Link  *string // of a tablespace

	// What is compared: the pages at these offsets, and all from tail on.
	pages []int64
	tail  int64
}

// mender makes the server's files a source's.
type mender struct {
	*Server
	src           *source
	dirs          []string // that listFiles has been through
	own           []string // see ownFiles
	places        places
	resumed       bool          // an earlier rebuild has left files here
	keepsBacklog  bool          // the log that the archive lacks stays, and so does its slot
	sound         cluster.LSN   // see token
	kept, fetched atomic.Uint64 // bytes
}

// mend compares every file. It takes progress.Start, and returns the checkpoint to replay from.
func (m *mender) mend(ctx context.Context, own wal.Checkpoint) (wal.Checkpoint, error) {
	if err := m.src.flush(ctx, wal.Endless); err != nil {
		return wal.Checkpoint{}, err
	}
	start := m.src.written
	// Pages from an earlier source may have the hints of commits that have been lost since.
	if m.src.checksums == "on" && !m.resumed && m.src.upstream.History.Contains(own.At) {
		m.sound = min(own.Redo, start.Redo)
	}
	if err := m.keepDiverged(m.src.upstream.History, cluster.LSN(m.src.segmentSize)); err != nil {
		return start, err
	}
	// pg_receivewal begins with the segment that it finds unfinished.
	if err := errors.Join(m.emptyLog(), m.Tools.Write(m.DataPath(m.segmentAt(m.src, start.Redo)+".partial"), nil)); err != nil {
		return start, err
	}
	group, copying := errgroup.WithContext(ctx)
	receiving, enough := context.WithCancel(copying)
	defer enough()
	// The source keeps no log for us, so it is taken as it comes. The server fetches the rest.
	group.Go(func() error {
		_, err := m.Process.Run(m.Tools.Command(receiving, "pg_receivewal", "-D", m.LogDir(), "-d", m.toolSource(m.src.addr), "--no-loop", "--no-password"))
		if receiving.Err() != nil {
			return nil
		}
		return errors.Join(errors.New("the source's log has stopped coming"), err)
	})
	group.Go(func() error {
		files, err := m.listFiles(copying)
		if err == nil {
			err = m.matchFiles(copying, files)
		}
		if err == nil {
			enough()
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return start, err
	}
	return start, m.sealMend()
}

// emptyLog keeps the directory, which may be a link to another disk.
func (s *Server) emptyLog() error {
	kept := map[string]bool{}
	names, _ := s.wal.Files() // there may be no log
	for _, name := range names {
		kept[name] = !isLog(name)
	}
	if err := errors.Join(s.MakeDir(s.LogDir()), s.keepOnly("pg_wal", kept)); err != nil {
		return err
	}
	return s.MakeDir(s.DataPath("pg_wal", "archive_status"))
}

// sealMend leaves the log as pg_basebackup would.
func (s *Server) sealMend() error {
	names, err := s.wal.Files()
	for _, name := range names {
		if strings.HasSuffix(name, ".partial") {
			err = errors.Join(err, os.Remove(s.DataPath("pg_wal", name)))
		} else if len(name) == wal.SegmentNameLength || strings.HasSuffix(name, ".history") {
			path := s.DataPath("pg_wal", name) // pg_receivewal has given it the source's mode
			err = errors.Join(err, os.Chmod(path, s.Tools.FileMode(path)), s.archive.SetStatus(name, archiver.Done))
		}
	}
	if err == nil && s.Tools.Version >= firstWithSummaries {
		err = s.MakeDir(s.DataPath("pg_wal", "summaries"))
	}
	return errors.Join(err, pgnode.SyncDir(s.LogDir()))
}

const firstWithSummaries = 17

// keepOnly removes all else from one of the data directory's own.
func (s *Server) keepOnly(dir string, wanted map[string]bool) error {
	entries, err := os.ReadDir(s.DataPath(dir))
	for _, entry := range entries {
		if wanted[entry.Name()] || entry.Name() == "lost+found" || isKept(entry.Name()) {
			continue
		}
		if dir == "pg_tblspc" {
			err = errors.Join(err, s.emptyTablespace(entry.Name()))
		}
		err = errors.Join(err, os.RemoveAll(s.DataPath(dir, entry.Name())))
	}
	return err
}

func (m *mender) listFiles(ctx context.Context) (files []sourceFile, err error) {
	err = m.src.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		m.dirs = nil
		files, err = m.matchDir(ctx, conn, ".", false)
		return err
	})
	return files, err
}

// matchDir makes a tree's directories the source's, and returns the files that belong in them.
// Linked is false for a tablespace whose link has only just been made.
func (m *mender) matchDir(ctx context.Context, conn *pgx.Conn, dir string, linked bool) (files []sourceFile, err error) {
	var entries []sourceFile
	m.dirs = append(m.dirs, dir)
	if !slices.Contains(emptied, dir) {
		rows, _ := conn.Query(ctx, listQuery, dir) // the rows carry the error
		if entries, err = pgx.CollectRows(rows, pgx.RowToStructByPos[sourceFile]); err != nil {
			return nil, err
		}
	}
	// Other releases may have their data in the same tablespace.
	shared, ours := filepath.Dir(dir) == "pg_tblspc", fmt.Sprintf("PG_%d_", m.Tools.Version)
	wanted := map[string]bool{}
	entries = slices.DeleteFunc(entries, func(f sourceFile) bool {
		wanted[f.Name] = filepath.IsLocal(f.Name) && (!shared || strings.HasPrefix(f.Name, ours)) && !isOmitted(f.Name)
		return !wanted[f.Name] || dir == "." && slices.Contains(m.own, f.Name)
	})
	if dir == "." {
		for _, name := range m.own {
			wanted[name] = true
		}
	}
	if dir == "pg_replslot" {
		wanted[archiver.Slot] = m.keepsBacklog
	}
	if !shared {
		wanted[stampPrefix+m.Opts.Name] = true
		if err := m.keepOnly(dir, wanted); err != nil {
			return nil, err
		}
	}
	for _, entry := range entries {
		entry.Name = filepath.Join(dir, entry.Name)
		path := m.DataPath(entry.Name)
		_, notLink := os.Readlink(path)
		var below []sourceFile
		switch {
		case notLink == nil && !mayBeLink(entry.Name) && holdsData(entry.Name):
			return nil, fmt.Errorf("%s is a link, which PostgreSQL does not provide for and a rebuild does not follow; remove it, or use a mount", path)
		case entry.Name == "pg_wal", entry.Name == controlFile, notLink == nil && !mayBeLink(entry.Name): // such as this host's own place for messages
			continue
		case !entry.IsDir:
			files = append(files, entry)
			continue
		case shared:
			err = m.claimTablespace(ctx, conn, entry.Name, linked)
		case notLink != nil && entry.Link != nil && filepath.IsAbs(*entry.Link):
			err = errors.Join(m.MakeDir(*entry.Link), os.RemoveAll(path), m.Tools.Link(*entry.Link, path))
		default:
			err = m.MakeDir(path)
		}
		if err == nil {
			below, err = m.matchDir(ctx, conn, entry.Name, notLink == nil || entry.Link == nil || !filepath.IsAbs(*entry.Link))
		}
		if err != nil {
			return nil, err
		}
		files = append(files, below...)
	}
	return files, nil
}

// holdsData reports whether a path in the data directory is among what the log describes.
func holdsData(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	return slices.Contains([]string{"base", "global", "pg_tblspc", "pg_xact", "pg_multixact", "pg_commit_ts", "pg_twophase", "pg_logical"}, top)
}

// mayBeLink reports whether PostgreSQL provides for that directory being elsewhere.
func mayBeLink(name string) bool { return name == "pg_wal" || filepath.Dir(name) == "pg_tblspc" }
