package relay

import "holdfast/internal/proxy/relay/flow"

// primaryShowsEnough reports whether the session may queue for the primary, and else parks it.
func (s *Session) primaryShowsEnough() bool {
	r := s.r
	if r.visibility.ShowsEnough(&s.seen) {
		return true
	}
	s.timing().BeginWait()
	r.awaitVisible(s.park(flow.ForPrimary))
	r.frontier.ReadTicket()
	return false
}

// awaitVisible wakes a session at the first answer of the agent by which the primary shows all that it has seen.
func (r *Relay) awaitVisible(w waiter) { r.unshown = append(r.unshown, w) }

// noteVisible acts on an answer of the agent.
func (r *Relay) noteVisible() {
	r.visibility.Follow(&r.frontier.Latest, r.now)
	waiters := r.unshown
	r.unshown = nil
	for _, waiting := range waiters {
		switch {
		case !waiting.valid():
		case !r.visibility.ShowsEnough(&waiting.s.seen):
			r.awaitVisible(waiting)
		default:
			waiting.wake()
		}
	}
}
