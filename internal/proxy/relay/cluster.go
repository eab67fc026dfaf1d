package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/takeover"
)

// meetCluster reports whether a view, or an inherited session, is of the same cluster as the sessions.
// Their checkpoints name it from the moment that it is known.
func (r *Relay) meetCluster(name string) bool {
	before := r.cluster.Name()
	same := r.cluster.Meet(name)
	if r.cluster.Name() != before {
		r.SaveLogins(nil)
	}
	return same
}

// leaveCluster ends all that the relay has of a cluster in whose place another stands. That one's
// log cannot judge a commit of this one, and its data may lack what a session has seen.
func (r *Relay) leaveCluster(successor string) {
	r.log.Warn("the cluster has been founded again, so all sessions end", "sessions", r.Clients())
	for _, s := range r.sessions {
		s.leaveCluster(s.inDoubt())
	}
	for _, b := range snapshot(r.backends) {
		b.retire()
		b.abort()
	}
	r.cluster = &takeover.Cluster{}
	r.cluster.Meet(successor)
}

// inDoubt reports whether the request may have left something, if no more is heard of it.
func (s *Session) inDoubt() bool {
	w := s.w
	return w != nil && (s.request.PartlyDone() || w.commit.MayStand(w.flight.Pending() > 0) || w.mayHaveWrittenUnmarked(s.class.db))
}

func (s *Session) leaveCluster(inDoubt bool) {
	if inDoubt {
		s.end(failure.CommitUnknown)
	} else {
		s.end(failure.OtherCluster)
	}
}
