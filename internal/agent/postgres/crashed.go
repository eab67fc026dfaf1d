package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A primary that has crashed may have files that its log does not account for. PostgreSQL makes a relation's files
// before it flushes their records, and a log on a disk of its own can come back older than the tables.
// So before such a server follows, its files are compared with a peer's. That changes nothing, and reads
// only what one side has more of. If they differ the server is rewound, even though its log has not diverged.

// crashFile, in the data directory, has a crashNote until the server has been compared, rebuilt or promoted.
const crashFile = "holdfast.crashed"

// crashNote is taken before replay, which ends all other signs of the crash, and fills a file that was cut with zeros.
type crashNote struct {
	Epoch uint64           // of which it was the primary
	Redo  cluster.LSN      // replay brings every page that has changed since
	Sizes map[string]int64 // of the relations' files
	// Beyond is the newest page of each file that has one from beyond the end of the log.
	Beyond map[string]cluster.LSN `json:",omitempty"`
	// LogWhole says that the log cannot have come back old; see isWhole.
	LogWhole bool `json:",omitempty"`
}

// readCrash gives an empty note for one that is damaged, by which every file differs.
func (s *Server) readCrash() (c crashNote, crashed bool) {
	text, err := os.ReadFile(s.DataPath(crashFile))
	if json.Unmarshal(text, &c) != nil {
		c = crashNote{Redo: wal.Endless}
	}
	return c, !errors.Is(err, fs.ErrNotExist)
}

func (s *Server) writeCrash(c crashNote) error {
	text, _ := json.Marshal(c) // it has only numbers and text
	return s.Tools.Write(s.DataPath(crashFile), text)
}

func (l *ownLog) crash() crashNote {
	return crashNote{Epoch: l.History[len(l.History)-1].Epoch, Redo: l.Written.Redo, Sizes: l.relationSizes()}
}

// noteCrash comes before a start.
func (l *ownLog) noteCrash() error {
	l.compareWithKill()
	whole, err := l.isWhole()
	if err != nil || !l.Led {
		return err
	}
	c := l.crash()
	c.LogWhole = whole
	return l.writeCrash(c)
}

// noteBeyond takes what the pages have shown once the end of the log is known.
func (s *Server) noteBeyond(newest map[string]cluster.LSN) error {
	c, crashed := s.readCrash()
	if !crashed || len(newest) == 0 {
		return nil
	}
	c.Beyond = newest
	return s.writeCrash(c)
}

// Unchecked implements engine.Comparer.
func (s *Server) Unchecked() bool { return pgnode.Exists(s.DataPath(crashFile)) }

// LogIsWhole implements engine.Comparer.
func (s *Server) LogIsWhole() bool {
	c, _ := s.readCrash()
	return c.LogWhole
}

// forgetCrash need not be durable, since a note that comes back costs only another comparison.
func (s *Server) forgetCrash() error { return pgnode.RemoveIfExists(s.DataPath(crashFile)) }

// initFork ends the name of the file from which an unlogged relation starts afresh after a crash.
const initFork = "_init"

// relationFiles leaves out what cannot be read.
func (s *Server) relationFiles() map[string]fs.FileInfo {
	files := map[string]fs.FileInfo{}
	for _, dir := range append(s.tablespaces("*"), s.DataPath("base"), s.DataPath("global")) {
		_ = filepath.WalkDir(dir+"/", func(path string, entry fs.DirEntry, _ error) error {
			if name, _ := filepath.Rel(s.Opts.DataDir, path); parseRelationFile(strings.TrimSuffix(name, initFork)).relation != "" {
				if info, err := entry.Info(); err == nil {
					files[name] = info
				}
			}
			return nil
		})
	}
	return files
}

func (s *Server) relationSizes() map[string]int64 {
	sizes := map[string]int64{}
	for name, info := range s.relationFiles() {
		sizes[name] = info.Size()
	}
	return sizes
}

// suspect has a rewind compare what the note shows. It finds by itself the files whose sizes are not the source's.
func (c crashNote) suspect(sizes map[string]int64, pageSize int64, fork cluster.LSN, into *suspects) {
	for name, size := range sizes {
		if c.Beyond[name] > fork {
			lower(&into.Tails, name, 0)
		} else if c.Sizes[name] < size {
			lower(&into.Tails, name, c.Sizes[name]/pageSize*pageSize)
		}
	}
}

// Compare implements engine.Comparer.
func (s *Server) Compare(ctx context.Context, upstream cluster.Upstream) (difference string, err error) {
	c, crashed := s.readCrash()
	stopped, system := s.Instance() == "", ""
	if stopped {
		l, err := s.readOwnLog(ctx, nil)
		if err != nil {
			return "", err
		}
		if system = l.System; l.Led {
			c, crashed = l.crash(), true
		}
	}
	if !crashed {
		return "", nil
	}
	src, _, err := s.chooseSource(ctx, upstream, 0)
	if err != nil {
		return "", err
	}
	defer src.Close()
	if stopped && system != strconv.FormatUint(src.system, 10) {
		return "", errors.New("it is another cluster's database")
	}
	difference, err = s.difference(ctx, c, src)
	if s.noteSource(src, err != nil && ctx.Err() == nil); err != nil || difference != "" || stopped {
		return difference, err
	}
	return "", s.forgetCrash()
}

