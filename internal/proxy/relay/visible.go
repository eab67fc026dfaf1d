package relay

import "holdfast/internal/proxy/relay/flow"

// checkVisible keeps a session from the primary until that would show all that replicas have shown it.
// To lock tables it need only show their names, and no block does so while a change to those has been announced.
func (s *Session) checkVisible() flow.Step {
	return flow.If(!s.r.visibility.ShowsEnough(&s.seen) && (!s.w.reads.Locks() || !s.class.db.Watched()), flow.WaitForVisible)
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
