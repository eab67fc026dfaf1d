package relay

import (
	"slices"
	"time"

	"holdfast/internal/effects"
	"holdfast/internal/replay"
	"holdfast/internal/route"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// keptBuffer is the largest buffer that is kept for the next session's use.
const keptBuffer = 16 << 10

// wait is what a session is waiting for.
type wait uint8

const (
	running    wait = iota
	forInput        // the client's next message
	forReplies      // everything it has sent to be answered
	forRoom         // a socket to drain, or a cancel to land
	forPrimary      // a lease, a current catalog or the end of a pause
	forFresh        // a replica to catch up
	forBackend      // its turn in a pool
	forPin          // room under the cap on pinned backends
	forSafe         // the quorum to have what its server showed
	forVerdict      // the outcome of its commit
	forTask         // an analysis or a catalog announcement
	forHub          // its channel to be listened on
)

// work is the state of a session that is not idle. Idle sessions have none.
type work struct {
	index      int // in Relay.active
	wait       wait
	pumping    bool
	since      time.Duration // when the wait began
	began      time.Duration // when the request did; zero between requests
	place      time.Duration // orders it in a pool's queue
	cancelOwed time.Duration // the value of began for a request whose cancel has to wait
	cancelSent time.Duration // the same, for one whose backend was signalled
	sawRow     bool          // since the last CommandComplete
	due        time.Duration // when to stop waiting for a primary; zero if not waiting

	// in is the client's input. What lies before the cursor is the journal.
	// It is never overwritten while there is work, so slices of it stay valid.
	in    []byte
	store []byte          // the memory that in starts from
	room  *[copyRoom]byte // where it has moved for a large COPY
	held  []byte          // output that the client has not been given

	cursor
	startPortal portal // the one that the proxy had bound by itself when the transaction began, if any
	checkpoint  cursor // where the transaction began
	txn
	attempt

	portals  []portal
	lost     *wire.Error         // why the client's block is gone from the server, if it is
	untold   bool                // and the client has yet to hear of it
	params   *session.Parameters // to report with the next ReadyForQuery
	greeter  *Backend            // that has checked the startup packet
	analyzed analysis
	digests  replay.Digests
}

// cursor is a place in the conversation with the client.
type cursor struct {
	pos    int
	script script
	skip   bool // after an error, messages are dropped until Sync
	status byte // for the next ReadyForQuery
	block  bool // the client is in a block, if everything sent so far succeeds

	// begin opened the block. The backend gets it with the first statement.
	begin     *session.Statement
	beginFx   *effects.Statement
	inherited bool // its options came by AND CHAIN
	queried   bool // the block has had reads, which ran outside it
}

// txn is what holds for a transaction across all attempts to run it.
type txn struct {
	initial  *session.Parameters // as they stood when it began
	attempts int
	listed   bool // it has been counted as unreplayable
	charged  int  // bytes counted against the caps on journals
	overflow bool // the journal has been dropped
	torn     bool // the client has been given part of a message
	told     int  // the mark in the session's statements that the client knows of

	ran       bool // an earlier attempt has executed statements
	misfits   int  // backends that have refused the session's settings
	unstacked bool
	solo      bool // it must run on the primary, alone
	misjudged bool // the survey took it for a read, and was wrong
	distrust  bool // a standby refused it, so it counts as a write
	unmarked  bool // an attempt on the primary could commit without a marker

	missed  route.Ticket // the proof's, of an attempt that ran on a replica too early or was evicted
	evicted bool         // from behind a slow read
	waits   waits

	// What the client knew when the backend was lost.
	live      cursor
	known     []session.Change
	owed      bool     // it awaits a reply to something that was sent
	recovered bool     // it has outlived a backend
	drawn     []uint32 // sequences that earlier attempts advanced
}

// attempt is what holds for one run of a transaction on one backend.
type attempt struct {
	routing
	proof
	quarantine
	stacking
	started       bool   // the backend has been sent something of it
	pending       int    // messages that the backend has yet to answer
	asked         int    // of those, the client's own
	open          bool   // extended messages have been sent since the last ReadyForQuery
	implicit      bool   // and among them an Execute, whose transaction a Query may not end
	drain         bool   // nothing more is sent until pending is zero
	bulk          []byte // the input of the COPY in progress
	copying       bool
	wrapped       bool // it is in a block of the proxy's making
	backendStatus byte

	risks
	before         risks  // as they were before the latest Query
	stale          bool   // the next statement goes by whatever catalog is at hand
	fetch          uint64 // of the catalog, which the next statement waits for
	query          *effects.Query
	executed       bool               // a statement has been bound
	snapshot       bool               // it is repeatable read or serializable
	blind          bool               // it may change a setting whose name is not known, which matters once it commits
	opaque         bool               // a statement that is not understood has succeeded
	borrower       *effects.Statement // the statement whose settings were set in its own transaction, if any
	changes        []change
	values         map[string]*string   // of changed settings; nil for one that is not defined
	triggersMaySet bool                 // a write of its may change a setting, perhaps only at the commit
	unreported     bool                 // it may have changed a setting that affects parsing since the last ReadyForQuery
	toRevise       []*session.Statement // parsed since then
	advanced       []uint32             // sequences

	ending
	tagAt       int    // where held has the last CommandComplete, plus one
	unrewritten []byte // the piece being run, if the backend was given it with calls rewritten
	shift       int    // characters of the client's Query that precede the piece being run
}

// risks is what the statements of an attempt can do.
type risks struct {
	flags       effects.Flags
	unjudged    bool // it may act in a way that no marker covers
	ownCommit   bool // a statement may commit by itself
	needBarrier bool
}

// routing is where an attempt may run, and does.
type routing struct {
	surveyed bool
	stalled  bool // it has waited in a pool that does not move
	read     bool // it is one batch of proven reads
	short    bool // it may be stacked, as far as the survey can tell
	shared   bool // it was sent behind or ahead of other sessions' reads
	replica  bool
	sentAt   time.Duration
	queued   time.Duration // for its backend
	first    *effects.Query
}

// portal is one that the client has bound.
type portal struct {
	name  string
	st    *session.Statement
	query *effects.Query
	done  bool // a command that the proxy runs has been executed
	local bool // the backend does not know it
}

func (w *work) portal(name []byte) *portal {
	for i := range w.portals {
		if w.portals[i].name == string(session.Truncate(name)) {
			return &w.portals[i]
		}
	}
	return nil
}

// dead reports whether the client is in a failed block that no backend has.
func (w *work) dead() bool { return w.status == wire.Failed && !w.started }

// receive adds to the client's input.
func (w *work) receive(p []byte) {
	switch unread := w.in[w.pos:]; {
	case len(w.in) == 0 && !w.script.active && !w.started && !w.digests.Verifying() && len(p) <= keptBuffer:
		w.store = append(w.store[:0], p...)
		w.in = w.store
	case w.copying && w.overflow && len(unread) < len(p):
		// Nothing is kept of this COPY, so one buffer will do for all of it.
		w.bulk = append(append(w.bulk[:0], unread...), p...)
		w.in, w.pos = w.bulk, 0
	case len(w.in)+len(p) > cap(w.in):
		w.in = append(slices.Grow(w.in, len(w.in)+len(p)), p...) // append alone grows too slowly
	default:
		w.in = append(w.in, p...)
	}
}

// activate gives the session work.
func (s *Session) activate() {
	r := s.r
	if last := len(r.spare) - 1; last >= 0 {
		s.w, r.spare = r.spare[last], r.spare[:last]
	} else {
		s.w = &work{store: make([]byte, 0, 1<<10)}
	}
	delete(r.expiring, s)
	w := s.w
	w.index, w.wait, w.in, w.status = len(r.active), forInput, w.store[:0], wire.Idle
	r.active = append(r.active, s)
}

// deactivate takes the session's work away, and keeps its buffers for reuse.
func (s *Session) deactivate() {
	const maxSpare = 4096
	r, w := s.r, s.w
	s.endJournal()
	s.returnRoom()
	last := len(r.active) - 1
	r.active[w.index] = r.active[last]
	r.active[w.index].w.index = w.index
	r.active[last] = nil
	r.active = r.active[:last]
	s.w = nil
	s.serial++
	if len(r.spare) < maxSpare {
		clear(w.portals)
		*w = work{store: w.store, held: small(w.held), portals: w.portals[:0], digests: w.digests}
		r.spare = append(r.spare, w)
	}
}

func small(buffer []byte) []byte {
	if cap(buffer) > keptBuffer {
		return nil
	}
	return buffer[:0]
}

// waiter names one wait of one session. It goes stale when that wait ends, so
// queues and callbacks need never be searched.
type waiter struct {
	s      *Session
	serial uint32
}

func (w waiter) valid() bool { return w.s.serial == w.serial }

func (w waiter) wake() {
	if w.valid() {
		w.s.wake()
	}
}

// park stops the session until it is woken.
func (s *Session) park(why wait) waiter {
	s.serial++
	s.w.wait, s.w.since = why, s.r.now
	return waiter{s, s.serial}
}

// wake ends the session's wait and lets it run.
func (s *Session) wake() {
	s.serial++
	s.w.wait = running
	s.pump()
}
