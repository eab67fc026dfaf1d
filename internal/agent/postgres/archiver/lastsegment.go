package archiver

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

// Finish ends the segment that a primary is writing, and waits until the archive has it. It first calls before, if that is given.
func (k *Keeper) Finish(ctx context.Context, instance string, epoch uint64, before func(context.Context, *pgnode.Session) error) error {
	k.mu.Lock()
	a := k.settings
	k.mu.Unlock()
	end := cluster.Position{Epoch: epoch}
	if end.Epoch == 0 || instance == "" || a.Mode == "" || a.Mode == "off" {
		return nil
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	idle := time.AfterFunc(archiverPatience, func() { giveUp(errors.New("the archive takes no more")) })
	defer idle.Stop()
	conn := pgnode.Session{Config: k.Login, Rescue: k.Rescue}
	defer conn.Close()

	var err error
	if before != nil {
		err = before(ctx, &conn)
	}
	var taken, refused int64
	if err == nil {
		err = conn.Row(ctx, `select (pg_switch_wal() - '0/0')::int8, p.* from (`+archiverProgress+`) p`, &end.LSN, &taken, &refused)
	}
	k.wakes.Store(true)
	for refusing := false; err == nil; {
		if k.hasArchived(ctx, end, instance, a) {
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
	return fmt.Errorf("the archive lacks some of the log up to %s, so keep %s until a primary has archived it: %w", end.LSN, k.LogDir(), err)
}

// hasArchived does a round of the work on the archive, which Status may no longer start. The segment with that position has ended.
func (k *Keeper) hasArchived(ctx context.Context, end cluster.Position, instance string, a Settings) bool {
	if !k.work.TryLock() {
		return false
	}
	defer k.work.Unlock()
	end.LSN = a.floor(end.LSN + cluster.LSN(a.SegmentSize) - 1)
	k.refusals.wake = k.wakes.Swap(false) || k.refusals.wake
	_ = k.keepArchive(ctx, cluster.Status{Flushed: end}, instance, false, a) // the mark tells
	return k.mark.Epoch == end.Epoch && k.mark.LSN >= end.LSN
}

// MarkShutdown moves the archive's mark over what the server has archived on its way down, which is all but that checkpoint if the archive works.
func (k *Keeper) MarkShutdown(instance string, checkpoint cluster.Position) {
	k.work.Lock()
	defer k.work.Unlock()
	k.mu.Lock()
	settings := k.settings
	k.mu.Unlock()
	if k.instance == instance && k.history != nil {
		_ = k.saveMark(k.advanceMark(k.mark, checkpoint, settings)) // or else the agent's end says that the archive may lack that
	}
}
