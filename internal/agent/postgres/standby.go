package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// Settle implements engine.Engine.
func (s *Server) Settle(ctx context.Context) (cluster.Settled, error) {
	return s.settleAndCheck(ctx, false)
}

// AwaitReplay implements engine.Patient.
func (s *Server) AwaitReplay(ctx context.Context) (cluster.Settled, error) {
	return s.settleAndCheck(ctx, true)
}

func (s *Server) settleAndCheck(ctx context.Context, patient bool) (cluster.Settled, error) {
	settled, err := s.settleFully(ctx, patient)
	if err == nil {
		settled.Adopted, settled.Trial, settled.SortsOtherwise = s.isAdopted(), s.isTrial(), s.Sharing.SortsOtherwise(ctx, &s.ops, s.isClosed())
		settled.Slots, settled.LacksSlots = s.slots.CountCopies(ctx)
		settled.Ahead, settled.Torn, err = s.pagesAhead(ctx, settled.Position.LSN)
	}
	return settled, err
}

func (s *Server) settleFully(ctx context.Context, patient bool) (cluster.Settled, error) {
	if s.isClosed() {
		return s.settleClosed(ctx)
	}
	settled, err := s.settleAt(ctx, patient)
	if err != nil || !pgnode.Exists(s.wal.HistoryPath(settled.Position.Epoch+1)) {
		return settled, err
	}
	// The server aims at an epoch whose fork it has not reached, and only a
	// restart makes it forget. Nothing is lost by that, as the comparison shows.
	s.Opts.Log.Info("restarting the standby, which was short of the last epoch's fork", "position", settled.Position.String())
	if err := errors.Join(s.Stop(ctx), s.Start(ctx)); err != nil {
		return cluster.Settled{}, err
	}
	again, err := s.settleFully(ctx, patient)
	if err == nil && again.Position.Compare(settled.Position) < 0 {
		err = fmt.Errorf("the log ended at %s before a restart and at %s after it", settled.Position, again.Position)
	}
	return again, err
}

func (s *Server) settle(ctx context.Context) (cluster.Settled, error) { return s.settleAt(ctx, false) }

func (s *Server) settleAt(ctx context.Context, patient bool) (cluster.Settled, error) {
	s.setRole(0, 0)
	if err := s.enforce(ctx, role{}); err != nil {
		return cluster.Settled{}, err
	}
	// Only a replication connection tells which timeline has been replayed.
	var identify *pgconn.PgConn
	var loginErr error
	var login sync.WaitGroup
	login.Go(func() { identify, loginErr = s.takeSender(ctx) })
	end, err := s.awaitEndOfLog(ctx, patient)
	if login.Wait(); loginErr != nil {
		return cluster.Settled{}, loginErr
	}
	defer identify.Close(ctx)
	if err != nil {
		return cluster.Settled{}, err
	}
	results, err := identify.Exec(ctx, identifySystem).ReadAll()
	if err != nil {
		return cluster.Settled{}, err
	}
	system := results[0].Rows[0]
	timeline, err := strconv.ParseUint(string(system[1]), 10, 32)
	if err != nil {
		return cluster.Settled{}, err
	}
	at := cluster.Position{Epoch: timeline, LSN: end}
	if err := s.ops.Row(ctx, "select pg_size_bytes(current_setting('wal_segment_size'))", &s.segmentSize); err != nil {
		return cluster.Settled{}, err
	}
	capped, err := s.wal.CapTornRecord(at, s.segmentSize)
	if capped && err == nil {
		_, err = s.awaitEndOfLog(ctx, patient) // lets the server find the cap
	}
	s.settled = &at
	return cluster.Settled{Position: at, System: string(system[0]), Untouched: s.killed.untouched}, err
}

// An empty pg_stat_wal_receiver would prove nothing, since a receiver that is
// still connecting is not listed there.
const replayState = `
select current_setting('primary_conninfo') = ''
         and array_agg(wait_event) is not distinct from '{RecoveryRetrieveRetryInterval}',
       max(pid) filter (where backend_type = 'startup'),
       coalesce(max(pid) filter (where wait_event = 'WalReceiverWaitStart' and current_setting('primary_conninfo') = ''), 0),
       pg_last_wal_replay_lsn()::text,
       current_setting('recovery_min_apply_delay'),
       %s
  from pg_stat_activity where backend_type in ('startup', 'walreceiver')`

// clearReplay ends what can hold replay back. While a query or a pause does so,
// the standby does not detach, and goes on acknowledging commits. A role can turn track_activities off.
const clearReplay = `pg_wal_replay_resume()::text,
       (select json_object_agg(pid, datname) filter (where pg_terminate_backend(pid)) from pg_stat_activity
         where backend_type = 'client backend' and (xact_start is not null or state = 'disabled') and usename <> current_user)`

