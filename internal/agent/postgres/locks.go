package postgres

import (
	"context"
	"slices"

	"holdfast/internal/shared/cluster"
)

// A standby frees a dead transaction's locks only once all older ones have ended, and a prepared transaction
// outlives its primary. Nothing says whose a lock is. So a standby serves no reads while it has any that it brought into the epoch.

const heldLocks = `select array(select database || '/' || relation from pg_locks
  where locktype = 'relation' and mode = 'AccessExclusiveLock' and granted and current_setting('max_prepared_transactions') <> '0')`

// OldLocks are those that one life of a standby has brought into one epoch.
type OldLocks struct {
	complete bool // replay has reached the epoch
	held     []string
}

// Gone reports whether there are none, and can be none again.
func (k *OldLocks) Gone() bool { return k.complete && len(k.held) == 0 }

// Update runs a query on the standby, whose replay had reached the epoch before the call, or not.
func (k *OldLocks) Update(ctx context.Context, reached bool, row func(ctx context.Context, sql string, into ...any) error) error {
	var held []string
	if err := row(ctx, heldLocks, &held); err != nil {
		return err
	}
	if k.complete {
		held = slices.DeleteFunc(held, func(lock string) bool { return !slices.Contains(k.held, lock) })
	}
	k.held, k.complete = held, k.complete || reached
	return nil
}

// LockedWarning is for the status of a standby that has some.
const LockedWarning = "it serves no reads while it has table locks from before this epoch, which a prepared transaction may be keeping"

// oldLocks belongs to Status.
type oldLocks struct {
	OldLocks
	instance string
	epoch    uint64
}

func (s *Server) tendLocks(ctx context.Context, status *cluster.Status, instance string) error {
	k := &s.oldLocks
	if k.instance != instance || k.epoch != status.Flushed.Epoch {
		*k = oldLocks{instance: instance, epoch: status.Flushed.Epoch}
	}
	if k.Gone() {
		return nil
	}
	history, unread := s.wal.ReadHistory(k.epoch)
	if err := k.Update(ctx, unread != nil || status.Replayed > history[len(history)-1].Start, s.status.Row); err != nil {
		return err
	}
	if len(k.held) > 0 {
		status.Locked, status.Warning = true, LockedWarning
	}
	return nil
}
