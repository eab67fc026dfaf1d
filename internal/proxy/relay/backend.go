package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/currval"
	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/fence"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/lifecycle"
	"holdfast/internal/proxy/relay/lifesigns"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/memory"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/relay/reported"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/ring"
	"holdfast/internal/proxy/relay/rounds"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/relay/textwatch"
	"holdfast/internal/proxy/relay/warm"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// streamFrom is the size from which a row is passed on before all of it has come.
const streamFrom = 32 << 10

// Backend is one connection to a server.
type Backend struct {
	pool.Backend
	r       *Relay
	class   *class
	link    Link
	id      control.Backend
	addr    string
	replica bool         // what the view makes of its node
	ticket  route.Ticket // whose answer confirms it

	cancelDial    func()
	probes        proof.Probes
	beforeProbe   []waiter // reads that ended before the next probe to be answered
	checks        judgement.Checks
	notifications listen.Held
	withheld      rounds.Withheld
	warmth        warm.Warmth
	parting       fence.Parting
	life          lifesigns.Signs

	users      []*Session // in the order of their messages; several only in a stack, or if one follows a commit
	queue      ring.Queue[expect]
	in         []byte // the start of a message
	reserved   int    // of the relay's memory, for the rest of that
	rest       int    // bytes still to come of a message that is being streamed
	types      []byte // of the statement being described
	status     byte
	paused     bool
	heard      bool          // since the last sweep
	warned     bool          // that another process has crashed
	cancels    int           // on their way to it; until they land it gets nothing new
	portalLeft bool          // the proxy's own portal may still be open
	sharesFrom time.Duration // when its reads may share a Sync again

	settings        session.Settings // where they differ from a new connection's
	given           settings.Given
	login           login.Backend
	reported        reported.Server
	snapshotDefault bool
	connection      standin.Connection
	statements      prepared.Set
	lastSchemas     uint32 // where the search path of its last user led, as in eager.Settings
	lastUser        *Session
	sequences       currval.Backend[*Session]
	reuse           reuse.Backend
	triggers        custom.Triggers
	baseline        textwatch.Baseline
}

// Greeting is what a backend said when it was opened.
type Greeting = lifecycle.Greeting

// Connected hands the backend its connection.
func (b *Backend) Connected(link Link, g Greeting) {
	r := b.r
	r.tick()
	b.link = link
	b.id.PID, b.id.Started, b.snapshotDefault = g.PID, g.Started, block.IsSnapshot(g.Isolation)
	b.connection = g.Connection
	b.life.Connected(g.EndToEnd, g.Loopback)
	for name, value := range g.Parameters {
		b.reported.Note(name, value)
	}
	switch {
	case b.State != pool.Dialing:
		link.Close()
	case b.reported.Standby() != b.replica:
		b.Node.Rest(r.now + lifecycle.DialRetry)
		b.retire()
	default:
		b.class.dials.Succeeded(b.replica)
		// The server may have been restarted into another epoch while we dialled.
		// If this one still stands after the login, it was not.
		b.enter(pool.Unconfirmed)
		b.ticket = r.frontier.Ticket()
		b.arm()
		b.prove(&g)
	}
}

func (r *Relay) confirmBackends() {
	for _, b := range r.backendsIn(pool.Unconfirmed) {
		if _, answered := r.frontier.FreshAt(b.ticket); answered && b.State == pool.Unconfirmed && b.login.Proven() && b.queue.Len() == 0 {
			b.shareIsolation()
			b.enter(pool.Busy)
			b.offer()
		}
	}
}

func (b *Backend) forgetEverything() {
	b.statements.Clear()
	b.forgetSettings()
	b.sequences.Discarded()
}

func (b *Backend) pause() {
	if !b.paused {
		b.paused = true
		b.link.Pause()
	}
}

func (b *Backend) resume() {
	if b.paused {
		b.paused = false
		b.link.Resume()
	}
}

// Drained says that the server has taken what was sent.
func (b *Backend) Drained() {
	b.r.tick()
	b.wakeBlocked()
}

func (b *Backend) wakeBlocked() {
	for _, s := range snapshot(b.users) {
		if s.backend == b && s.w != nil && s.w.wait == flow.ForRoom {
			s.wake()
		}
	}
}

