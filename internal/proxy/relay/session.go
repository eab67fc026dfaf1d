package relay

import (
	"crypto/tls"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/doom"
	"holdfast/internal/proxy/relay/eager"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/limits"
	"holdfast/internal/proxy/relay/memory"
	"holdfast/internal/proxy/relay/pacing"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/ruling"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// highWater is how much may wait for one socket before its source is paused.
const highWater = 256 << 10

// Client is someone who has logged in.
type Client struct {
	Settings session.Settings // from the startup packet
	Address  string
	TLS      *tls.ConnectionState // nil for none
}

// Session is one client connection.
type Session struct {
	r          *Relay
	client     outbox.Client
	class      *class
	key        control.CancelKey
	address    string
	encryption standin.Encryption
	since      time.Duration
	readyAt    time.Duration // when its latest request ended
	place      placing.Place

	carried deadline.Client

	startup    session.Settings // what RESET returns to
	settings   session.Settings // as of the last transaction's end
	eager      eager.Settings
	told       *session.Parameters // nil until the client has been greeted
	greeted    *session.Parameters // what it was told then
	statements session.Statements
	sequences  session.Sequences
	seqHome    *Backend // where it last used a sequence
	listening  listener
	cursors    cursors.Kept
	seen       proof.Sight
	largeRead  pacing.LargeRead

	backend  *Backend
	pin      session.Holdings // what ties it to its backend between transactions
	doom     doom.Doom
	unheard  *dialogue.Unheard
	unjudged *judgement.Lost
	hub      *hub      // set if it is the proxy's own, which listens for others
	serves   *delegate // set if it is the proxy's own, which reads for another's block

	pinnedAt time.Duration
	locks    lockHolder
	retakes  *lockClaim // set if it is the proxy's own, which takes another's advisory locks again

	w      *work
	kept   *kept  // nil if it would not outlive the process
	toDrop int    // bytes still to come of a message that was too large
	serial uint32 // of its current wait
	closed bool

	inherited uint8 // a bit for each of inheritable that is in startup, though not from the client

	request      dialogue.Request
	promptChecks uint8 // how many of its next schema checks may not be put off
	migrating    bool  // its last transaction changed the schema

	unknown        custom.Unknown
	codeRuns       reloads.Heeded
	privateBackend *Backend // the last that it has made unfit for others
	hiddenOn       *Backend // the one that has run all of its code that can make any setting, if one has
	user           reuse.User
}

// NewSession returns a session, which does nothing until Start.
func (r *Relay) NewSession(c *Client) *Session {
	startup := c.Settings.Only(session.Lasting)
	return &Session{r: r, address: c.Address, encryption: standin.EncryptionOf(c.TLS), startup: startup, settings: startup.Clone()}
}

// Start hands the session its connection, on which AuthenticationOk has been sent.
func (s *Session) Start(link Link, who Identity) {
	r := s.r
	r.tick()
	s.client.Attach(link)
	s.since, s.class = r.now, r.join(who)
	s.seen.SawPrimary(&r.frontier)
	s.key = r.newKey()
	r.enrol(s)
	r.counters.Logins++
	switch {
	case s.hub == nil && r.Clients() > r.cfg.MaxClients:
		s.end(failure.New(failure.CodeTooMany, "sorry, too many clients already"))
	case s.hub == nil && r.memory.Tight():
		s.end(memory.Exhausted(r.cfg.MaxMemory))
	case s.startup.Len() > r.cfg.MaxSettings:
		s.end(failure.Limit("the number of settings", r.cfg.MaxSettings))
	default:
		s.activate()
		s.wake()
		s.followAliases() // they may have changed during the login
	}
}

// Receive takes input from the client.
func (s *Session) Receive(p []byte) {
	if s.closed {
		return
	}
	s.r.tick()
	s.r.counters.BytesIn += uint64(len(p))
	s.kept.Received(len(p))
	dropped := min(len(p), s.toDrop)
	if p, s.toDrop = p[dropped:], s.toDrop-dropped; len(p) == 0 {
		return
	}
	if s.w == nil {
		s.activate()
	}
	w := s.w
	if s.timing().NoteArrival(len(p), len(w.unread())); w.flight.Copying() {
		w.Reposition(w.journal.TakeCopy(p, w.Pos(), &s.r.journals, s.r.cfg.JournalCaps()))
	} else {
		w.journal.Take(p, !w.refersToInput())
	}
	if w.wait != flow.ForInput || w.journal.Verifying() {
		w.clock.Awaited(s.r.now) // it waits for a replay
	}
	if w.wait == flow.ForInput {
		s.wake()
	} else {
		s.throttle()
	}
}

// KeepsOthersWaiting reports whether the client has a backend in the middle of a transaction.
func (s *Session) KeepsOthersWaiting() bool { return s.backend != nil && s.w != nil && s.w.started }

// Drained says that the client has taken its output.
func (s *Session) Drained() {
	if s.w == nil {
		return
	}
	s.r.tick()
	if b := s.backend; b != nil && s.w.out.Claim.Ticket == 0 {
		b.resume()
	}
	if s.w.wait == flow.ForRoom {
		s.wake()
	}
}

// end sends a FATAL and closes the session.
func (s *Session) end(e *wire.Error) {
	if s.closed {
		return
	}
	if s.request.PartlyDone() && !ruling.AimedAtSession(e.Code) {
		s.client.Interrupt(s.report(failure.PartlyDone(e)))
	}
	if s.client.End(s.report(failure.WithSeverity(wire.SeverityFatal, e))) {
		s.r.lingering.Add(s.client, s.r.now)
	}
	s.close()
}

func (s *Session) close() {
	if s.closed {
		return
	}
	s.closed = true
	s.abandon()
	s.listening.Stop()
	s.cursors.Drop(&s.r.cursors)
	if s.w == nil || !s.w.pumping {
		s.shed()
	}
	if s.serves != nil {
		return
	}
	delete(s.r.sessions, s.key)
	s.r.expiring.Stop(s)
	s.r.few.Left(s.key)
	s.class.leave(s.r.now)
}

// pump runs the session until it has to wait.
func (s *Session) pump() {
	w := s.w
	if w.pumping {
		return
	}
	w.pumping = true
	s.kept.SetRunning(true)
	s.guarded(s.runSteps)
	s.kept.SetRunning(w.wait == flow.ForParser)
	s.kept.Moved(w.replica && (w.wait == flow.ForReplies || w.wait == flow.ForSafe || w.wait == flow.ForTask))
	w.pumping = false
	switch {
	case s.closed:
		s.shed()
	case w.wait == flow.ForInput && len(w.journal.In) == 0 && w.Status() == wire.Idle && !w.started && !w.Skips() && w.lost.Cause() == nil && w.portals.Empty() && w.params == nil:
		s.throttle()
		s.deactivate()
		s.keepAgain()
		s.becameIdle()
	default:
		s.throttle()
	}
}

// runSteps stops after a while, so that no client can keep the others waiting, however costly its requests.
func (s *Session) runSteps() {
	const stepsPerLook, slice = 32, 2 * time.Millisecond
	r, began := s.r, s.r.now
	for steps := 1; s.w.wait == flow.Running && !s.closed; steps++ {
		if steps%stepsPerLook == 0 && r.world.Now()-began > slice {
			r.yielded = append(r.yielded, s.park(flow.ForRoom))
			return
		}
		s.step()
	}
}

// throttle stops reading from a client who is far ahead of the server.
func (s *Session) throttle() {
	stop := s.w.wait != flow.ForInput && len(s.w.unread()) > highWater
	if s.client.Throttle(stop); stop {
		s.carried.StoppedReading(s.r.now)
	} else {
		s.carried.ReadsOn(s.client.Link(), &s.r.frontier, s.r.now)
	}
}

// step makes progress or parks the session. It takes a message off the input
// only when it is done with it, so after any wait it can simply run again.
func (s *Session) step() {
	w := s.w
	switch {
	case w.flight.Copying():
		s.copyIn()
		return
	case w.flight.Draining() && (w.flight.Pending() > 0 || s.r.signals.Owes(s)):
		s.park(flow.ForReplies)
		return
	case w.flight.Draining():
		s.settle()
		return
	}
	if s.locks.AwaitsResults() && !followResults(s) {
		return
	}
	s.keepJournal()
	if s.told == nil {
		s.greet()
	} else if s.refusesInherited() {
		return
	} else if w.Script.Active() {
		if !s.raisesLoss(wire.Query) {
			s.runScript()
		}
	} else if msg := s.peek(); msg != nil {
		s.handle(msg)
	}
}

// peek returns the client's next message. Without one it parks the session.
func (s *Session) peek() []byte {
	rest := s.w.unread()
	switch n := wire.Size(rest); {
	case n < 0:
		s.end(failure.New(failure.CodeProtocol, "invalid message length"))
	case n > s.r.cfg.MaxMessage:
		return s.skipOversized(n, limits.Oversized(s.r.cfg.MaxMessage))
	case n > 0 && n <= len(rest):
		return rest[:n:n]
	case n >= memory.LargeMessage && !s.r.roomForMessage(s.w, n):
		return s.skipOversized(n, memory.Exhausted(s.r.cfg.MaxMemory))
	case s.w.journal.Verifying() && !s.w.flight.Copying():
		s.take(s.w.checkReplay())
	default:
		s.park(flow.ForInput)
	}
	return nil
}

func (s *Session) handle(msg []byte) {
	w := s.w
	switch kind := msg[0]; {
	case kind == wire.Terminate:
		s.terminate()
	case frontend.IsCopyData(kind), w.Skips() && kind != wire.Sync:
		w.Consume(len(msg))
	case s.doom.Cause() != nil && !s.request.UnderWay():
		s.end(s.doom.Cause())
	case w.flight.Pending() == 0 && s.client.Buffered() > highWater:
		s.park(flow.ForRoom)
	default:
		if s.request.Begin(); w.clock.Began() == 0 && !w.journal.Verifying() {
			s.timing().Begin(len(w.unread()))
		}
		if (kind == wire.Parse || kind == wire.Bind) && s.awaitsDelegate() {
			return
		}
		if frontend.IsScript(kind) || kind == wire.Flush || !s.raisesLoss(kind) {
			s.dispatch(msg)
		}
	}
}

func (s *Session) dispatch(msg []byte) {
	if !s.w.journal.Verifying() {
		s.carried.NoteMessage(msg[0], s.w.Skips())
	}
	switch msg[0] {
	case wire.Query, wire.FunctionCall:
		s.w.StartScript(script.Of(msg))
	case frontend.OversizedSimple:
		s.w.StartScript(script.Refused(msg, s.w.whyOversized(s.r.cfg.MaxMessage)))
	case frontend.OversizedExtended:
		s.refuse(s.w.whyOversized(s.r.cfg.MaxMessage))
	case wire.Parse:
		s.parse(msg)
	case wire.Bind:
		s.bind(msg)
	case wire.Describe:
		s.describe(msg)
	case wire.Execute:
		s.execute(msg)
	case wire.Close:
		s.closeObject(msg)
	case wire.Flush:
		if s.sendAtRequestEnd(); s.caughtUp() && s.mayAnswer() {
			s.w.Consume(len(msg))
			s.deliver()
		}
	case wire.Sync:
		s.sync(msg)
	default:
		s.end(failure.New(failure.CodeProtocol, "invalid frontend message type %d", msg[0]))
	}
}

// sync first ends the segment, if there is one, and answers when it comes here again.
func (s *Session) sync(msg []byte) {
	w := s.w
	switch {
	case w.flight.Open() && s.joinNext(msg):
	case w.flight.Open() && !w.HasBlock(), w.backendBlock.Wrapped(), w.train.Joined() > 0:
		s.commit(nil)
	case w.flight.Open() && w.runsAhead(w.Pos()+len(msg)):
		s.sendClose('S', exchange.NoStatement, exchange.Support)
		s.w.runAhead(s.backend)
		w.Consume(len(msg))
	case w.flight.Open(), w.flight.Pending() > 0:
		s.sendAtRequestEnd()
		s.endSegment()
	case s.mayAnswer() && s.mayEndRequest():
		w.ConsumeSync(len(msg))
		w.singly.Ran()
		s.ready()
	}
}

// caughtUp reports whether everything sent has been answered. If not, it asks
// for the answers, and the current step will run again when they are in.
func (s *Session) caughtUp() bool {
	if s.w.flight.Pending() == 0 {
		return true
	}
	s.flush()
	s.w.flight.Drain()
	return false
}
