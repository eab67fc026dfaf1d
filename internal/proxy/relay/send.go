package relay

import (
	"bytes"
	"encoding/binary"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/advisory"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

const (
	// ownPortal keeps the proxy's statements off the client's unnamed portal.
	ownPortal = exchange.OwnPortal
	// noStatement is never prepared.
	noStatement = session.ReservedPrefix + "none"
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
	sqlMarker            = session.Own(probe.Marker, exchange.OIDText)
	sqlForcedMarker      = session.Own(probe.ForcedMarker, exchange.OIDText)
	sqlAsyncMarker       = session.Own(probe.AsyncMarker, exchange.OIDText, exchange.OIDLSN)
	sqlForcedAsyncMarker = session.Own(probe.ForcedAsyncMarker, exchange.OIDText, exchange.OIDLSN)
	sqlBarrier           = session.Own(probe.Barrier)
	sqlLimitTime         = session.Own(probe.LimitTime)
	sqlLiftLimit         = session.Own(probe.LiftLimit)
	sqlCurrval           = session.Own(probe.Currval, exchange.OIDRegclass)
	sqlCurrvalAndLastval = session.Own(probe.CurrvalAndLastval, exchange.OIDRegclass)
	sqlLastval           = session.Own(probe.Lastval)

	syncMessage  = wire.Begin(nil, wire.Sync)
	flushMessage = wire.Begin(nil, wire.Flush)
)

// expect is one message that a backend has yet to answer.
type expect struct {
	s      *Session // nil if nobody waits for it any more
	sent   byte
	role   exchange.Role
	reads  exchange.Reading
	facts  probe.Facts
	simple bool // it is part of running a Query
	wasted bool // it is a client's part of a read that nobody waits for any more

	undo    int32 // the mark in the session's statements before it
	changes int32 // the length of the attempt's changes before it
	oid     uint32
	values  generated.Ticket // of the statement that it is executing

	name string              // the statement that it prepares, the portal that it executes, or the settings that it reads
	st   *session.Statement  // the statement that it prepares or describes
	fx   []effects.Statement // what it executes
	lock *advisory.Step      // that it runs, or whose locks it lists
}

// awaitsReady reports whether only a ReadyForQuery ends the replies.
func (e *expect) awaitsReady() bool { return exchange.AwaitsReady(e.sent) }

// send writes a message to the session's backend, and queues what to do with
// the replies. The result is valid until the next send.
func (s *Session) send(msg []byte, role exchange.Role) *expect {
	s.backend.link.Write(msg)
	return s.expect(msg[0], role)
}

// sendAround is send for a message whose body goes on with some of the client's input, or a statement's text.
func (s *Session) sendAround(head, body, tail []byte, role exchange.Role) *expect {
	link := s.backend.link
	if link.Write(head); s.staysPut(body) {
		link.Lend(body)
	} else {
		link.Write(body)
	}
	link.Write(tail)
	return s.expect(head[0], role)
}

// forward is send for a message as the client sent it.
func (s *Session) forward(msg []byte) *expect {
	if len(msg) < largeMessage {
		return s.send(msg, exchange.Client)
	}
	return s.sendAround(msg[:1], msg[1:], nil, exchange.Client)
}

func (s *Session) expect(kind byte, role exchange.Role) *expect {
	w, b := s.w, s.backend
	s.kept.SentTo(b)
	e := b.queue.Push()
	*e = expect{
		s: s, sent: kind, role: role, simple: w.Script.Active(),
		undo: int32(s.statements.Mark()), changes: int32(w.delta.Len()),
	}
	if w.flight.Sent(kind, role); kind == wire.Query {
		b.unnamed = nil
	}
	return e
}

// sendAlone writes messages for which no session waits.
func (b *Backend) sendAlone(messages []byte, e expect) {
	b.link.Write(messages)
	for msg := range wire.Messages(messages) {
		if e.sent = msg[0]; e.sent == wire.Query {
			b.unnamed = nil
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
	if e := s.send(s.r.named(wire.Close, kind, name), role); kind == 'S' {
		e.reads, e.name = exchange.StatementClosed, name
	}
}

// named builds a Close or a Describe.
func (r *Relay) named(message, kind byte, name string) []byte {
	r.scratch = wire.End(wire.AppendString(append(wire.Begin(r.scratch[:0], message), kind), name), 0)
	return r.scratch
}

// run executes a statement of the proxy's own. Arguments and results are
// binary. It returns the entry for the rows.
func (s *Session) run(st *session.Statement, role exchange.Role, args ...[]byte) *expect {
	if b := s.backend; b.portalLeft {
		b.portalLeft = false
		s.send(closeOwnPortal, role).reads = exchange.PortalClosed
	}
	st = s.underPath(st, role)
	s.ensure(st, role)
	portal := ownPortal
	if role == exchange.Prelude && s.w.sets.Borrower() == nil {
		portal = "" // the client has none yet, and this one needs no Close
	}
	m := wire.AppendString(wire.AppendString(wire.Begin(s.r.scratch[:0], wire.Bind), portal), st.Alias)
	m = binary.BigEndian.AppendUint16(append(m, 0, 1, 0, 1), uint16(len(args)))
	for _, arg := range args {
		length := uint32(len(arg))
		if arg == nil {
			length--
		}
		m = append(binary.BigEndian.AppendUint32(m, length), arg...)
	}
	s.r.scratch = wire.End(append(m, 0, 1, 0, 1), 0)
	s.send(s.r.scratch, role)
	if portal == "" {
		return s.send(executeUnnamed, role)
	}
	s.send(executeOwnPortal, role)
	s.send(closeOwnPortal, role).reads = exchange.PortalClosed
	return s.backend.queue.At(s.backend.queue.Len() - 2)
}

var (
	executeOwnPortal = wire.End(append(wire.AppendString(wire.Begin(nil, wire.Execute), ownPortal), 0, 0, 0, 0), 0)
	executeUnnamed   = wire.End(append(wire.Begin(nil, wire.Execute), 0, 0, 0, 0, 0), 0)
	closeOwnPortal   = wire.AppendText(nil, wire.Close, "P"+ownPortal)
)

// ownVariant is a statement of the proxy's under one search path.
type ownVariant struct {
	st      *session.Statement
	schemas uint32
}

// underPath returns the copy of st for the search path that it will most likely run under.
// The server would plan it again each time that the path leads to other schemas.
func (s *Session) underPath(st *session.Statement, role exchange.Role) *session.Statement {
	const most = 4096
	key := ownVariant{st, s.backend.given.Schemas()}
	if s.w.sets.Borrower() != nil && (role == exchange.Support || role == exchange.Closing || role == exchange.Loan && s.w.executed) {
		key.schemas = s.eager.Schemas
	}
	if key.schemas == 0 || !bytes.HasPrefix(st.Text, []byte("select")) {
		return st
	}
	if variant := s.r.variants[key]; variant != nil {
		return variant
	}
	return bounded.Put(s.r.variants, most, key, st.Copy(uint64(key.schemas)))
}
