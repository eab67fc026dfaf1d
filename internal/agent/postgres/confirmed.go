package postgres

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
)

// A server saves how far a logical slot's consumer has come only now and then, and at a clean shutdown, on which pg_upgrade counts.
// An agent stops its server as a crash would, so it notes those positions itself.

const confirmedFile = "confirmed.json"

// ConfirmedSlot is a logical slot and its confirmed_flush_lsn.
type ConfirmedSlot struct {
	Name, Database, At string
	Timeline           uint64
}

// noteConfirmed holds no stop up for long. Without the note, pg_upgrade takes the slots for unread.
func (s *Server) noteConfirmed(ctx context.Context) {
	if s.Leads() == 0 || len(s.slots.With("state")) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var slots []ConfirmedSlot
	if pgnode.Once(ctx, s.Login, `select json_agg(json_build_object('Name', slot_name, 'Database', database, 'At', confirmed_flush_lsn))
		from pg_replication_slots where confirmed_flush_lsn is not null and not temporary`, &slots) != nil || slots == nil {
		return
	}
	for i := range slots {
		slots[i].Timeline = s.Leads()
	}
	text, _ := json.Marshal(slots) // strings and numbers
	if err := s.Tools.WriteQuickly(s.ServerPath(confirmedFile), string(text)); err != nil {
		s.Opts.Log.Warn("cannot note the logical slots' positions", "error", err)
	}
}

// ConfirmedAtStop returns nothing unless the node's agent has stopped the primary of that timeline.
func ConfirmedAtStop(opts engine.Options, timeline uint64) (slots []ConfirmedSlot) {
	text, _ := os.ReadFile((&pgnode.Node{Opts: opts}).ServerPath(confirmedFile)) // there need be none
	if json.Unmarshal(text, &slots) != nil || len(slots) == 0 || slots[0].Timeline != timeline {
		return nil
	}
	return slots
}
