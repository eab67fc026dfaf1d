package postgres

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// The log may be on a disk of its own too. If that comes back old, the tables may have pages of lost commits
// that no record tells a rewind of. So the log is stamped first, and no other stamp may be newer than its.

// stampOf is zero if there is none, or if a copy has given it a time of its own, which is no whole second.
func (s *Server) stampOf(dir string) int64 {
	if at := changedAt(s.stampPath(dir)); !at.IsZero() && at.Nanosecond() == 0 {
		return at.Unix()
	}
	return 0
}

func (s *Server) setStamp(dir string, at int64) error {
	path := s.stampPath(dir)
	return errors.Join(s.makeStamp(dir), os.Chtimes(path, time.Time{}, time.Unix(at, 0)), syncDir(path))
}

// tablesStamp is the newest stamp beside any table.
func (s *Server) tablesStamp() (newest int64) {
	for _, dir := range append(s.tablespaces("*"), s.opts.DataDir) {
		newest = max(newest, s.stampOf(dir))
	}
	return newest
}

func (s *Server) checkLogStamp() error {
	if log := s.stampOf(s.LogDir()); log != 0 && log < s.tablesStamp() {
		return fmt.Errorf("%w: the disk of %s is older than that of some tables", errBadData, s.LogDir())
	}
	return nil
}

// forgetLogStamp is for a database that has been put together from others' files.
func (s *Server) forgetLogStamp() error {
	return errors.Join(removeIfExists(s.stampPath(s.LogDir())), syncDir(s.LogDir()))
}
