package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/cluster"
)

// Settle implements engine.Engine.
func (s *Server) Settle(ctx context.Context) (cluster.Settled, error) {
	if s.isClosed() {
		return s.settleClosed(ctx)
	}
	settled, err := s.settle(ctx)
	if err != nil || !exists(s.historyPath(settled.Position.Epoch+1)) {
		return settled, err
	}
	// The server aims at an epoch whose fork it has not reached, and only a
	// restart makes it forget. Nothing is lost by that, as the comparison shows.
	s.opts.Log.Info("restarting the standby, which was short of the last epoch's fork", "position", settled.Position.String())
	if err := errors.Join(s.Stop(ctx), s.Start(ctx)); err != nil {
		return cluster.Settled{}, err
	}
	again, err := s.Settle(ctx)
	if err == nil && again.Position.Compare(settled.Position) < 0 {
		err = fmt.Errorf("the log ended at %s before a restart and at %s after it", settled.Position, again.Position)
	}
	return again, err
}

func (s *Server) settle(ctx context.Context) (cluster.Settled, error) {
	s.setRole(0, 0)
	if err := errors.Join(s.dropReservedOverrides(), s.writeRole(role{}), s.reload()); err != nil {
		return cluster.Settled{}, err
	}
	// Only a replication connection tells which timeline has been replayed.
	config := s.admin.Config.Copy()
	config.RuntimeParams = map[string]string{"replication": "true", "application_name": "holdfast agent"}
	identify, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return cluster.Settled{}, err
	}
	defer identify.Close(ctx)
	end, err := s.awaitEndOfLog(ctx)
	if err != nil {
		return cluster.Settled{}, err
	}
	results, err := identify.Exec(ctx, "IDENTIFY_SYSTEM").ReadAll()
	if err != nil {
		return cluster.Settled{}, err
	}
	system := results[0].Rows[0]
	timeline, err := strconv.ParseUint(string(system[1]), 10, 32)
	if err != nil {
		return cluster.Settled{}, err
	}
	at := cluster.Position{Epoch: timeline, LSN: end}
	var segmentSize uint64
	if err := s.ops.row(ctx, "select pg_size_bytes(current_setting('wal_segment_size'))", &segmentSize); err != nil {
		return cluster.Settled{}, err
	}
	capped, err := s.capTornRecord(at, segmentSize)
	if capped && err == nil {
		_, err = s.awaitEndOfLog(ctx) // lets the server find the cap
	}
	s.settled = &at
	return cluster.Settled{Position: at, System: string(system[0])}, err
}

// replayState also ends what can hold replay back. While a query or a pause
// does so, the standby does not detach, and goes on acknowledging commits.
//
// An empty pg_stat_wal_receiver would prove nothing, since a receiver that is
// still connecting is not listed there.
const replayState = `
select current_setting('primary_conninfo') = ''
         and array_agg(wait_event) is not distinct from '{RecoveryRetrieveRetryInterval}',
       max(pid) filter (where backend_type = 'startup'),
       coalesce(max(pid) filter (where wait_event = 'WalReceiverWaitStart' and current_setting('primary_conninfo') = ''), 0),
       pg_last_wal_replay_lsn()::text,
       current_setting('recovery_min_apply_delay'),
       pg_wal_replay_resume()::text,
       (select count(pg_terminate_backend(pid)) from pg_stat_activity
         where backend_type = 'client backend' and xact_start is not null and usename <> current_user)
  from pg_stat_activity where backend_type in ('startup', 'walreceiver')`

// awaitEndOfLog returns the end of the log once nothing can be added to it.
//
// The startup process sleeps between attempts to find more log. One such sleep
// is no proof: it may not have read the new settings yet, and it goes to sleep
// straight after stopping the receiver, without a look at what that had flushed
// last. So it is woken, and must be found asleep again at the same position.
func (s *Server) awaitEndOfLog(ctx context.Context) (cluster.LSN, error) {
	var wokenAt string
	for pause := 500 * time.Microsecond; ; pause = min(pause+pause/8, 10*time.Millisecond) {
		var asleep bool
		var startup, parked int
		var replayed, delay string
		if err := s.ops.row(ctx, replayState, &asleep, &startup, &parked, &replayed, &delay, nil, nil); err != nil {
			return 0, err
		}
		var err error
		switch {
		case asleep && replayed == wokenAt:
			return cluster.ParseLSN(replayed)
		case asleep:
			wokenAt, err = replayed, wake(ctx, startup)
		case parked != 0:
			// A receiver that was streamed to the end of a timeline waits to be told
			// what to fetch next, and a detached server neither tells it nor ends it.
			_ = syscall.Kill(parked, syscall.SIGTERM) // it may have ended
			err = engine.Sleep(ctx, pause)
		case delay != "0":
			err = errors.Join(s.liftDelay(ctx, delay), engine.Sleep(ctx, pause))
		default:
			err = engine.Sleep(ctx, pause)
		}
		if err != nil {
			return 0, err
		}
	}
}

// wake makes a process read its settings, and returns once it has run.
func wake(ctx context.Context, pid int) error {
	if err := syscall.Kill(pid, syscall.SIGHUP); err != nil {
		return err
	}
	for {
		if err := engine.Sleep(ctx, 200*time.Microsecond); err != nil {
			return err
		}
		if state := engine.State(pid); state == 'S' || state == 0 {
			return nil
		}
	}
}

// liftDelay suspends the user's apply delay until the standby streams again.
func (s *Server) liftDelay(ctx context.Context, delay string) error {
	s.mu.Lock()
	s.delay = delay
	s.mu.Unlock()
	return errors.Join(s.ops.exec(ctx, "alter system set recovery_min_apply_delay = 0"), s.reload())
}

// Follow implements engine.Engine.
func (s *Server) Follow(_ context.Context, upstream cluster.Upstream) error {
	s.settled = nil
	s.setRole(0, upstream.Epoch)
	if err := s.writeHistories(upstream.History, upstream.Epoch); err != nil {
		return err
	}
	conninfo := s.conninfo(upstream.SQLAddr, standbyName(s.opts.Name, upstream.Epoch))
	return errors.Join(s.writeRole(role{conninfo: conninfo, slot: slotName(s.opts.Name)}), s.reload())
}
