package archiver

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

func (k *Keeper) watchArchiver(ctx context.Context, epoch uint64, standby bool) (err error) {
	r := &k.refusals
	var successes, failures int64
	var taken, failed string
	var failing bool
	var archiver int
	if err := k.conn.Row(ctx, archiverQuery, &successes, &failures, &taken, &failed, &failing, &archiver); err != nil || archiver == 0 {
		return err
	}
	// A copy that is cut off would leave half a file, which such a command never replaces.
	k.Process.Spare(archiver)

	news := failures != r.failures && failing
	if r.failures = failures; news && pgnode.Exists(k.StatusPath(failed, Ready)) {
		if wal.TimelineOf(failed) < epoch {
			err = k.setAside(failed, successes)
		} else {
			for _, file := range r.files { // the archive itself is failing
				file.offers, file.successes = 0, successes
			}
		}
	}
	waiting := false
	for name, file := range r.files {
		switch {
		case k.isArchived(name):
			delete(r.files, name)
			r.offeredAt = time.Time{}
			err = errors.Join(err, pgnode.RemoveIfExists(k.StatusPath(name, Ready)))
		case name == taken: // in an attempt that was under way when it was set aside
			err = errors.Join(err, k.SetStatus(name, Done))
		case !file.aside, file.disputed:
		case successes == file.successes || time.Since(file.at) < refusalPause:
			waiting = waiting || successes == file.successes
		case !failing:
			err = errors.Join(err, k.offerAgain(name))
		default:
			waiting = true
		}
	}
	if name := r.due(successes); name != "" {
		r.offeredAt = time.Now()
		err = errors.Join(err, k.offerAgain(name))
	}
	k.reportDisputes()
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

func (k *Keeper) setAside(name string, successes int64) error {
	r := &k.refusals
	if r.files == nil {
		r.files = map[string]*refusal{}
	}
	if r.files[name] == nil {
		r.files[name] = &refusal{}
	}
	file := r.files[name]
	if file.offers >= refusalLimit && !file.disputed {
		if kind := filepath.Ext(name); kind == ".partial" || kind == ".backup" {
			k.Opts.Log.Info("giving up on a file that the archive refuses, since no restore reads it", "file", name)
			return k.SetStatus(name, Done)
		}
		file.disputed = true
		k.Opts.Log.Warn("the archive takes other files and refuses this one, so the log is kept from there", "file", name)
	}
	file.aside, file.at, file.successes = true, time.Now(), successes
	return pgnode.RemoveIfExists(k.StatusPath(name, Ready))
}

func (k *Keeper) offerAgain(name string) error {
	r := &k.refusals
	file := r.files[name]
	file.aside, file.offers, r.wake = false, file.offers+1, true
	return k.addStatus(name, Ready) // the operator may just have marked it as done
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

func (k *Keeper) reportDisputes() {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(k.refusals.files)), func(name string) bool { return !k.refusals.files[name].disputed })
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.dispute = ""; len(names) > 0 {
		k.dispute = fmt.Sprintf("the archive takes other files but refuses %s (1 of %d such), so a restore may end there; "+
			"make room, or if the archive has that file with the same content, create %s", names[0], len(names), k.StatusPath(names[0], Done))
	}
}
