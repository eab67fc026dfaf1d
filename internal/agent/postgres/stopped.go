package postgres

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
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
		if len(entry.Name()) != segmentNameLength {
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
		err = s.tools.write(s.dataPath(stopFile), state)
	}
	if err != nil {
		s.opts.Log.Warn("cannot note the state of the log, so this stop will count as a crash", "error", err)
	}
}

// takeStopNote reports whether the log is as the agent left it.
func (s *Server) takeStopNote() (whole bool, err error) {
	left, err := os.ReadFile(s.dataPath(stopFile))
	if os.IsNotExist(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	now, err := s.logState()
	if err != nil {
		return false, err
	}
	// A note that came back after a loss of power would vouch for a snapshot of the log from this stop.
	if err := os.Remove(s.dataPath(stopFile)); err != nil {
		return false, err
	}
	return bytes.Equal(left, now), syncDir(s.opts.DataDir)
}
