// Package control is the authenticated protocol between proxies and agents: its
// types, frames and identities. Packages client and server have the two sides.
package control

import (
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/commitmode"
)

// LSN is a place in the write-ahead log. It means nothing without an epoch.
type LSN = cluster.LSN

// Position is a place in the cluster's history.
type Position = cluster.Position

// Node is one database server and its agent.
type Node struct {
	Name      string
	SQLAddr   string // host:port
	AgentAddr string // host:port
	Zone      string `json:",omitempty"`
	Successor bool   `json:",omitempty"` // it will most likely be the next primary
	// NextHome says that the home is about to move to its region, and that it is to be the primary.
	NextHome bool `json:",omitempty"`
	// SharesFiles says that some of the cluster's nodes see the same files.
	SharesFiles bool `json:",omitempty"`
	// Votes has a bit for each set of voters that the node is in. There are two while the voters change.
	Votes uint8 `json:",omitempty"`
}

// View is the cluster as a proxy needs to know it.
type View struct {
	Cluster  string // differs for another Update.Cluster or Update.Takeover
	Epoch    uint64 // the newest that has opened or is opening; within a cluster it never decreases
	Primary  string // the primary of that epoch
	Nodes    []Node
	Draining bool   // a switchover asks that no new transaction start
	Share    int    // backend connections that this proxy may hold, over all nodes
	Grant    uint64 // numbers the views; Usage quotes it
}

// AgentAddr returns that of a node, or nothing if the view lacks it.
func (v View) AgentAddr(node string) string {
	for _, n := range v.Nodes {
		if n.Name == node {
			return n.AgentAddr
		}
	}
	return ""
}

// Frontier is the primary's answer to one request on a frontier connection.
// Everything in it was read after the request arrived.
type Frontier struct {
	Epoch uint64
	Fresh LSN // every acknowledged commit is at or below it
	Safe  LSN // everything at or below it survives any promotion
	// Lease is how long, from the moment the request was sent, no other epoch
	// can open while this server still answers. Zero voids the whole answer.
	Lease time.Duration
	// Catalog changes whenever the catalog of any database may have changed.
	Catalog uint64
	// Replicas lists the standbys that are on this history and may serve reads.
	Replicas []Replica
	// BusyProxies is how many ask often, up to 31. Each spaces its requests by it.
	BusyProxies int

	// Hold says that the primary may show commits that the quorum lacks, before
	// the lease is over. What it says must then be kept from clients until it is safe.
	Hold bool
	// Wary says that a commit is no safer for having waited on the server.
	Wary bool
	// Written comes with Hold. Every commit that the primary has shown is at or below it.
	Written LSN
	// AsyncBelow comes with Hold. A commit need not wait for the standbys if its
	// marker ends below this position, which the server must check under the guard.
	AsyncBelow LSN
	// Demand is zero, or comes with Hold while an Exposure needs it. The agent waits to hear it quoted.
	Demand uint64

	// Inserted is the end of the primary's log, durable or not.
	Inserted LSN
	// Visible says that the primary shows every commit at or below it. A standby can show
	// one sooner. It never decreases within an epoch, and is kept up for NeedsVisible.
	Visible LSN

	// Replaying says that the epoch's replays have it to themselves, and other work must wait.
	Replaying bool
	// Follows is zero, or says that the request arrived before any proxy was told that the
	// replays are over. It is the last epoch before this one in which work can have run.
	Follows uint64
}

// FrontierRequest is what a proxy says of itself when it asks for the frontier.
type FrontierRequest struct {
	Catalog uint64 // the latest Frontier.Catalog that it has acted on
	Demand  uint64 // the same, of Frontier.Demand

	Replaying     bool // it has replays that must get their locks back, and have yet to
	Gaining       bool // one of those has made headway since its last request
	ProvesNothing bool // no replay that has caught up will take the answer to say that it was in time
	Waiting       bool // it has work that waits for the replays to be over
	NeedsFlush    bool // it has a reply that waits for Safe to reach Inserted
	NeedsVisible  bool // it has a statement that waits for Frontier.Visible to advance
}

// Replica is a standby that may serve reads.
type Replica struct {
	Name     string
	Replayed LSN // a lower bound
}

// Backend identifies a server process.
type Backend struct {
	Node     string
	Epoch    uint64
	Database string
	PID      uint32
	Started  int64 // from probe.Backend: a process with another start has only reused the PID
}

// Signalled answers a cancel of a backend's statement.
type Signalled struct {
	Idle bool `json:",omitempty"` // stands for ErrNothingToCancel, which an earlier release would take for a failure
}

