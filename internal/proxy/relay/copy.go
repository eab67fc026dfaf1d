package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/pacing"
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
		s.park(flow.ForRoom)
		return
	}
	switch msg[0] {
	case wire.Flush, wire.Sync:
	case wire.Terminate:
		s.terminate()
		return
	case wire.CopyData:
		msg = frontend.Alike(w.unread(), len(msg), min(pacing.HoldBack, s.r.cfg.MaxMessage))
		b.link.Write(msg)
	case wire.CopyDone, wire.CopyFail:
		b.link.Write(msg)
		if w.flight.EndCopy(msg[0] == wire.CopyFail || !w.mayGoOnAfterCopy(b.queue.Front())); w.flight.Draining() {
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

// mayGoOnAfterCopy reports whether what follows the COPY, which is usually the
// commit, can travel with its CopyDone, as it would behind any other statement.
func (w *work) mayGoOnAfterCopy(e *expect) bool {
	if w.flight.Pending() != 1 || len(e.fx) != 1 || e.fx[0].Flags&(effects.CopyIn|effects.Unparsed) != effects.CopyIn {
		return false // another COPY may follow in the same text
	}
	c := &w.Script
	return e.sent == wire.Execute || w.backendBlock.Wrapped() && c.Active() && c.Next() == len(c.Query().Statements)
}
