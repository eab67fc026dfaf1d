package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/wait"
)

// restoringFile is in the data directory while a backup is being recovered. The server removes
// its own signs of that before its last checkpoint, without which it has not stopped at its target.
const restoringFile = "holdfast.restoring"

// isBackup reports whether the data directory has yet to be recovered.
func (s *Server) isBackup() bool {
	return pgnode.Exists(s.DataPath(recoverySignal)) || pgnode.Exists(s.DataPath("backup_label"))
}

// hasRun reports whether an agent with this directory has ever started a server.
func (s *Server) hasRun() bool { return pgnode.Exists(s.ServerPath("role.conf")) }

// isSeed reports whether a new agent has found a server that was restored from a backup and stopped.
func (s *Server) isSeed(ctx context.Context) bool {
	if s.hasRun() || s.isBackup() {
		return false
	}
	control, _ := s.ControlData(ctx) // a start will say what is wrong
	return control["Database cluster state"] == "shut down"
}

// adoptBackup recovers as far as the backup's own settings say. An ordinary start
// has no restore_command, and would end without a word at the log that the backup came with.
func (s *Server) adoptBackup(ctx context.Context) error {
	switch {
	case !s.mayAdopt():
		return fmt.Errorf("%s holds a backup; run 'holdfast adopt --trial' or 'holdfast adopt --replace' to found a cluster on it, or empty it", s.Opts.DataDir)
	case !pgnode.Exists(s.DataPath(recoverySignal)) && s.Sharing.ReadOverrides()["restore_command"] != "":
		return fmt.Errorf("%s holds a backup with a restore_command, but no %s", s.Opts.DataDir, recoverySignal)
	}
	if err := s.checkFounding(ctx); err != nil {
		return err
	}
	if _, err := s.checkFinished(ctx); err != nil {
		return err
	}
	if err := s.checkBackupsConf(); err != nil {
		return err
	}
	if s.skipMark(recoverySignal) == nil {
		if err := s.checkOldRules(ctx); err != nil {
			return err
		}
	}
	if err := s.keepStockDefaults(); err != nil {
		return err
	}
	if err := s.checkOrder(ctx); err != nil {
		return err
	}
	// An earlier attempt may have begun to replay. A skip replays nothing, and the check would drop its history files.
	if pgnode.Exists(s.DataPath(restoringFile)) && !pgnode.Exists(s.DataPath("backup_label")) && s.skipMark(recoverySignal) == nil {
		if err := s.checkRestart(ctx); errors.Is(err, errRecopy) {
			return fmt.Errorf("the recovery of %s was interrupted, and %w; restore the backup again", s.Opts.DataDir, errRecopy)
		} else if err != nil {
			return err
		}
	}
	s.Opts.Log.Info("recovering the backup", "data_dir", s.Opts.DataDir)
	// A backup of a standby has this file.
	if err := pgnode.RemoveIfExists(s.DataPath(pgnode.StandbySignal)); err != nil {
		return err
	}
	if err := s.Tools.Write(s.DataPath(restoringFile), s.skipMark(recoverySignal)); err != nil {
		return err
	}
	if s.skipMark(recoverySignal) == nil { // a snapshot has slots, whose consumers may have read beyond the recovery's end
		if err := s.slots.AddMarks(slots.StaleMark, s.slots.With("state")); err != nil {
			return err
		}
	}
	if err := s.recoverBackup(ctx); err != nil {
		return err
	}
	return s.finishRestore(ctx)
}

// recoverBackup runs a server that admits nobody and starts no work of its own, and stops it once it has recovered.
// A single-user server would make no restartpoints, and so keep the whole archive in pg_wal.
func (s *Server) recoverBackup(ctx context.Context) error {
	args, err := s.privateArgs(ctx)
	if err != nil {
		return err
	}
	rules := s.ServerPath("restore_hba.conf")
	if err := s.Tools.WriteQuickly(rules, "local all all reject\n"); err != nil {
		return err
	}
	settings := []string{
		"listen_addresses=", "unix_socket_directories=@holdfast-" + rand.Text(), "hba_file=" + rules, "ssl=off",
		"logging_collector=off", "log_destination=stderr", "restart_after_crash=off",
		"hot_standby=off", "recovery_target_action=promote", "checkpoint_completion_target=0",
		"recovery_min_apply_delay=0", // the backup may be a delayed standby's
		"autovacuum=off", "max_worker_processes=0", "max_logical_replication_workers=0",
		"archive_mode=on", "archive_command=", "archive_library=", // the new timeline's files wait for the cluster's archive
	}
	if s.Tools.Version >= 17 {
		settings = append(settings, "summarize_wal=off") // which would keep the log, and does not run in such a recovery
	}
	for _, setting := range append(settings, s.skipSettings()...) {
		args = append(args, "-c", setting)
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for (s.isBackup() || !s.TakesConnections()) && wait.Sleep(running, 20*time.Millisecond) == nil {
		}
	}()
	cmd := s.Tools.Command(running, "postgres", args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGINT) }
	// It stops in the same way if the agent is killed. The kernel goes by the thread that started it.
	cmd.SysProcAttr = engine.ChildAttributes(syscall.SIGINT)
	cmd.SysProcAttr.Credential = s.Tools.Owner
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if _, err := engine.Collect(cmd); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	return ctx.Err()
}

// finishRestore adopts a backup whose recovery has passed its target.
func (s *Server) finishRestore(ctx context.Context) error {
	control, err := s.ControlData(ctx)
	switch {
	case err != nil:
		return err
	case s.isBackup():
		return fmt.Errorf("the server that was recovering %s has been stopped", s.Opts.DataDir)
	case control["Database cluster state"] != "shut down":
		return fmt.Errorf("the recovery of %s was interrupted near its end, and could go past its target; unless a server is still at it, restore the backup again", s.Opts.DataDir)
	}
	if err := s.Sharing.EditOverrides(func(o pgconf.Values) { delete(o, "recovery_min_apply_delay") }); err != nil {
		return err
	}
	if err := s.checkCatalogs(ctx); err != nil {
		return err
	}
	if err := s.takeOver(ctx, true); err != nil {
		return err
	}
	return errors.Join(os.Remove(s.DataPath(restoringFile)), pgnode.SyncDir(s.Opts.DataDir))
}
