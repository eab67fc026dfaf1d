package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
)

// restoringFile is in the data directory while a backup is being recovered. The server removes
// its own signs of that before its last checkpoint, without which it has not stopped at its target.
const restoringFile = "holdfast.restoring"

// isBackup reports whether the data directory has yet to be recovered.
func (s *Server) isBackup() bool {
	return exists(s.dataPath(recoverySignal)) || exists(s.dataPath("backup_label"))
}

// hasRun reports whether an agent with this directory has ever started a server.
func (s *Server) hasRun() bool { return exists(s.serverPath("role.conf")) }

// isSeed reports whether a new agent has found a server that was restored from a backup and stopped.
func (s *Server) isSeed(ctx context.Context) bool {
	if s.hasRun() || s.isBackup() {
		return false
	}
	control, _ := s.controlData(ctx) // a start will say what is wrong
	return control["Database cluster state"] == "shut down"
}

// adoptBackup recovers as far as the backup's own settings say. An ordinary start
// has no restore_command, and would end without a word at the log that the backup came with.
func (s *Server) adoptBackup(ctx context.Context) error {
	switch {
	case !s.opts.Adopt:
		return fmt.Errorf("%s holds a backup; set adopt = true to found a cluster on it, or empty it", s.opts.DataDir)
	case !exists(s.dataPath(recoverySignal)) && s.readOverrides()["restore_command"] != "":
		return fmt.Errorf("%s holds a backup with a restore_command, but no %s", s.opts.DataDir, recoverySignal)
	}
	if err := s.checkFounding(ctx); err != nil {
		return err
	}
	s.opts.Log.Info("recovering the backup", "data_dir", s.opts.DataDir)
	// A backup of a standby has this file.
	if err := removeIfExists(s.dataPath(standbySignal)); err != nil {
		return err
	}
	if err := s.tools.write(s.dataPath(restoringFile), nil); err != nil {
		return err
	}
	return s.finishRestore(ctx)
}

// resumeRestore takes up a recovery that has passed its target.
func (s *Server) resumeRestore(ctx context.Context) error {
	control, err := s.controlData(ctx)
	if err != nil {
		return err
	}
	if control["Database cluster state"] != "shut down" {
		return fmt.Errorf("the recovery of %s was interrupted near its end, and could go past its target; unless a server is still at it, restore the backup again", s.opts.DataDir)
	}
	return s.finishRestore(ctx)
}

func (s *Server) finishRestore(ctx context.Context) error {
	if err := s.install(ctx); err != nil {
		return err
	}
	return errors.Join(os.Remove(s.dataPath(restoringFile)), syncDir(s.opts.DataDir))
}
