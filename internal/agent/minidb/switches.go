package minidb

import (
	"slices"
	"sync"
	"time"

	"holdfast/internal/agent/minidb/settings"
	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
)

// switches are the server settings with which tests inject faults. They do not survive a restart.
type switches struct {
	mu      sync.Mutex
	pending struct {
		delay time.Duration
		crash store.CrashPoint
	}
}

// AlterSystem implements query.Host.
func (s *server) AlterSystem(name string, text *string) {
	s.switches.mu.Lock()
	defer s.switches.mu.Unlock()
	switch pending := &s.switches.pending; {
	case name == "" && text == nil: // RESET ALL
		pending.delay, pending.crash = 0, store.NoCrash
	case name == "recovery_min_apply_delay" && text == nil:
		pending.delay = 0
	case name == "recovery_min_apply_delay":
		pending.delay = settings.Duration(name, *text)
	case name == "crash_at" && text == nil:
		pending.crash = store.NoCrash
	case name == "crash_at":
		points := []store.CrashPoint{store.BeforeLog, store.AfterFlush, store.AfterQuorum}
		if !slices.Contains(points, store.CrashPoint(*text)) {
			sqlerr.Raise("22023", "crash_at must be one of %v", points)
		}
		pending.crash = store.CrashPoint(*text)
	default:
		panic(sqlerr.Unsupported("ALTER SYSTEM for %s", name))
	}
}

// Reload implements query.Host.
func (s *server) Reload() {
	s.switches.mu.Lock()
	defer s.switches.mu.Unlock()
	s.standby.delay.Store(int64(s.switches.pending.delay))
	s.store.CrashAt(s.switches.pending.crash)
}
