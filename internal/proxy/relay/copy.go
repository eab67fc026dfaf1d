package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// copyIn forwards the data of COPY FROM STDIN.
func (s *Session) copyIn() {
	w := s.w
	if w.out.Offered() { // a client that never hears of the COPY sends no other Sync
		s.awaitProof()
		return
	}
	s.keepJournal()
	msg := s.peek()
	if msg == nil {
		return
	}
	b := s.backend
	if b.link.Buffered() > highWater {
		s.park(forRoom)
		return
	}
	switch msg[0] {
	case wire.Flush, wire.Sync:
	case wire.Terminate:
		s.terminate()
		return
	case wire.CopyData:
		msg = alike(w.unread(), len(msg), min(holdBack, s.r.cfg.MaxMessage))
		b.link.Write(msg)
	case wire.CopyDone, wire.CopyFail:
		b.link.Write(msg)
		if w.flight.EndCopy(msg[0] == wire.CopyFail || !s.mayGoOnAfterCopy()); w.flight.Draining() {
			s.flush()
		}
	default:
		if w.journal.Verifying() { // its first run failed before it asked for data
			s.diverged()
			return
		}
		s.end(failure.New(failure.CodeProtocol, "unexpected message type 0x%02X during COPY from stdin", msg[0]))
		return
	}
	w.Consume(len(msg))
}

// copiedAhead reports whether the client has sent all of a Query's COPY without waiting
// to be asked, as pgx does. The CopyInResponse can then travel with the rest of the reply.
func (s *Session) copiedAhead(e *expect) bool {
	if e.sent != wire.Query || s.w.journal.Verifying() {
		return false
	}
	for msg := range wire.Messages(s.w.unread()) {
		if msg[0] != wire.CopyData {
			return msg[0] == wire.CopyDone
		}
	}
	return false
}

// alike returns the message of n bytes that starts p, with the whole ones of its
// type that follow it, as far as they fit in limit. Rows are handled in such runs.
func alike(p []byte, n, limit int) []byte {
	for limit = min(limit, len(p)); n < limit && p[n] == p[0]; {
		next := wire.Size(p[n:])
		if next <= 0 || next > limit-n {
			break
		}
		n += next
	}
	return p[:n]
}

// mayGoOnAfterCopy reports whether what follows the COPY, which is usually the
// commit, can travel with its CopyDone, as it would behind any other statement.
func (s *Session) mayGoOnAfterCopy() bool {
	w, e := s.w, s.backend.queue.Front()
	if w.flight.Pending() != 1 || len(e.fx) != 1 || e.fx[0].Flags&(effects.CopyIn|effects.Unparsed) != effects.CopyIn {
		return false // another COPY may follow in the same text
	}
	c := &w.Script
	return e.sent == wire.Execute || w.backendBlock.Wrapped() && c.Active() && c.Next() == len(c.Query().Statements)
}
