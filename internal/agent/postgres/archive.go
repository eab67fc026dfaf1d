package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A standby takes all that it has received to be archived, so PostgreSQL never archives what
// a primary had not got round to. The agents therefore keep a mark: how far the archive is whole.
// The primary moves it and tells the standbys, every server keeps its log from there,
// and a new primary hands all of that to its archiver.

const (
	// archivedFile holds the mark, which is never beyond this server's own log. It lies
	// in the data directory, so that a rewind or a copy brings the one that fits.
	// A zero mark says that PostgreSQL's own account is true, as it is of a server that was never a standby.
	archivedFile = "holdfast.archived"
	// archiversFile exists once the cluster has had an archive. An earlier release takes an empty one for none.
	archiversFile = archivedFile + ".by"
	archiveSlot   = "holdfast_archive"
)

// archiving is the server's settings, as Status has read them.
type archiving struct {
	mode        string
	segmentSize uint64
}

func (a archiving) floor(at cluster.LSN) cluster.LSN { return at - at%cluster.LSN(a.segmentSize) }

// archiveKeeper is the state of the work on the archive that Status starts.
type archiveKeeper struct {
	work     sync.Mutex // guards all but the last fields
	conn     pgnode.Session
	instance string
	mark     cluster.Position
	known    bool            // there is a mark
	history  cluster.History // once the server has taken over as a primary
	kept     cluster.LSN     // by the slot
	keptAt   time.Time
	usedAt   time.Time
	noted    uint64 // the last timeline whose history file a standby has offered
	refusals refusals
	backlog  backlog

	archives   bool   // archiversFile exists
	hole       string // the text of holeFile
	reviewedAt time.Time
	isNew      bool // the mark on the disk may be from before there was an archive

	note          string // see noteForUpgrade; empty if it has to be read
	noteCheckedAt time.Time
	anchoredIn    string // see anchorRole

	wakes atomic.Bool // see refusals.wake

	// These belong to the ops.
	overwriting string                        // an archive_command that was seen to
	asked       struct{ system, note string } // see takeOverUpgraded

	mu        sync.Mutex
	settings  archiving
	published cluster.Position
	account   cluster.Archive
	problem   string // see describeHole
	dispute   string // see reportDisputes
}

func (k *archiveKeeper) fault() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.problem + "\n" + k.dispute
}

func (k *archiveKeeper) close() {
	if k.work.TryLock() {
		defer k.work.Unlock()
		k.conn.Close()
	}
}

func markText(mark cluster.Position) []byte {
	return fmt.Appendf(nil, "%08X %016X\n", mark.Epoch, uint64(mark.LSN))
}

func (s *Server) readMark() (mark cluster.Position, known bool) {
	text, _ := os.ReadFile(s.DataPath(archivedFile)) // an earlier release wrote none
	_, err := fmt.Sscanf(string(text), "%X %X\n", &mark.Epoch, &mark.LSN)
	return mark, err == nil
}

// tendArchive works beside Status, since it waits for the disk.
func (s *Server) tendArchive(status *cluster.Status, instance string, standby bool, a archiving) {
	k, seen := &s.archive, *status
	k.mu.Lock()
	if k.settings = a; !standby && k.published.Epoch > 0 {
		status.Archived, status.Archive, status.Warning = k.published, k.account, cmp.Or(k.problem, k.dispute)
	}
	k.mu.Unlock()
	if !k.work.TryLock() {
		return
	}
	go func() {
		defer k.work.Unlock()
		if err := s.keepArchive(context.Background(), seen, instance, standby, a); err != nil && instance == s.Instance() {
			s.Opts.Log.Warn("cannot look after the archive", "error", err)
			time.Sleep(pgnode.RetryPause)
		}
	}()
}

