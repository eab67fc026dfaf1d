package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
)

// A file of an earlier timeline may have been archived by that timeline's primary, in its last moments.
// Many commands refuse a file that is there already, and the archiver then goes no further.
// Nothing tells that from a failure, so the file is set aside, and offered again when the archive has
// taken another. The mark stays before it until the archive takes it, or the operator says that it is there.

const (
	// refusalLimit is how many such offers are made at once. The archiver tries three times for each.
	refusalLimit = 3
	refusalPause = 500 * time.Millisecond
	// disputePause spaces the offers after those, of all files together, since each holds the archiver up.
	disputePause = 2 * time.Second
	// idlePause is how long one of them waits for the archive to take another file.
	idlePause = time.Minute
)

// refusals is what the agent has seen of the archiver.
type refusals struct {
	failures  int64
	files     map[string]*refusal
	wake      bool      // there is new work, which the archiver would notice only in a minute
	switched  int64     // one more than the successes at the last switch of segments
	offeredAt time.Time // a disputed file
}

type refusal struct {
	aside     bool
	disputed  bool // it has been refused at refusalLimit offers
	at        time.Time
	successes int64 // the archiver's, when it was set aside
	offers    int
}

const archiverQuery = `select archived_count, failed_count, coalesce(last_archived_wal, ''), coalesce(last_failed_wal, ''),
  coalesce(last_failed_time > coalesce(last_archived_time, '-infinity'), false),
  coalesce((select min(pid) from pg_stat_activity where backend_type = 'archiver'), 0) from pg_stat_archiver`

func (s *Server) watchArchiver(ctx context.Context, epoch uint64, standby bool) (err error) {
	k, r := &s.archive, &s.archive.refusals
	var successes, failures int64
	var taken, failed string
	var failing bool
	var archiver int
	if err := k.conn.Row(ctx, archiverQuery, &successes, &failures, &taken, &failed, &failing, &archiver); err != nil || archiver == 0 {
		return err
	}
	// A copy that is cut off would leave half a file, which such a command never replaces.
	s.Process.Spare(archiver)

	news := failures != r.failures && failing
	if r.failures = failures; news && pgnode.Exists(s.statusPath(failed, ready)) {
		if wal.TimelineOf(failed) < epoch {
			err = s.setAside(failed, successes)
		} else {
			for _, file := range r.files { // the archive itself is failing
				file.offers, file.successes = 0, successes
			}
		}
	}
	waiting := false
	for name, file := range r.files {
		switch {
		case s.isArchived(name):
			delete(r.files, name)
			r.offeredAt = time.Time{}
			err = errors.Join(err, pgnode.RemoveIfExists(s.statusPath(name, ready)))
		case name == taken: // in an attempt that was under way when it was set aside
			err = errors.Join(err, s.setStatus(name, done))
		case !file.aside, file.disputed:
		case successes == file.successes || time.Since(file.at) < refusalPause:
			waiting = waiting || successes == file.successes
		case !failing:
			err = errors.Join(err, s.offerAgain(name))
		default:
			waiting = true
		}
	}
	if name := r.due(successes); name != "" {
		r.offeredAt = time.Now()
		err = errors.Join(err, s.offerAgain(name))
	}
	s.reportDisputes()
	if waiting && !standby && r.switched != successes+1 {
		r.switched = successes + 1
		err = errors.Join(err, k.conn.Exec(ctx, "select pg_logical_emit_message(false, 'holdfast', ''), pg_switch_wal()"))
	}
	// A signal also cuts short the pauses between its attempts at a file that it has been spared.
	if hurry := news && wal.TimelineOf(failed) < epoch; r.wake || hurry {
		r.wake = false
		_ = syscall.Kill(archiver, syscall.SIGUSR1) // it may have ended
	}
	return err
}

func (s *Server) setAside(name string, successes int64) error {
	r := &s.archive.refusals
	if r.files == nil {
		r.files = map[string]*refusal{}
	}
	if r.files[name] == nil {
		r.files[name] = &refusal{}
	}
	file := r.files[name]
	if file.offers >= refusalLimit && !file.disputed {
		if kind := filepath.Ext(name); kind == ".partial" || kind == ".backup" {
			s.Opts.Log.Info("giving up on a file that the archive refuses, since no restore reads it", "file", name)
			return s.setStatus(name, done)
		}
		file.disputed = true
		s.Opts.Log.Warn("the archive takes other files and refuses this one, so the log is kept from there", "file", name)
	}
	file.aside, file.at, file.successes = true, time.Now(), successes
	return pgnode.RemoveIfExists(s.statusPath(name, ready))
}

func (s *Server) offerAgain(name string) error {
	r := &s.archive.refusals
	file := r.files[name]
	file.aside, file.offers, r.wake = false, file.offers+1, true
	return s.addStatus(name, ready) // the operator may just have marked it as done
}

// due returns the disputed file whose turn it is, if any.
func (r *refusals) due(successes int64) (next string) {
	if time.Since(r.offeredAt) < disputePause {
		return ""
	}
	for name, file := range r.files {
		if file.disputed && file.aside && (successes != file.successes || time.Since(file.at) > idlePause) &&
			(next == "" || file.at.Before(r.files[next].at)) {
			next = name
		}
	}
	return next
}

func (s *Server) reportDisputes() {
	k := &s.archive
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(k.refusals.files)), func(name string) bool { return !k.refusals.files[name].disputed })
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.dispute = ""; len(names) > 0 {
		k.dispute = fmt.Sprintf("the archive takes other files but refuses %s (1 of %d such), so a restore may end there; "+
			"make room, or if the archive has that file with the same content, create %s", names[0], len(names), s.statusPath(names[0], done))
	}
}
