package postgres

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgnode"
)

// Without a gate, a primary would answer a direct ALTER SYSTEM before any standby had it. So a file that the server may not
// write takes the name under which it prepares the new settings, and the statement fails, whether or not the agent lives.
// A proxy has that file taken away for its own statement, whose answer it holds until the standbys have it.

const (
	barMode = 0o440
	// permitLife ends the permit of a statement that has failed, or whose proxy has.
	permitLife = 5 * time.Second
)

type alterBar struct {
	mu      sync.Mutex
	permits []time.Time // when each was given
	stands  atomic.Bool
}

// PermitAlterSystem lifts the bar until EndAlterSystem.
func (s *Server) PermitAlterSystem() error {
	s.bar.mu.Lock()
	defer s.bar.mu.Unlock()
	s.bar.expire()
	s.bar.permits = append(s.bar.permits, time.Now())
	return s.liftBar()
}

func (s *Server) liftBar() error {
	s.bar.stands.Store(false)
	if info, err := os.Stat(s.DataPath(loggate.NewSettings)); err != nil || info.Mode()&0o200 != 0 {
		return nil //nolint:nilerr // there is no bar, but perhaps a statement's file
	}
	return pgnode.RemoveIfExists(s.DataPath(loggate.NewSettings))
}

// EndAlterSystem gives a permit back.
func (s *Server) EndAlterSystem() {
	s.bar.mu.Lock()
	defer s.bar.mu.Unlock()
	s.bar.permits = s.bar.permits[min(1, len(s.bar.permits)):]
	s.setBar()
}

func (b *alterBar) expire() {
	b.permits = slices.DeleteFunc(b.permits, func(given time.Time) bool { return time.Since(given) > permitLife })
}

// tendBar leaves the work to the next Status if the disk is busy with it.
func (s *Server) tendBar() {
	if s.bar.mu.TryLock() {
		defer s.bar.mu.Unlock()
		s.setBar()
	}
}

// setBar never touches a file that exists, since a statement may be about to rename it. The caller holds the lock.
func (s *Server) setBar() {
	if s.bar.expire(); s.Leads() == 0 || s.Opts.Carry == nil || len(s.bar.permits) > 0 {
		return
	}
	if !s.LacksGate() { // a look at the gate may have failed earlier
		_ = s.liftBar() // a disk that refuses this refuses the statement too
		return
	}
	s.bar.stands.Store(true)
	path := s.DataPath(loggate.NewSettings)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, barMode&s.Tools.FileMode(path))
	if err == nil {
		err = errors.Join(file.Close(), s.Tools.Own(path))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		s.Opts.Log.Debug("cannot bar a direct ALTER SYSTEM", "error", err) // the server could hardly write one either
	}
}

// clearBar comes before a start, which is always that of a standby.
func (s *Server) clearBar() error {
	s.bar.mu.Lock()
	defer s.bar.mu.Unlock()
	return pgnode.RemoveIfExists(s.DataPath(loggate.NewSettings))
}
