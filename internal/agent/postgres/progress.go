package postgres

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/sharing"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// stage is what an unfinished data directory is known to be.
type stage string

const (
	// unknown files are good only as far as they equal the source's.
	unknown stage = ""
	// patching is a diverged database that a rewind, and the replay after it, may have begun on.
	patching stage = "patching"
	// replaying is a whole backup, which a server may have begun on.
	replaying stage = "replaying"
)

// progress is the content of the file at unfinishedPath, from which an interrupted rebuild goes on.
type progress struct {
	Stage stage
	sharing.Saved

	// Promoted marks a disowned database that has all that it had as a standby.
	Promoted bool `json:",omitempty"`

	Placed int64 `json:",omitempty"` // see placed
	// Start, if known, is a checkpoint before which the files hold nothing but the history that it lies on.
	Start wal.Checkpoint `json:",omitzero"`

	// While patching: the history that the log is being put on, and where the log first left that.
	History  cluster.History `json:",omitempty"`
	Fork     cluster.LSN     `json:"From,omitempty"`
	Suspects suspects        `json:",omitzero"`

	// While replaying: no page of the backup is from beyond this.
	Needs cluster.Position `json:",omitzero"`
}

// unfinishedPath exists while the data directory is being created or replaced.
// What lies there meanwhile is no database, whatever it looks like.
func (s *Server) unfinishedPath() string { return s.ServerPath("unfinished") }

func (s *Server) readProgress() (p progress) {
	if text, err := os.ReadFile(s.unfinishedPath()); err != nil || json.Unmarshal(text, &p) != nil {
		return progress{Saved: s.Sharing.SaveOverrides(s.ownFiles())}
	}
	return p
}

func (s *Server) writeProgress(p progress) error {
	p.Placed = s.placed()
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return s.Tools.Write(s.unfinishedPath(), text)
}

// placed changes if somebody puts other files in the data directory. A rebuild leaves this one alone.
func (s *Server) placed() int64 {
	var stat syscall.Stat_t
	_ = syscall.Stat(s.DataPath("PG_VERSION"), &stat) // zero if it is missing
	return stat.Ctim.Nano()
}

func (s *Server) finishData() error {
	// An earlier release kept the diverged log in undo.
	return errors.Join(pgnode.RemoveIfExists(s.stampsPath(), s.pageCheckPath(), s.adoptedPath()), os.Remove(s.unfinishedPath()), pgnode.SyncDir(filepath.Dir(s.unfinishedPath())), os.RemoveAll(s.ServerPath("undo")))
}