// Closed says that the connection has ended.
func (b *Backend) Closed() {
	if b.withheld.Close() {
		return
	}
	b.r.tick()
	b.noteHangUp()
	b.noteUnfenced()
	b.noteBreak()
	b.lose(nil)
	b.enter(pool.Gone)
}

// Receive takes input from the server.
func (b *Backend) Receive(p []byte) {
	b.life.Received(p)
	b.r.tick()
	if b.heard = true; !b.life.Awaited() && !b.withhold(p) {
		if b.read(p); b.queue.Len() == 0 {
			b.life.OwesNothing()
		}
	}
}

func (b *Backend) read(p []byte) {
	defer b.contain()
	buffered := len(b.in) > 0
	if buffered {
		b.in = append(b.in, p...)
		p = b.in
	}
	size := len(p)
	for len(p) > 0 && b.State < pool.Closing {
		n := b.take(p)
		if n == 0 {
			break
		}
		p = p[n:]
	}
	switch {
	case b.State >= pool.Closing:
		b.in = nil
	case b.reserved > 0 && len(p) < size && wire.Size(p)*memory.CopiesOfReply != b.reserved:
		b.in = slices.Clone(p)
		b.r.reserve(&b.reserved, 0)
	case b.reserved > 0 && (cap(b.in) < wire.Size(p) || len(p) < size):
		b.in = append(memory.Untouched(wire.Size(p)+highWater), p...)
	case len(p) == 0:
		b.in = small(b.in)
	case !buffered || len(p) < size:
		b.in = append(b.in[:0], p...)
	}
}

// take handles the message, or the part of one, that starts p, and returns its
// length. It returns zero if it needs more.
func (b *Backend) take(p []byte) int {
	if b.rest > 0 {
		n := min(b.rest, len(p))
		b.rest -= n
		b.stream(p[:n], true)
		return n
	}
	n := wire.Size(p)
	switch {
	case n < 0:
		b.violation("an invalid length")
		return 0
	case n == 0:
		return 0
	case n <= len(p) && isRow(p) && b.queue.Len() > 0 && b.queue.Front().role == exchange.Client && b.queue.Front().s != nil:
		rows := frontend.Alike(p, n, keptBuffer)
		b.reply(rows) // which looks only at their type
		return len(rows)
	case n <= len(p):
		b.message(p[:n])
		return n
	case n >= streamFrom && isRow(p) && b.mayStream() && !b.holdsWhole(n):
		b.rest = n - len(p)
		b.stream(p, false)
		return len(p)
	case n > cursors.MostBytes && isRow(p) && b.queue.Len() > 0 && b.queue.Front().reads == exchange.CursorRows:
		b.rest = n - len(p)
		b.stream(p, false)
		return len(p)
	case n >= memory.LargeMessage:
		b.roomForReply(n)
	}
	return 0
}

func isRow(msg []byte) bool { return msg[0] == wire.DataRow || msg[0] == wire.CopyData }

// mayStream reports whether part of a row may be passed on. If the rest never
// comes, all that can be done is to drop the client, and some drivers then run
// the statement again. So it must be certain that nothing has taken effect.
func (b *Backend) mayStream() bool {
	if b.queue.Len() == 0 || b.queue.Front().role != exchange.Client {
		return false
	}
	s := b.queue.Front().s
	return s == nil || !s.request.PartlyDone() && s.w.commit.Covered() && s.w.commit.Token == 0
}

func (b *Backend) stream(p []byte, midMessage bool) {
	if s := b.queue.Front().s; s != nil && b.queue.Front().reads == exchange.CursorRows {
		s.w.holdings.cursor.Spoil()
	} else if s != nil {
		s.w.draws.NoteRows()
		s.w.noteReplyTo(b.queue.Front())
		if e := b.queue.Front(); e.values != 0 {
			s.w.noteValues(s.r.cfg.MaxJournal, e, p, true)
		}
		if s.pass(p, midMessage); b.rest == 0 && s.backend == b && (s.client.Torn() || s.w.out.Offered()) {
			s.deliverPart(false) // until it has the rest, the client can be told nothing
		}
	}
}

func (b *Backend) violation(what string) {
	b.r.log.Error("the server broke the protocol", "node", b.id.Node, "pid", b.id.PID, "sent", what)
	b.lose(nil)
}

