package slots

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// A logical slot's consumer follows a failover, so the slot would keep all log on the former primary
// for ever. A primary's slots are therefore marked when it restarts, and the logical ones go once another node has taken over.
// A new primary may keep only those, and its copies of failover slots: see package logicalslot, and listing.go.

// The marks are files in a slot's directory, and go with it.
const (
	primaryMark = "holdfast.primary"
	StaleMark   = "holdfast.stale" // its consumer may have read another node's log
	// listedMark says that the listing's entry is of this very slot. One that is made again has none, and gets a new entry.
	listedMark = "holdfast.listed"
	// seenMark comes before a slot's position is read for its entry, and then becomes listedMark.
	seenMark = "holdfast.seen"
)

// MarkSlots comes before a stopped server is made a standby.
func (k *Keeper) MarkSlots() error {
	if pgnode.Exists(k.DataPath(pgnode.StandbySignal)) {
		return nil
	}
	return k.AddMarks(primaryMark, k.With("state"))
}

// MarkOutlivedSlots comes before a former primary takes log from another node.
func (k *Keeper) MarkOutlivedSlots() error { return k.AddMarks(StaleMark, k.With(primaryMark)) }

// MarkStandbySlots is for a promotion. Those were made on this standby, or copied to it.
func (k *Keeper) MarkStandbySlots() error {
	own := k.With(primaryMark)
	return k.AddMarks(StaleMark, slices.DeleteFunc(k.With("state"), func(slot string) bool { return slices.Contains(own, slot) }))
}

// With names the slots that have such a file, apart from the agent's own.
func (k *Keeper) With(file string) (slots []string) {
	paths, _ := filepath.Glob(k.DataPath("pg_replslot", "*", file)) // fails only on a bad pattern
	for _, path := range paths {
		if slot := filepath.Base(filepath.Dir(path)); !strings.HasPrefix(slot, slotPrefix) && slot != archiver.Slot && slot != anchorSlot {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (k *Keeper) markPath(slot, mark string) string { return k.DataPath("pg_replslot", slot, mark) }

// changeMarks passes over the slots that have been dropped since they were marked.
func (k *Keeper) changeMarks(from, to string, slots []string) error {
	for _, slot := range slots {
		if err := os.Rename(k.markPath(slot, from), k.markPath(slot, to)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (k *Keeper) AddMarks(mark string, slots []string) error {
	for _, slot := range slots {
		if path := k.markPath(slot, mark); !pgnode.Exists(path) {
			if err := k.Tools.Write(path, nil); err != nil && !errors.Is(err, fs.ErrNotExist) { // it has just been dropped
				return err
			}
		}
	}
	return nil
}

// DropStaleSlots comes before a barrier, so that no epoch opens with one, whichever agent has promoted the server.
func (k *Keeper) DropStaleSlots(ctx context.Context, own *pgnode.Session) error {
	if err := k.lock(ctx); err != nil {
		return err
	}
	defer k.mu.Unlock()
	stale := k.With(StaleMark)
	if stale == nil {
		return nil
	}
	inherited, err := k.inheritedSlots(ctx, own)
	if err != nil {
		return err
	}
	unsafe := slices.DeleteFunc(slices.Clone(stale), func(slot string) bool { return slices.Contains(inherited, slot) })
	err = own.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return logicalslot.Drop(ctx, conn, k.Opts.Log, unsafe)
	})
	if err != nil {
		return err
	}
	return k.changeMarks(StaleMark, listedMark, stale)
}

// DropStrandedSlots leaves one that is in use, as a standby allows from PostgreSQL 16 on.
// One that came to this node as a copy is a copy again.
func (k *Keeper) DropStrandedSlots(ctx context.Context) (err error) {
	if k.Opts.Leader() == nil {
		return nil
	}
	for _, slot := range k.With(primaryMark) {
		var stays, dropped bool
		failure := pgnode.Once(ctx, k.Login, `select count(*) filter (where stays) > 0,
			count(case when not stays and not active then pg_drop_replication_slot(slot_name)::text end) > 0
			from (select *, slot_type = 'physical' or to_jsonb(s) @> '{"synced": true}' as stays from pg_replication_slots s) slots
			where pg_is_in_recovery() and slot_name = `+pgconf.Literal(slot), &stays, &dropped)
		if stays {
			failure = pgnode.RemoveIfExists(k.markPath(slot, primaryMark))
		} else if dropped {
			k.Opts.Log.Warn("dropped a logical slot that was left from this node's time as the primary", "slot", slot)
		}
		err = errors.Join(err, failure)
	}
	return err
}
