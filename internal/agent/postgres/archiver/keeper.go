// Package archiver keeps a server's archive whole across failovers.
package archiver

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
	// MarkFile holds the mark, which is never beyond this server's own log. It lies
	// in the data directory, so that a rewind or a copy brings the one that fits.
	// A zero mark says that PostgreSQL's own account is true, as it is of a server that was never a standby.
	MarkFile = "holdfast.archived"
	// ArchiversFile exists once the cluster has had an archive. An earlier release takes an empty one for none.
	ArchiversFile = MarkFile + ".by"
	Slot          = "holdfast_archive"
)

// Settings is the server's settings, as Status has read them.
type Settings struct {
	Mode        string
	SegmentSize uint64
}

func (a Settings) floor(at cluster.LSN) cluster.LSN { return at - at%cluster.LSN(a.SegmentSize) }

// Hooks are other work that is done in each round, one at a time.
type Hooks struct {
	Always func() error
	// OnPrimary gets zero for the timeline of one that does not archive.
	OnPrimary func(ctx context.Context, conn *pgnode.Session, instance string, timeline uint64) error
}

// Keeper is the state of the work on the archive that Status starts.
type Keeper struct {
	*pgnode.Node
	wal   wal.Dir
	hooks Hooks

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

	archives   bool   // ArchiversFile exists
	hole       string // the text of HoleFile
	reviewedAt time.Time
	isNew      bool // the mark on the disk may be from before there was an archive

	wakes atomic.Bool // see refusals.wake

	mu        sync.Mutex
	settings  Settings
	published cluster.Position
	account   cluster.Archive
	problem   string // see describeHole
	dispute   string // see reportDisputes
}

// New starts nothing.
func New(node *pgnode.Node, hooks Hooks) *Keeper {
	return &Keeper{Node: node, wal: wal.Dir{Node: node}, hooks: hooks, conn: pgnode.Session{Config: node.Login}}
}

func (k *Keeper) Fault() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.problem + "\n" + k.dispute
}

func (k *Keeper) Close() {
	if k.work.TryLock() {
		defer k.work.Unlock()
		k.conn.Close()
	}
}

func MarkText(mark cluster.Position) []byte {
	return fmt.Appendf(nil, "%08X %016X\n", mark.Epoch, uint64(mark.LSN))
}

func (k *Keeper) ReadMark() (mark cluster.Position, known bool) {
	text, _ := os.ReadFile(k.DataPath(MarkFile)) // an earlier release wrote none
	_, err := fmt.Sscanf(string(text), "%X %X\n", &mark.Epoch, &mark.LSN)
	return mark, err == nil
}

// Tend works beside Status, since it waits for the disk.
func (k *Keeper) Tend(status *cluster.Status, instance string, standby bool, a Settings) {
	seen := *status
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
		if err := k.keepArchive(context.Background(), seen, instance, standby, a); err != nil && instance == k.Instance() {
			k.Opts.Log.Warn("cannot look after the archive", "error", err)
			time.Sleep(pgnode.RetryPause)
		}
	}()
}

