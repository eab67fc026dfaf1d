package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// CREATE DATABASE with the strategy FILE_COPY, and ALTER DATABASE SET TABLESPACE, log only that a directory was copied.
// Replay copies whatever that holds by then. A primary makes a checkpoint at once, and so never replays such a record
// over later files. A standby may, after a crash, and so may a rebuild. The agent lets no such database count as whole.

var (
	copyPattern  = regexp.MustCompile(`^CREATE_FILE_COPY copy dir (\d+/(\d+)) to (\d+/\d+)`)
	labelPattern = regexp.MustCompile(`^START WAL LOCATION: (\S+)`)

	errRecopy = fmt.Errorf("%w, since that would copy a database again from files that have since changed", cluster.ErrUnreplayable)
)

// fileCopy names directories as tablespace/database.
type fileCopy struct {
	from, database, to string
	awaits             uint32 // the transaction without whose commit nobody uses the copy
	passed             bool   // replay may have gone on from it
	spoilt             bool
}

// moves is true of ALTER DATABASE. The original is in use afterwards only if that has failed.
func (c fileCopy) moves() bool { return strings.HasSuffix(c.to, "/"+c.database) }

// checkCopies fails if the log from there copies a directory, and then changes the original.
// The files have no change from reaches on, except that replay drops a directory without noting how far it has come.
func (l *ownLog) checkCopies(ctx context.Context, from, reaches cluster.LSN) error {
	first := wal.Endless
	if err := l.Dump(ctx, from, wal.Endless, func(line []byte) bool {
		if r := wal.ParseRecord(line); copyPattern.Match(r.Description) {
			first = r.At
		}
		return first == wal.Endless
	}, "--rmgr=Database"); err != nil || first == wal.Endless {
		return err
	}
	l.copies.owed.Store(true)
	var copies []*fileCopy
	err := l.Dump(ctx, first, wal.Endless, func(line []byte) bool {
		r := wal.ParseRecord(line)
		var dropped []string
		if bytes.HasPrefix(r.Description, []byte("DROP ")) && r.Kind == "Database" {
			dropped = strings.Fields(string(r.Description))
		}
		copies = slices.DeleteFunc(copies, func(c *fileCopy) bool { return slices.Contains(dropped, c.to) })
		changed, decided := databasesOf(r, line), r.Decides()
		for _, c := range copies {
			if c.awaits == decided {
				c.awaits = 0
			}
			c.passed = c.passed || r.At < reaches
			c.spoilt = c.spoilt || c.passed && slices.Contains(dropped, c.from) || r.At < reaches && !c.moves() && slices.Contains(changed, c.database)
		}
		if m := copyPattern.FindSubmatch(r.Description); m != nil && r.Kind == "Database" {
			copies = append(copies, &fileCopy{from: string(m[1]), database: string(m[2]), to: string(m[3]), awaits: r.XID})
		}
		return true
	})
	for _, c := range copies {
		if c.spoilt && c.awaits == 0 && l.hasDirectory(c.to) {
			return fmt.Errorf("%w: %w (%s to %s)", pgnode.ErrBadData, errRecopy, c.from, c.to)
		}
	}
	return err
}

// databasesOf lists those whose files the record changes.
func databasesOf(r wal.Record, line []byte) (changed []string) {
	if m := wal.StoragePattern.FindSubmatch(r.Description); m != nil && r.Kind == "Storage" {
		changed = append(changed, path.Dir(parseRelationFile(string(m[1])).relation))
	}
	for _, m := range wal.PagePattern.FindAllSubmatch(line, -1) {
		changed = append(changed, path.Dir(string(m[1])))
	}
	return changed
}

func (s *Server) hasDirectory(name string) bool {
	const defaultTablespace = "1663"
	tablespace, database, _ := strings.Cut(name, "/")
	if tablespace == defaultTablespace {
		return pgnode.Exists(s.DataPath("base", database))
	}
	return slices.ContainsFunc(s.tablespaces(tablespace), func(dir string) bool { return pgnode.Exists(dir + "/" + database) })
}

