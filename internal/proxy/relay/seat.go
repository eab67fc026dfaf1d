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
	request   pool.Request  // its latest
	alias     string        // of the statement that this binds, if any
	servedFor time.Duration // when the request began that last got a backend
	clock     deadline.Clock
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
	surveyed   bool
	stalled    bool // it has waited in a pool that does not move
	onlyReads  bool // it is one batch of proven reads
	read       bool // and is not distrusted
	short      bool // it may be stacked, as far as the survey can tell
	callsCode  bool // of a user's
	lone       bool // the request is one plain write and nothing else
	replica    bool
	seat       placing.Seat
	timed      bool // the server says that its timeout is a stack's
	overran    bool // and that has ended it, or the server has refused its loan
	sentAt     time.Duration
	queued     time.Duration     // for its backend
	schemaThen schemawatch.State // what every replica had when the read was sent
	first      *effects.Query
	shape      *pool.Shape // of that
}

// failInPlace is for a request in a failed block that no backend has. It goes to the primary, whatever it is.
func (at *routing) failInPlace() { at.surveyed, at.read, at.short = true, false, false }

// leaveSeat follows a backend that would not do, before anything was sent to it.
func (w *work) leaveSeat() {
	w.seat, w.short = placing.Alone, false
	w.avoid.Note(placing.Unfit)
}

// placeNextRequest drops the ticket of a request that has waited for a replica.
func (w *work) placeNextRequest() {
	w.proof, w.schemaThen = proof.Read{}, schemawatch.State{}
	w.avoid.NextRequest()
}
