package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// A standby's start removes the files of unlogged relations, and its promotion makes empty ones. So a primary that has shut down
// cleanly links them into a directory beside them, its shelf. They belong to one point of the log, the shutdown checkpoint,
// and come back only in a promotion at that very point. See journal/unlogged-tables.md.

const (
	// shelfName is that of a directory in each database's, and of the shelfNote in the data directory. Backups pass over both.
	shelfName = pgnode.TempPrefix + ".holdfast.unlogged"

	// unshelveCommand is the EndCommand while there are shelves. It runs after the empty files are made and before any session may open them.
	// With that status the server ends, and so never serves a part of them.
	unshelveCommand = "test ! -e " + shelfName + " || for d in base/*/" + shelfName + " pg_tblspc/*/PG_*/*/" + shelfName +
		`; do test ! -d "$d" || find "$d" -type f -exec ln -f -t "$d/.." {} + || exit 126; done`

	// shelvePatience ends a shutdown that hangs before a supervisor does.
	shelvePatience = time.Minute

	// sendersPatience is ample for a standby that has kept up. The successor archives what is left.
	sendersPatience = 2 * time.Second

	// oneCheckpoint is more than a checkpoint's record takes with a page's header, and less than two records.
	oneCheckpoint = 200
)

// shelfNote exists only while the shelves are whole.
type shelfNote struct {
	Checkpoint cluster.Position
}

// endsAt reports whether a log has that checkpoint and nothing after it.
func (n shelfNote) endsAt(end cluster.Position) bool {
	return end.Epoch == n.Checkpoint.Epoch && end.LSN > n.Checkpoint.LSN && end.LSN <= n.Checkpoint.LSN+oneCheckpoint
}

// Shelve shuts a primary down, and keeps its unlogged relations for a promotion that follows with no other primary between.
func (s *Server) Shelve(ctx context.Context) error { return s.shelve(ctx, shelvePatience, func() {}) }

// ShelveForSuccessor is Shelve while clients wait. It calls ended once the server has, or has failed to.
func (s *Server) ShelveForSuccessor(ctx context.Context, ended func()) error {
	return s.shelve(ctx, sendersPatience, ended)
}

// shelve gives the archive and the standbys that long to take the shutdown checkpoint.
func (s *Server) shelve(ctx context.Context, lingering time.Duration, ended func()) error {
	s.shelving.Lock()
	defer s.shelving.Unlock()
	if !s.IsPrimary() {
		return errors.New("the server has ended")
	}
	instance := s.Instance()
	err := s.shutDownCleanly(ctx, lingering)
	s.shutDown.Store(err == nil)
	if ended(); err != nil {
		return err
	}
	defer s.noteStop()
	return s.shelveStopped(ctx, func(checkpoint cluster.Position) { s.archive.MarkShutdown(instance, checkpoint) })
}

// shelveStopped is for a primary that has shut down. It calls then, whether or not the shelves are whole.
func (s *Server) shelveStopped(ctx context.Context, then func(checkpoint cluster.Position)) error {
	control, err := s.ControlData(ctx)
	if err != nil {
		return err
	}
	if state := control["Database cluster state"]; state != "shut down" {
		return fmt.Errorf("a clean stop left the server %s", state)
	}
	at, err := cluster.ParseLSN(control["Latest checkpoint location"])
	if err := errors.Join(err, s.clearShelves()); err != nil {
		return err
	}
	checkpoint := cluster.Position{Epoch: control.Number("Latest checkpoint's TimeLineID"), LSN: at}
	defer then(checkpoint)
	if err := s.fillShelves(control); err != nil {
		return err
	}
	text, _ := json.Marshal(shelfNote{checkpoint}) // it has only numbers
	return s.sealShelves(text)
}