// checkRestart is noteCrash, planPageCheck, checkNewTablespaces and checkCopies for a stopped server.
func (s *Server) checkRestart(ctx context.Context) error {
	l, err := s.readOwnLog(ctx, nil)
	if err != nil {
		return ctx.Err() // the start will say what is wrong
	}
	if err := cmp.Or(l.noteCrash(), l.planPageCheck(ctx), l.checkNewTablespaces(ctx, l.Written.Redo)); err != nil {
		return err
	}
	// Only a standby notes how far its files have come.
	control, _ := s.ControlData(ctx) // it has just been read
	if state := control["Database cluster state"]; state != "in archive recovery" && state != "shut down in recovery" {
		l.Reaches = wal.Endless
	}
	if err := l.checkCopies(ctx, l.Written.Redo, l.Reaches); errors.Is(err, errRecopy) {
		return l.withEnd(ctx, err)
	}
	return ctx.Err() // likewise
}

// withEnd adds where the log ends to the reason why it is not replayed, so that the node can still vote.
func (l *ownLog) withEnd(ctx context.Context, why error) error {
	var last cluster.LSN
	if err := l.Dump(ctx, l.Written.Redo, wal.Endless, func(line []byte) bool {
		last = max(last, wal.ParseRecord(line).At)
		return true
	}); err != nil {
		return why
	}
	if whole, _ := l.EndsBefore(l.GapAfter(last)); !whole || last < l.Written.At.LSN {
		return why
	}
	end := cluster.Position{Epoch: l.History[len(l.History)-1].Epoch, LSN: last + 1}
	if l.Reaches != wal.Endless {
		end.LSN = max(end.LSN, l.Reaches)
	}
	return cluster.SoundLogError{Err: why, System: l.System, End: end}
}

// replayStart is where a rebuilt server will begin.
func (m *mender) replayStart(ctx context.Context) (cluster.LSN, error) {
	label, _ := os.ReadFile(m.DataPath("backup_label")) // gone once replay has begun
	if match := labelPattern.FindSubmatch(label); match != nil {
		return cluster.ParseLSN(string(match[1]))
	}
	control, err := m.ControlData(ctx)
	if err != nil {
		return 0, err
	}
	return cluster.ParseLSN(control["Latest checkpoint's REDO location"])
}

// checkReplay is checkCopies for a rebuild, which then has to begin again from a later checkpoint.
func (m *mender) checkReplay(ctx context.Context, from cluster.LSN, p progress) error {
	err := m.log().checkCopies(ctx, from, wal.Endless)
	if errors.Is(err, errRecopy) {
		return errors.Join(err, m.writeProgress(progress{Saved: p.Saved}))
	}
	return ctx.Err() // replay will say if the log cannot be read
}

// databaseList changes when a database is created or moved.
const databaseList = `(select sum(hashtext(oid || '/' || dattablespace)) from pg_database)`

// copyKeeper belongs to Status.
type copyKeeper struct {
	databases int64
	busy      atomic.Bool
	owed      atomic.Bool // a start has found such a record ahead of it
}

// tendCopies has a standby put such a record behind it, as its primary has. The checkpoint precedes the commit.
func (s *Server) tendCopies(databases int64, standby bool) {
	k := &s.copies
	if k.databases == 0 || !standby {
		k.databases = databases
	}
	if !standby || databases == k.databases && !k.owed.Load() || !k.busy.CompareAndSwap(false, true) {
		return
	}
	k.databases = databases
	k.owed.Store(false)
	go func() {
		defer k.busy.Store(false)
		// It ends with the server at the latest.
		if err := pgnode.Once(context.Background(), s.Login, "checkpoint"); err != nil {
			s.Opts.Log.Debug("cannot make a restartpoint behind a new database", "error", err)
		}
	}()
}
