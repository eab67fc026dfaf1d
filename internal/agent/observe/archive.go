package observe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// With archive_mode = on, a standby takes all that it has received to be archived. So a primary's watermark says
// what the archive may lack, and its successor has the server run archive_command for those files. That goes past
// the archiver, which would stop for good at a file that a careful command refuses because it is there already.
// Only the archiver can call archive_library, so there the files go on its list, and come off it again if it fails at them.

const (
	archiveInterval = 250 * time.Millisecond
	longestRefusal  = 5 * time.Minute // between two offers of a file
	mostSpurns      = 5

	// The position is read first, since a segment is ready before the position passes it.
	archiverQuery = `select pg_current_wal_flush_lsn()::text, pg_size_bytes(current_setting('wal_segment_size')),
  current_setting('archive_mode') = 'on', current_setting('archive_library') <> '', current_setting('archive_command'),
  array(select left(name, -6) from pg_ls_dir('pg_wal/archive_status') name where name ~ '^(\w{24}|\w{8}\.history)\.ready$' order by name collate "C"),
  coalesce(last_failed_wal, ''), failed_count, archived_count,
  (select coalesce(max(name collate "C"), '') from pg_ls_dir('pg_wal') name where $1 and name ~ '^\w{24}\.\w{8}\.backup$') from pg_stat_archiver`
)

// unarchived is what the archive may lack. It is zero if nobody keeps count.
type unarchived struct {
	Timeline uint64      // the history files after this one
	From     cluster.LSN // the log from this segment on
	Files    string      // and these, between spaces
	Keep     cluster.LSN `json:",omitempty"` // see keepLog
	Lost     span        `json:",omitzero"`  // covers the segments among Files that the primary does not have
}

// span is the log from From up to To.
type span struct{ From, To cluster.LSN }

// keeps reports whether a server that has the segment is to keep it. Those that the primary has lost may precede Keep
// by any distance, so only their copies stay, and not the log in between.
func (u unarchived) keeps(start cluster.LSN) bool {
	return start >= u.Keep || u.Lost.From <= start && start < u.Lost.To
}

var walFile = regexp.MustCompile(`^[0-9A-F]{8}([0-9A-F]{16}|\.history)$`)

// upTo lists the files, but none of the log from From on that ends after that position.
func (u unarchived) upTo(end cluster.LSN, history cluster.History, segmentSize uint64) []string {
	if u.Timeline == 0 {
		return nil
	}
	files := slices.DeleteFunc(strings.Fields(u.Files), func(name string) bool { return !walFile.MatchString(name) })
	for _, fork := range history[:len(history)-1] {
		if fork.Epoch > u.Timeline {
			files = append(files, fmt.Sprintf("%08X.history", fork.Epoch))
		}
	}
	for at, size := u.From, cluster.LSN(segmentSize); at+size <= end; at += size {
		files = append(files, wal.ArchivedName(history, at, segmentSize))
	}
	return files
}

// archivist belongs to one reign.
type archivist struct {
	*reign
	conn      *pgx.Conn
	inherited unarchived
	debts     []string // what that comes to
	owed      []string // those of them that are left to this agent
	refused   []string // likewise, until they are offered again
	lost      []string // those that this server does not have, until fetchBacklog finds them
	pause     time.Duration
	resume    time.Time

	failures, successes int64 // the archiver's
	listedAt            int64 // its failures when a file was last put on its list
	refusals            refusals
}

// refusals tells a file that the archive has already from one that keeps meeting an outage.
type refusals struct {
	after  map[string]int64 // the archiver's successes when each was last refused
	spurns map[string]int   // how often that followed a new success, since the backlog last shrank
	left   int
}

// unwanted files are in the archive, it seems, so no log is kept for them.
func (r *refusals) unwanted(name string) bool { return r.spurns[name] >= mostSpurns }

// due reports whether the archive has shown since the last refusal that it works.
func (r *refusals) due(name string, successes int64) bool {
	before, refused := r.after[name]
	return refused && successes > before && !r.unwanted(name)
}

func (r *refusals) add(name string, successes int64) {
	if r.due(name, successes) {
		r.spurns[name]++
	}
	r.after[name] = successes
}

