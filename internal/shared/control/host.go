package control

import (
	"errors"
	"strings"
	"time"
	"unicode/utf8"

	"holdfast/internal/shared/commitmode"
)

// Finding is one result of an audit.
type Finding struct {
	Severe bool
	Text   string
}

var (
	// ErrNoEvidence means that the log which could settle a doubt is gone.
	ErrNoEvidence = errors.New("the log that would settle the commit is no longer kept")
	// ErrNothingToCancel means that the backend awaits a statement, and was sent no signal, since it would drop that.
	ErrNothingToCancel = errors.New("the backend is running no statement")
	// ErrNoDatabase means that the database does not exist or takes no connections.
	ErrNoDatabase = errors.New("the database does not exist or takes no connections")
)

// Positions is the state of the primary's log.
type Positions struct {
	Flushed  LSN
	Inserted LSN       // the end of the log, durable or not
	Standbys []Standby // those that are streaming, each name once
	Rule     string    // PostgreSQL's synchronous_standby_names at the time
	Reloaded int64     // differs after the server has read its settings again
	// The transactions before OldestXID have ended, and none from NextXID on had begun when Inserted
	// was read. Both are zero if the server shows each commit as soon as the quorum has it.
	OldestXID, NextXID uint64
	// Miscounts says that the server may take one standby for two, and so end a commit's wait too soon.
	Miscounts bool
	// CutsWaits says that a signal can make the server show a commit that still lacks its quorum.
	CutsWaits bool
}

// Standby is what a standby last told the primary.
type Standby struct {
	Name     string
	Flushed  LSN
	Replayed LSN
	Counts   bool   // towards the quorum of a commit
	Sender   uint32 // the process id of its WAL sender, or zero if several have its name
	// Unreadable says that its replay is delayed, or its settings are not known to be the primary's.
	Unreadable bool
}

// Login is a user who wants to enter a database.
type Login struct {
	User, Database string
	// RoleOID is zero, or says which role had that name once. It is then found under any.
	RoleOID uint32 `json:",omitempty"`
}

// Status is the cluster as an operator sees it.
type Status struct {
	Epoch     uint64        `json:"epoch"`
	Primary   string        `json:"primary"`
	Successor string        `json:"successor,omitempty"` // the standby that elections prefer
	Serving   bool          `json:"serving"`             // the primary itself answered, with a live lease
	Trial     bool          `json:"trial,omitempty"`     // see Update.Trial
	Quorum    int           `json:"quorum"`              // standbys that a commit waits for
	Budget    int           `json:"budget"`              // backend connections for the whole fleet
	Commits   CommitStatus  `json:"commits"`
	Nodes     []NodeStatus  `json:"nodes"`
	Proxies   []ProxyStatus `json:"proxies"`
	Failovers []Failover    `json:"failovers"`         // oldest first
	Regions   *RegionStatus `json:"regions,omitempty"` // nil unless there are two
}

// CommitStatus is the commit mode within a Status. It is empty unless the primary has answered.
type CommitStatus struct {
	Mode     commitmode.Mode `json:"mode"`
	Switches uint64          `json:"switches"` // to asynchronous commits, by this agent in this epoch
	Exposed  bool            `json:"exposed"`  // replies are held for an Exposure, whatever the mode
}

// NodeStatus is one node within a Status.
type NodeStatus struct {
	Name      string `json:"name"`
	SQLAddr   string `json:"sql_addr"`
	AgentAddr string `json:"agent_addr"`
	Role      string `json:"role"`             // "primary", "standby", or a word such as "down" or "cloning"
	Detail    string `json:"detail,omitempty"` // why it is not well
	// Promotable is nil for the primary, and wherever nobody can tell.
	Promotable *bool  `json:"promotable,omitempty"`
	Obstacle   string `json:"obstacle,omitempty"` // why it is not
	Duties
	NoVote bool `json:"no_vote,omitempty"` // no quorum counts on it now, whatever Voter says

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
	Zone   string `json:"zone,omitempty"`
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

// Plain applies PlainName to both names.
func (l Login) Plain() Login { return Login{PlainName(l.User), PlainName(l.Database), l.RoleOID} }

// PlainName turns a name that JSON would alter, or that would fail the query of
// a whole batch, into the one that nothing has.
func PlainName(name string) string {
	const longest = 1024
	if len(name) > longest || !utf8.ValidString(name) || strings.ContainsRune(name, 0) {
		return ""
	}
	return name
}
