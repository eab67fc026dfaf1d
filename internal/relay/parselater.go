package relay

import (
	"bytes"
	"time"

	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// A program may drive many connections from one thread, and yet block in
// PQprepare, as pgbench does. If its other connections hold every backend in
// open transactions, none will come free. So a request that only prepares a
// statement is answered here once the pool has stopped moving. The server sees
// the text at its first use, and any error comes then.

// stalledAfter is how long a pool must have served nobody who waits. The slow
// lane counts even when it may not be served: the open transactions that keep it
// back are waiting for the same thread.
const stalledAfter = 100 * time.Millisecond

// mayParseLater reports whether the Parse at the cursor, of size n, need not wait for a backend.
func (s *Session) mayParseLater(n int, q *effects.Query) bool {
	w := s.w
	return s.backend == nil && w.status != wire.Failed && !w.digests.Verifying() && bytes.HasPrefix(w.in[w.pos+n:], syncMessage) &&
		len(q.Statements) == 1 && q.Statements[0].Kind == effects.Plain && q.Statements[0].Flags&effects.Opaque == 0 &&
		(w.stalled || s.r.stillFor(s.class.pool(s.r.view.Primary)) > stalledAfter)
}

// leaveStalledPool lets a session that waits for a backend go on, if it only prepares a statement.
func (s *Session) leaveStalledPool() {
	w := s.w
	if rest := w.in[w.pos:]; !w.script.active && len(rest) > 0 && rest[0] == wire.Parse && w.query != nil && s.mayParseLater(wire.Size(rest), w.query) {
		w.stalled = true
		s.wake()
	}
}
