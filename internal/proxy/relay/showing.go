package relay

import "holdfast/internal/proxy/route"

// Showing is output of the primary's that no session has, on its way to a client. The zero value is of output that has just come.
type Showing struct{ ticket route.Ticket }

// IsSafe reports whether no failover can lose what the output shows. If not, ask again shortly, within the same epoch.
func (r *Relay) IsSafe(s *Showing) bool {
	if s.ticket == 0 && !r.frontier.Holds(r.world.Now()) {
		return true
	}
	if _, proven := r.frontier.Proves(route.Claim{Ticket: s.ticket}); proven {
		return true
	}
	if next := r.frontier.Ticket(); s.ticket == 0 {
		s.ticket = next
	}
	return false
}