func (s *Server) keepArchive(ctx context.Context, status cluster.Status, instance string, standby bool, a archiving) (err error) {
	k := &s.archive
	if instance != k.instance {
		k.instance, k.history, k.kept, k.keptAt, k.noted, k.refusals = instance, nil, 0, time.Time{}, 0, refusals{}
		k.mark, k.known = s.readMark()
		k.archives, k.hole, k.backlog, k.note = pgnode.Exists(s.DataPath(archiversFile)), s.readHole(), backlog{}, ""
		k.isNew = !k.archives
		k.mu.Lock()
		k.published, k.problem, k.dispute = cluster.Position{}, "", ""
		k.mu.Unlock()
	}
	mark, hole, owed := k.mark, k.hole, a.mode != "off" || k.archives
	switch beat := s.Opts.Leader(); {
	case !standby && a.mode == "off":
		if !owed { // or else the next primary that archives has to make up for this one
			mark = cluster.Position{Epoch: status.Flushed.Epoch, LSN: a.floor(status.Flushed.LSN)}
		}
	case !standby:
		if k.history == nil {
			if mark, err = s.takeOverArchive(status.Flushed, a); err != nil {
				return err
			}
		}
		if err := errors.Join(s.fetchBacklog(ctx), s.reviewHole()); err != nil {
			return errors.Join(err, s.saveMark(mark))
		}
		mark, hole = s.advanceMark(mark, status.Flushed, a), k.hole
	case beat != nil && beat.Archived.Epoch > 0 && status.Streaming && status.Flushed.Epoch == beat.Upstream.Epoch:
		hole, owed = beat.Archive.Hole, owed || beat.Archive.Owed
		if !beat.Archive.None || a.mode != "on" || mark.Epoch == 0 || k.isNew { // or else the primary knows nothing of this server's archive
			k.isNew = false
			mark = cluster.Position{Epoch: beat.Archived.Epoch, LSN: min(beat.Archived.LSN, a.floor(status.Flushed.LSN))}
		}
	}
	if !standby {
		k.mu.Lock()
		k.published, k.account = mark, cluster.Archive{Owed: owed, None: !owed, Hole: hole}
		if a.mode != "off" {
			k.problem = s.describeHole()
		}
		k.mu.Unlock()
	}
	if instance != s.Instance() {
		return nil // the data may be another's by now
	}
	err = errors.Join(s.followHeritage(), s.noteArchive(owed), s.saveHole(hole), s.saveMark(mark), s.keepLog(ctx, a))
	if standby && a.mode == "always" && status.Streaming && k.noted < status.Flushed.Epoch {
		k.noted = status.Flushed.Epoch
		history, unread := s.wal.ReadHistory(k.noted)
		err = errors.Join(err, unread, s.offerHistories(max(wal.LastForeign(history), wal.LastSpared(history, mark)), k.noted, false))
	}
	if a.mode == "always" || !standby && a.mode != "off" {
		err = errors.Join(err, s.watchArchiver(ctx, status.Flushed.Epoch, standby))
	}
	if !standby && a.mode == "off" {
		err = errors.Join(err, s.noteForUpgrade(ctx, 0))
	} else if !standby {
		err = errors.Join(err, s.noteForUpgrade(ctx, status.Flushed.Epoch))
	}
	if !standby {
		err = errors.Join(err, s.anchorRole(ctx, instance))
	}
	return err
}

func (s *Server) noteArchive(owed bool) (err error) {
	if k := &s.archive; owed && !k.archives {
		err = s.Tools.Write(s.DataPath(archiversFile), []byte("This cluster has had an archive.\n"))
		k.archives = err == nil
	}
	return err
}

// saveMark writes in place and does not sync: an older mark only has more offered again.
func (s *Server) saveMark(mark cluster.Position) error {
	k := &s.archive
	if mark == k.mark {
		return nil
	}
	if k.mark = mark; !k.known {
		k.known = true
		return s.Tools.Write(s.DataPath(archivedFile), markText(mark))
	}
	file, err := os.OpenFile(s.DataPath(archivedFile), os.O_WRONLY, 0)
	if err != nil {
		k.known = false
		return err
	}
	_, err = file.Write(markText(mark))
	return errors.Join(err, file.Close())
}

// keepLog has a slot hold the log from the mark on, up to max_slot_wal_keep_size. One that
// has lost it is made again. A primary needs it too, since it comes back as a standby.
func (s *Server) keepLog(ctx context.Context, a archiving) error {
	const named = `from pg_replication_slots where slot_name = '` + archiveSlot + `'`
	k := &s.archive
	if a.mode != "off" {
		if err := s.keepSlotInUse(ctx); err != nil {
			return err
		}
	}
	if !k.keptAt.IsZero() && (a.mode == "off" || k.kept == k.mark.LSN || time.Since(k.keptAt) < pgnode.RetryPause) {
		return nil
	}
	k.keptAt = time.Now()
	if a.mode == "off" {
		return k.conn.Exec(ctx, `select pg_drop_replication_slot(slot_name) `+named)
	}
	k.kept = k.mark.LSN
	return k.conn.Exec(ctx, `select pg_drop_replication_slot(slot_name) `+named+` and (restart_lsn is null or wal_status = 'lost');
		select pg_create_physical_replication_slot('`+archiveSlot+`', true) where not exists (select `+named+`);
		select pg_replication_slot_advance(slot_name, goal) from (select slot_name, restart_lsn,
			least('`+k.mark.LSN.String()+`', case when pg_is_in_recovery() then pg_last_wal_replay_lsn() end) goal `+named+`) slot
		where restart_lsn < goal`)
}

// The endings of the files in which PostgreSQL keeps its account of the archive.
const ready, done = ".ready", ".done"

