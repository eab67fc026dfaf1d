package postgres

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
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
	leader := s.opts.Leader()
	if _, follows := s.epochs(); leader == nil || follows == 0 || follows != leader.Upstream.Epoch || s.slotsWith("state") == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, choreInterval)
	defer cancel()
	var own, theirs []string
	if err := errors.Join(s.dropTwinSlots(ctx, leader.Upstream.Name), once(ctx, s.admin, ownLogicalSlots, &own)); err != nil || len(own) == 0 {
		return err
	}
	config, err := s.connConfig(leader.Upstream.SQLAddr)
	if err != nil {
		return err
	}
	if err := once(ctx, config, ownLogicalSlots, &theirs); err != nil {
		return err
	}
	mark := twinMark + leader.Upstream.Name
	for _, slot := range own {
		if slices.Contains(theirs, slot) {
			err = errors.Join(err, s.addMarks(mark, []string{slot}))
		} else {
			err = errors.Join(err, removeIfExists(s.markPath(slot, mark)))
		}
	}
	return err
}

// dropTwinSlots drops those whose twin is on another node than that primary.
func (s *Server) dropTwinSlots(ctx context.Context, primary string) error {
	outlived := slices.DeleteFunc(s.slotsWith(twinMark+"*"), func(slot string) bool { return exists(s.markPath(slot, twinMark+primary)) })
	if len(outlived) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, slotRetry)
	defer cancel()
	own := session{config: s.admin, rescue: s.rescue}
	defer own.close()
	return own.use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return logicalslot.Drop(ctx, conn, s.opts.Log, outlived)
	})
}
