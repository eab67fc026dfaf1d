package control

import (
	"time"

	"holdfast/internal/shared/commitmode"
)

// PathPrefix is where an agent mounts its Server, on an HTTP server whose listener
// uses Identity.ServerTLS.
const PathPrefix = "/control/"

// The version of the protocol comes next in each path. Within a version, fields
// may be added but keep their meaning.
const (
	Version     = "2"
	VersionPath = PathPrefix + Version + "/"
)

// Calls are POSTs of JSON. The streams begin as HTTP/1.1 upgrades: a link
// carries reports one way and updates the other, as lines of JSON, a role stream
// carries logins and roles likewise, a frontier connection carries the frames of frame.go, and one for rounds those of round.go.
const (
	PathLink          = "link"
	PathFrontier      = "frontier"
	PathRounds        = "rounds"
	PathHello         = "hello"
	PathResolve       = "resolve"
	PathResolveAll    = "resolve-all"
	PathCancel        = "cancel"
	PathBroadcast     = "broadcast"
	PathRoles         = "roles"
	PathRoleStream    = "role-stream"
	PathExpose        = "expose"
	PathEndExposure   = "end-exposure"
	PathCarry         = "carry"
	PathSlotCopies    = "slot-copies"
	PathPermit        = "permit"
	PathAudit         = "audit"
	PathStatus        = "status"
	PathPoll          = "poll"
	PathAnswer        = "answer"
	PathCatalog       = "catalog"
	PathCatalogNews   = "catalog-news"
	PathCatalogLook   = "catalog-look"
	PathCatalogChange = "catalog-change"
	PathRetention     = "retention"
	PathTally         = "tally"
	PathLoad          = "load"
	PathReveal        = "reveal"
	PathRenew         = "renew"
	PathTableWaits    = "table-waits"
	PathSignalled     = "signalled"
	PathDoor          = "door"
)

// The timers of a link. Their order is what keeps the budget: a proxy gives up
// its share before any agent ends its backends, and that happens before the
// keeper hands the share to others.
const (
	Heartbeat = 200 * time.Millisecond
	// ShareLease is how long a share lasts after the last report that the keeper answered.
	ShareLease = 2500 * time.Millisecond
	// SilenceLimit is how long either end of a link waits to hear from the other.
	SilenceLimit = 3 * time.Second
	// RedialLimit replaces it once a link has closed, as it does when a proxy dies.
	RedialLimit = 500 * time.Millisecond
	// SweepMargin is the time that other agents get to end a lost proxy's backends.
	SweepMargin = 250 * time.Millisecond
	// CancelPatience bounds how long a frozen proxy can delay the end of a cancel request.
	CancelPatience = 500 * time.Millisecond
)

const (
	// QueryTimeout bounds a query that should take no time at all.
	QueryTimeout = 2 * time.Second
	// SlowQueryTimeout bounds a scan of the log or of a catalog.
	SlowQueryTimeout = time.Minute
	// DoubtLinger is spent on gathering doubts, which come in thousands. A scan takes many times as long.
	DoubtLinger = 500 * time.Microsecond
)

// Report goes from a proxy to every agent.
type Report struct {
	Clock time.Duration // the proxy's own, to be echoed
	Epoch uint64        // the newest that it knows
	Claim int           // its latest share, even if that has lapsed
	Bound int
	// Cancelled is that of the latest update whose cancels it has acted on.
	Cancelled uint64 `json:",omitempty"`
	// Habit is the latest that a keeper has told it. Whichever agent is the next keeper begins with that.
	Habit commitmode.Habit `json:",omitzero"`
	Locks bool             `json:",omitempty"` // as in Usage
	Badge Badge            `json:",omitempty"`
	// Backends are those on the agent's own node. Nil means no change.
	Backends *[]Backend `json:",omitempty"`
	// Databases comes with those to a standby's agent. It lists the ones in which the proxy has a backend on any node.
	Databases *[]string `json:",omitempty"`

	// The rest goes only to the keeper.

	Seq                      uint64
	Held, Wanted, Peak, Busy int
	Drained                  uint64  // the Drain under which it has nothing busy
	Brief                    bool    `json:",omitempty"` // as in Usage
	Traffic                  Traffic `json:",omitzero"`
}

// Update goes from an agent to a proxy.
type Update struct {
	Node    string // the agent's own
	Cluster string `json:",omitempty"` // whose epoch that is; empty before the first, and under Patroni
	Trial   bool   `json:",omitempty"` // only a proxy whose credential names that cluster may serve it
	Epoch   uint64
	Primary string
	Nodes   []Node
	// Takeover is that which Epoch follows, if any. It outranks the epoch, and ends the sessions of an earlier one.
	Takeover uint64 `json:",omitempty"`
	// Known names all that the record has ever had as members. It is nil under Patroni.
	Known   []string      `json:",omitempty"`
	Echo    time.Duration // Clock of the latest report
	Cancels []Cancel      `json:",omitempty"`
	Polls   []Poll        `json:",omitempty"`
	Catalog bool          `json:",omitempty"` // see Events.Catalog
	// Cancelled counts the cancels that the agent has had for this proxy.
	Cancelled uint64 `json:",omitempty"`

	// The rest comes only from the keeper, whose Seq is never zero.

	Seq   uint64
	Share int
	Drain uint64           // numbers the present drain; zero if there is none
	Habit commitmode.Habit `json:",omitzero"`
}

// Hello is an agent's answer to PathHello.
type Hello struct {
	Clock time.Duration // its own, to be echoed
}

// Cancel is a CancelRequest that came to another proxy.
type Cancel struct {
	CancelKey
	// ID is the same in the copies that come through different agents.
	ID string `json:",omitempty"`
	// Age is how long that proxy has tried in vain to pass it on. The client may not have waited so long.
	Age time.Duration `json:",omitempty"`
	// Offered is from the agent's Hello just before, since the cancel may lie in its socket for long.
	Offered time.Duration `json:",omitempty"`
	// By is the earliest time, as in Report.Clock, at which the agent stops waiting for the proxy to act. The client may
	// then send its next request, which the cancel must spare.
	By time.Duration `json:",omitempty"`
}

// Outcome is the answer to one of many doubts.
type Outcome struct {
	Verdict
	Error  string `json:",omitempty"`
	Status int    `json:",omitempty"` // that the error would have had by itself
}
