package testkit

import (
	"log"
	"os"
	"slices"
	"sync"
	"testing"
)

// Shared is a T that lives as long as the test process, for servers that a
// package's tests share. Call its Main from TestMain.
type Shared struct {
	mu       sync.Mutex
	cleanups []func()
	failed   bool
}

// Main runs the tests and then the cleanups, and exits.
func (s *Shared) Main(m *testing.M) { s.exit(m.Run()) }

func (s *Shared) exit(status int) {
	s.mu.Lock()
	cleanups := s.cleanups
	s.cleanups, s.failed = nil, status != 0
	s.mu.Unlock()
	for _, cleanup := range slices.Backward(cleanups) {
		cleanup()
	}
	os.Exit(status)
}

// Helper does nothing.
func (s *Shared) Helper() {}

// Logf writes to standard error.
func (s *Shared) Logf(format string, args ...any) { log.Printf(format, args...) }

// Fatalf cleans up and ends the process.
func (s *Shared) Fatalf(format string, args ...any) {
	s.Logf(format, args...)
	s.exit(1)
}

// Failed tells a cleanup whether any test failed.
func (s *Shared) Failed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failed
}

// Cleanup adds a function to run at the end, before those added earlier.
func (s *Shared) Cleanup(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cleanups = append(s.cleanups, f)
}
