package relay

import (
	"time"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/blockread"
	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/relay/currval"
	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/expiry"
	"holdfast/internal/proxy/relay/exposure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/forecast"
	"holdfast/internal/proxy/relay/interruption"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/portals"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/relay/replayqueue"
	"holdfast/internal/proxy/relay/seal"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/relay/sight"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

const keptBuffer = replay.KeptBuffer

// work is the state of a session that is not idle. Idle sessions have none.
type work struct {
	index    int // in Relay.active
	wait     flow.Wait
	pumping  bool
	since    time.Duration // when the wait began
	reprieve expiry.Reprieve
	cancel   interruption.Cancel
	sawRow   bool // since the last CommandComplete

	journal  replay.Journal // what lies before the cursor is kept for a replay
	reserved int            // of the relay's memory, for a large message
	out      outbox.Outbox

	queuing
	cursor
	startPortal portalSet // the one that the proxy had bound by itself when the transaction began, if any
	checkpoint  cursor    // where the transaction began
	txn
	attempt

	portals   portalSet
	lost      block.Loss
	oversized *wire.Error         // why the latest message that was dropped was too large
	params    *session.Parameters // to report with the next ReadyForQuery
	blockAt   time.Duration       // when the client began its block
	analyzed  analysis
	singly    placing.Singly
	token     signedToken
}

// cursor is a place in the conversation with the client.
type cursor = dialogue.Place

type (
	portal    = portals.Portal[cursors.Answer]
	portalSet = portals.Set[cursors.Answer]
)

// txn is what holds for a transaction across all attempts to run it.
type txn struct {
	placement
	basis      replay.Basis
	values     generated.Values
	respite    placing.Respite
	caughtUp   replayqueue.CatchUp
	hadError   bool // a server has given its client one
	answeredTo int  // the place in the input up to which the client has had whole answers
	awaited    dialogue.Unanswered

	initial *session.Parameters // as they stood when it began
	listing forecast.Listing

	firstJudged effects.Version // of the catalog

	forgotDraws  bool  // by DISCARD SEQUENCES, which no rollback undoes
	loginDenials uint8 // see metAnothersSetting

	history interruption.History
	frozen  interruption.Frozen
}

// attempt is what holds for one run of a transaction on one backend.
type attempt struct {
	routing
	train    placing.Train
	pipeline block.Pipeline
	doubts   custom.Doubts
	proof    proof.Read
	quarantine
	reads        blockread.Block
	delegate     *delegate // nil until a replica is first asked for one of those
	judgement    judgement.Attempt
	steering     sight.Steering
	currvals     currval.Attempt
	schema       catalog.Change
	made         sight.Made
	displacement placing.Displacement
	tenure       tenure.Tenure
	resting      forecast.Resting
	draws        seal.Draws
	introspection
	lending
	restoration
	exposures     exposure.Attempt[exposed]
	started       bool // the backend has been sent something of it
	passed        int  // bytes of replies
	flight        exchange.Flight
	ahead         replayqueue.Ahead
	cutShort      bool // by a timeout or a cancel
	backendBlock  block.Backend
	backendStatus byte
	own           exchange.Errands

	flags         effects.Flags // of all its statements
	before        risks         // as they were before the latest Query
	query         *effects.Query
	unusual       bool // it has met a statement that is not ordinary
	executed      bool // a statement has been bound
	snapshotTaken bool // by a statement, so that a query of the proxy's changes nothing
	snapshot      bool // it is repeatable read or serializable
	sets          settings.Attempt
	delta         session.Delta
	toRevise      prepared.Unrevised // parsed since then

	ending
	marks
	rewritten *effects.Rewritten // the piece being run, if the backend was given it with stand-ins
	shift     int                // characters of the client's Query that precede the piece being run
}

// risks is what the statements of an attempt could do at some moment.
type risks struct {
	flags effects.Flags
	replay.Risk
}

// marks let a step that has had to wait run twice.
type marks struct {
	warned, rebegun, supplied bool
	executing                 *session.Statement
	checking, changedShape    *session.Statement
}

// dead reports whether the client is in a failed block that no backend has.
func (w *work) dead() bool { return w.Status() == wire.Failed && !w.started }

// unread returns the input from the cursor on.
func (w *work) unread() []byte { return w.journal.In[w.Pos():] }

// activate gives the session work.
func (s *Session) activate() {
	r := s.r
	if last := len(r.spare) - 1; last >= 0 {
		s.w, r.spare = r.spare[last], r.spare[:last]
	} else {
		s.w = &work{}
	}
	r.expiring.Stop(s)
	w := s.w
	w.index, w.wait, w.cursor = len(r.active), flow.ForInput, dialogue.Start()
	r.active = append(r.active, s)
}

// deactivate takes the session's work away, and keeps its buffers for reuse.
func (s *Session) deactivate() {
	const maxSpare = 4096
	r, w := s.r, s.w
	s.endJournal()
	w.request.Cancel()
	index, reserved, out, journal, token := w.index, w.reserved, w.out.Recycle(), w.journal.Recycle(&r.journals), w.token
	*w = work{index: index, reserved: reserved, out: out, journal: journal, token: token} // from variables, so that it is built in place
	r.reserve(&w.reserved, 0)
	last := len(r.active) - 1
	r.active[w.index] = r.active[last]
	r.active[w.index].w.index = w.index
	r.active[last] = nil
	r.active = r.active[:last]
	s.w = nil
	s.serial++
	if len(r.spare) < maxSpare {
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

// wakeAll empties a list, to which those who must wait again add themselves.
func wakeAll(list *[]waiter) {
	waiting := *list
	*list = nil
	for _, w := range waiting {
		w.s.r.tick()
		w.wake()
	}
}

// park stops the session until it is woken.
func (s *Session) park(why flow.Wait) waiter {
	s.serial++
	s.w.request.Cancel()
	s.w.wait, s.w.since = why, s.r.now
	if why.IsUnlimited() && !s.w.journal.Verifying() {
		s.w.clock.EndWait() // the server's and the client's time is not limited, and the next wait gets what the earlier ones have left
	}
	return waiter{s, s.serial}
}

// wake ends the session's wait and lets it run.
func (s *Session) wake() {
	s.serial++
	s.w.request.Cancel()
	s.w.wait = flow.Running
	s.pump()
}

// backdateWait follows park, if that only goes on with a wait that began earlier.
func (w *work) backdateWait(since time.Duration) { w.since = since }

// mayHaveDone adds to the attempt's effects, and ruleOut takes back those that it has been shown not to have.
func (w *work) mayHaveDone(flags effects.Flags) { w.flags |= flags }
func (w *work) ruleOut(flags effects.Flags)     { w.flags &^= flags }

// mayKeepSnapshot follows a statement that may choose the isolation level, and says whether that could be above read committed.
func (w *work) mayKeepSnapshot(could bool) { w.snapshot = w.snapshot || could }

// forgetAttempt goes back to where the transaction began.
func (w *work) forgetAttempt() { w.cursor, w.attempt = w.checkpoint, attempt{} }

// forgetTransaction follows one that is over, or of which nothing is known any more.
func (w *work) forgetTransaction() {
	w.txn = txn{} // one assignment of both would copy them from zeroed temporaries
	w.attempt = attempt{}
}

// standAt is for a conversation that goes on where the client takes it to be, with no replay.
func (w *work) standAt(known *cursor) { w.cursor = *known }

// forgetRoute has the next statement choose its server afresh.
func (w *work) forgetRoute() { w.routing = routing{} }
