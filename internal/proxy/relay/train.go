package relay

import "holdfast/internal/proxy/relay/exchange"

// joinNext takes a Sync, and reports whether the attempt goes on past it. What was set for one transaction would not last.
func (s *Session) joinNext(sync []byte) bool {
	w := s.w
	if w.train.Full() || !w.replica || w.erred || w.sets.Borrower() != nil || w.delta.Len() > 0 {
		return false
	}
	s.send(syncMessage, exchange.Support)
	s.w.runAhead(s.backend)
	s.r.watchStack(s.backend)
	s.r.counters.Stacked++
	w.Consume(len(sync))
	w.train.Join()
	w.portals.Clear()
	return true
}

// splitTrain starts over if the attempt is a train, and reports whether it was.
func (s *Session) splitTrain() bool {
	w := s.w
	if w.train.Joined() == 0 {
		return false
	}
	w.singly.Split(&w.train)
	w.avoid.Missed(w.proof.Ticket())
	s.r.counters.Reruns++
	s.rerun()
	return true
}
