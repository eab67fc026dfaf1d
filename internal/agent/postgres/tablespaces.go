package postgres

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgnode"
)

// A tablespace is on a disk of its own, which can come back old or empty under a data directory that is sound.
// The server would not notice. So the agent stamps each with the time, and then notes that in its own directory.
// A stamp is the time of change of an empty directory, since any file there would keep the tablespace from being dropped.

const (
	stampPrefix = "holdfast.stamp."
	// The stamps are renewed this soon after a checkpoint, and otherwise with the chores.
	stampInterval = 200 * time.Millisecond
)

// stamper is the state of the stamping that Status starts.
type stamper struct {
	busy    sync.Mutex
	working atomic.Bool
	at      time.Time
	changed [2]time.Time // the control file and the list of tablespaces, as of then
}

// tablespaces lists the directories that have this database's files, through their links.
func (s *Server) tablespaces(pattern string) []string {
	dirs, _ := filepath.Glob(s.DataPath("pg_tblspc", pattern, fmt.Sprintf("PG_%d_*", s.Tools.Version))) // fails only on a bad pattern
	return dirs
}

func (s *Server) stampPath(dir string) string { return filepath.Join(dir, stampPrefix+s.Opts.Name) }

// stampsPath has the seconds of each stamp, by its tablespace's OID.
func (s *Server) stampsPath() string { return s.ServerPath("tablespaces") }

func (s *Server) readStamps() map[string]int64 {
	stamps := map[string]int64{}
	text, _ := os.ReadFile(s.stampsPath()) // absent without tablespaces
	_ = json.Unmarshal(text, &stamps)
	return stamps
}

func changedAt(path string) time.Time {
	info, err := os.Stat(path)
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// tendStamps works beside Status, since it waits for the disks. It returns for how long it has been doing so.
func (s *Server) tendStamps() time.Duration {
	k := &s.stamper
	if k.working.Load() {
		return time.Since(k.at)
	}
	changed := [2]time.Time{changedAt(s.DataPath(controlFile)), changedAt(s.DataPath("pg_tblspc"))}
	due := changed[1] != k.changed[1] || time.Since(k.at) > pgnode.ChoreInterval || changed != k.changed && time.Since(k.at) > stampInterval
	if !due || !k.busy.TryLock() {
		return 0
	}
	k.working.Store(true)
	k.at, k.changed = time.Now(), changed
	go func() {
		defer k.busy.Unlock()
		defer k.working.Store(false)
		s.Process.AwaitLogDisk()
		if err := s.stampAlone(); err != nil {
			s.Opts.Log.Warn("cannot stamp the disks", "error", err)
		}
	}()
	return 0
}

func (s *Server) stamp() (err error) {
	if s.Instance() == "" || pgnode.Exists(s.unfinishedPath()) {
		return nil
	}
	old, redo := s.readStamps(), s.readRedo()
	stamps := maps.Clone(old)
	maps.DeleteFunc(stamps, func(oid string, _ int64) bool { return !s.hasLink(oid) })
	at := max(time.Now().Unix(), s.stampOf(s.LogDir())+1, s.tablesStamp()+1)
	if err := s.setStamp(s.LogDir(), at); err != nil {
		return err
	}
	err = s.setStamp(s.Opts.DataDir, at)
	for _, dir := range s.tablespaces("*") {
		failure := s.setStamp(dir, at)
		if err = errors.Join(err, failure); failure == nil {
			oid := filepath.Base(filepath.Dir(dir))
			stamps[oid], err = at, errors.Join(err, pgnode.RemoveIfExists(s.restampNote(oid)))
		}
	}
	if len(stamps) > 0 {
		if stamps[stampedRedo] = old[stampedRedo]; err == nil && redo != 0 {
			stamps[stampedRedo] = redo
		}
	}
	if maps.Equal(stamps, old) {
		return err
	}
	text, _ := json.Marshal(stamps) // it has only numbers
	return errors.Join(err, s.Tools.Write(s.stampsPath(), text))
}

// makeStamp does not bring back a tablespace that is being dropped.
func (s *Server) makeStamp(dir string) error {
	err := os.Mkdir(s.stampPath(dir), 0o755) // a backup may read it while it is still root's
	if errors.Is(err, os.ErrExist) {
		return nil
	}
	return errors.Join(err, s.Tools.Own(s.stampPath(dir)), os.Chmod(s.stampPath(dir), s.Tools.DirMode()), pgnode.SyncDir(dir))
}

func (s *Server) hasLink(oid string) bool { return isThere(s.DataPath("pg_tblspc", oid)) }

// checkStamps is for a server that has stopped.
func (s *Server) checkStamps(ctx context.Context) error {
	s.stamper.busy.Lock()
	defer s.stamper.busy.Unlock()
	for oid, want := range s.readStamps() {
		if dirs := s.tablespaces(oid); s.hasLink(oid) && (len(dirs) == 0 || s.isOlder(dirs[0], max(want, changedAt(s.restampNote(oid)).Unix()))) {
			return s.errOldTablespace(oid)
		}
	}
	if err := s.checkLogStamp(); err != nil {
		return err
	}
	return s.checkUnstamped(ctx)
}

func (s *Server) errOldTablespace(oid string) error {
	return fmt.Errorf("%w: the disk of the tablespace %s is missing, empty or older than the rest", pgnode.ErrBadData, s.DataPath("pg_tblspc", oid))
}

// isOlder reports whether a tablespace lacks the stamp of that time. A DROP TABLESPACE that is
// refused for the files in it may have removed the stamp first, and has then set the directory's own time.
func (s *Server) isOlder(dir string, want int64) bool {
	if pgnode.Exists(s.stampPath(dir)) {
		return changedAt(s.stampPath(dir)).Unix() < want
	}
	entries, _ := os.ReadDir(dir)
	return len(entries) == 0 || changedAt(dir).Unix() < min(want, changedAt(s.stampsPath()).Unix()) // a stamp may be ahead of the clock
}

// claimTablespace comes before a rebuild changes anything in dir, which is the source's name for a
// tablespace's directory. If the link to it is new, whatever lies there may be somebody else's.
func (m *mender) claimTablespace(ctx context.Context, conn *pgx.Conn, dir string, linked bool) error {
	path := m.DataPath(dir)
	place, _ := filepath.EvalSymlinks(path) // only for the message
	if entries, _ := os.ReadDir(path); !linked && len(entries) > 0 && !pgnode.Exists(m.stampPath(path)) {
		return errors.Join(fmt.Errorf("%s has files that are not known to be this node's; empty it", place), os.Remove(filepath.Dir(path)))
	}
	probe := filepath.Join(dir, stampPrefix+rand.Text())
	if err := errors.Join(m.MakeDir(path), os.Mkdir(m.DataPath(probe), 0o700)); err != nil {
		return err
	}
	var shared bool
	err := conn.QueryRow(ctx, "select (pg_stat_file($1, true)).size is not null", probe).Scan(&shared)
	if err := errors.Join(err, os.Remove(m.DataPath(probe))); err != nil {
		return err
	}
	if shared {
		return fmt.Errorf("the server at %s has its tablespace in the same directory, %s", m.src.addr, place)
	}
	return m.makeStamp(path)
}
