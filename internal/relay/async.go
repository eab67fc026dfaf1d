package relay

import (
	"encoding/binary"
	"slices"

	"holdfast/internal/effects"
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
	return w.flags&lasting == 0 && !w.unjudged && !w.needBarrier && !w.resync && s.pin == "" && s.nextPin() == "" &&
		!slices.ContainsFunc(w.changes, func(c change) bool {
			return c.kind != lent && c.kind != lentAll && c.kind != localized && c.kind != savepoint
		})
}

// sendMarker sends the marker that suits the commit.
func (s *Session) sendMarker(token []byte) {
	waiting, async := sqlMarker, sqlAsyncMarker
	if s.w.flags&(effects.ForceMarker|effects.Outside) != 0 {
		waiting, async = sqlForcedMarker, sqlForcedAsyncMarker
	}
	if !s.w.async {
		s.run(waiting, closing, token).reads = markerWritten
		return
	}
	var permit [8]byte
	binary.BigEndian.PutUint64(permit[:], uint64(s.r.frontier.Latest.AsyncBelow))
	s.run(async, closing, token, permit[:]).reads = markerWritten
}

// committed takes the backend's word that the transaction is over.
func (s *Session) committed() {
	w := s.w
	switch w.confirmed = true; {
	case !w.logged:
	case w.async:
		w.unproven = s.r.frontier.LazyTicket()
	case !w.needBarrier && !w.aborted:
		w.unproven, w.waited = 0, true
	}
}

// countTraffic tells the primary's agent what a finished transaction would gain or lose by Hold.
func (s *Session) countTraffic() {
	r, w := s.r, s.w
	switch traffic := &r.traffic; {
	case w.eligible && w.logged && !w.aborted:
		traffic.Commits++
		traffic.Queued += w.queued
		traffic.Running += r.now - w.sentAt
		if w.async {
			r.counters.AsyncCommits++
		}
	case w.waited || len(w.held) == 0:
	case w.read || s.leavesNothing():
		traffic.Reads++
	default:
		traffic.Inside++ // it keeps its backend likewise
	}
}
