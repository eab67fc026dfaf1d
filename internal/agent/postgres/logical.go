package postgres

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
)

// A logical slot does not follow a failover. Its consumer does, so the slot would keep all log on the former primary
// for ever. A primary's slots are therefore marked when it restarts, and the logical ones go once another node has taken over.

// primaryMark is a file in a slot's directory, and goes with it.
const primaryMark = "holdfast.primary"

// markSlots comes before a stopped server is made a standby.
func (s *Server) markSlots() (err error) {
	if exists(s.dataPath(standbySignal)) {
		return nil
	}
	states, _ := filepath.Glob(s.dataPath("pg_replslot", "*", "state")) // fails only on a bad pattern
	for _, state := range states {
		if dir := filepath.Dir(state); !strings.HasPrefix(filepath.Base(dir), "holdfast_") {
			err = errors.Join(err, s.tools.write(filepath.Join(dir, primaryMark), nil))
		}
	}
	return err
}

// dropStrandedSlots leaves one that is in use, as a standby allows from PostgreSQL 16 on.
func (s *Server) dropStrandedSlots(ctx context.Context) (err error) {
	if s.opts.Leader() == nil {
		return nil
	}
	marks, _ := filepath.Glob(s.dataPath("pg_replslot", "*", primaryMark)) // fails only on a bad pattern
	for _, mark := range marks {
		var physical, dropped bool
		slot := filepath.Base(filepath.Dir(mark))
		failure := once(ctx, s.admin, `select count(*) filter (where slot_type = 'physical') > 0,
			count(case when slot_type = 'logical' and not active then pg_drop_replication_slot(slot_name)::text end) > 0
			from pg_replication_slots where pg_is_in_recovery() and slot_name = `+literal(slot), &physical, &dropped)
		if physical {
			failure = removeIfExists(mark)
		} else if dropped {
			s.opts.Log.Warn("dropped a logical slot that was left from this node's time as the primary", "slot", slot)
		}
		err = errors.Join(err, failure)
	}
	return err
}
