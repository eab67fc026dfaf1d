package route

import "holdfast/internal/shared/control"

// Claim is what must be proven of a server's output before a client gets it: that the
// quorum has every commit which the server showed when the Ticket was taken.
type Claim struct {
	Ticket Ticket

	// A replica's output must also be Fresh: it had replayed all that the read must see.
	Replica, Fresh bool
	// Shown is the most that a replica's whole read can have seen, if a probe behind it has said.
	Shown control.LSN
}

// Proves reports whether the answers so far prove a claim, and gives the most that a replica can have shown.
func (f *Frontier) Proves(c Claim) (shown control.LSN, proven bool) {
	flushed, answered := f.FreshAt(c.Ticket)
	switch {
	case c.Ticket == 0, c.Replica && !c.Fresh:
		return 0, false
	case c.Replica && c.Shown != 0 && c.Shown <= f.Latest.Safe:
		return c.Shown, true
	case !c.Replica && answered && !f.Latest.Hold && !f.Latest.Wary:
		return 0, true // Hold ends only when the quorum has all that was shown under it
	}
	return min(flushed, f.Latest.Safe), f.Safe(c.Ticket)
}

// Showing is output of the primary's that no session has, on its way to a client. The zero value is of output that has just come.
type Showing struct{ ticket Ticket }

// Safe reports whether no failover can lose what the output shows. If not, ask again shortly, within the same epoch.
// Decoding shows a commit as soon as it is flushed, whether or not that waits for the standbys. So the quorum must have the log in every mode.
func (s *Showing) Safe(f *Frontier) bool {
	if s.ticket != 0 && f.Safe(s.ticket) {
		return true
	}
	if next := f.Ticket(); s.ticket == 0 {
		s.ticket = next
	}
	return false
}
