package slots

import (
	"context"
	"os"
	"syscall"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// max_slot_wal_keep_size may be more than the disk has free. So when a logical slot is about to fill that, the agent lowers the limit
// until the server has invalidated the slot. Unlike dropping it, that works for a standby's copy too, and the consumer is told why.

const (
	slotLimit = "max_slot_wal_keep_size"
	// The oldest slot, how much log it keeps, and how much the server may keep without it.
	retentionQuery = `select coalesce((array_agg(slot_name::text order by restart_lsn))[1], ''),
  coalesce(case when pg_is_in_recovery() then pg_last_wal_replay_lsn() else pg_current_wal_lsn() end - min(restart_lsn), 0)::int8,
  pg_size_bytes(current_setting('wal_keep_size')), pg_size_bytes(current_setting('max_wal_size'))
from pg_replication_slots where slot_type = 'logical' and wal_status <> 'lost'`
)

// retention is in bytes.
type retention struct {
	kept              int64 // for the slot
	keepSize, walSize int64 // wal_keep_size and max_wal_size
	free, disk        int64
}

// limit returns a max_slot_wal_keep_size that the slot exceeds, or zero if it may stay.
// It goes only if the disk is nearly full, and its end would at least double the free space.
func (r retention) limit() int64 {
	usual := r.keepSize + r.walSize
	if r.free >= min(r.kept-usual, max(r.disk/10, 2*r.walSize)) {
		return 0
	}
	return r.kept - (r.kept-usual)/4
}

// Bound is a chore.
func (k *Keeper) Bound(ctx context.Context) error {
	settings, err := os.ReadFile(k.ServerPath(SettingsFile))
	if lowered := pgconf.Parse(settings)[slotLimit] != ""; err != nil || !lowered && k.With("state") == nil {
		return nil //nolint:nilerr // an earlier release has started the server
	}
	if !k.bounding.CompareAndSwap(false, true) {
		return nil
	}
	defer k.bounding.Store(false)
	var disk syscall.Statfs_t
	if err := syscall.Statfs(k.LogDir(), &disk); err != nil {
		return err
	}
	conn := pgnode.Session{Config: k.Login, Rescue: k.Rescue}
	defer conn.Close()
	var slot string
	r := retention{free: int64(disk.Bavail) * disk.Bsize, disk: int64(disk.Blocks) * disk.Bsize}
	if err := conn.Row(ctx, retentionQuery, &slot, &r.kept, &r.keepSize, &r.walSize); err != nil {
		return err
	}
	var limit *string
	if r.limit() > 0 {
		limit = new(pgconf.Megabytes(uint64(r.limit() >> 20)))
		k.Opts.Log.Warn("invalidating a logical slot, whose log would fill the disk; its consumer must start from a new copy", "slot", slot, "kept_mb", r.kept>>20, "free_mb", r.free>>20)
	}
	if err := k.lock(ctx); err != nil {
		return err
	}
	err = k.setSlotSetting(slotLimit, limit)
	k.mu.Unlock()
	if err != nil || limit == nil {
		return err
	}
	return conn.Exec(ctx, "checkpoint")
}
