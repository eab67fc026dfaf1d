package relay

import "holdfast/internal/proxy/relay/exchange"

// A client may send many short reads at once, each with its Sync. Those that have come by the time that the
// first is routed go to a replica as one attempt, a *train*, with one proof and one check. The client has none
// of their replies until all are in. So a train that meets an error, a slow read or a large result is thrown
// away, and its requests run singly. Only on a replica is that sure to undo all, whatever the schema has become.

// train is an attempt's requests beyond its first.
type train struct {
	joinable int // as the survey found
	joined   int
}

// joinNext takes a Sync, and reports whether the attempt goes on past it. What was set for one transaction would not last.
func (s *Session) joinNext(sync []byte) bool {
	w := s.w
	if w.joined == w.joinable || !w.replica || w.erred || w.borrower != nil || w.delta.Len() > 0 {
		return false
	}
	s.send(syncMessage, exchange.Support)
	s.runAhead()
	s.r.watchStack(s.backend)
	s.r.counters.Stacked++
	w.Consume(len(sync))
	w.joined, w.portals = w.joined+1, portals{}
	return true
}

// splitTrain starts over if the attempt is a train, and reports whether it was.
func (s *Session) splitTrain() bool {
	w := s.w
	if w.joined == 0 {
		return false
	}
	w.singly = w.joined + 1
	w.avoid.Missed(w.proof.Ticket())
	s.r.counters.Reruns++
	s.rerun()
	return true
}

// ranSingly follows a request of a train that has been split, or any other.
func (w *work) ranSingly() { w.singly = max(0, w.singly-1) }
