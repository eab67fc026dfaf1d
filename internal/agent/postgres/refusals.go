package postgres

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// A file of an earlier timeline may have been archived by that timeline's primary, in its last moments.
// Many commands refuse a file that is there already, and the archiver then goes no further.
// Nothing tells that from a failure, so the file is set aside, and offered again each time that
// the archive has just taken another. One that is refused every time is taken to be there.

const (
	// refusalLimit is how many such offers it takes. The archiver tries three times for each.
	refusalLimit = 3
	refusalPause = 500 * time.Millisecond
)

// refusals is what the agent has seen of the archiver.
type refusals struct {
	failures int64
	files    map[string]*refusal
	wake     bool  // there is new work, which the archiver would notice only in a minute
	switched int64 // one more than the successes at the last switch of segments
}

type refusal struct {
	aside     bool
	at        time.Time
	successes int64 // the archiver's, when it was set aside
	offers    int
}

const archiverQuery = `select archived_count, failed_count, coalesce(last_failed_wal, ''),
  coalesce(last_failed_time > coalesce(last_archived_time, '-infinity'), false),
  coalesce((select min(pid) from pg_stat_activity where backend_type = 'archiver'), 0) from pg_stat_archiver`

func (s *Server) watchArchiver(ctx context.Context, epoch uint64, standby bool) (err error) {
	k, r := &s.archive, &s.archive.refusals
	var successes, failures int64
	var failed string
	var failing bool
	var archiver int
	if err := k.conn.row(ctx, archiverQuery, &successes, &failures, &failed, &failing, &archiver); err != nil || archiver == 0 {
		return err
	}
	// A copy that is cut off would leave half a file, which such a command never replaces.
	s.process.Spare(archiver)

	news := failures != r.failures && failing
	if r.failures = failures; news && exists(s.statusPath(failed, ready)) {
		if timelineOf(failed) < epoch {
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
		case !file.aside:
		case successes == file.successes || time.Since(file.at) < refusalPause:
			waiting = waiting || successes == file.successes
		case !failing:
			file.aside, file.offers, r.wake = false, file.offers+1, true
			err = errors.Join(err, s.setStatus(name, ready))
		default:
			waiting = true
		}
	}
	if waiting && !standby && r.switched != successes+1 {
		r.switched = successes + 1
		err = errors.Join(err, k.conn.exec(ctx, "select pg_logical_emit_message(false, 'holdfast', ''), pg_switch_wal()"))
	}
	// A signal also cuts short the pauses between its attempts at a file that it has been spared.
	if hurry := news && timelineOf(failed) < epoch; r.wake || hurry {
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
	if file.offers >= refusalLimit {
		s.opts.Log.Info("the archive takes other files and refuses this one, so an earlier primary has archived it", "file", name)
		return s.setStatus(name, done)
	}
	file.aside, file.at, file.successes = true, time.Now(), successes
	return s.setStatus(name, "")
}
