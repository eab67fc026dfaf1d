package relay

import (
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// shelve frees the backend of a client that is idle in a block that has only made settings.
func (s *Session) shelve() {
	r, w := s.r, s.w
	switch since := w.since; {
	case w.putBack.Queried(), !w.started, w.Status() != wire.InBlock, !placing.MayShelve(w.flags, &w.displacement, r.now-since), !r.sched.Short() && !r.view.Draining:
	case s.request.UnderWay(), w.flight.Pending() > 0, w.out.Len() > 0, len(w.unread()) > 0, !w.checkpoint.HasBlock(), !w.portals.Empty(), w.hadError:
	case w.journal.Dropped(), w.journal.Verifying(), s.pin != 0, s.locks.Any(), s.cursors.Any():
	case w.delta.Settled(control.IdleInBlockTimeout), w.delta.Settled(control.TransactionTimeout): // only the server would keep those
	default:
		s.freeze()
		s.abandon()
		s.reset()
		s.park(flow.ForInput)
		w.backdateWait(since)
	}
}
