package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/effects"
)

// seat is whom an attempt has beside it on its backend.
type seat uint8

const (
	alone       seat = iota
	amongReads       // it was sent behind or ahead of other sessions' reads
	mayLead          // it is a write that is being sent, and another is ready to go behind it
	timeBound        // so it was sent under the timeout of a stack, or a shorter one of the session's
	leadsWrites      // and the other has followed
	leadsCommit      // another session has been sent behind its commit
)

func (at seat) shared() bool   { return at == amongReads }
func (at seat) limited() bool  { return at == timeBound || at == leadsWrites }
func (at seat) followed() bool { return at == leadsWrites || at == leadsCommit }

// queuing is a request's turn at a backend, over all its transactions.
type queuing struct {
	request   pool.Request  // its latest
	alias     string        // of the statement that this binds, if any
	servedFor time.Duration // when the request began that last got a backend
	clock     deadline.Clock
}

// placing is where the attempts of a transaction may not run, after what the earlier ones met.
type placing struct {
	needs       reuse.Needs
	opener      string // the shape of the read with which its block began, if that bears on those
	unstacked   bool
	givenAll    bool         // its backend gets every setting beforehand, however many there are
	solo        bool         // it must run on the primary, alone
	cursorUnfit bool         // its cursor must stay on the backend
	misjudged   bool         // the survey took it for a read, and was wrong
	distrust    bool         // a standby refused it, so it counts as a write
	missed      route.Ticket // the proof's, of an attempt that ran on a replica too early or was evicted
	evicted     bool         // from behind a slow read
}

// routing is where an attempt may run, and does.
type routing struct {
	surveyed  bool
	stalled   bool // it has waited in a pool that does not move
	onlyReads bool // it is one batch of proven reads
	read      bool // and is not distrusted
	short     bool // it may be stacked, as far as the survey can tell
	callsCode bool // of a user's
	lone      bool // the request is one plain write and nothing else
	replica   bool
	seat      seat
	timed     bool // the server says that its timeout is a stack's
	overran   bool // and that has ended it, or the server has refused its loan
	sentAt    time.Duration
	queued    time.Duration // for its backend
	first     *effects.Query
	shape     *pool.Shape // of that
}