func (r *refusals) noteBacklog(files int) {
	if files < r.left {
		clear(r.spurns)
	}
	r.left = files
}

func newRefusals() refusals { return refusals{after: map[string]int64{}, spurns: map[string]int{}} }

// keepArchive works until the reign ends.
func (r *reign) keepArchive(inherited unarchived) {
	k := &archivist{reign: r, inherited: inherited, pause: time.Second, refusals: newRefusals()}
	defer k.disconnect()
	for pause := time.Duration(0); wait.Sleep(r.ctx, pause) == nil; {
		err := k.step(r.ctx)
		switch pause = archiveInterval; {
		case err != nil && r.ctx.Err() == nil:
			r.log.Warn("cannot look after the archive", "error", err)
			k.disconnect()
			pause = lookLimit
		case k.conn == nil:
			return
		case len(k.owed) > 0:
			pause = 0
		}
	}
}

func (k *archivist) disconnect() {
	if k.conn != nil {
		k.conn.PgConn().Conn().Close()
		k.conn = nil
	}
}

// step offers at most one file. It disconnects if there will never be work.
func (k *archivist) step(ctx context.Context) (err error) {
	if k.conn == nil {
		if k.conn, err = pgx.ConnectConfig(ctx, k.Agent.server.admin()); err != nil {
			return err
		}
	}
	var position, command, failed, backup string
	var size uint64
	var on, library bool
	var ready []string
	if err := k.conn.QueryRow(ctx, archiverQuery, len(k.lost) > 0).Scan(&position, &size, &on, &library, &command, &ready, &failed, &k.failures, &k.successes, &backup); err != nil {
		return err
	}
	if !on { // until a restart
		k.disconnect()
		k.report(unarchived{}, nil)
		return nil
	}
	flushed, err := cluster.ParseLSN(position)
	if err != nil {
		return err
	}
	if k.debts == nil {
		k.owed = k.inherited.upTo(k.history[len(k.history)-1].Start, k.history, size)
		k.debts = append([]string{}, k.owed...)
	}
	works := len(ready) == 0 && slices.ContainsFunc(k.refused, func(name string) bool { return k.refusals.due(name, k.successes) })
	if len(k.owed) == 0 {
		if works || time.Now().After(k.resume) {
			k.owed = slices.Clone(k.refused)
		}
		if err := k.recall(ctx); err != nil {
			return err
		}
	}
	// A former primary's archiver may still have them on its list.
	k.owed = slices.DeleteFunc(k.owed, func(name string) bool { return slices.Contains(ready, name) })

	now := unarchived{Timeline: uint64(k.server.Timeline), From: flushed - flushed%cluster.LSN(size)}
	files := slices.Concat(k.owed, k.refused)
	for _, name := range ready {
		switch timeline, start, isSegment := parseName(name, size); {
		case isSegment && timeline == now.Timeline:
			now.From = min(now.From, start)
		case timeline == now.Timeline || k.inherited.Timeline == 0:
			files = append(files, name)
		case slices.Contains(k.debts, name):
			if files = append(files, name); name == failed && k.failures != k.listedAt {
				k.refuse(name)
				err = k.mark(ctx, name, "ready", "done")
			}
		case name == failed: // another primary has archived it since, and the archiver would get no further
			err = k.mark(ctx, name, "ready", "done")
		}
	}
	slices.Sort(files)
	files = slices.Compact(files)
	k.refusals.noteBacklog(len(files))
	// A lost file stays in the watermark, for the next agent or primary, until this server has the label of a later backup.
	k.lost = slices.DeleteFunc(k.lost, func(name string) bool { return !needs(backup, name) })
	now.Files, now.Keep = strings.Join(slices.Concat(files, k.lost), " "), now.From
	for _, name := range files {
		if _, start, isSegment := parseName(name, size); isSegment && !k.refusals.unwanted(name) {
			now.Keep = min(now.Keep, start)
		}
	}
	for _, name := range k.lost {
		if _, start, isSegment := parseName(name, size); isSegment {
			now.Lost = span{min(cmp.Or(now.Lost.From, start), start), max(now.Lost.To, start+cluster.LSN(size))}
		}
	}
	k.report(now, k.findings())
	if err != nil || len(k.owed) == 0 {
		return err
	}
	return k.offer(ctx, command, library)
}

