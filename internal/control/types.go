// Package control is the authenticated protocol between proxies and agents.
package control

import (
	"fmt"
	"time"

	"holdfast/internal/commitmode"
)

// LSN is a position in the write-ahead log. It means nothing without an epoch.
type LSN uint64

// String writes the position as PostgreSQL does.
func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint64(l)>>32, uint32(l)) }

// Position is a place in the cluster's history.
type Position struct {
	Epoch uint64
	LSN   LSN
}

// Node is one database server and its agent.
type Node struct {
	Name      string
	SQLAddr   string // host:port
	AgentAddr string // host:port
}

// View is the cluster as a proxy needs to know it.
type View struct {
	Epoch    uint64 // the newest that has opened or is opening; it never decreases
	Primary  string // the primary of that epoch
	Nodes    []Node
	Draining bool   // a switchover asks that no new transaction start
	Share    int    // backend connections that this proxy may hold, over all nodes
	Grant    uint64 // numbers the views; Usage quotes it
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
	// Settled is zero, or says that every commit above it waits for QuorumOf just
	// those standbys, whose agents can be asked as witnesses.
	Settled LSN

	// Hold says that the primary may show commits that the quorum lacks, before
	// the lease is over. What it says must then be kept from clients until it is safe.
	Hold bool
	// Written comes with Hold. Every commit that the primary has shown is at or below it.
	Written LSN
	// AsyncBelow comes with Hold. A commit need not wait for the standbys if its
	// marker ends below this position, which the server must check under the guard.
	AsyncBelow LSN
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
	Started  int64 // from probe.Backend: a process that started later has only reused the PID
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
}

// Verdict answers a Doubt. The backend can no longer commit, and the answer
// survives any later promotion.
type Verdict struct {
	Committed bool
	Epoch     uint64 // in which it was given
	// Incidental says that a Terminated backend was not singled out: its server
	// is shutting down, or the agent took its proxy for lost.
	Incidental bool
}

// Usage is what a proxy reports to the keeper of the connection budget.
type Usage struct {
	Grant    uint64    // of the latest View that the proxy obeys
	Held     int       // connections open, opening or closing
	Wanted   int       // connections that it could keep busy
	Busy     int       // transactions running on the primary
	Drained  uint64    // the epoch in which it has seen Draining with nothing busy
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
	// Profile changes when the defaults of the role or the database change, when
	// either is dropped and made again, and with the server's default isolation level.
	Profile string
	Edits   Edits
}

// Edits identifies all that has been written to the catalog of defaults, for any
// role, as read before a Profile and after it. If two lookups have one Profile,
// and the second's After is the first's Before, the defaults never differed in between.
type Edits struct{ Before, After int64 }
