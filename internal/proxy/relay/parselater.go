package relay

import (
	"bytes"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A program may drive many connections from one thread, and yet block in
// PQprepare, as pgbench does. If its other connections hold every backend in
// open transactions, none will come free. So a request that only prepares a
// statement is answered here once the pool has stopped moving. The server sees
// the text at its first use, and any error comes then.

// stalledAfter is how long no backend may have come free.
const stalledAfter = 2 * pool.Stall

// mayParseLater reports whether the Parse at the cursor, of size n, need not wait for a backend.
func (s *Session) mayParseLater(n int, q *effects.Query) bool {
	w := s.w
	return s.backend == nil && w.Status() != wire.Failed && !w.journal.Verifying() && bytes.HasPrefix(w.journal.In[w.Pos()+n:], syncMessage) &&
		len(q.Statements) == 1 && q.Statements[0].Kind == effects.Plain && q.Statements[0].Flags&effects.Opaque == 0 && !q.Statements[0].ParseDraws &&
		(w.stalled || s.r.serving() && s.class.Primary.Stuck() && max(s.class.Primary.StillFor(s.r.now), w.request.StillFor(s.r.now)) > stalledAfter)
}

// onlyPrepared reports whether the backend has parsed and described statements outside a block, and done nothing else.
func (w *work) onlyPrepared() bool {
	return w.started && w.flight.Open() && w.flight.Pending() == 0 && !w.inBlock() && !w.executed && !w.flight.Implicit() && w.delta.Len() == 0 && len(w.delta.Advanced) == 0 && !w.own.has(lentForSession)
}

// leaveAfterPreparing frees the backend of a client that has had those replies by a Flush, and sends nothing more.
// asyncpg's prepare does that. Its locks go, as they would at a Sync.
func (s *Session) leaveAfterPreparing() {
	const patience = 250 * time.Millisecond // for a Bind that is on its way
	r, w := s.r, s.w
	if !w.onlyPrepared() || s.pin != 0 || w.out.Len() > 0 || w.journal.Verifying() {
		return
	}
	if idle := r.now - w.since; idle >= patience || idle >= sweepEvery && s.class.Primary.First() != nil {
		s.abandon()
		s.endJournal()
		s.wake()
	}
}

// leaveStalledPool lets a session that waits for a backend go on, if it only prepares a statement.
func (s *Session) leaveStalledPool() {
	w := s.w
	if rest := w.unread(); !w.Script.Active() && len(rest) > 0 && rest[0] == wire.Parse && w.query != nil && s.mayParseLater(wire.Size(rest), w.query) {
		w.stalled = true
		s.wake()
	}
}
