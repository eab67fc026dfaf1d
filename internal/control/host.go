package control

import (
	"context"
	"errors"
	"time"

	"holdfast/internal/commitmode"
)

// Host is the agent, as the Server that it hosts needs it. Its methods are
// called from many goroutines, and State and Lease on every frontier request.
type Host interface {
	// State returns what the agent knows now, and a channel that is closed when
	// that has changed. The slices are never modified afterwards.
	State() (State, <-chan struct{})
	// Lease returns how long from now no later epoch can open. It is zero unless
	// this node is the primary of that epoch, the epoch has opened, and the
	// server that opened it has not been seen to die.
	Lease(epoch uint64) time.Duration
	// Status describes the nodes and past failovers. The Server adds the rest.
	Status(ctx context.Context) (Status, error)
}

// State is the cluster as one agent knows it.
type State struct {
	// Epoch is the newest that is known to have opened, which it does once a
	// barrier has committed in it. It is zero before the first, and never decreases.
	Epoch   uint64
	Primary string // the primary of that epoch
	Nodes   []Node
	// Opening is a later epoch, for which this node's server has been promoted. It
	// may never open, but none before it can commit again. Zero if there is none.
	Opening uint64

	// The rest is read only on the primary.

	Draining bool     // a switchover asks that no new transaction start
	Admitted []string // standbys that are on this history and may serve reads
	Quorum   int      // how many standbys a commit waits for
	// Voters is the standbys that count towards the quorum, or nil while that may be changing.
	Voters  []string
	Version uint64 // differs whenever they may have changed
	Braking bool   // commits are being slowed
}

// Database is the local server, as the Server needs it. Every method is safe
// for concurrent use and ends with its context. Fence and Cancel are also
// called on standbys; the others must fail there.
type Database interface {
	// Positions reads the state of the log, in about a round trip.
	Positions(ctx context.Context) (Positions, error)
	// Barrier returns only once the quorum has flushed everything that was
	// logged before the call. The position that it returns is that of a record's
	// end, at or after all of that and itself on the quorum.
	Barrier(ctx context.Context) (LSN, error)
	// Flush makes everything that was logged before the call durable on this server,
	// and so starts it on its way to the standbys. It also logs that many bytes of padding.
	Flush(ctx context.Context, padding int) error
	// Committing names the transactions that hold their guard. A name is not used again soon.
	Committing(ctx context.Context) ([]string, error)
	// Clients lists the PID and start of each client connection from before that time, other than the agent's own.
	Clients(ctx context.Context, before time.Time) ([]Backend, error)
	// Fence returns once the backend is gone. It may end it, but never while it commits.
	Fence(ctx context.Context, b Backend) error
	// Cancel interrupts the backend's statement, unless it is gone or commits.
	Cancel(ctx context.Context, b Backend) error
	// Committed tells, for each token, whether its marker is in the log between
	// from and to and its transaction has committed. It fails unless it has seen
	// all of that range; ErrNoEvidence says that it never will.
	Committed(ctx context.Context, from, to LSN, tokens []string) ([]bool, error)
	// Roles answers each of the logins.
	Roles(ctx context.Context, logins []Login) ([]Role, error)
	// Fingerprint is cheap, and changes whenever Catalog's result would.
	// Both return ErrNoDatabase if there is none of that name.
	Fingerprint(ctx context.Context, database string) (string, error)
	// Catalog returns a snapshot for package effects. Equal catalogs give equal bytes.
	Catalog(ctx context.Context, database string) ([]byte, error)
}

// Auditor is a Database whose settings can be wrong.
type Auditor interface {
	// Audit lists what weakens a promise, or will not do for that budget.
	Audit(ctx context.Context, backends int) ([]Finding, error)
}

// Finding is one result of an audit.
type Finding struct {
	Severe bool
	Text   string
}

var (
	// ErrNoEvidence means that the log which could settle a doubt is gone.
	ErrNoEvidence = errors.New("the log that would settle the commit is no longer kept")
	// ErrNoDatabase means that the database does not exist or takes no connections.
	ErrNoDatabase = errors.New("the database does not exist or takes no connections")
)

// Positions is the state of the primary's log.
type Positions struct {
	Flushed  LSN
	Inserted LSN       // the end of the log, durable or not
	Standbys []Standby // those that are streaming, each name once
	Rule     string    // PostgreSQL's synchronous_standby_names at the time
}

// Standby is what a standby last told the primary.
type Standby struct {
	Name     string
	Flushed  LSN
	Replayed LSN
	Counts   bool // towards the quorum of a commit
}

// Login is a user who wants to enter a database.
type Login struct{ User, Database string }

// Status is the cluster as an operator sees it.
type Status struct {
	Epoch     uint64        `json:"epoch"`
	Primary   string        `json:"primary"`
	Serving   bool          `json:"serving"` // the primary itself answered, with a live lease
	Quorum    int           `json:"quorum"`  // standbys that a commit waits for
	Budget    int           `json:"budget"`  // backend connections for the whole fleet
	Commits   CommitStatus  `json:"commits"`
	Nodes     []NodeStatus  `json:"nodes"`
	Proxies   []ProxyStatus `json:"proxies"`
	Failovers []Failover    `json:"failovers"` // oldest first
}

// CommitStatus is the commit mode within a Status. It is empty unless the primary has answered.
type CommitStatus struct {
	Mode     commitmode.Mode `json:"mode"`
	Switches uint64          `json:"switches"`           // to asynchronous commits, by this agent in this epoch
	Obstacle string          `json:"obstacle,omitempty"` // what keeps them off although they would pay
}

// NodeStatus is one node within a Status.
type NodeStatus struct {
	Name      string `json:"name"`
	SQLAddr   string `json:"sql_addr"`
	AgentAddr string `json:"agent_addr"`
	Role      string `json:"role"`             // "primary", "standby", or a word such as "down" or "cloning"
	Detail    string `json:"detail,omitempty"` // why it is not well

	// The Server fills in the rest, for the primary and for streaming standbys.

	Streaming bool   `json:"streaming"`
	Readable  bool   `json:"readable"` // proxies may read from it
	Position  LSN    `json:"position"` // flushed on the primary, replayed on a standby
	LagBytes  uint64 `json:"lag_bytes"`
}

// ProxyStatus is one proxy within a Status.
type ProxyStatus struct {
	Name   string `json:"name"`
	Addr   string `json:"addr"` // from which it reaches the agent
	Share  int    `json:"share"`
	Held   int    `json:"held"`
	Wanted int    `json:"wanted"`
	Busy   int    `json:"busy"`
}

// Failover is one change of epoch.
type Failover struct {
	Epoch  uint64        `json:"epoch"` // that it opened
	From   string        `json:"from"`
	To     string        `json:"to"`
	Reason string        `json:"reason"`
	At     time.Time     `json:"at"`      // when the epoch opened
	Took   time.Duration `json:"took_ns"` // from the decision to the opening
}
