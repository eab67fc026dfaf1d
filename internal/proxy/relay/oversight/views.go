package oversight

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/control"
)

// Snapshot is the relay's state at one moment.
type Snapshot struct {
	View         control.View
	Serving      bool
	Closing      bool
	Paused       []string // databases; "" is all
	Sessions     int
	Pinned       int
	JournalBytes int
	Counters     Counters
	Pools        []PoolInfo
	Backends     []BackendInfo
	Unreplayable []Unreplayable

	EverUnreplayable uint64 // their sum, with those that have been reset
	Rehearsing       bool   // some that have ended may yet be added
}

// PoolInfo describes the sessions and backends of one user and database. After
// a change of their defaults there are two, until the older sessions have left.
type PoolInfo struct {
	User, Database      string
	Sessions            int
	Waiting             int // for a backend, a primary or the end of a pause
	LongestWait         time.Duration
	Busy, Idle, Opening int
	OnReplicas          int // of those backends
}

// BackendInfo describes a connection to a server.
type BackendInfo struct {
	control.Backend
	User, State string
	For         time.Duration // in that state
	Sessions    int
	Statements  int
}

// Unreplayable counts transactions that a statement kept from being replayed.
type Unreplayable struct {
	Database, Shape, Reason string
	Count, Of               uint64 // Of counts all of the database's
}

// ClientInfo describes a session.
type ClientInfo struct {
	PID                                  uint32
	User, Database, Address, Application string
	State                                string
	Age, Waiting                         time.Duration
	Node                                 string // of its backend, if it has one
	BackendPID                           uint32
	Pin                                  string // what ties it to that backend
	Settings, Statements, Channels       int
	Old                                  bool // an upgrade has left it in an earlier process
}

var backendStates = [...]string{
	pool.Dialing: "opening", pool.Unconfirmed: "opening", pool.Carried: "opening", pool.Idle: "idle", pool.Busy: "active", pool.Closing: "closing",
}

// StateName is a backend's state as BackendInfo gives it.
func StateName(s pool.State) string { return backendStates[s] }

// AddBackend counts one that is not closing.
func (info *PoolInfo) AddBackend(s pool.State, replica bool) {
	switch s {
	case pool.Busy:
		info.Busy++
	case pool.Idle:
		info.Idle++
	default:
		info.Opening++
	}
	if replica {
		info.OnReplicas++
	}
}

// AddWaiter counts a session that has waited so long.
func (info *PoolInfo) AddWaiter(waited time.Duration) {
	info.Waiting++
	info.LongestWait = max(info.LongestWait, waited)
}