func (k *Keeper) keepArchive(ctx context.Context, status cluster.Status, instance string, standby bool, a Settings) (err error) {
	if instance != k.instance {
		k.instance, k.history, k.kept, k.keptAt, k.noted, k.refusals = instance, nil, 0, time.Time{}, 0, refusals{}
		k.mark, k.known = k.ReadMark()
		k.archives, k.hole, k.backlog = pgnode.Exists(k.DataPath(ArchiversFile)), k.readHole(), backlog{}
		k.isNew = !k.archives
		k.mu.Lock()
		k.published, k.problem, k.dispute = cluster.Position{}, "", ""
		k.mu.Unlock()
	}
	mark, hole, owed := k.mark, k.hole, a.Mode != "off" || k.archives
	switch beat := k.Opts.Leader(); {
	case !standby && a.Mode == "off":
		if !owed { // or else the next primary that archives has to make up for this one
			mark = cluster.Position{Epoch: status.Flushed.Epoch, LSN: a.floor(status.Flushed.LSN)}
		}
	case !standby:
		if k.history == nil {
			if mark, err = k.takeOverArchive(status.Flushed, a); err != nil {
				return err
			}
		}
		if err := errors.Join(k.fetchBacklog(ctx), k.reviewHole()); err != nil {
			return errors.Join(err, k.saveMark(mark))
		}
		mark, hole = k.advanceMark(mark, status.Flushed, a), k.hole
	case beat != nil && beat.Archived.Epoch > 0 && status.Streaming && status.Flushed.Epoch == beat.Upstream.Epoch:
		hole, owed = beat.Archive.Hole, owed || beat.Archive.Owed
		if !beat.Archive.None || a.Mode != "on" || mark.Epoch == 0 || k.isNew { // or else the primary knows nothing of this server's archive
			k.isNew = false
			mark = cluster.Position{Epoch: beat.Archived.Epoch, LSN: min(beat.Archived.LSN, a.floor(status.Flushed.LSN))}
		}
	}
	if !standby {
		k.mu.Lock()
		k.published, k.account = mark, cluster.Archive{Owed: owed, None: !owed, Hole: hole}
		if a.Mode != "off" {
			k.problem = k.describeHole()
		}
		k.mu.Unlock()
	}
	if instance != k.Instance() {
		return nil // the data may be another's by now
	}
	err = errors.Join(k.hooks.Always(), k.noteArchive(owed), k.saveHole(hole), k.saveMark(mark), k.keepLog(ctx, a))
	if standby && a.Mode == "always" && status.Streaming && k.noted < status.Flushed.Epoch {
		k.noted = status.Flushed.Epoch
		history, unread := k.wal.ReadHistory(k.noted)
		err = errors.Join(err, unread, k.offerHistories(max(wal.LastForeign(history), wal.LastSpared(history, mark)), k.noted, false))
	}
	if a.Mode == "always" || !standby && a.Mode != "off" {
		err = errors.Join(err, k.watchArchiver(ctx, status.Flushed.Epoch, standby))
	}
	if !standby && a.Mode == "off" {
		err = errors.Join(err, k.hooks.OnPrimary(ctx, &k.conn, instance, 0))
	} else if !standby {
		err = errors.Join(err, k.hooks.OnPrimary(ctx, &k.conn, instance, status.Flushed.Epoch))
	}
	return err
}

func (k *Keeper) noteArchive(owed bool) (err error) {
	if k := k; owed && !k.archives {
		err = k.Tools.Write(k.DataPath(ArchiversFile), []byte("This cluster has had an archive.\n"))
		k.archives = err == nil
	}
	return err
}

// saveMark writes in place and does not sync: an older mark only has more offered again.
func (k *Keeper) saveMark(mark cluster.Position) error {
	if mark == k.mark {
		return nil
	}
	if k.mark = mark; !k.known {
		k.known = true
		return k.Tools.Write(k.DataPath(MarkFile), MarkText(mark))
	}
	file, err := os.OpenFile(k.DataPath(MarkFile), os.O_WRONLY, 0)
	if err != nil {
		k.known = false
		return err
	}
	_, err = file.Write(MarkText(mark))
	return errors.Join(err, file.Close())
}

// keepLog has a slot hold the log from the mark on, up to max_slot_wal_keep_size. One that
// has lost it is made again. A primary needs it too, since it comes back as a standby.
func (k *Keeper) keepLog(ctx context.Context, a Settings) error {
	const named = `from pg_replication_slots where slot_name = '` + Slot + `'`
	if a.Mode != "off" {
		if err := k.keepSlotInUse(ctx); err != nil {
			return err
		}
	}
	if !k.keptAt.IsZero() && (a.Mode == "off" || k.kept == k.mark.LSN || time.Since(k.keptAt) < pgnode.RetryPause) {
		return nil
	}
	k.keptAt = time.Now()
	if a.Mode == "off" {
		return k.conn.Exec(ctx, `select pg_drop_replication_slot(slot_name) `+named)
	}
	k.kept = k.mark.LSN
	return k.conn.Exec(ctx, `select pg_drop_replication_slot(slot_name) `+named+` and (restart_lsn is null or wal_status = 'lost');
		select pg_create_physical_replication_slot('`+Slot+`', true) where not exists (select `+named+`);
		select pg_replication_slot_advance(slot_name, goal) from (select slot_name, restart_lsn,
			least('`+k.mark.LSN.String()+`', case when pg_is_in_recovery() then pg_last_wal_replay_lsn() end) goal `+named+`) slot
		where restart_lsn < goal`)
}

// The endings of the files in which PostgreSQL keeps its account of the archive.
const Ready, Done = ".ready", ".done"

func (k *Keeper) StatusPath(name, status string) string {
	return k.DataPath("pg_wal", "archive_status", name+status)
}

func (k *Keeper) addStatus(name, status string) error {
	path := k.StatusPath(name, status)
	if pgnode.Exists(path) {
		return nil
	}
	return errors.Join(os.WriteFile(path, nil, k.Tools.FileMode(path)), k.Tools.Own(path))
}

