package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// PostgreSQL archives its last segment at a clean shutdown. An agent stops its server as a crash would, so it sees to that itself.

// These are how long the archiver may take no file, and how long once it has refused one. It tries three times, a second apart.
const archiverPatience, refusalPatience = 15 * time.Second, 2500 * time.Millisecond

const archiverProgress = `select archived_count, failed_count from pg_stat_archiver`

// ArchiveLog implements engine.Archiver.
func (s *Server) ArchiveLog(ctx context.Context, last bool) error {
	k := &s.archive
	k.mu.Lock()
	a, instance := k.settings, s.Instance()
	k.mu.Unlock()
	end := cluster.Position{Epoch: s.Leads()}
	if last && (end.Epoch == 0 || instance == "") {
		return s.checkLeftLog(ctx)
	}
	if end.Epoch == 0 || instance == "" || a.mode == "" || a.mode == "off" {
		return nil
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	idle := time.AfterFunc(archiverPatience, func() { giveUp(errors.New("the archive takes no more")) })
	defer idle.Stop()
	conn := pgnode.Session{Config: s.Login, Rescue: s.Rescue}
	defer conn.Close()

	var err error
	if last {
		// Nothing is acknowledged from now on. Commits begin to wait once the checkpointer has read the setting.
		nobody := role{quorum: &cluster.Quorum{Standbys: []string{"no standby"}, Need: 1}, epoch: end.Epoch}
		err = errors.Join(s.writeRole(nobody), s.Reload(), wait.Sleep(ctx, reloadMargin), conn.Exec(ctx, lastWords))
	}
	var taken, refused int64
	if err == nil {
		err = conn.Row(ctx, `select (pg_switch_wal() - '0/0')::int8, p.* from (`+archiverProgress+`) p`, &end.LSN, &taken, &refused)
	}
	k.wakes.Store(true)
	for refusing := false; err == nil; {
		if s.hasArchived(ctx, end, instance, a) {
			return nil
		}
		takenBefore, refusedBefore := taken, refused
		switch err = errors.Join(wait.Sleep(ctx, 5*time.Millisecond), conn.Row(ctx, archiverProgress, &taken, &refused)); {
		case taken != takenBefore:
			refusing = false
			idle.Reset(archiverPatience)
		case refused != refusedBefore && !refusing:
			refusing = true
			idle.Reset(refusalPatience)
		}
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("the archive lacks some of the log up to %s, so keep %s until a primary has archived it: %w", end.LSN, s.LogDir(), err)
}

// hasArchived does a round of the work on the archive, which Status may no longer start. The segment with that position has ended.
func (s *Server) hasArchived(ctx context.Context, end cluster.Position, instance string, a archiving) bool {
	k := &s.archive
	if !k.work.TryLock() {
		return false
	}
	defer k.work.Unlock()
	end.LSN = a.floor(end.LSN + cluster.LSN(a.segmentSize) - 1)
	k.refusals.wake = k.wakes.Swap(false) || k.refusals.wake
	_ = s.keepArchive(ctx, cluster.Status{Flushed: end}, instance, false, a) // the mark tells
	return k.mark.Epoch == end.Epoch && k.mark.LSN >= end.LSN
}
