package postgres

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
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

const (
	pagesAtOnce   = 1024
	mendersAtOnce = 4
	syncsAtOnce   = 32 // they share the disk's flushes
	noTail        = math.MaxInt64
)

// A backup has these directories empty, and none of these files.
var (
	emptied = []string{"pg_dynshmem", "pg_notify", "pg_replslot", "pg_serial", "pg_snapshots", "pg_stat_tmp", "pg_subtrans"}
	omitted = []string{"postmaster.pid", "postmaster.opts", "backup_label", "backup_manifest", "tablespace_map", "pg_internal.init", pgnode.TempPrefix, "lost+found", stampPrefix, keptPrefix, crashFile, stopFile, pgconf.AutoConf + ".tmp"}
)

const listQuery = `select name, isdir, size, case when $1 = 'pg_tblspc' then pg_tablespace_location(substring(name from '^\d+$')::oid) end
from pg_ls_dir($1, true, false) name, pg_stat_file($1 || '/' || name, true) where size is not null`

// pagesQuery gives the length of a file's page at each offset in $3, and its content unless that has the position or the digest in $4.
const pagesQuery = `select coalesce(length(page), 0),
  case when ours is distinct from (case length(ours) when 8 then substr(page, 1, 8) when 32 then sha256(page) else '' end) then page end
from (select ours, pg_read_binary_file($1, at, $2, true) as page from unnest($3::int8[], $4::bytea[]) asked(at, ours) offset 0) pages`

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
	dirs          []string      // that listFiles has been through
	own           []string      // see ownFiles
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

// mayBeLink reports whether PostgreSQL provides for that directory being elsewhere.
func mayBeLink(name string) bool { return name == "pg_wal" || filepath.Dir(name) == "pg_tblspc" }

// matchFiles leaves them on the disk, with the directories.
func (m *mender) matchFiles(ctx context.Context, files []sourceFile) error {
	var taken atomic.Int64
	syncs := new(errgroup.Group)
	syncs.SetLimit(syncsAtOnce)
	group, ctx := errgroup.WithContext(ctx)
	for range mendersAtOnce {
		group.Go(func() error {
			own := pgnode.Session{Config: m.src.Config}
			defer own.Close()
			return own.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
				for i := int(taken.Add(1)); i <= len(files); i = int(taken.Add(1)) {
					if err := m.matchFile(ctx, conn, files[i-1]); err != nil {
						return fmt.Errorf("%s: %w", files[i-1].Name, err)
					}
					syncs.Go(func() error { return pgnode.SyncDir(m.DataPath(files[i-1].Name)) })
				}
				return nil
			})
		})
	}
	err := group.Wait()
	for _, dir := range m.dirs {
		syncs.Go(func() error { return pgnode.SyncDir(m.DataPath(dir)) })
	}
	return errors.Join(err, syncs.Wait())
}

// openFile makes sure of a plain file that is the server's. One that is so already is not touched; see placed.
func (m *mender) openFile(path string) (*os.File, error) {
	info, err := os.Lstat(path)
	mode := m.Tools.FileMode(path)
	if err == nil && info.Mode() == mode && m.Tools.Owns(info) {
		return os.OpenFile(path, os.O_RDWR, 0)
	}
	if err == nil && (!info.Mode().IsRegular() || os.Chmod(path, mode) != nil) {
		if err := os.RemoveAll(path); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, mode)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(m.Tools.Own(path), file.Chmod(mode)); err != nil { // whatever the umask
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// matchFile reads a tail to the file's end, as a plain copy would. The log covers whatever happens to it meanwhile.
func (m *mender) matchFile(ctx context.Context, conn *pgx.Conn, f sourceFile) error {
	file, err := m.openFile(m.DataPath(f.Name))
	if err != nil {
		return err
	}
	defer file.Close()
	for offsets := range slices.Chunk(f.pages, pagesAtOnce) {
		if _, err := m.matchPages(ctx, conn, f.Name, file, offsets); err != nil {
			return err
		}
	}
	if f.tail == noTail {
		return nil
	}
	end := f.Size
	for at := f.tail; at < f.Size || end == noTail; {
		offsets := make([]int64, min(pagesAtOnce, max(f.Size-at, 0)/m.src.pageSize+1))
		for i := range offsets {
			offsets[i], at = at, at+m.src.pageSize
		}
		if end, err = m.matchPages(ctx, conn, f.Name, file, offsets); err != nil {
			return err
		}
		if end != noTail {
			break
		}
	}
	if info, err := file.Stat(); err != nil || info.Size() <= end {
		return err
	}
	return file.Truncate(end)
}

// matchPages takes rising offsets. It stops where the source's file ends, and returns that place or else noTail.
func (m *mender) matchPages(ctx context.Context, conn *pgx.Conn, name string, file *os.File, offsets []int64) (end int64, err error) {
	r, page, tokens := parseRelationFile(name), make([]byte, m.src.pageSize), make([][]byte, len(offsets))
	for i, at := range offsets {
		// A page that cannot be read is fetched, like one that differs.
		if n, err := file.ReadAt(page, at); n > 0 && (err == nil || err == io.EOF) {
			tokens[i] = m.token(r, at, page[:n])
		}
	}
	var length int64
	var content []byte
	end = noTail
	rows, _ := conn.Query(ctx, pagesQuery, name, m.src.pageSize, offsets, tokens) // the rows carry the error
	_, err = pgx.ForEachRow(rows, []any{&length, &content}, func() error {
		at := offsets[0]
		if offsets = offsets[1:]; end != noTail {
			return nil
		}
		if length < m.src.pageSize {
			end = at + length
		}
		m.fetched.Add(uint64(len(content)))
		m.kept.Add(uint64(length) - uint64(len(content)))
		_, err := file.WriteAt(content, at)
		return err
	})
	return end, err
}

// token stands for a page in the comparison. One that was written and one that was replayed differ in their hints, so where it can
// it is the position of the last change. Before progress.Start, no lost commit can have left a hint on it.
func (m *mender) token(r relationFile, at int64, page []byte) []byte {
	if r.main && int64(len(page)) == m.src.pageSize && pageLSN(page) != 0 && pageLSN(page) < m.sound && intact(page, uint32(r.part*m.src.pagesInFile+at/m.src.pageSize)) {
		return slices.Clone(page[:pageLSNSize])
	}
	digest := sha256.Sum256(page)
	return digest[:]
}