// SetStatus takes "" for none, with which the server keeps the file and does not archive it yet.
func (k *Keeper) SetStatus(name, status string) error {
	var err error
	if status != "" {
		err = k.addStatus(name, status)
	}
	for _, other := range []string{Done, Ready} {
		if other != status && err == nil {
			err = pgnode.RemoveIfExists(k.StatusPath(name, other))
		}
	}
	return err
}

// isArchived must be asked only of a segment that is complete.
func (k *Keeper) isArchived(name string) bool {
	return pgnode.Exists(k.StatusPath(name, Done)) || !pgnode.Exists(k.DataPath("pg_wal", name))
}

func (k *Keeper) advanceMark(mark, flushed cluster.Position, a Settings) cluster.Position {
	for mark.Epoch < flushed.Epoch && k.isArchived(filepath.Base(k.wal.HistoryPath(mark.Epoch+1))) {
		mark.Epoch++
	}
	end := a.floor(flushed.LSN)
	if missing := k.backlog.missing; len(missing) > 0 {
		end = missing[0].Start
	}
	for mark.LSN < end && k.isArchived(wal.ArchivedName(k.history, mark.LSN, a.SegmentSize)) {
		mark.LSN += cluster.LSN(a.SegmentSize)
	}
	return mark
}

// offerHistories includes the placeholders, since a restore looks for the latest timeline only up to the first that is missing.
func (k *Keeper) offerHistories(after, last uint64, again bool) (err error) {
	for timeline := after + 1; timeline <= last; timeline++ {
		name := filepath.Base(k.wal.HistoryPath(timeline))
		switch text, unread := os.ReadFile(k.wal.HistoryPath(timeline)); {
		case errors.Is(unread, fs.ErrNotExist):
		case bytes.HasSuffix(text, []byte(wal.Format1Reason)):
			err = errors.Join(err, k.SetStatus(name, Done))
		case again || !k.isArchived(name):
			err = errors.Join(err, k.SetStatus(name, Ready))
		}
	}
	return err
}

// takeOverArchive corrects a new primary's account of the earlier timelines, and returns the mark to go on from.
func (k *Keeper) takeOverArchive(flushed cluster.Position, a Settings) (cluster.Position, error) {
	history, err := k.wal.ReadHistory(flushed.Epoch)
	names, listErr := k.wal.Files()
	if err := cmp.Or(err, listErr); err != nil {
		return k.mark, err
	}
	fork, oldest := a.floor(history[len(history)-1].Start), k.wal.OldestKept()
	mark := cluster.Position{Epoch: max(wal.LastForeign(history), k.mark.Epoch), LSN: cmp.Or(k.mark.LSN, oldest)}
	if mark.Epoch < flushed.Epoch { // or else only the agent is new
		mark.LSN = min(mark.LSN, fork)
	}
	// With "always", a standby has archived what it says it has.
	distrust := a.Mode != "always" && (!k.known || k.mark.Epoch > 0)
	err = k.offerHistories(mark.Epoch, flushed.Epoch-1, distrust)

	if reach := longestBacklog * cluster.LSN(a.SegmentSize); mark.LSN+reach < fork {
		mark.LSN = fork - reach
	}
	owed, missing := map[string]bool{}, []File{}
	for at := mark.LSN; at < fork; at += cluster.LSN(a.SegmentSize) {
		name := wal.ArchivedName(history, at, a.SegmentSize)
		if owed[name] = true; !pgnode.Exists(k.DataPath("pg_wal", name)) {
			missing = append(missing, File{name, at, at + cluster.LSN(a.SegmentSize)})
		} else if distrust || k.mark.Epoch > 0 || !k.isArchived(name) { // but not what came with a copy
			err = errors.Join(err, k.SetStatus(name, Ready))
		}
	}
	// The rest is in the archive, or is what a timeline had after its end. A former primary may think otherwise.
	for _, name := range names {
		if distrust && len(name) == wal.SegmentNameLength && !owed[name] && wal.TimelineOf(name) < flushed.Epoch {
			err = errors.Join(err, k.SetStatus(name, Done))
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

// SkipTo moves the mark over timelines that need not be offered, and over the log before from.
// A zero mark stays so unless it must pass log: with any other, a file that the server has just archived could be offered again.
func (k *Keeper) SkipTo(timeline uint64, from cluster.LSN) error {
	k.work.Lock()
	defer k.work.Unlock()
	if k.mark, k.known = k.ReadMark(); k.known && k.mark.Epoch == 0 && from == 0 {
		return nil
	}
	return k.saveMark(cluster.Position{Epoch: timeline, LSN: max(k.mark.LSN, from)})
}