// shutDownCleanly does not wait for consumers of changes, which go on from their slots. Nor does it for standbys that may have gone, once nobody could be told of a commit.
func (s *Server) shutDownCleanly(ctx context.Context, lingering time.Duration) error {
	var watch sync.WaitGroup
	defer watch.Wait()
	watching, cancel := context.WithCancel(ctx)
	defer cancel()
	postmaster := s.Process.PID()
	watch.Go(func() {
		for written := false; !written && wait.Sleep(watching, 3*reloadMargin) == nil; {
			control, _ := s.ControlData(watching) // it is read again
			written = control["Database cluster state"] == "shut down"
		}
		if wait.Sleep(watching, lingering) == nil && postmaster > 0 && s.serverInData() == postmaster {
			_ = syscall.Kill(postmaster, syscall.SIGQUIT) // it may have ended
		}
	})
	watch.Go(func() {
		for silent := (loggate.SilentPeers{}); wait.Sleep(watching, reloadMargin) == nil; {
			silent.HangUp(s.Opts.DataDir, lingering)
			for _, sender := range loggate.LogicalSenders(s.Opts.DataDir) {
				_ = syscall.Kill(sender, syscall.SIGTERM) // it may have ended
			}
			if checkpointer := loggate.StuckExits(s.Opts.DataDir); checkpointer != 0 && s.writeRole(role{quorum: &cluster.Quorum{}}) == nil {
				_ = syscall.Kill(checkpointer, syscall.SIGHUP) // the postmaster passes none on by now; it may have ended
			}
		}
	})
	return s.Process.ShutdownBy(ctx, func(postmaster *os.Process) error { return loggate.BeginShutdown(postmaster.Pid) }, shelvePatience)
}

// busyQuery asks each backend that has been computing for a while to show that it looks for interrupts.
const busyQuery = `select array(select pid from (select pid from pg_stat_activity where state = 'active' and wait_event is null and datid is not null
  and query_start < now() - interval '1s' offset 0) busy where pg_log_backend_memory_contexts(pid))`

// CheckInterruptible fails if a statement would keep a clean shutdown waiting. A server that cannot be asked shows none.
func (s *Server) CheckInterruptible(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sendersPatience)
	defer cancel()
	own := pgnode.Session{Config: s.Login, Rescue: s.Rescue}
	defer own.Close()
	var busy []int
	_ = own.Row(ctx, busyQuery, &busy)
	for len(busy) > 0 && wait.Sleep(ctx, reloadMargin) == nil {
		busy = slices.DeleteFunc(busy, func(pid int) bool { return !loggate.OwesReport(pid) })
	}
	if len(busy) > 0 {
		return fmt.Errorf("the statement of process %d cannot be interrupted, so the server cannot shut down", busy[0])
	}
	return nil
}

func (s *Server) fillShelves(control pgnode.ControlData) error {
	pageSize, perFile := int(control.Number("Database block size")), uint32(control.Number("Blocks per segment of large relation"))
	for path, part := range s.unloggedParts {
		place, err := s.placeOnShelf(path)
		if err := errors.Join(err, resetGist(path, pageSize, part*perFile), os.Link(path, place)); err != nil {
			return err
		}
	}
	return nil
}

// unloggedParts yields each file that has content of an unlogged relation, and its number within the fork.
func (s *Server) unloggedParts(yield func(path string, part uint32) bool) {
	for _, first := range UnloggedFiles(s.Opts.DataDir) {
		for _, fork := range []string{"", "_fsm", "_vm"} {
			for part, path := uint32(0), first+fork; pgnode.Exists(path); part, path = part+1, fmt.Sprintf("%s%s.%d", first, fork, part+1) {
				if !yield(path, part) {
					return
				}
			}
		}
	}
}

// placeOnShelf takes the path of a relation's file.
func (s *Server) placeOnShelf(path string) (place string, err error) {
	shelf := filepath.Join(filepath.Dir(path), shelfName)
	if !pgnode.Exists(shelf) {
		err = errors.Join(os.Mkdir(shelf, s.Tools.DirMode()), s.Tools.Own(shelf))
	}
	return filepath.Join(shelf, filepath.Base(path)), err
}

func (s *Server) sealShelves(note []byte) error {
	for _, shelf := range s.shelves() {
		if err := errors.Join(pgnode.SyncDir(shelf), pgnode.SyncDir(filepath.Dir(shelf))); err != nil {
			return err
		}
	}
	return s.Tools.Write(s.DataPath(shelfName), note)
}

func (s *Server) shelves() (dirs []string) {
	for _, space := range append(s.tablespaces("*"), s.DataPath("base")) {
		databases, _ := os.ReadDir(space) // the server reports a tablespace that is missing
		for _, database := range databases {
			if shelf := filepath.Join(space, database.Name(), shelfName); pgnode.Exists(shelf) {
				dirs = append(dirs, shelf)
			}
		}
	}
	return dirs
}