// message handles one whole message from the server.
func (b *Backend) message(msg []byte) {
	switch kind := msg[0]; {
	case kind == wire.ParameterStatus:
		body := wire.Body(msg)
		b.fixParameters()
		b.reported.Note(b.r.texts.Share(body.String()), b.r.texts.Share(body.String()))
	case kind == wire.NotificationResponse:
		b.notified(msg)
	case kind == wire.ErrorResponse && string(wire.Field(msg, 'V')) != wire.SeverityError:
		b.life.NoteLastWords(msg)
		b.endedWith(wire.ParseError(msg))
	case kind == wire.NoticeResponse:
		if b.life.NoteLastWords(msg); b.queue.Len() > 0 && b.queue.Front().s != nil {
			b.queue.Front().s.notice(b.queue.Front(), msg)
		}
	case b.queue.Len() == 0:
		b.violation("a reply to nothing: " + string(kind))
	case kind == wire.ErrorResponse:
		b.life.GotError()
		b.failed(msg)
	case kind == wire.ReadyForQuery:
		b.readyForQuery(msg)
	case kind == wire.CloseComplete && b.queue.Front().standIn:
		b.readyForQuery(readyAndIdle)
	default:
		b.reply(msg)
	}
}

// reply handles a message that answers the oldest open one.
func (b *Backend) reply(msg []byte) {
	e, kind := b.queue.Front(), msg[0]
	if kind == wire.ParameterDescription {
		b.types = append(b.types[:0], msg[wire.HeaderSize:]...)
	}
	if e.reads == exchange.PlansDiscarded && kind == wire.CommandComplete {
		b.reuse.Discarded(e.oid)
	}
	if e.reads == exchange.SchemaChecked && kind == wire.DataRow {
		e.readAs(exchange.Nothing)
		answered := *e
		if b.gotCheck(msg); answered.facts != 0 && answered.s != nil {
			answered.readAs(exchange.TransactionFacts)
			answered.s.read(&answered, msg)
		}
	} else if s := e.s; s != nil {
		if kind == wire.RowDescription && e.sent == wire.Query && len(e.fx) > 0 {
			s.w.doubts.Began(&e.fx[0])
		}
		s.reply(e, msg)
	} else if e.reads == exchange.SignOfLife && kind == wire.DataRow {
		b.life.GotNotifying(msg)
	} else if e.reads == exchange.ReplicaPosition && kind == wire.DataRow {
		b.gotPosition(e.oid, msg)
	} else if e.reads == exchange.StatementShape && (kind == wire.RowDescription || kind == wire.NoData) {
		b.describedToNobody(e.name, msg)
	}
	if b.State >= pool.Closing {
		return
	}
	// The session may have sent more, which can move the queue.
	switch e = b.queue.Front(); kind {
	case wire.ParseComplete, wire.BindComplete, wire.CloseComplete, wire.NoData, wire.PortalSuspended:
	case wire.RowDescription, wire.CommandComplete, wire.EmptyQueryResponse:
	default:
		return
	}
	if !e.awaitsReady() {
		b.continueAfter(b.pop().s)
	}
}

// pop takes the oldest message off the queue.
func (b *Backend) pop() expect {
	e := b.queue.Pop()
	if e.s != nil {
		e.s.w.flight.Answered(e.role)
	}
	return e
}

// continueAfter lets a session go on if it was waiting for that reply.
func (b *Backend) continueAfter(s *Session) {
	if s == nil {
		b.offer()
	} else if w := s.w; w.flight.Pending() == 0 && w.flight.Draining() && (w.wait == flow.ForReplies || w.wait == flow.ForInput) {
		s.wake()
	}
}

