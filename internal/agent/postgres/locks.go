package postgres

import (
	"context"
	"slices"

	"holdfast/internal/cluster"
)

// A standby frees a dead transaction's locks only once all older ones have ended, and a prepared transaction
// outlives its primary. Nothing says whose a lock is. So a standby serves no reads while it has any that it brought into the epoch.

const heldLocks = `select array(select database || '/' || relation from pg_locks
  where locktype = 'relation' and mode = 'AccessExclusiveLock' and granted and current_setting('max_prepared_transactions') <> '0')`

// oldLocks belongs to Status.
type oldLocks struct {
	instance string
	epoch    uint64
	complete bool // replay has passed the fork
	held     []string
}

func (s *Server) tendLocks(ctx context.Context, status *cluster.Status, instance string) error {
	k := &s.oldLocks
	if k.instance != instance || k.epoch != status.Flushed.Epoch {
		*k = oldLocks{instance: instance, epoch: status.Flushed.Epoch}
	}
	if k.complete && len(k.held) == 0 {
		return nil
	}
	var held []string
	if err := s.status.row(ctx, heldLocks, &held); err != nil {
		return err
	}
	if k.complete {
		held = slices.DeleteFunc(held, func(lock string) bool { return !slices.Contains(k.held, lock) })
	} else if history, err := s.readHistory(k.epoch); err != nil || status.Replayed > history[len(history)-1].Start {
		k.complete = true
	}
	if k.held = held; len(held) > 0 {
		status.Locked, status.Warning = true, "it serves no reads while it has table locks from before this epoch, which a prepared transaction may be keeping"
	}
	return nil
}