// resetGist gives the pages of a GiST index the positions that they have after its build. Those of an unlogged one come from a counter
// that recovery sets back, and a search or an insert that compared old ones with new ones would miss a split, or see one where none is.
func resetGist(path string, pageSize int, number uint32) error {
	const gistID, specialSize, specialOffset, buildLSN = 0xFF81, 16, 16, 1
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	page, unused, special := make([]byte, pageSize), make([]byte, pageSize), pageSize-specialSize
	for at := int64(0); ; at, number = at+int64(pageSize), number+1 {
		if _, err := file.ReadAt(page, at); errors.Is(err, io.EOF) {
			return file.Sync()
		} else if err != nil {
			return err
		} else if bytes.Equal(page, unused) {
			continue
		}
		if int(binary.NativeEndian.Uint16(page[specialOffset:])) != special || binary.NativeEndian.Uint16(page[pageSize-2:]) != gistID {
			return nil
		}
		summed := intact(page, number)
		clear(page[special : special+pageLSNSize]) // of its last split
		binary.NativeEndian.PutUint32(page, 0)
		binary.NativeEndian.PutUint32(page[4:], buildLSN)
		if summed {
			binary.NativeEndian.PutUint16(page[pageLSNSize:], checksum(page, number))
		}
		if _, err := file.WriteAt(page, at); err != nil {
			return err
		}
	}
}

func (s *Server) isShelved() bool { return pgnode.Exists(s.DataPath(shelfName)) }

func (s *Server) readShelfNote() (note shelfNote, ok bool) {
	text, _ := os.ReadFile(s.DataPath(shelfName)) // there is seldom one
	ok = json.Unmarshal(text, &note) == nil
	return note, ok
}

// HasShelves reports whether a server that is about to be promoted has those for the end of its log.
func (s *Server) HasShelves() bool {
	s.shelving.Lock()
	defer s.shelving.Unlock()
	return s.settled != nil && s.hasShelvesFor(*s.settled)
}

func (s *Server) hasShelvesFor(end cluster.Position) bool {
	note, ok := s.readShelfNote()
	return ok && note.endsAt(end)
}

// tidyShelves comes before a start, and removes those that were never finished.
func (s *Server) tidyShelves() error {
	s.shelving.Lock()
	defer s.shelving.Unlock()
	if s.isShelved() {
		return nil
	}
	return s.clearShelves()
}

// checkShelves comes before a promotion.
func (s *Server) checkShelves(end cluster.Position) error {
	if s.hasShelvesFor(end) {
		return nil
	}
	return s.abandonShelves()
}

// readyShelves follows that. The process that replays may be promoted before it has acted on a reload, so it is first seen to have.
func (s *Server) readyShelves(ctx context.Context) error {
	if !s.isShelved() || s.isClosed() { // a closed one has had them since its start
		return nil
	}
	if err := s.enforce(ctx, role{}); err != nil {
		return err
	}
	if err := s.ops.Await(ctx, "select setting <> '' or source = 'command line' from pg_settings where name = '"+pgconf.EndCommand+"'"); err != nil {
		return err
	}
	_, err := s.awaitEndOfLog(ctx, false)
	return err
}

// abandonShelves is for a node whose log goes on from where it had stopped.
func (s *Server) abandonShelves() error {
	if !s.isShelved() {
		return nil
	}
	s.Opts.Log.Info("the log has gone on, so the files of the unlogged tables that a stop had kept are out of date")
	return s.clearShelves()
}

// spendShelves follows a promotion. What a failure leaves is of an older epoch, and so never comes back.
func (s *Server) spendShelves() {
	if !s.isShelved() {
		return
	}
	if err := s.clearShelves(); err != nil {
		s.Opts.Log.Warn("cannot remove the links to the unlogged tables", "error", err)
	}
}

// clearShelves removes the note first.
func (s *Server) clearShelves() (err error) {
	if s.isShelved() {
		if err := errors.Join(os.Remove(s.DataPath(shelfName)), pgnode.SyncDir(s.Opts.DataDir)); err != nil {
			return err
		}
	}
	for _, shelf := range s.shelves() {
		err = errors.Join(err, os.RemoveAll(shelf))
	}
	return err
}