// Doubt asks what became of a transaction whose connection broke.
type Doubt struct {
	Backend Backend
	Token   string   // of its marker; empty if no commit was sent
	From    Position // a safe position, noted before the marker was sent
	// Terminated says that the server announced the backend's end, as after pg_terminate_backend.
	Terminated bool
	// Finished says that the backend reported the commit as done, and may serve
	// others by now. It is not fenced.
	Finished bool `json:",omitempty"`
	// Unwatched is zero, or for how long the server's word of the backend's end could have gone unheard, as the worker has died.
	Unwatched time.Duration `json:",omitempty"`
	// XID is that of a transaction whose client believes that it holds locks, or zero.
	XID uint64 `json:",omitempty"`
	// Held is a safe position, noted no later than a time at which it did. If it is zero, From is such a one.
	Held Position `json:",omitzero"`
	// Savepoint says that one was open, so that an error could have freed only some of the locks.
	Savepoint bool `json:",omitempty"`
	// Sight is zero, or asks that any other commit of its epoch count against KeptLocks. Then XID may be zero.
	Sight Sight `json:",omitzero"`

	// Claim is nil, or is the question. The Doubt then has no Token or XID.
	Claim *Claim `json:",omitempty"`
}

// Verdict answers a Doubt. The backend can no longer commit, and the answer
// survives any later promotion.
type Verdict struct {
	Committed bool
	Epoch     uint64 // in which it was given
	// Incidental says that a Terminated backend was not singled out: its server
	// is shutting down, or the agent took its proxy for lost.
	Incidental bool
	// MayBeTerminated says that somebody other than the agent may have terminated a backend of that database while this one was Unwatched.
	MayBeTerminated bool `json:",omitempty"`
	// KeptLocks says that the Doubt's XID was of an earlier epoch, and that nothing which
	// survives of that epoch was committed after the transaction had given up its locks.
	KeptLocks bool
	// Suspects is empty, or a condition of that: the replay may use no row that these xids made in the Guarded tables of its Sight. Commas separate them.
	Suspects string `json:",omitempty"`
	// Granted answers a Claim.
	Granted bool   `json:",omitempty"`
	Refusal string `json:",omitempty"` // says why not, for the log
	// Missed is the NotificationResponses that a hub must pass on first, in hex.
	Missed string `json:",omitempty"`
	// LastHeld is the latest of the Claim's Held that has survived, or zero. The notifications up to there come before those.
	LastHeld uint32 `json:",omitempty"`
}

// Usage is what a proxy reports to the keeper of the connection budget.
type Usage struct {
	Grant    uint64    // of the latest View that the proxy obeys
	Held     int       // connections open, opening or closing
	Wanted   int       // connections that it could keep busy
	Busy     int       // transactions running on the primary
	Drained  uint64    // the epoch in which it has seen Draining with nothing busy
	Brief    bool      // it sees Draining, and none of its transactions has run for long
	Locks    bool      // its sessions use advisory locks, so a promotion should wait to hear which
	Backends []Backend // so that they can be ended if the proxy falls silent
	Traffic  Traffic
}

// Traffic counts a proxy's work on the primary since the proxy began.
type Traffic = commitmode.Traffic

// CancelKey is what a client quotes in a CancelRequest.
type CancelKey struct{ PID, Secret uint32 }

// Role is what PostgreSQL says of a user who wants to enter a database.
type Role struct {
	Exists         bool
	CanLogin       bool
	Superuser      bool
	Expired        bool   // the password is past VALID UNTIL
	Password       string // the stored verifier; empty if there is none
	MemberOf       []string
	DatabaseExists bool
	CanConnect     bool
	Iterations     int `json:",omitempty"` // the server's for a new SCRAM verifier, if it has that setting
	// Warnings is nil if the password calls for none.
	Warnings *PasswordWarnings `json:",omitempty"`
	// Limits are zero for a superuser.
	Limits ConnectionLimits `json:",omitzero"`
	// Profile changes when the defaults of the role or the database change, when either is dropped
	// and made again, with the server's default isolation level, and with a first login trigger.
	Profile string
	Outset  Outset
	// Pass says that Password is only a stand-in, and goes into a Proof. A client's first answer must be to Challenge.
	Pass      string `json:",omitempty"`
	Challenge []byte `json:",omitempty"`
}

// Exposure is a transaction that may cut short a wait for the standbys, and so
// show a commit that they lack. All proxies hold the primary's replies while one is open.
type Exposure struct {
	Backend Backend
	Serial  uint64 // differs from that of the backend's other exposures
	// Sends says that the transaction instead passes on what it sees by itself, as through dblink.
	// No reply is held for that. Every commit waits on the server while such a one is open.
	Sends bool `json:",omitempty"`
	// SendsUnseen says that it is taken to only because some of its code cannot be read.
	SendsUnseen bool `json:",omitempty"`
	// Skips is whether it turns synchronous_commit off for a commit that no marker governs.
	Skips Certainty `json:",omitempty"`
}

// Certainty is what an analysis says of an effect.
type Certainty uint8

// The certainties.
const (
	Never  Certainty = iota
	Unseen           // some of the code cannot be read
	Seen
)

// AtOddsWith reports whether one of the two could pass on a commit of the other's that the standbys lack.
// Code that cannot be read is not at odds with its like, or no two such procedures could run together.
func (e Exposure) AtOddsWith(other Exposure) bool {
	passesOn := func(sender, writer Exposure) bool {
		return sender.Sends && (writer.Skips == Seen || writer.Skips == Unseen && !sender.SendsUnseen)
	}
	own, others := e.Backend.Database, other.Backend.Database // an agent does not know those of the ones that it has inherited
	return (own == others || own == "" || others == "") && (passesOn(e, other) || passesOn(other, e))
}
