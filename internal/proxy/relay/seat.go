package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/effects"
)

// queuing is a request's turn at a backend, over all its transactions.
type queuing struct {
	request pool.Request // its latest
	alias   string       // of the statement that this binds, if any
	turn    placing.Turn
	clock   deadline.Clock
}

// placement is what the attempts of a transaction ask of their backends, after what the earlier ones met.
type placement struct {
	needs       reuse.Needs
	opener      string // the shape of the read with which its block began, if that bears on those
	givenAll    bool   // its backend gets every setting beforehand, however many there are
	cursorUnfit bool   // its cursor must stay on the backend
	avoid       placing.Avoidance
}

// routing is where an attempt may run, and does.
type routing struct {
	plan       placing.Plan
	stalled    bool // it has waited in a pool that does not move
	replica    bool
	sharesSync bool // with the reads beside it
	seat       placing.Seat
	timed      bool // the server says that its timeout is a stack's
	overran    bool // and that has ended it, or the server has refused its loan
	sentAt     time.Duration
	queued     time.Duration     // for its backend
	schemaThen schemawatch.State // what every replica had when the read was sent
	first      *effects.Query
	shape      *pool.Shape // of that
}

// placeNextRequest drops the ticket of a request that has waited for a replica.
func (w *work) placeNextRequest() {
	w.proof, w.schemaThen = proof.Read{}, schemawatch.State{}
	w.avoid.NextRequest()
}