// awaitEndOfLog returns the end of the log once nothing can be added to it.
//
// The startup process sleeps between attempts to find more log. One such sleep
// is no proof: it may not have read the new settings yet, and it goes to sleep
// straight after stopping the receiver, without a look at what that had flushed
// last. So it is woken, and must be found asleep again at the same position.
func (s *Server) awaitEndOfLog(ctx context.Context, patient bool) (cluster.LSN, error) {
	var wokenAt string
	query, longestPause := fmt.Sprintf(replayState, clearReplay), 10*time.Millisecond
	if patient {
		query, longestPause = fmt.Sprintf(replayState, "null, null::json"), 200*time.Millisecond
	}
	for pause := 500 * time.Microsecond; ; pause = min(pause+pause/8, longestPause) {
		var asleep bool
		var startup, parked int
		var replayed, delay string
		var readers map[uint32]string
		if err := s.ops.Row(ctx, query, &asleep, &startup, &parked, &replayed, &delay, nil, &readers); err != nil {
			return 0, err
		}
		for pid, database := range readers {
			if s.Opts.Terminated != nil {
				s.Opts.Terminated(database, pid)
			}
		}
		var err error
		switch {
		case asleep && replayed == wokenAt:
			s.startup = startup
			return cluster.ParseLSN(replayed)
		case asleep:
			wokenAt, err = replayed, wake(ctx, startup)
		case parked != 0:
			// A receiver that was streamed to the end of a timeline waits to be told
			// what to fetch next, and a detached server neither tells it nor ends it.
			_ = syscall.Kill(parked, syscall.SIGTERM) // it may have ended
			err = wait.Sleep(ctx, pause)
		case delay != "0" && !patient:
			err = errors.Join(s.liftDelay(ctx, delay), wait.Sleep(ctx, pause))
		default:
			err = wait.Sleep(ctx, pause)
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
		if err := wait.Sleep(ctx, 200*time.Microsecond); err != nil {
			return err
		}
		if state := engine.State(pid); state == 'S' || state == 0 {
			return nil
		}
	}
}

// liftDelay suspends the user's apply delay until the standby streams again.
func (s *Server) liftDelay(ctx context.Context, delay string) error {
	s.Opts.Log.Warn("replaying without the delay, since a promotion needs this standby's vote", "recovery_min_apply_delay", delay)
	s.mu.Lock()
	s.delay = delay
	s.mu.Unlock()
	return errors.Join(s.ops.Exec(ctx, "alter system set recovery_min_apply_delay = 0"), s.Reload())
}

// wakePatience is about what a wasted fetch of a segment costs.
const wakePatience = 10 * time.Millisecond

// Follow implements engine.Engine.
func (s *Server) Follow(ctx context.Context, upstream cluster.Upstream) error {
	if err := errors.Join(s.keepAdopted(), s.slots.MarkOutlivedSlots(), s.abandonShelves()); err != nil {
		return err
	}
	_ = s.slots.DropTwinSlots(ctx, upstream.Name) // the quorum must not wait for that; doChores tries again, and reports
	settled := s.settled
	if settled != nil && s.wal.IsNamesake(settled.Epoch, upstream.History) {
		return fmt.Errorf("its timeline %d is not that epoch's", settled.Epoch)
	}
	s.settled = nil
	s.setRole(0, upstream.Epoch)
	forks := settled != nil && settled.Epoch < upstream.Epoch && len(upstream.History) > 0
	if forks && s.carriedTo != upstream.Epoch {
		s.carried = s.carrySpares(*settled, upstream.History[len(upstream.History)-1].Start, upstream.Epoch)
	}
	if s.carriedTo = 0; forks && s.carried && pgnode.Exists(s.wal.HistoryPath(upstream.Epoch)) { // otherwise writing that file does it
		if err := pgnode.SyncDir(s.DataPath("pg_wal")); err != nil {
			return err
		}
	}
	if err := s.wal.WriteHistories(upstream.History, upstream.Epoch); err != nil {
		return err
	}
	if forks && s.startup != 0 {
		// It looks for a new history only when it finds no log. Without that it would fetch its last segment from both timelines.
		brief, cancel := context.WithTimeout(ctx, wakePatience)
		_ = wake(brief, s.startup) // that only costs time
		cancel()
	}
	// The receiver ignores the last word. It keeps the login that copies failover slots from counting as a client's.
	conninfo := s.conninfo(upstream.SQLAddr, pgnode.StandbyName(s.Opts.Name, upstream.Epoch)) + " replication=database"
	if err := errors.Join(s.writeRole(role{conninfo: conninfo, slot: slots.Name(s.Opts.Name)}), s.Reload()); err != nil {
		return err
	}
	if forks && settled.LSN < upstream.History[len(upstream.History)-1].Start {
		s.hastenSwitch(ctx, upstream.Epoch)
	}
	return nil
}

const switchState = `select coalesce((select received_tli from pg_stat_get_wal_receiver()), 0),
  coalesce((select pid from pg_stat_get_activity(null) where wait_event = 'RecoveryRetrieveRetryInterval'), 0)`

// hastenSwitch is for a standby that lacks the end of the last timeline. It streams that first, and takes the stream's end
// for a failure, after which it would sleep out wal_retrieve_retry_interval while the new primary waits for its quorum.
func (s *Server) hastenSwitch(ctx context.Context, epoch uint64) {
	for until := time.Now().Add(pgconf.RetryInterval); time.Now().Before(until) && wait.Sleep(ctx, 2*time.Millisecond) == nil; {
		var timeline uint64
		var asleep int
		if s.ops.Row(ctx, switchState, &timeline, &asleep) != nil || timeline >= epoch {
			return // an error only costs time
		}
		if asleep != 0 {
			_ = syscall.Kill(asleep, syscall.SIGHUP) // likewise
		}
	}
}
