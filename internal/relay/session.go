package relay

import (
	"crypto/rand"
	"encoding/binary"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/route"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// highWater is how much may wait for one socket before its source is paused.
const highWater = 256 << 10

// aboveRealPIDs is set in the PID of every cancel key, so that an application
// that gives it to pg_terminate_backend can never hit another client's backend.
const aboveRealPIDs = 1 << 30

// Client is someone who has logged in.
type Client struct {
	Settings session.Settings // from the startup packet
	Address  string
}

// Session is one client connection.
type Session struct {
	r       *Relay
	link    Link
	class   *class
	key     control.CancelKey
	address string
	since   time.Duration

	startup    session.Settings // what RESET returns to
	settings   session.Settings // as of the last transaction's end
	eager      eagerSettings
	told       *session.Parameters // nil until the client has been greeted
	greeted    *session.Parameters // what it was told then
	statements session.Statements
	sequences  session.Sequences
	seqHome    *Backend // where it last used a sequence
	listening  *listening
	floor      route.Ticket // taken after its last commit

	backend *Backend
	pin     string      // what ties it to its backend between transactions
	doom    *wire.Error // ends it at its next request
	hub     *hub        // set if it is the proxy's own, which listens for others

	w      *work
	toDrop int    // bytes still to come of a message that was too large
	serial uint32 // of its current wait
	paused bool
	closed bool

	midRequest bool // the client has yet to be sent a ReadyForQuery
	migrating  bool // its last transaction changed the schema
	partlyDone bool // the current request has committed something
}

// NewSession returns a session, which does nothing until Start.
func (r *Relay) NewSession(c *Client) *Session {
	startup := c.Settings.Only(session.Lasting)
	return &Session{r: r, address: c.Address, startup: startup, settings: startup.Clone()}
}

// Start hands the session its connection, on which AuthenticationOk has been sent.
func (s *Session) Start(link Link, who Identity) {
	r := s.r
	r.now = r.world.Now()
	s.link, s.since, s.class, s.floor = link, r.now, r.join(who), r.frontier.LazyTicket()
	for s.key.PID == 0 || r.sessions[s.key] != nil {
		var key [8]byte
		_, _ = rand.Read(key[:])
		s.key = control.CancelKey{PID: binary.BigEndian.Uint32(key[:])>>2 | aboveRealPIDs, Secret: binary.BigEndian.Uint32(key[4:])}
	}
	r.sessions[s.key] = s
	r.counters.Logins++
	switch {
	case s.hub == nil && r.Clients() > r.cfg.MaxClients:
		s.end(newError(codeTooMany, "sorry, too many clients already"))
	case s.startup.Len() > r.cfg.MaxSettings:
		s.end(errLimit("the number of settings", r.cfg.MaxSettings))
	default:
		s.activate()
		s.wake()
	}
}

// Receive takes input from the client.
func (s *Session) Receive(p []byte) {
	if s.closed {
		return
	}
	s.r.now = s.r.world.Now()
	s.r.counters.BytesIn += uint64(len(p))
	dropped := min(len(p), s.toDrop)
	if p, s.toDrop = p[dropped:], s.toDrop-dropped; len(p) == 0 {
		return
	}
	if s.w == nil {
		s.activate()
	}
	w := s.w
	if w.copying {
		s.borrowRoom(len(p))
	}
	w.receive(p)
	if w.wait == forInput {
		s.wake()
	} else {
		s.throttle()
	}
}

// Drained says that the client has taken its output.
func (s *Session) Drained() {
	if s.w == nil {
		return
	}
	s.r.now = s.r.world.Now()
	if b := s.backend; b != nil && s.w.safe == 0 {
		b.resume()
	}
	if s.w.wait == forRoom {
		s.wake()
	}
}

// Closed says that the client's connection has ended.
func (s *Session) Closed() {
	s.r.now = s.r.world.Now()
	s.close()
}

// end sends a FATAL and closes the session. The socket stays open for a while,
// because closing it on unread input could destroy the message on its way.
func (s *Session) end(e *wire.Error) {
	if s.closed {
		return
	}
	s.r.count(e)
	if s.w != nil && s.w.torn {
		s.link.Abort()
	} else {
		s.link.Write(withSeverity(wire.SeverityFatal, e).Append(nil))
		s.link.Resume()
		s.link.CloseWrite()
		s.r.lingering = append(s.r.lingering, lingering{s.link, s.r.now})
	}
	s.close()
}

func (s *Session) close() {
	if s.closed {
		return
	}
	s.closed = true
	s.abandon()
	s.stopListening()
	if s.w != nil && !s.w.pumping {
		s.deactivate()
	}
	delete(s.r.sessions, s.key)
	delete(s.r.answered, s)
	delete(s.r.expiring, s)
	s.class.leave(s.r.now)
}

// pump runs the session until it has to wait.
func (s *Session) pump() {
	w := s.w
	if w.pumping {
		return
	}
	w.pumping = true
	for w.wait == running && !s.closed {
		s.step()
	}
	w.pumping = false
	switch {
	case s.closed:
		s.deactivate()
	case w.wait == forInput && len(w.in) == 0 && w.status == wire.Idle && !w.started && !w.skip && len(w.portals) == 0:
		s.throttle()
		s.deactivate()
		s.becameIdle()
	default:
		s.throttle()
	}
}

// throttle stops reading from a client who is far ahead of the server.
func (s *Session) throttle() {
	full := s.w.wait != forInput && len(s.w.in)-s.w.pos > highWater
	if full && !s.paused {
		s.link.Pause()
	} else if s.paused && !full {
		s.link.Resume()
	}
	s.paused = full
}

// step makes progress or parks the session. It takes a message off the input
// only when it is done with it, so after any wait it can simply run again.
func (s *Session) step() {
	w := s.w
	switch {
	case w.copying:
		s.copyIn()
		return
	case w.drain && w.pending > 0:
		s.park(forReplies)
		return
	case w.drain:
		s.settle()
		return
	}
	s.keepJournal()
	if s.told == nil {
		s.greet()
	} else if w.script.active {
		s.runScript()
	} else if msg := s.peek(); msg != nil {
		s.handle(msg)
	}
}

// peek returns the client's next message. Without one it parks the session.
func (s *Session) peek() []byte {
	rest := s.w.in[s.w.pos:]
	switch n := wire.Size(rest); {
	case n < 0:
		s.end(newError(codeProtocol, "invalid message length"))
	case n > s.r.cfg.MaxMessage:
		return s.skipOversized(n)
	case n > 0 && n <= len(rest):
		return rest[:n:n]
	case s.w.digests.Verifying() && !s.w.copying:
		s.verified()
	default:
		s.park(forInput)
	}
	return nil
}

func (s *Session) handle(msg []byte) {
	w := s.w
	switch kind := msg[0]; {
	case kind == wire.Terminate:
		s.terminate()
	case kind == wire.CopyData, kind == wire.CopyDone, kind == wire.CopyFail, w.skip && kind != wire.Sync:
		w.pos += len(msg)
	case s.doom != nil && !s.midRequest:
		s.end(s.doom)
	case w.pending == 0 && s.link.Buffered() > highWater:
		s.park(forRoom)
	default:
		if s.midRequest = true; w.began == 0 && !w.digests.Verifying() {
			w.began = s.r.now
		}
		s.dispatch(msg)
	}
}

func (s *Session) dispatch(msg []byte) {
	switch msg[0] {
	case wire.Query:
		s.startQuery(msg)
	case wire.FunctionCall:
		s.startCall(msg)
	case oversizedSimple:
		s.w.script = script{active: true, msg: msg, malformed: s.r.errOversized()}
		s.w.pos += len(msg)
	case oversizedExtended:
		s.refuse(s.r.errOversized())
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
		if s.caughtUp() && s.mayAnswer() {
			s.w.pos += len(msg)
			s.deliver()
		}
	case wire.Sync:
		s.sync(msg)
	default:
		s.end(newError(codeProtocol, "invalid frontend message type %d", msg[0]))
	}
}

func (s *Session) terminate() {
	s.link.Close()
	s.close()
}

// sync first ends the segment, if there is one, and answers when it comes here again.
func (s *Session) sync(msg []byte) {
	w := s.w
	switch {
	case w.open && !w.block:
		s.commit(nil)
	case w.open:
		s.endSegment()
	case s.mayAnswer():
		w.pos += len(msg)
		w.skip = false
		s.ready()
	}
}

// caughtUp reports whether everything sent has been answered. If not, it asks
// for the answers, and the current step will run again when they are in.
func (s *Session) caughtUp() bool {
	if s.w.pending == 0 {
		return true
	}
	s.flush()
	s.w.drain = true
	return false
}
