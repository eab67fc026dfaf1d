package relay

import (
	"maps"
	"math/bits"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/control"
)

// Counters only ever grow.
type Counters struct {
	Logins, Requests, Transactions uint64
	BytesIn, BytesOut              uint64
	PrimaryReads, ReplicaReads     uint64 // requests of proven reads only
	BlockReads                     uint64 // reads within transaction blocks that replicas have answered
	ZoneReads                      uint64 // those of them that were served in the proxy's zone
	Stacked                        uint64 // reads sent behind another
	Evicted                        uint64 // of those, moved because the one ahead was slow
	Followed                       uint64 // transactions sent behind another session's commit
	StackedWrites                  uint64 // sent behind another session's unanswered write
	OverranWrites                  uint64 // run again alone, because they were slow with others behind them
	Displaced                      uint64 // cancelled as they waited for a lock, to make way for others
	AsyncCommits                   uint64 // that were given leave not to wait for the standbys
	Held                           uint64 // waits of the primary's replies for the quorum
	TooEarly                       uint64 // reads run again because their replica may not have been fresh
	Reruns                         uint64 // reads sent to the primary after a standby's error
	SettingsApplied                uint64
	Panics                         uint64 // each of which has ended a session
	Scrubs                         uint64 // of a backend that had run another session's code
	Invalidations                  uint64 // checks that found that a backend had heard of a change of the schema
	Replaced                       uint64 // see pool.Scheduler
	UnsetMoves                     uint64 // to a backend that has never had a custom setting
	Cancels, Notifications         uint64
	Waited                         time.Duration // for backends, in all

	AgentCalls, FrontierRequests, Rounds uint64
	Heartbeats                           uint64 // requests for the frontier that nobody waited for

	Samples  uint64 // of the primary's statements, sent to the successor's backends
	Measures uint64 // of a server's runnable backends

	Epochs, BackendsOpened, BackendsLost uint64
	Replays, Rescued, Diverged           uint64
	LateReplays                          uint64 // that had not caught up when other work was let in
	LocksRetaken, ListenedAgain          uint64 // by sessions, and by hubs
	JournalOverflows                     uint64

	InDoubt, DoubtCommitted, DoubtAborted, DoubtUnknown uint64

	Errors   map[string]uint64 // of the proxy's own, by SQLSTATE
	Failures map[Failure]uint64
	Latency  Histogram // of requests
}

// CountAgentCall counts a call that the World makes.
func (r *Relay) CountAgentCall() { r.counters.AgentCalls++ }

// FirstBucket is the upper bound of a Histogram's first bucket.
const FirstBucket = 125 * time.Microsecond

// Histogram counts durations. Each bucket's bound is twice the one before, and the last has none.
type Histogram struct {
	Buckets [19]uint64
	Sum     time.Duration
}

func (h *Histogram) add(d time.Duration) {
	h.Buckets[min(bits.Len64(uint64(max(d-1, 0)/FirstBucket)), len(h.Buckets)-1)]++
	h.Sum += d
}

func (r *Relay) logVerdict(d control.Doubt, v control.Verdict, err error, took time.Duration) {
	verdict, counter := "not committed", &r.counters.DoubtAborted
	attrs := []any{"token", d.Token, "database", d.Backend.Database, "node", d.Backend.Node, "epoch", d.Backend.Epoch, "took", took}
	switch {
	case err != nil:
		verdict, counter = "unknown", &r.counters.DoubtUnknown
		attrs = append(attrs, "error", err)
	case v.Committed:
		verdict, counter = "committed", &r.counters.DoubtCommitted
	}
	*counter++
	r.log.Info("commit in doubt", append(attrs, "verdict", verdict)...)
}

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
	Count                   uint64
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

var (
	backendStates = [...]string{
		pool.Dialing: "opening", pool.Unconfirmed: "opening", pool.Carried: "opening", pool.Idle: "idle", pool.Busy: "active", pool.Closing: "closing",
	}
	waitNames = [...]string{
		running: "active", forInput: "idle in transaction", forReplies: "active", forRoom: "active",
		forPrimary: "waiting for a primary", forFresh: "waiting for a replica", forBackend: "waiting for a backend",
		forPin: "waiting for a backend", forSafe: "waiting for the quorum", forVerdict: "recovering", forTask: "active", forParser: "active",
		forHub: "waiting for a backend", forNews: "active", forDelegate: "active",
	}
)

