package relay

import (
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// mayParseLater reports whether the Parse at the cursor, of size n, need not wait for a backend.
func (s *Session) mayParseLater(n int, q *effects.Query) bool {
	w := s.w
	return s.backend == nil && s.meetsStall() && w.Status() != wire.Failed && !w.journal.Verifying() && placing.MayParseLater(q, w.journal.In[w.Pos()+n:])
}

func (s *Session) meetsStall() bool {
	return s.r.serving() && placing.Stalled(&s.class.Primary, &s.w.request, s.r.now) || s.w.stalled
}

// onlyPrepared reports whether the backend has parsed and described statements outside a block, and done nothing else.
func (w *work) onlyPrepared() bool {
	return w.started && w.flight.Open() && w.flight.Pending() == 0 && !w.inBlock() && !w.executed && !w.flight.Implicit() && w.delta.Len() == 0 && len(w.delta.Advanced) == 0 && !w.currvals.LentForSession()
}

// leaveAfterPreparing frees the backend of a client that has had those replies by a Flush, and sends nothing more.
// asyncpg's prepare does that. Its locks go, as they would at a Sync.
func (s *Session) leaveAfterPreparing() {
	r, w := s.r, s.w
	if !w.onlyPrepared() || s.pin != 0 || w.out.Len() > 0 || w.journal.Verifying() {
		return
	}
	if placing.LeavesAfterPreparing(r.now-w.since, sweepEvery, &s.class.Primary) {
		s.abandon()
		s.endJournal()
		s.wake()
	}
}

// leaveStalledPool lets a session that waits for a backend go on, if it only prepares a statement.
func (s *Session) leaveStalledPool() {
	w := s.w
	if rest := w.unread(); s.meetsStall() && !w.Script.Active() && len(rest) > 0 && rest[0] == wire.Parse && w.query != nil && s.mayParseLater(wire.Size(rest), w.query) {
		w.stalled = true
		s.wake()
	}
}
