package postgres

import (
	"context"
	"slices"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
)

// causesQuery tells who is at the log's disk, who sends or receives the log, and whether a checkpoint is syncing. The names of the waits changed case in 17.
const causesQuery = `
select array_agg(pid) filter (where wait_event_type = 'IO' and lower(wait_event) in ('walsync', 'walwrite')),
       array_agg(pid) filter (where backend_type = 'walreceiver' or backend_type = 'walsender' and datid is null),
       bool_or(backend_type = 'checkpointer' and wait_event = 'DataFileSync') is true
  from pg_stat_activity`

// findCauses asks why the log waits, but only while it does.
func (s *Server) findCauses(ctx context.Context, status *cluster.Status, standby, unflushed bool) error {
	if stands := unflushed && status.Flushed.LSN == s.flusher.at; !stands && !s.Opts.WantsCauses() {
		return nil
	}
	var writers, streamers []int
	var checkpoint bool
	if err := s.status.Row(ctx, causesQuery, &writers, &streamers, &checkpoint); err != nil {
		return err
	}
	status.Syncing = len(writers) > 0
	status.Busy = status.Syncing && (checkpoint || s.logDevice.Busy(s.LogDir())) || slices.ContainsFunc(append(writers, streamers...), func(pid int) bool {
		state := engine.State(pid)
		return state == 'R' || standby && state != 'S'
	})
	return nil
}