// recall makes the lost files that have been fetched owed again.
func (k *archivist) recall(ctx context.Context) error {
	still, err := absent(ctx, k.conn, k.lost)
	if err != nil {
		return err
	}
	for _, name := range k.lost {
		if _, lost := slices.BinarySearch(still, name); !lost {
			k.owed = append(k.owed, name)
		}
	}
	k.lost = still
	return nil
}

// needs reports whether a restore needs a file although the backup with that label, if any, has been taken.
func needs(label, name string) bool {
	return strings.TrimSuffix(name, ".history") >= label[:min(len(label), 24)]
}

func parseName(name string, segmentSize uint64) (timeline uint64, start cluster.LSN, isSegment bool) {
	var high, low uint64
	n, _ := fmt.Sscanf(name, "%8X%8X%8X", &timeline, &high, &low)
	return timeline, cluster.LSN(high<<32 + low*segmentSize), n == 3
}

// offer takes the first that is owed.
func (k *archivist) offer(ctx context.Context, command string, library bool) error {
	name := k.owed[0]
	kept, taken, err := k.hand(ctx, name, command, library)
	if _, refused := errors.AsType[*pgconn.PgError](err); err != nil && (!refused || !kept) {
		return err
	}
	k.owed, k.refused = k.owed[1:], slices.DeleteFunc(k.refused, func(other string) bool { return other == name })
	switch {
	case taken:
		k.log.Info("passed on to the archive a file that an earlier primary may have left", "file", name)
	case kept:
		k.refuse(name)
	default:
		k.lost = append(k.lost, name)
	}
	if len(k.owed) == 0 {
		k.resume, k.pause = time.Now().Add(k.pause), min(2*k.pause, longestRefusal)
		if len(k.lost) > 0 && !kept {
			k.log.Warn("the archive may lack log that this server does not have; unless another server has it, take a base backup", "from", slices.Min(k.lost))
		}
	}
	return nil
}

// hand gives the archive, or else the archiver, a file that is in pg_wal or has been set aside.
func (k *archivist) hand(ctx context.Context, name, command string, library bool) (kept, taken bool, err error) {
	if kept, err = hasFile(ctx, k.conn, asideDir+"/"+name); kept {
		defer func() { err = errors.Join(shell(ctx, k.conn, fmt.Sprintf(letGo, name)), err) }()
		err = shell(ctx, k.conn, fmt.Sprintf(bringBack, asideDir, name))
	} else if err == nil {
		kept, err = hasFile(ctx, k.conn, "pg_wal/"+name)
	}
	switch {
	case err != nil, !kept, !library && command == "":
		return kept, false, err
	case library:
		k.listedAt, err = k.failures, k.mark(ctx, name, "done", "ready")
	default:
		err = shell(ctx, k.conn, strings.NewReplacer("%%", "%", "%p", "pg_wal/"+name, "%f", name).Replace(command))
	}
	return true, err == nil, err
}

func (k *archivist) refuse(name string) {
	if k.refusals.add(name, k.successes); !slices.Contains(k.refused, name) {
		k.refused = append(k.refused, name)
	}
}

// mark changes the archiver's account of a file.
func (k *archivist) mark(ctx context.Context, name, from, to string) error {
	return shell(ctx, k.conn, fmt.Sprintf("cd pg_wal/archive_status && { mv %[1]s.%[2]s %[1]s.%[3]s || touch %[1]s.%[3]s; }", name, from, to))
}

func (k *archivist) findings() (findings []control.Finding) {
	note := func(files []string, text string) {
		if len(files) > 0 {
			findings = append(findings, control.Finding{Text: fmt.Sprintf("an earlier primary may not have archived %s (1 of %d such), and %s", slices.Min(files), len(files), text)})
		}
	}
	note(k.refused, "the archive has not taken it; if it is not there, a restore ends before it")
	note(k.lost, "this one has not found it on any server; take a base backup")
	return findings
}

func (k *archivist) report(now unarchived, findings []control.Finding) {
	k.update(func() {
		if k.archiveFindings = findings; now != k.watermark.Unarchived && k.ctx.Err() == nil {
			k.watermark.Serial, k.watermark.Unarchived = k.watermark.Serial+1, now
		}
	})
}
