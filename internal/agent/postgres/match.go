package postgres

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/agent/postgres/pgnode"
)

// Most of a database's files are small, and its source may be in another region. So one round trip asks about many.

const (
	pagesAtOnce   = 1024
	filesAtOnce   = 128
	mendersAtOnce = 4
	syncsAtOnce   = 32 // they share the disk's flushes
)

// pagesQuery gives the length of a file's page at each offset in $3, and its content unless that has the position or the digest in $4.
const pagesQuery = `select coalesce(length(page), 0),
  case when ours is distinct from (case length(ours) when 8 then substr(page, 1, 8) when 32 then sha256(page) else '' end) then page end
from (select ours, pg_read_binary_file($1, at, $2, true) as page from unnest($3::int8[], $4::bytea[]) asked(at, ours) offset 0) pages`

// match is a file that is being compared. Its pages and its tail are what is left to ask about.
type match struct {
	sourceFile
	file *os.File
	end  int64 // of the source's file; noTail while that has not been reached
}

// matchFiles leaves them on the disk, with the directories.
func (m *mender) matchFiles(ctx context.Context, files []sourceFile) error {
	var taken atomic.Int64
	take := func() *sourceFile {
		if i := int(taken.Add(1)); i <= len(files) {
			return &files[i-1]
		}
		return nil
	}
	syncs := new(errgroup.Group)
	syncs.SetLimit(syncsAtOnce)
	sync := func(name string) { syncs.Go(func() error { return pgnode.SyncDir(m.DataPath(name)) }) }
	group, ctx := errgroup.WithContext(ctx)
	for range mendersAtOnce {
		group.Go(func() error {
			own := pgnode.Session{Config: m.src.Config}
			defer own.Close()
			return own.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error { return m.matchInRounds(ctx, conn, take, sync) })
		})
	}
	err := group.Wait()
	for _, dir := range m.dirs {
		sync(dir)
	}
	return errors.Join(err, syncs.Wait())
}

// matchInRounds takes files until there are no more, and names each that is done.
func (m *mender) matchInRounds(ctx context.Context, conn *pgx.Conn, take func() *sourceFile, done func(name string)) error {
	var open []*match
	defer func() {
		for _, f := range open {
			f.file.Close()
		}
	}()
	for {
		round, pages := new(pgx.Batch), 0
		for i := 0; i < len(open) || pages < pagesAtOnce && i < filesAtOnce; {
			if i == len(open) {
				next := take()
				if next == nil {
					break
				}
				file, err := m.openFile(m.DataPath(next.Name))
				if err != nil {
					return fmt.Errorf("%s: %w", next.Name, err)
				}
				open = append(open, &match{*next, file, next.Size})
			}
			f := open[i]
			if asked := m.askNext(round, f); asked > 0 {
				i, pages = i+1, pages+asked
				continue
			}
			open = slices.Delete(open, i, i+1)
			if err := f.finish(); err != nil {
				return err
			}
			done(f.Name)
		}
		if pages == 0 {
			return nil
		}
		if err := conn.SendBatch(ctx, round).Close(); err != nil {
			return err
		}
	}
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

// askNext returns the number of pages. It reads a tail to the file's end, as a plain copy would. The log covers whatever happens to it meanwhile.
func (m *mender) askNext(round *pgx.Batch, f *match) int {
	if n := min(len(f.pages), pagesAtOnce); n > 0 {
		m.askPages(round, f, f.pages[:n], func(int64) {})
		f.pages = f.pages[n:]
		return n
	}
	if f.tail >= f.end {
		return 0
	}
	// Past the length that was listed, each request is twice the last, and so overtakes a file that grows.
	offsets := make([]int64, min(pagesAtOnce, max(f.Size-f.tail, f.tail-f.Size)/m.src.pageSize+1))
	for i := range offsets {
		offsets[i], f.tail = f.tail, f.tail+m.src.pageSize
	}
	m.askPages(round, f, offsets, func(end int64) { f.end = end })
	return len(offsets)
}

func (f *match) finish() error {
	info, err := f.file.Stat()
	if err == nil && f.tail != noTail && info.Size() > f.end {
		err = f.file.Truncate(f.end)
	}
	return errors.Join(err, f.file.Close())
}

// askPages takes rising offsets. The answer stops where the source's file ends, and ended is given that place or else noTail.
func (m *mender) askPages(round *pgx.Batch, f *match, offsets []int64, ended func(int64)) {
	r, page, tokens := parseRelationFile(f.Name), make([]byte, m.src.pageSize), make([][]byte, len(offsets))
	for i, at := range offsets {
		// A page that cannot be read is fetched, like one that differs.
		if n, err := f.file.ReadAt(page, at); n > 0 && (err == nil || err == io.EOF) {
			tokens[i] = m.token(r, at, page[:n])
		}
	}
	round.Queue(pagesQuery, f.Name, m.src.pageSize, offsets, tokens).Query(func(rows pgx.Rows) error {
		var length int64
		var content []byte
		end := int64(noTail)
		_, err := pgx.ForEachRow(rows, []any{&length, &content}, func() error {
			at := offsets[0]
			if offsets = offsets[1:]; end != noTail {
				return nil
			}
			if length < m.src.pageSize {
				end = at + length
			}
			m.fetched.Add(uint64(len(content)))
			m.kept.Add(uint64(length) - uint64(len(content)))
			_, err := f.file.WriteAt(content, at)
			return err
		})
		if ended(end); err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
		return nil
	})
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
