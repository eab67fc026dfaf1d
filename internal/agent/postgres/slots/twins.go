package slots

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
	"holdfast/internal/agent/postgres/pgnode"
)

// A standby's own logical slot outlasts a failover, since its consumer has read only that node's log. But if the primary has a slot of
// the same name, a twin, that one's consumer may come here with a position of the lost log, and the server would pass over commits.
// So such a slot goes when its twin does, and before the standby takes log from the next primary.

// twinMark is followed by the name of the primary that has the twin.
const twinMark = "holdfast.twin."

const ownLogicalSlots = `select array(select slot_name::text from pg_replication_slots s
  where slot_type = 'logical' and not temporary and not (pg_is_in_recovery() and to_jsonb(s) @> '{"synced": true}'))`

// MarkTwinSlots asks the primary only if this standby has a logical slot of its own.
func (k *Keeper) MarkTwinSlots(ctx context.Context) error {
	leader := k.Opts.Leader()
	if _, follows := k.Epochs(); leader == nil || follows == 0 || follows != leader.Upstream.Epoch || k.With("state") == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pgnode.ChoreInterval)
	defer cancel()
	var own, theirs []string
	if err := errors.Join(k.DropTwinSlots(ctx, leader.Upstream.Name), pgnode.Once(ctx, k.Login, ownLogicalSlots, &own)); err != nil || len(own) == 0 {
		return err
	}
	config, err := k.ConnConfig(leader.Upstream.SQLAddr)
	if err != nil {
		return err
	}
	if err := pgnode.Once(ctx, config, ownLogicalSlots, &theirs); err != nil {
		return err
	}
	mark := twinMark + leader.Upstream.Name
	for _, slot := range own {
		if slices.Contains(theirs, slot) {
			err = errors.Join(err, k.AddMarks(mark, []string{slot}))
		} else {
			err = errors.Join(err, pgnode.RemoveIfExists(k.markPath(slot, mark)))
		}
	}
	return err
}

// DropTwinSlots drops those whose twin is on another node than that primary.
func (k *Keeper) DropTwinSlots(ctx context.Context, primary string) error {
	outlived := slices.DeleteFunc(k.With(twinMark+"*"), func(slot string) bool { return pgnode.Exists(k.markPath(slot, twinMark+primary)) })
	if len(outlived) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pgnode.RetryPause)
	defer cancel()
	own := pgnode.Session{Config: k.Login, Rescue: k.Rescue}
	defer own.Close()
	return own.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return logicalslot.Drop(ctx, conn, k.Opts.Log, outlived)
	})
}
