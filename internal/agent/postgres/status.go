package postgres

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// briefPause is the longest pause of replay that does not count as a delay.
const briefPause = time.Second

// A receiver that has been sent nothing new says that it has flushed only the
// start of the segment.
const statusQuery = `
select pg_is_in_recovery(),
       coalesce(case when pg_is_in_recovery() then greatest(coalesce(r.flushed_lsn, pg_last_wal_receive_lsn()), pg_last_wal_replay_lsn()) else pg_current_wal_flush_lsn() end, '0/0')::text,
       coalesce(pg_last_wal_replay_lsn(), '0/0')::text,
       coalesce(r.received_tli, 0),
       r.status is not distinct from 'streaming',
       case when pg_is_in_recovery() then pg_is_wal_replay_paused() else false end,
       pg_is_in_recovery() and current_setting('recovery_min_apply_delay') <> '0',
       case when pg_is_in_recovery() and r.status is distinct from 'streaming'
         then exists (select from pg_stat_activity where wait_event in ('RecoveryApplyDelay', 'RecoveryPause')) else false end,
       case when pg_is_in_recovery() then false else pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn() end,
       pg_conf_load_time(), current_setting('archive_mode'), pg_size_bytes(current_setting('wal_segment_size')),
       case when not pg_is_in_recovery() then (select json_object_agg(split_part(application_name, '@', 1), (flush_lsn - '0/0')::int8)
         from pg_stat_replication where state = 'streaming' and sync_priority > 0 and flush_lsn is not null) end,
       exists (select from pg_subscription), ` + lockedOut + `, ` + ownVerifier + `, ` + databaseList + `
  from (select) one left join pg_stat_wal_receiver r on true`

// Status implements engine.Engine.
func (s *Server) Status(ctx context.Context) (status cluster.Status, err error) {
	if engine.State(s.Process.PID()) == 'T' {
		// Its backends may still answer, but nobody can connect.
		return status, errors.New("the postmaster is stopped by a signal")
	}
	instance, ungated := s.Instance(), s.Ungated()
	var standby, paused, unflushed, subscribed, barred bool
	var flushed, replayed, verifier string
	var loaded time.Time
	var databases int64
	var archiving archiver.Settings
	if err := s.status.Row(ctx, statusQuery, &standby, &flushed, &replayed, &status.Flushed.Epoch, &status.Streaming,
		&paused, &status.Delayed, &status.Waiting, &unflushed, &loaded, &archiving.Mode, &archiving.SegmentSize, &status.Senders, &subscribed, &barred, &verifier, &databases); err != nil {
		s.Process.Hurry()
		s.restoreDatabase(err)
		return status, err
	}
	if status.Flushed.LSN, err = cluster.ParseLSN(flushed); err != nil {
		return status, err
	}
	if status.Replayed, err = cluster.ParseLSN(replayed); err != nil {
		return status, err
	}

	s.mu.Lock()
	epoch, following := s.Epochs()
	delay, chores := "", time.Since(s.choresAt) > pgnode.ChoreInterval
	if !standby || status.Streaming && status.Flushed.Epoch == following {
		delay, s.delay = s.delay, ""
	}
	if chores {
		s.choresAt = time.Now()
	}
	status.Oldest = s.oldest
	s.mu.Unlock()

	if !standby && epoch == 0 && instance == s.Instance() {
		defer s.Opts.Exited()
		return status, errors.Join(errors.New(promotedByHand), s.disown(promotedByHand))
	}
	if !standby && status.Flushed.LSN != s.flusher.at {
		s.Process.Hurry()
	}
	if err := s.findCauses(ctx, &status, standby, unflushed); err != nil {
		return status, err
	}
	if !standby {
		s.setSpareSender(nil) // a rehearsal may have overlapped the promotion
		status.Flushed.Epoch, status.Flushing = epoch, s.awaitsFlush(status.Flushed.LSN, unflushed)
	}
	if !standby && (barred || !verifies(verifier, s.Opts.AgentPassword)) {
		s.restoreLogin(ctx)
	}
	if !paused || s.unpausedAt.IsZero() {
		s.unpausedAt = time.Now()
	}
	status.Delayed = status.Delayed || time.Since(s.unpausedAt) > briefPause
	if status.Streaming && s.Opts.Streams != nil {
		s.Opts.Streams()
	}
	if status.Streaming {
		if err := s.tendLocks(ctx, &status, instance); err != nil {
			return status, err
		}
	}
	if chores {
		go s.doChores(paused)
	}
	s.tendPriorities(ctx, instance)
	s.hastenRetransmits()
	due := s.rest.due(restingState{instance, status.Flushed, status.Replayed, status.Streaming, len(status.Senders), loaded.UnixNano(), databases})
	s.slots.TendStandbys(ctx, instance, due)
	s.tendSubscriptions(instance, subscribed, standby)
	if !pgnode.Exists(s.unfinishedPath()) {
		status.Unwritten = s.tendStamps()
		s.unwritten.Store(int64(status.Unwritten))
		s.tendCopies(databases, standby)
		if due {
			s.tendUnshared(instance, standby)
		}
		s.archive.Tend(&status, instance, standby, archiving)
		s.Sharing.Tend(&status, instance, standby, loaded)
		s.slots.TendFailover(&status, instance, standby)
	}
	if !standby && (ungated != "" || s.Sharing.BarStands()) {
		go s.Sharing.TendBar()
	}
	status.Warning = cmp.Or(status.Warning, ungated)
	if delay != "" { // on a primary, ALTER SYSTEM would wait for the next Status
		err = errors.Join(s.Sharing.EditOverrides(func(o pgconf.Values) { o["recovery_min_apply_delay"] = pgconf.Quote(delay) }), s.Reload())
	}
	return status, errors.Join(err, s.guardOverrides())
}

