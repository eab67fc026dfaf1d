package relay

import (
	"encoding/binary"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// While the frontier permits it, a commit need not wait for the standbys. Its
// backend and its row locks are then free at once, and its reply is held in the
// proxy. The permit is a position in the log, which the marker checks on the
// server, so a commit that arrives late simply waits.

// lasting is the effects that can leave something beyond the transaction's rows.
const lasting = effects.Holds | effects.Opaque | effects.Schema | effects.Outside

// leavesNothing reports whether the transaction's end leaves the session as it
// was, so that there is nothing to take back if a failover undoes it.
func (s *Session) leavesNothing() bool {
	w := s.w
	return w.flags&lasting == 0 && w.commit.Risk() == replay.Risk{} && !w.resync && s.pin == 0 && s.nextPin() == 0 &&
		!w.delta.Any(session.Outlasting)
}

// sendMarker sends the marker that suits the commit.
func (s *Session) sendMarker() {
	token := s.appendToken(make([]byte, 0, 72))
	waiting, async := sqlMarker, sqlAsyncMarker
	if s.w.flags&(effects.ForceMarker|effects.Outside) != 0 {
		waiting, async = sqlForcedMarker, sqlForcedAsyncMarker
	}
	if !s.w.commit.Async {
		s.run(waiting, exchange.Closing, token).reads = exchange.MarkerWritten
		return
	}
	var permit [8]byte
	binary.BigEndian.PutUint64(permit[:], uint64(s.r.frontier.Latest.AsyncBelow))
	s.run(async, exchange.Closing, token, permit[:]).reads = exchange.MarkerWritten
}

// countTraffic tells the primary's agent what a finished transaction would gain or lose by Hold.
func (s *Session) countTraffic() {
	r, w := s.r, s.w
	switch traffic := &r.traffic; {
	case w.commit.Logged && !w.commit.Failed() && s.leavesNothing():
		traffic.Commits++
		traffic.Queued += w.queued
		traffic.Running += r.now - w.sentAt
		if w.commit.Async {
			r.counters.AsyncCommits++
		}
	case !w.executed: // it has only prepared a statement, which is counted when it runs
	case w.commit.Logged, w.commit.ByItself(), w.flags&effects.Opaque != 0, w.out.Len() == 0: // it has waited for the standbys anyway, or says nothing
	case w.plan.Read() || s.leavesNothing():
		traffic.Reads++
	default:
		traffic.Inside++ // it keeps its backend likewise
	}
}
