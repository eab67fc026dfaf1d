package postgres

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

// markTwinSlots asks the primary only if this standby has a logical slot of its own.
func (s *Server) markTwinSlots(ctx context.Context) error {
	leader := s.Opts.Leader()
	if _, follows := s.Epochs(); leader == nil || follows == 0 || follows != leader.Upstream.Epoch || s.slotsWith("state") == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pgnode.ChoreInterval)
	defer cancel()
	var own, theirs []string
	if err := errors.Join(s.dropTwinSlots(ctx, leader.Upstream.Name), pgnode.Once(ctx, s.Login, ownLogicalSlots, &own)); err != nil || len(own) == 0 {
		return err
	}
	config, err := s.ConnConfig(leader.Upstream.SQLAddr)
	if err != nil {
		return err
	}
	if err := pgnode.Once(ctx, config, ownLogicalSlots, &theirs); err != nil {
		return err
	}
	mark := twinMark + leader.Upstream.Name
	for _, slot := range own {
		if slices.Contains(theirs, slot) {
			err = errors.Join(err, s.addMarks(mark, []string{slot}))
		} else {
			err = errors.Join(err, pgnode.RemoveIfExists(s.markPath(slot, mark)))
		}
	}
	return err
}

// dropTwinSlots drops those whose twin is on another node than that primary.
func (s *Server) dropTwinSlots(ctx context.Context, primary string) error {
	outlived := slices.DeleteFunc(s.slotsWith(twinMark+"*"), func(slot string) bool { return pgnode.Exists(s.markPath(slot, twinMark+primary)) })
	if len(outlived) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pgnode.RetryPause)
	defer cancel()
	own := pgnode.Session{Config: s.Login, Rescue: s.Rescue}
	defer own.Close()
	return own.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return logicalslot.Drop(ctx, conn, s.Opts.Log, outlived)
	})
}