func (b *Backend) readyForQuery(msg []byte) {
	if len(msg) != wire.HeaderSize+1 || !b.queue.Front().awaitsReady() {
		b.violation("an early ReadyForQuery")
		return
	}
	e := b.pop()
	b.status = msg[wire.HeaderSize]
	if s := e.s; s != nil {
		w := s.w
		w.backendStatus = b.status
		s.noteEnd()
		switch {
		case e.reads == exchange.RequestEnded:
			s.w.requestEnded(b.status)
		case b.status != wire.Idle, w.backendBlock == block.Unbegun:
		case e.reads == exchange.TransactionOver:
			commit.Ended(&w.commit, &w.out, &b.r.frontier, w.exposures.Exposed())
		case e.reads == exchange.BarrierDone && w.epilogue.Stands():
			commit.PassedBarrier(&w.commit, &w.out, &b.r.frontier)
		}
	} else if e.reads == exchange.SampleEnded {
		b.warmth.Ended(b.status)
	} else if e.reads == exchange.SignOfLife {
		b.answeredPing(e.sent)
	} else if e.reads == exchange.TransactionOver && b.status != wire.Idle && len(b.users) > 0 {
		b.lose(nil) // a client that has left has its block open, and others are behind it
		return
	}
	b.continueAfter(e.s)
	if e.reads != exchange.ReplicaPosition { // the read behind a probe is the one that bears the round trip
		b.Progress = b.r.now
	}
}

// failed handles an ErrorResponse. After one in the extended protocol the
// server ignores everything up to a Sync, and the queue must do the same.
func (b *Backend) failed(msg []byte) {
	e := *b.queue.Front()
	s := e.s
	if e.role != exchange.Client && e.role != exchange.Optional && (s == nil || s.w.seat.Shared()) || e.role == exchange.Prelude {
		// What the server now skips, and what state it has, is in doubt for
		// everyone on it.
		if s != nil && e.role == exchange.Prelude {
			s.noteRefusedSettings(string(wire.Field(msg, 'C')))
		}
		b.misfit(s, &e, wire.ParseError(msg))
		return
	}
	if b.sharingSync() > 0 {
		if b.dissolve(); b.State >= pool.Closing {
			return
		}
		e.s, s = nil, nil
	}
	if e.reads == exchange.SchemaChecked {
		e.readAs(exchange.Nothing)
		b.queue.Front().readAs(exchange.Nothing)
		b.checkFailed(true)
	}
	b.forget(&e)
	synced := e.awaitsReady() && !e.standIn
	for !synced && b.queue.Len() > 0 {
		if synced = b.queue.Front().endsSkipping(); !synced {
			skipped := b.pop()
			b.forget(&skipped)
		}
	}
	if s == nil {
		return // it was left with a Sync behind it
	}
	if !synced {
		s.send(syncMessage, exchange.Support)
	}
	s.failedOn(&e, msg)
}

// forget takes back the assumption that a message has had its effect.
func (b *Backend) forget(e *expect) {
	if e.role == exchange.Epilogue && e.s != nil {
		e.s.w.epilogue.Fail() // whichever message's error has skipped it
	}
	switch e.reads {
	case exchange.SequencesCleared:
		if b.sequences.NotCleared(); e.s != nil {
			e.s.w.ownedSequences = false
		}
		if b.sequences.Owner() == e.s || !slices.Contains(b.users, b.sequences.Owner()) { // one that is behind it clears them again
			b.sequences.Disown()
		}
	case exchange.BlockOpened:
		if e.s != nil {
			e.s.w.backendBlock.SkipBegin()
		}
	case exchange.SchemaChecked:
		b.checkFailed(false)
	case exchange.ModuleLoaded:
		b.reuse.LoadFailed()
	case exchange.PortalClosed:
		b.skippedOwnClose()
	case exchange.ReplicaPosition:
		b.probes.Failed(e.oid, &b.class.probePause, b.r.now)
	case exchange.StatementClosed:
		b.statements.MayStillHave(e.name)
	}
	if e.st == nil {
		return
	}
	if e.st == prepared.Sentinel && e.s != nil {
		e.s.w.exposed.Forget() // the code behind it has not run either
	}
	b.statements.NotParsed(e.name)
}

// orphan drops the replies that are owed to a session.
func (b *Backend) orphan(s *Session) {
	for i := range b.queue.Len() {
		e := b.queue.At(i)
		if e.s != s {
			continue
		}
		e.wasted = e.role != exchange.Optional && s.w.plan.Read() // the replies to a prelude come only with the read's
		if e.s = nil; e.role != exchange.Client && s.w.seat.LeadsWrites() {
			e.mayFail() // whatever fails, it leaves the backend fit for the rest of the stack
		}
	}
}
