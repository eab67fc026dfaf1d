package relay

// successor returns the standby that will most likely be the next primary, or nothing.
func (r *Relay) successor() string {
	for _, n := range r.view.Nodes {
		if n.Successor {
			return n.Name
		}
	}
	return ""
}
