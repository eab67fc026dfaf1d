package postgres

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
)

// A tablespace's location is in the log, so nodes that see the same directory there write over each other's files.

var errShared = errors.New("another node has its tablespace in the same directory")

func sharedError(place string) error {
	return fmt.Errorf("%w, %s; give this node an empty one of its own there", errShared, place)
}

// barTablespaces makes CREATE TABLESPACE fail before it has logged anything, since the server cannot make the link.
// It does not if there is one already, which DROP TABLESPACE could then not remove.
func (s *Server) barTablespaces(bar bool) error {
	const writable = 0o200
	dir := s.DataPath("pg_tblspc")
	info, err := os.Stat(dir)
	if err != nil {
		return nil //nolint:nilerr // there is no database
	}
	mode := info.Mode() | writable
	if links, _ := os.ReadDir(dir); bar && len(links) == 0 {
		mode &^= writable
	}
	if mode == info.Mode() {
		return nil
	}
	return os.Chmod(dir, mode)
}

// sharedPath has the path of something in one of this node's tablespaces that has shown it to be shared.
func (s *Server) sharedPath() string { return s.ServerPath("shared-tablespace") }

// sharingWatch is the state of the watch on the tablespaces that Status starts.
type sharingWatch struct {
	busy     sync.Mutex
	instance string
	foreign  map[string]time.Time // the stamps of other nodes, as last seen
}

// tendUnshared works beside Status, since it waits for the disks.
func (s *Server) tendUnshared(instance string, standby bool) {
	if !s.unshared.busy.TryLock() {
		return
	}
	members := s.Opts.Members()
	go func() {
		defer s.unshared.busy.Unlock()
		if err := errors.Join(s.barTablespaces(!standby && s.Opts.SharesFiles()), s.watchStamps(instance, standby, members)); err != nil {
			s.Opts.Log.Warn("cannot keep the tablespaces from being shared", "error", err)
		}
	}()
}

// watchStamps stops a standby in whose tablespace another node's agent is at work. A stamp that a copy has brought along stays as it is.
func (s *Server) watchStamps(instance string, standby bool, members []string) error {
	k, foreign := &s.unshared, map[string]time.Time{}
	for _, dir := range s.tablespaces("*") {
		for _, name := range members {
			path := filepath.Join(dir, stampPrefix+name)
			if at := changedAt(path); name != s.Opts.Name && !at.IsZero() {
				foreign[path] = at
			}
		}
	}
	before, watched := k.foreign, k.instance == instance
	k.foreign, k.instance = foreign, instance
	for path, at := range foreign {
		if standby && watched && !at.Equal(before[path]) {
			defer s.Opts.Exited()
			return s.Tools.Write(s.sharedPath(), []byte(path))
		}
	}
	return nil
}

// checkUnshared is for a server that has stopped.
func (s *Server) checkUnshared() error {
	if path, err := os.ReadFile(s.sharedPath()); err == nil && pgnode.Exists(string(path)) {
		place, _ := filepath.EvalSymlinks(filepath.Dir(filepath.Dir(string(path)))) // only for the message
		// A path through the link shows that the directory has been in use.
		if strings.HasPrefix(string(path), s.DataPath("pg_tblspc")) {
			return fmt.Errorf("%w, and empty %s", sharedError(place), s.Opts.DataDir)
		}
		return sharedError(place)
	}
	return pgnode.RemoveIfExists(s.sharedPath())
}