// Snapshot copies the relay's state, but for its sessions.
func (r *Relay) Snapshot() Snapshot {
	r.now = r.world.Now()
	snap := Snapshot{
		View: r.view, Serving: r.serving(), Closing: r.closing, Sessions: r.Clients(),
		Pinned: r.pinned, JournalBytes: r.journals.Bytes, Counters: r.counters,
	}
	snap.Counters.Errors, snap.Counters.Replaced = maps.Clone(r.counters.Errors), r.sched.Replaced
	snap.Counters.Failures = maps.Clone(r.counters.Failures)
	for name := range r.paused {
		snap.Paused = append(snap.Paused, name)
	}
	snap.Pools = r.describePools()
	for _, b := range r.backends {
		snap.Backends = append(snap.Backends, BackendInfo{b.id, b.class.User, backendStates[b.State], r.now - b.Since, len(b.users), len(b.statements)})
	}
	for key, n := range r.forecast.Counts() {
		snap.Unreplayable = append(snap.Unreplayable, Unreplayable{key.Database, key.Statement, key.Reason, n})
	}
	return snap
}

func (r *Relay) describePools() []PoolInfo {
	list := make([]PoolInfo, 0, len(r.classes))
	place := make(map[*class]int, len(r.classes))
	for _, c := range r.classes {
		info := PoolInfo{User: c.User, Database: c.Database, Sessions: c.sessions}
		place[c], list = len(list), append(list, info)
	}
	for _, b := range r.backends {
		if b.State >= pool.Closing {
			continue
		}
		info := &list[place[b.class]]
		switch b.State {
		case pool.Busy:
			info.Busy++
		case pool.Idle:
			info.Idle++
		default:
			info.Opening++
		}
		if b.replica {
			info.OnReplicas++
		}
	}
	for _, s := range r.active {
		if w := s.w; w.wait == forPrimary || w.wait == forBackend || w.wait == forPin || w.wait == forVerdict {
			info := &list[place[s.class]]
			info.Waiting++
			info.LongestWait = max(info.LongestWait, r.now-w.since)
		}
	}
	return list
}

// Clients returns the number of connected clients.
func (r *Relay) Clients() int {
	n := len(r.sessions)
	for _, h := range r.hubs {
		if !h.session.closed {
			n--
		}
	}
	return n
}

// DescribeClients describes every session.
func (r *Relay) DescribeClients() []ClientInfo {
	r.now = r.world.Now()
	list := make([]ClientInfo, 0, len(r.sessions))
	for _, s := range r.sessions {
		info := ClientInfo{
			PID: s.key.PID, User: s.class.User, Database: s.class.Database, Address: s.address, State: "idle",
			Age: r.now - s.since, Pin: s.pin.String(), Settings: s.settings.Len(), Statements: s.statements.Len(),
		}
		info.Application, _ = s.settings.Get("application_name")
		if s.w != nil {
			if info.State = waitNames[s.w.wait]; s.w.wait > forRoom {
				info.Waiting = r.now - s.w.since
			}
		}
		if s.backend != nil {
			info.Node, info.BackendPID = s.backend.id.Node, s.backend.id.PID
		}
		info.Channels, _ = s.listening.Size()
		list = append(list, info)
	}
	return list
}

// countOver counts a transaction whose client has its result.
func (c *Counters) countOver(w *work) {
	if c.Requests += uint64(w.train.Joined()); w.executed {
		c.Transactions += 1 + uint64(w.train.Joined())
		if w.replica {
			c.ReplicaReads += 1 + uint64(w.train.Joined())
		} else if w.plan.Read() {
			c.PrimaryReads++
		}
		if b := w.request.Backend; (w.replica || w.plan.Read()) && b != nil && backendOf(b).inZone() {
			c.ZoneReads += 1 + uint64(w.train.Joined())
		}
	}
	if w.history.Recovered() && w.history.Replays() > 0 {
		c.Rescued++
	}
}
