package relay

import (
	"sync"

	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

const (
	// copyRoom holds a journal of the default size and what a client may send ahead.
	copyRoom = 4<<20 + 2*highWater
	// maxCopyRooms may be in use at once, if they fit in a quarter of the cap on all journals.
	maxCopyRooms = 8
)

// copyRooms are reused as the journals of large COPYs. Growing a new one each
// time costs more, in copying, clearing and collecting, than forwarding the data.
var copyRooms = sync.Pool{New: func() any { return new([copyRoom]byte) }}

// borrowRoom moves the journal of a COPY to a buffer of full size, if more bytes would make it large.
func (s *Session) borrowRoom(more int) {
	r, w := s.r, s.w
	size := len(w.in) + more
	if w.overflow || w.room != nil || size <= max(cap(w.in), 2*keptBuffer) || size > copyRoom ||
		r.copyRooms >= min(maxCopyRooms, r.cfg.MaxJournals/4/copyRoom) {
		return
	}
	r.copyRooms++
	w.room = copyRooms.Get().(*[copyRoom]byte)
	w.in = append(w.room[:0], w.in...)
}

// returnRoom may be called only once nothing refers to the session's input.
func (s *Session) returnRoom() {
	if w := s.w; w.room != nil {
		s.r.copyRooms--
		copyRooms.Put(w.room)
		w.room = nil
	}
}

// copyIn forwards the data of COPY FROM STDIN.
func (s *Session) copyIn() {
	w := s.w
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
		msg = alike(w.in[w.pos:], len(msg), min(holdBack, s.r.cfg.MaxMessage))
		b.link.Write(msg)
	case wire.CopyDone, wire.CopyFail:
		b.link.Write(msg)
		w.copying = false
		if w.drain = msg[0] == wire.CopyFail || !s.mayGoOnAfterCopy(); w.drain {
			s.flush()
		}
	default:
		s.end(newError(codeProtocol, "unexpected message type 0x%02X during COPY from stdin", msg[0]))
		return
	}
	w.pos += len(msg)
}

// copiedAhead reports whether the client has sent all of a Query's COPY without waiting
// to be asked, as pgx does. The CopyInResponse can then travel with the rest of the reply.
func (s *Session) copiedAhead(e *expect) bool {
	if e.sent != wire.Query || s.w.digests.Verifying() {
		return false
	}
	for p := s.w.in[s.w.pos:]; ; {
		size := wire.Size(p)
		if size <= 0 || size > len(p) {
			return false
		} else if p[0] != wire.CopyData {
			return p[0] == wire.CopyDone
		}
		p = p[size:]
	}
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
	w, e := s.w, s.backend.queue.front()
	if w.pending != 1 || len(e.fx) != 1 || e.fx[0].Flags&(effects.CopyIn|effects.Unparsed) != effects.CopyIn {
		return false // another COPY may follow in the same text
	}
	c := &w.script
	return e.sent == wire.Execute || w.wrapped && c.active && c.next == len(c.query.Statements)
}
