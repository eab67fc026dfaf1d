package postgres

import (
	"context"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// The transactions that died with a primary never end in the log. The other standbys keep their table
// locks until they are sent a list of the running ones, which a server logs by itself every 15 s at best.

const firstWithLogSnapshot = 16

// A server has no timer's list to give in its first 15 s. Only the startup process of a standby holds such locks.
const youngAndLockedQuery = `select case when now() - pg_postmaster_start_time() < '20s'
  then exists (select from pg_locks where locktype = 'relation' and mode = 'AccessExclusiveLock') else false end`

// needsCheckpoint is asked before a promotion, which drops this server's own copy of those locks.
func (s *Server) needsCheckpoint(ctx context.Context) (needed bool, err error) {
	if s.Tools.Version >= firstWithLogSnapshot {
		return false, nil
	}
	if s.isClosed() {
		return true, nil
	}
	err = s.ops.Row(ctx, youngAndLockedQuery, &needed)
	return needed, err
}

// listRunning has a new primary log that list.
func (s *Server) listRunning(ctx context.Context, byCheckpoint bool) error {
	if s.Tools.Version >= firstWithLogSnapshot {
		return s.ops.Exec(ctx, "select pg_log_standby_snapshot()")
	}
	if byCheckpoint {
		go func() {
			// It ends with the server at the latest.
			if err := pgnode.Once(context.Background(), s.Login, "checkpoint"); err != nil {
				s.Opts.Log.Warn("the standbys may keep the old primary's locks for 15 s", "error", err)
			}
		}()
		return nil
	}
	// Its list is overdue, since a standby logs none, but it may sleep for many seconds.
	writer, err := s.processOf(ctx, "background writer")
	pgnode.Nudge(writer)
	return err
}

// processOf returns the PID of one of the server's own processes, or zero.
func (s *Server) processOf(ctx context.Context, kind string) (pid int, err error) {
	err = s.ops.Row(ctx, "select coalesce(min(pid), 0) from pg_stat_get_activity(null) where backend_type = "+pgconf.Literal(kind), &pid)
	return pid, err
}
