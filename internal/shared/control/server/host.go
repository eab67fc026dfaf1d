package server

import (
	"context"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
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
	Status(ctx context.Context) (control.Status, error)
}

// State is the cluster as one agent knows it.
type State struct {
	// Epoch is the newest that is known to have opened, which it does once a
	// barrier has committed in it. It is zero before the first, and never decreases.
	Epoch    uint64
	Primary  string // the primary of that epoch
	Cluster  string // see control.Update
	Trial    bool   // likewise
	Nodes    []control.Node
	Known    []string // see control.Update
	Takeover cluster.Takeover
	// Opening is a later epoch, for which this node's server has been promoted. It
	// may never open, but none before it can commit again. Zero if there is none.
	Opening uint64

	// The rest is read only on the primary.

	Follows  uint64 // see Frontier.Follows; zero unless this process opened the epoch
	Draining bool   // a switchover asks that no new transaction start
	// DrainBeyond spares, for now, the proxies whose round trip is shorter.
	DrainBeyond time.Duration
	Admitted    []string // standbys that are on this history and may serve reads
	Quorum      int      // how many standbys a commit waits for
	Braking     bool     // commits are being slowed
}

// Database is the local server, as the Server needs it. Every method is safe
// for concurrent use and ends with its context. Fence and Cancel are also
// called on standbys; the others must fail there.
type Database interface {
	// Positions reads the state of the log, in about a round trip.
	Positions(ctx context.Context) (control.Positions, error)
	// Barrier returns only once the quorum has flushed everything that was
	// logged before the call. The position that it returns is that of a record's
	// end, at or after all of that and itself on the quorum.
	Barrier(ctx context.Context) (control.LSN, error)
	// Flush makes everything that was logged before the call durable on this server,
	// and so starts it on its way to the standbys. It also logs that many bytes of padding.
	Flush(ctx context.Context, padding int) error
	// Committing names the transactions that hold their guard. A name is not used again soon.
	Committing(ctx context.Context) ([]string, error)
	// Unshown names, likewise, the transactions that may have logged their commit and are not shown yet.
	Unshown(ctx context.Context) ([]string, error)
	// Gone tells whether the backend has ended.
	Gone(ctx context.Context, b control.Backend) (bool, error)
	// Fence returns once the backend is gone. It may end it, but never while it commits.
	Fence(ctx context.Context, b control.Backend) error
	// Cancel interrupts the backend's statement, unless it is gone or commits.
	Cancel(ctx context.Context, b control.Backend) error
	// Search reads the log up to a barrier. It fails unless it has seen all of
	// the range; ErrNoEvidence says that it never will.
	Search(ctx context.Context, s control.Search) (control.Found, error)
	// Roles answers each of the logins.
	Roles(ctx context.Context, logins []control.Login) ([]control.Role, error)
	// CatalogInvalidated is cheap, and says whether the catalog may have changed since the last call.
	// Both return ErrNoDatabase if there is none of that name.
	CatalogInvalidated(ctx context.Context, database string) (bool, error)
	// ReadCatalog brings at least the objects that may have changed up to date in a store.
	ReadCatalog(ctx context.Context, database string, into *effects.Store, c effects.Changes) error
}

// Auditor is a Database whose settings can be wrong.
type Auditor interface {
	// Audit lists what weakens a promise, or will not do for that budget.
	Audit(ctx context.Context, backends int) ([]control.Finding, error)
}
