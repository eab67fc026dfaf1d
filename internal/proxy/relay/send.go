package relay

import (
	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/advisory"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/memory"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// The proxy's own statements.
var (
	sqlBegin             = block.Plain.Statement
	sqlNothing           = session.Own("")
	sqlBeginPrelude      = session.Own("BEGIN ISOLATION LEVEL READ COMMITTED")
	sqlCommit            = session.Own("COMMIT")
	sqlRollback          = session.Own("ROLLBACK")
	sqlIsolation         = session.Own("SHOW transaction_isolation")
	sqlFireDeferred      = session.Own("SET CONSTRAINTS ALL IMMEDIATE")
	sqlDiscardSequences  = session.Own("DISCARD SEQUENCES")
	sqlBarrier           = session.Own(probe.Barrier)
	sqlLimitTime         = session.Own(probe.LimitTime)
	sqlCurrval           = session.Own(probe.Currval, exchange.OIDRegclass)
	sqlCurrvalAndLastval = session.Own(probe.CurrvalAndLastval, exchange.OIDRegclass)
	sqlLastval           = session.Own(probe.Lastval)

	syncMessage  = wire.Begin(nil, wire.Sync)
	flushMessage = wire.Begin(nil, wire.Flush)
)

// expect is one message that a backend has yet to answer.
type expect struct {
	s       *Session // nil if nobody waits for it any more
	sent    byte
	role    exchange.Role
	simple  bool // it is part of running a Query
	standIn bool // it is a Sync, for which a Close was sent; see onesync.go
	wasted  bool // it is a client's part of a read that nobody waits for any more

	undo    int32 // the mark in the session's statements before it
	changes int32 // the length of the attempt's changes before it
	want
}

// want says what its replies are for.
type want struct {
	reads  exchange.Reading
	facts  probe.Facts
	oid    uint32
	values generated.Ticket    // of the statement that it is executing
	name   string              // the statement that it prepares, the portal that it executes, or the settings that it reads
	st     *session.Statement  // the statement that it prepares or describes
	fx     []effects.Statement // what it executes
	lock   *advisory.Step      // that it runs, or whose locks it lists
}

// wants is called once, on what a send has just returned.
func (e *expect) wants(w want) { e.want = w }

// readAs names the reader of its replies, and leaves the rest of what is wanted.
func (e *expect) readAs(reads exchange.Reading) { e.reads = reads }

// defines is for a message that runs the PREPARE command of a statement.
func (e *expect) defines(name string, st *session.Statement) { e.name, e.st = name, st }

// mayFail has an error of it ignored.
func (e *expect) mayFail() { e.role = exchange.Optional }

// awaitsReady reports whether only a ReadyForQuery ends the replies.
func (e *expect) awaitsReady() bool { return exchange.AwaitsReady(e.sent) }

// endsSkipping reports whether the server answers it, and what follows it, though an earlier message has failed.
func (e *expect) endsSkipping() bool { return e.sent == wire.Sync && !e.standIn }

// send writes a message to the session's backend, and queues what to do with
// the replies. The result is valid until the next send.
func (s *Session) send(msg []byte, role exchange.Role) *expect {
	s.backend.link.Write(msg)
	return s.expect(msg[0], role)
}

// sendAround is send for a message whose body goes on with some of the client's input, or a statement's text.
func (s *Session) sendAround(head, body, tail []byte, role exchange.Role) *expect {
	link := s.backend.link
	if link.Write(head); s.w.staysPut(body) {
		link.Lend(body)
	} else {
		link.Write(body)
	}
	link.Write(tail)
	return s.expect(head[0], role)
}

// forward is send for a message as the client sent it.
func (s *Session) forward(msg []byte) *expect {
	if len(msg) < memory.LargeMessage {
		return s.send(msg, exchange.Client)
	}
	return s.sendAround(msg[:1], msg[1:], nil, exchange.Client)
}

func (s *Session) expect(kind byte, role exchange.Role) *expect {
	w, b := s.w, s.backend
	s.kept.SentTo(b, b.replica)
	e := b.queue.Push()
	*e = expect{
		s: s, sent: kind, role: role, simple: w.Script.Active(),
		undo: int32(s.statements.Mark()), changes: int32(w.delta.Len()),
	}
	if w.flight.Sent(kind, role); kind == wire.Query {
		b.statements.LoseUnnamed()
	} else if kind == wire.Sync {
		b.reuse.SyncSent()
	}
	return e
}

// sendAlone writes messages for which no session waits.
func (b *Backend) sendAlone(messages []byte, e expect) {
	b.link.Write(messages)
	for msg := range wire.Messages(messages) {
		if e.sent = msg[0]; e.sent == wire.Query {
			b.statements.LoseUnnamed()
		}
		*b.queue.Push() = e
	}
}

// flush asks the backend for the replies that it is keeping.
func (s *Session) flush() {
	if s.w.flight.Open() {
		s.backend.link.Write(flushMessage)
	}
}

// endSegment has the backend report its status, and waits for it.
func (s *Session) endSegment() {
	if s.w.flight.Open() {
		s.send(syncMessage, exchange.Support)
	}
	s.w.flight.Drain()
}

// sendClose drops a statement ('S') or a portal ('P').
func (s *Session) sendClose(kind byte, name string, role exchange.Role) {
	if e := s.send(s.r.scratch.Named(wire.Close, kind, name), role); kind == 'S' {
		e.wants(want{reads: exchange.StatementClosed, name: name})
	}
}

// run executes a statement of the proxy's own. Arguments and results are
// binary. It returns the entry for the rows.
func (s *Session) run(st *session.Statement, role exchange.Role, args ...[]byte) *expect {
	if b := s.backend; b.portalLeft {
		b.portalLeft = false
		s.send(exchange.CloseOwnPortal, role).readAs(exchange.PortalClosed)
	}
	schemas := s.backend.given.Schemas()
	if s.w.sets.Borrower() != nil && role.UnderLoan(s.w.executed) {
		schemas = s.eager.Schemas
	}
	st = s.r.own.UnderPath(st, schemas)
	s.backend.statements.Ensure((*preparing)(s), st, role)
	portal := exchange.OwnPortal
	if role == exchange.Prelude && s.w.sets.Borrower() == nil {
		portal = "" // the client has none yet, and this one needs no Close
	}
	s.send(s.r.scratch.Bind(portal, st.Alias, args), role)
	if portal == "" {
		return s.send(exchange.ExecuteUnnamed, role)
	}
	s.send(exchange.ExecuteOwnPortal, role)
	s.send(exchange.CloseOwnPortal, role).readAs(exchange.PortalClosed)
	return s.backend.queue.At(s.backend.queue.Len() - 2)
}

// skippedOwnClose follows an error that has left the proxy's own portal open, so that run closes it first.
func (b *Backend) skippedOwnClose() { b.portalLeft = true }
