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
	"slices"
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

	instance string
	places   places // as that has had them
}

// places has the directory that each link has led to, by the link's path. Only a mount changes one under a server or a rebuild.
type places map[string]os.FileInfo

// moved notes a link's directory, and reports whether it has had another.
func (p places) moved(link string) bool {
	now, err := os.Stat(link)
	if err == nil && p[link] == nil {
		p[link] = now
	}
	return err == nil && !os.SameFile(p[link], now)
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
	instance := s.Instance()
	if instance == "" || pgnode.Exists(s.unfinishedPath()) {
		return nil
	}
	old, redo := s.readStamps(), s.readRedo()
	if link := s.swappedTablespace(instance, old); link != "" { // a new stamp would destroy the only sign
		defer s.Opts.Exited()
		return s.disown("the database has got another disk under its server, at " + link)
	}
	stamps := maps.Clone(old)
	maps.DeleteFunc(stamps, func(oid string, _ int64) bool { return !s.hasLink(oid) })
	at := max(time.Now().Unix(), s.stampOf(s.LogDir())+1, s.tablesStamp()+1)
	if err := s.setStamp(s.LogDir(), at); err != nil {
		return err
	}
	for _, dir := range s.tablespaces("*") {
		failure := s.setStamp(dir, at)
		if err = errors.Join(err, failure); failure == nil {
			oid := filepath.Base(filepath.Dir(dir))
			stamps[oid], err = at, errors.Join(err, pgnode.RemoveIfExists(s.restampNote(oid)))
		}
	}
	if err = errors.Join(err, s.setStamp(s.Opts.DataDir, at)); len(stamps) > 0 { // last, so that it can stand in for the notes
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

// swappedTablespace returns the link of one whose disk is not the one that the running server began on, if any.
func (s *Server) swappedTablespace(instance string, notes map[string]int64) string {
	k := &s.stamper
	if k.instance != instance {
		k.instance, k.places = instance, places{}
	}
	for _, link := range s.tablespaceLinks() {
		oid := filepath.Base(link)
		if dirs := s.tablespaces(oid); k.places.moved(link) || len(dirs) > 0 && s.hasStampBefore(dirs[0], s.stampDue(oid, notes)) {
			return link
		}
	}
	return ""
}

func (s *Server) tablespaceLinks() []string {
	links, _ := filepath.Glob(s.DataPath("pg_tblspc", "[0-9]*")) // fails only on a bad pattern
	return links
}

// stampDue is the least that a tablespace's stamp can be. Where agent.dir has no note, as on a new host, the data directory tells.
func (s *Server) stampDue(oid string, notes map[string]int64) int64 {
	if noted, has := notes[oid]; has {
		return max(noted, changedAt(s.restampNote(oid)).Unix())
	}
	if dirs := s.tablespaces(oid); len(dirs) > 0 && s.stampOf(dirs[0]) == 0 {
		return 0 // it is new, and its stamp has the clock's time, of which the others may be ahead
	}
	return s.stampOf(s.Opts.DataDir)
}

func (s *Server) hasStampBefore(dir string, due int64) bool {
	at := changedAt(s.stampPath(dir))
	return !at.IsZero() && at.Unix() < due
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

// checkLinks keeps a node whose volume is not mounted from giving up its data, and from copying that volume's files to another.
func (s *Server) checkLinks() error {
	for _, link := range append(s.tablespaceLinks(), s.DataPath("pg_wal")) {
		if target, notLink := os.Readlink(link); notLink == nil && !pgnode.Exists(link) {
			return fmt.Errorf("%s leads to %s, which is missing; mount its volume, or make it anew and empty if that is lost", link, target)
		}
	}
	return nil
}

// checkStamps is for a server that has stopped.
func (s *Server) checkStamps(ctx context.Context) error {
	s.stamper.busy.Lock()
	defer s.stamper.busy.Unlock()
	notes := s.readStamps()
	for _, link := range s.tablespaceLinks() {
		oid := filepath.Base(link)
		dirs, due := s.tablespaces(oid), s.stampDue(oid, notes)
		if due != 0 && (len(dirs) == 0 || s.hasStampBefore(dirs[0], due) || notes[oid] != 0 && s.hasLostStamp(dirs[0], due)) {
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

// hasLostStamp reports whether a tablespace lacks one for no good reason. A DROP TABLESPACE that is
// refused for the files in it may have removed the stamp first, and has then set the directory's own time.
func (s *Server) hasLostStamp(dir string, want int64) bool {
	if pgnode.Exists(s.stampPath(dir)) {
		return false
	}
	entries, _ := os.ReadDir(dir)
	return len(entries) == 0 || changedAt(dir).Unix() < min(want, changedAt(s.stampsPath()).Unix()) // a stamp may be ahead of the clock
}

var errRemounted = errors.New("another disk has been mounted at a tablespace meanwhile")

// checkPlaces is for the end of a rebuild, which must then start over.
func (m *mender) checkPlaces(p progress) error {
	if !slices.ContainsFunc(m.tablespaceLinks(), m.places.moved) {
		return nil
	}
	return errors.Join(errRemounted, m.writeProgress(progress{Saved: p.Saved}))
}

// claimTablespace comes before a rebuild changes anything in dir, which is the source's name for a
// tablespace's directory. If the link to it is new, whatever lies there may be somebody else's.
func (m *mender) claimTablespace(ctx context.Context, conn *pgx.Conn, dir string, linked bool) error {
	path := m.DataPath(dir)
	place, _ := filepath.EvalSymlinks(path) // only for the message
	if entries, _ := os.ReadDir(path); !linked && len(entries) > 0 && !pgnode.Exists(m.stampPath(path)) {
		return errors.Join(fmt.Errorf("%s has files that are not known to be this node's; empty it", place), os.Remove(filepath.Dir(path)))
	}
	if m.places.moved(filepath.Dir(path)) {
		return errRemounted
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