// Unwritten is that of the last Status.
func (s *Server) Unwritten() time.Duration { return time.Duration(s.unwritten.Load()) }

// guardOverrides undoes an ALTER SYSTEM that would take over the agent's settings.
func (s *Server) guardOverrides() error {
	info, err := os.Stat(s.DataPath(pgconf.AutoConf))
	if err != nil || info.ModTime().Equal(s.autoChanged) || pgnode.Exists(s.unfinishedPath()) {
		return nil
	}
	s.autoChanged = info.ModTime()
	if len(s.Sharing.ReadOverrides().Reserved()) == 0 {
		return nil
	}
	return errors.Join(s.Sharing.DropReservedOverrides(), s.Reload())
}

// doChores runs beside Status, so that a slow disk does not pass for a dead server.
func (s *Server) doChores(paused bool) {
	oldest := s.wal.OldestKept()
	s.mu.Lock()
	s.oldest = oldest
	s.mu.Unlock()
	if err := s.Process.TrimLog(); err != nil {
		s.Opts.Log.Warn("cannot trim the server's log", "error", err)
	}
	if err := s.readmitSettings(context.Background()); err != nil {
		s.Opts.Log.Warn("cannot go back to the data directory's postgresql.conf", "error", err)
	}
	if err := s.slots.DropStrandedSlots(context.Background()); err != nil {
		s.Opts.Log.Warn("cannot drop a former primary's logical slots", "error", err)
	}
	if err := s.slots.MarkTwinSlots(context.Background()); err != nil {
		s.Opts.Log.Warn("cannot compare this standby's logical slots with the primary's", "error", err)
	}
	if err := s.slots.Bound(context.Background()); err != nil {
		s.Opts.Log.Warn("cannot bound the log that logical slots keep", "error", err)
	}
	if paused && s.outgrown() {
		s.Opts.Log.Info("restarting the standby with the primary's larger limits")
		s.Opts.Exited()
	}
}

// outgrown reports whether the primary runs with a larger limit than this
// standby, which then pauses until it is restarted.
func (s *Server) outgrown() bool {
	ctx, cancel := context.WithTimeout(context.Background(), pgnode.ChoreInterval)
	defer cancel()
	control, err := s.ControlData(ctx)
	if err != nil {
		return false
	}
	for name, label := range pgconf.Sizes {
		var current uint64
		if pgnode.Once(ctx, s.Login, "select current_setting('"+name+"')::int", &current) == nil && current < control.Number(label) {
			return true
		}
	}
	return false
}

// Faults lists what the agent knows to be wrong with this server, which SQL does not show.
func (s *Server) Faults() []string {
	return strings.FieldsFunc(s.Sharing.Fault()+"\n"+s.archive.Fault(), func(r rune) bool { return r == '\n' })
}
