package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A block that has only made settings has no snapshot, lock or xid. Pools leave their idle connections so. When backends
// are short it gives its own up, and is run again from its journal once its client sends more.

// shelve does that, if the client is idle in such a block.
func (s *Session) shelve() {
	const patience, harmless = 2 * pool.Stall, effects.PrimaryOnly | effects.NeedsBlock | effects.ReadsAnySetting | effects.TransactionTime | effects.SeesTimeout
	r, w := s.r, s.w
	switch since := w.since; {
	case w.queried, !w.started, w.Status() != wire.InBlock, r.now-since < patience, !r.sched.Short() && !r.view.Draining:
	case s.request.UnderWay(), w.flight.Pending() > 0, w.out.Len() > 0, len(w.unread()) > 0, !w.checkpoint.HasBlock(), !w.portals.empty(), w.hadError:
	case w.flags&^harmless != 0, w.displacement.ShowsData(), w.journal.Dropped(), w.journal.Verifying(), s.pin != 0, s.locks.Any(), s.cursors.Any():
	case w.delta.Settled(control.IdleInBlockTimeout), w.delta.Settled(control.TransactionTimeout): // only the server would keep those
	default:
		s.freeze()
		s.abandon()
		s.reset()
		s.park(forInput)
		w.backdateWait(since)
	}
}
