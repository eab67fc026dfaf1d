package relay

import "holdfast/internal/proxy/relay/failure"

// leaveCluster ends all that the relay has of a cluster in whose place another stands. That one's
// log cannot judge a commit of this one, and its data may lack what a session has seen.
func (r *Relay) leaveCluster() {
	r.log.Warn("the cluster has been founded again, so all sessions end", "sessions", r.Clients())
	for _, s := range r.sessions {
		s.leaveCluster(s.mayHaveCommitted())
	}
	for _, b := range snapshot(r.backends) {
		b.retire()
		b.abort()
	}
}

func (s *Session) leaveCluster(inDoubt bool) {
	if inDoubt {
		s.end(failure.CommitUnknown)
	} else {
		s.end(failure.OtherCluster)
	}
}