func (s *Server) statusPath(name, status string) string {
	return s.DataPath("pg_wal", "archive_status", name+status)
}

func (s *Server) addStatus(name, status string) error {
	path := s.statusPath(name, status)
	if pgnode.Exists(path) {
		return nil
	}
	return errors.Join(os.WriteFile(path, nil, s.Tools.FileMode(path)), s.Tools.Own(path))
}

// setStatus takes "" for none, with which the server keeps the file and does not archive it yet.
func (s *Server) setStatus(name, status string) error {
	var err error
	if status != "" {
		err = s.addStatus(name, status)
	}
	for _, other := range []string{done, ready} {
		if other != status && err == nil {
			err = pgnode.RemoveIfExists(s.statusPath(name, other))
		}
	}
	return err
}

// isArchived must be asked only of a segment that is complete.
func (s *Server) isArchived(name string) bool {
	return pgnode.Exists(s.statusPath(name, done)) || !pgnode.Exists(s.DataPath("pg_wal", name))
}

func (s *Server) advanceMark(mark, flushed cluster.Position, a archiving) cluster.Position {
	for mark.Epoch < flushed.Epoch && s.isArchived(filepath.Base(s.wal.HistoryPath(mark.Epoch+1))) {
		mark.Epoch++
	}
	end := a.floor(flushed.LSN)
	if missing := s.archive.backlog.missing; len(missing) > 0 {
		end = missing[0].start
	}
	for mark.LSN < end && s.isArchived(wal.ArchivedName(s.archive.history, mark.LSN, a.segmentSize)) {
		mark.LSN += cluster.LSN(a.segmentSize)
	}
	return mark
}

// offerHistories includes the placeholders, since a restore looks for the latest timeline only up to the first that is missing.
func (s *Server) offerHistories(after, last uint64, again bool) (err error) {
	for timeline := after + 1; timeline <= last; timeline++ {
		name := filepath.Base(s.wal.HistoryPath(timeline))
		switch text, unread := os.ReadFile(s.wal.HistoryPath(timeline)); {
		case errors.Is(unread, fs.ErrNotExist):
		case bytes.HasSuffix(text, []byte(wal.Format1Reason)):
			err = errors.Join(err, s.setStatus(name, done))
		case again || !s.isArchived(name):
			err = errors.Join(err, s.setStatus(name, ready))
		}
	}
	return err
}

// takeOverArchive corrects a new primary's account of the earlier timelines, and returns the mark to go on from.
func (s *Server) takeOverArchive(flushed cluster.Position, a archiving) (cluster.Position, error) {
	k := &s.archive
	history, err := s.wal.ReadHistory(flushed.Epoch)
	names, listErr := s.wal.Files()
	if err := cmp.Or(err, listErr); err != nil {
		return k.mark, err
	}
	fork, oldest := a.floor(history[len(history)-1].Start), s.wal.OldestKept()
	mark := cluster.Position{Epoch: max(wal.LastForeign(history), k.mark.Epoch), LSN: cmp.Or(k.mark.LSN, oldest)}
	if mark.Epoch < flushed.Epoch { // or else only the agent is new
		mark.LSN = min(mark.LSN, fork)
	}
	// With "always", a standby has archived what it says it has.
	distrust := a.mode != "always" && (!k.known || k.mark.Epoch > 0)
	err = s.offerHistories(mark.Epoch, flushed.Epoch-1, distrust)

	if reach := longestBacklog * cluster.LSN(a.segmentSize); mark.LSN+reach < fork {
		mark.LSN = fork - reach
	}
	owed, missing := map[string]bool{}, []segment{}
	for at := mark.LSN; at < fork; at += cluster.LSN(a.segmentSize) {
		name := wal.ArchivedName(history, at, a.segmentSize)
		if owed[name] = true; !pgnode.Exists(s.DataPath("pg_wal", name)) {
			missing = append(missing, segment{name, at, at + cluster.LSN(a.segmentSize)})
		} else if distrust || k.mark.Epoch > 0 || !s.isArchived(name) { // but not what came with a copy
			err = errors.Join(err, s.setStatus(name, ready))
		}
	}
	// The rest is in the archive, or is what a timeline had after its end. A former primary may think otherwise.
	for _, name := range names {
		if distrust && len(name) == wal.SegmentNameLength && !owed[name] && wal.TimelineOf(name) < flushed.Epoch {
			err = errors.Join(err, s.setStatus(name, done))
		}
	}
	if err != nil {
		return k.mark, err
	}
	if k.backlog = (backlog{}); k.mark.Epoch > 0 {
		k.backlog = backlog{missing: missing, since: time.Now()}
	}
	k.history, k.refusals.wake = history, true
	return mark, nil
}
