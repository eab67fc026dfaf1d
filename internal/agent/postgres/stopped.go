package postgres

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
)

// An agent stops its server as a crash would. But it can then note the state of the log, so that
// after a planned stop the primary is not suspected of an old one, and may win again with its logical slots.

// stopFile, in the data directory, has the logState that the agent left. The next start uses it up.
const stopFile = "holdfast.stopped"

// logState is a digest of the segments' names and times of change.
func (s *Server) logState() ([]byte, error) {
	entries, err := os.ReadDir(s.LogDir())
	if err != nil {
		return nil, err
	}
	digest := sha256.New()
	for _, entry := range entries {
		if len(entry.Name()) != wal.SegmentNameLength {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		fmt.Fprintln(digest, entry.Name(), info.Size(), info.ModTime().UnixNano())
	}
	return digest.Sum(nil), nil
}

// noteStop follows the end of a server that the agent has stopped itself.
func (s *Server) noteStop() {
	state, err := s.logState()
	if err == nil {
		err = s.Tools.Write(s.DataPath(stopFile), state)
	}
	if err != nil {
		s.Opts.Log.Warn("cannot note the state of the log, so this stop will count as a crash", "error", err)
	}
}

// killed is the like of stopFile for an agent that lives on. It belongs to the ops.
type killed struct {
	left      chan []byte // the logState
	untouched bool        // the next start found the same
}

// noteKill does not keep an election waiting for the list of segments.
func (s *Server) noteKill() {
	left := make(chan []byte, 1)
	s.killed.left = left
	go func() {
		if state, err := s.logState(); err == nil {
			left <- state
		}
	}()
}

// compareWithKill comes before a start.
func (s *Server) compareWithKill() {
	select {
	case left := <-s.killed.left:
		now, _ := s.logState() // a failure makes them differ
		s.killed = killed{untouched: bytes.Equal(left, now)}
	default:
		s.killed = killed{}
	}
}

// agesWithTables reports whether the log is on one file system with all tables, so that a loss of power or
// a snapshot leaves them of one age, and whether its last segment is the server's own and no copy.
func (l *ownLog) agesWithTables() bool {
	path, written := l.Segment(l.GapAfter(l.Written.Redo) - l.SegmentSize)
	var last unix.Stat_t
	// A copy either gives the stamp a new time, or sets the segment's back.
	if !written || l.stampOf(l.LogDir()) == 0 || unix.Stat(path, &last) != nil || last.Ctim != last.Mtim {
		return false
	}
	return !slices.ContainsFunc(append(l.tablespaces("*"), l.DataPath("base"), l.DataPath("global")), func(dir string) bool {
		var tables unix.Stat_t
		return unix.Stat(dir, &tables) != nil || tables.Dev != last.Dev
	})
}

// isWhole reports whether the log is as the agent left it. After a crash there is no note of that.
// A standby is then the better winner, unless the primary has slots to lose.
func (l *ownLog) isWhole() (bool, error) {
	left, err := os.ReadFile(l.DataPath(stopFile))
	if os.IsNotExist(err) {
		return l.Led && l.slots.With("state") != nil && l.agesWithTables(), nil
	} else if err != nil {
		return false, err
	}
	now, err := l.logState()
	if err != nil {
		return false, err
	}
	// A note that came back after a loss of power would vouch for a snapshot of the log from this stop.
	if err := os.Remove(l.DataPath(stopFile)); err != nil {
		return false, err
	}
	return bytes.Equal(left, now), pgnode.SyncDir(l.Opts.DataDir)
}
