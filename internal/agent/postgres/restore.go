package postgres

import (
	"context"
	"fmt"
)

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
	return s.install(ctx)
}
