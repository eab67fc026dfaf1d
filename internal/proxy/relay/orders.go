package relay

// Order is a command of the console that concerns sessions. After an upgrade it also goes to the
// old processes, which may still have some. Its fields, and Outcome's, are part of the hand-over's format.
type Order struct {
	Pause, Resume, Kill, List bool
	Database                  string // "" for all
}

// Outcome answers an Order.
type Outcome struct {
	Busy    int // as Relay.Busy counts
	Clients []ClientInfo
}

// Obey carries out an Order from the process that has taken over.
func (r *Relay) Obey(o Order) (out Outcome) {
	switch {
	case o.Pause:
		r.paused[o.Database] = true
	case o.Resume:
		r.Resume(o.Database)
	case o.Kill:
		r.Kill(o.Database)
	case o.List:
		out.Clients = r.DescribeClients()
	}
	out.Busy = r.Busy(o.Database)
	return out
}