func (s *Server) difference(ctx context.Context, c crashNote, src *source) (string, error) {
	for name, newest := range c.Beyond {
		if !src.upstream.History.Contains(cluster.Position{Epoch: c.Epoch, LSN: newest}) {
			return name + " has pages that are in no log", nil
		}
	}
	theirs, err := src.relationSizes(ctx, s.Tools.Version)
	if err != nil {
		return "", err
	}
	ours := s.relationSizes()
	for _, name := range slices.Sorted(maps.Keys(ours)) {
		size, shared := theirs[name]
		switch {
		case strings.HasSuffix(name, initFork):
			if !shared || ours[name] > size {
				return name + " is not the peer's", nil
			}
		case !isLogged(name, theirs) || ours[name] <= size:
		case !shared || !isZeroFrom(s.DataPath(name), size): // a primary extends a file without a record
			return name + " has pages that the peer lacks", nil
		}
	}
	var lacks gaps
	for name, size := range theirs {
		main, isInit := strings.CutSuffix(name, initFork)
		_, hasInit := ours[name]
		if _, hasMain := ours[main]; isInit && !hasInit && hasMain {
			return name + " is missing", nil
		}
		if from := min(c.Sizes[name], ours[name]); isLogged(name, theirs) && from < size {
			lacks.names, lacks.from, lacks.to = append(lacks.names, name), append(lacks.from, from-from%src.pageSize), append(lacks.to, size)
		}
	}
	return src.firstOldPage(ctx, lacks, c.Redo)
}

// isLogged is true of a file with a table's or an index's own pages, unless that is unlogged.
func isLogged(name string, sizes map[string]int64) bool {
	if !parseRelationFile(name).main {
		return false
	}
	first, _, _ := strings.Cut(filepath.Base(name), ".")
	_, unlogged := sizes[filepath.Join(filepath.Dir(name), first+initFork)]
	return !unlogged
}

func isZeroFrom(path string, at int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	for chunk, n := make([]byte, 64<<10), 0; err == nil; at += int64(n) {
		if n, err = file.ReadAt(chunk, at); slices.ContainsFunc(chunk[:n], func(b byte) bool { return b != 0 }) {
			return false
		}
	}
	return errors.Is(err, io.EOF)
}

const sizesQuery = `with recursive entries(name, isdir, size) as (
  select unnest('{base,global,pg_tblspc}'::text[]), true, 0::int8
  union all
  select dir || '/' || entry, file.isdir, file.size
    from (select name as dir from entries where isdir and name ~ ('^\w+(/(\d+|PG_' || $1::int || '_\d+))*$') offset 0) dirs,
         pg_ls_dir(dir, true, false) entry, pg_stat_file(dir || '/' || entry, true) file)
select name, size from entries where not isdir`

// relationSizes has other files of those directories too.
func (src *source) relationSizes(ctx context.Context, version int) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, src.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		var name string
		var size int64
		rows, _ := conn.Query(ctx, sizesQuery, version) // the rows carry the error
		_, err := pgx.ForEachRow(rows, []any{&name, &size}, func() error {
			sizes[name] = size
			return nil
		})
		return err
	})
}

// gaps is parts of files, in bytes.
type gaps struct {
	names    []string
	from, to []int64
}

const headsQuery = `select name, pg_read_binary_file(name, generate_series(first, last - 1, $4), $5, true)
  from unnest($1::text[], $2::int8[], $3::int8[]) gaps(name, first, last)`

// firstOldPage describes a page in the gaps that replay from there would not bring, if there is one. It ends the source's session then.
// A page that is still zero may be such a one in the source's buffers, unless those have been written out since.
func (src *source) firstOldPage(ctx context.Context, g gaps, redo cluster.LSN) (found string, err error) {
	if g.names == nil {
		return "", nil
	}
	if src.upstream.Direct && src.written.Redo < redo {
		if err := src.flush(ctx, redo); err != nil {
			return "", err
		}
	}
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	err = src.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		var name string
		var head []byte
		rows, _ := conn.Query(ctx, headsQuery, g.names, g.from, g.to, src.pageSize, pageLSNSize) // the rows carry the error
		_, err := pgx.ForEachRow(rows, []any{&name, &head}, func() error {
			if len(head) == pageLSNSize && pageLSN(head) <= redo && (pageLSN(head) != 0 || src.written.Redo < redo) {
				found = name + " may lack pages that the peer has"
				enough()
			}
			return ctx.Err()
		})
		return err
	})
	if found != "" {
		return found, nil
	}
	return "", errors.Join(err, src.ask(ctx))
}
