package relay

// Logins lists the identities that have sessions.
func (r *Relay) Logins() (all []Identity) {
	for _, c := range r.classes {
		if c.sessions > 0 {
			all = append(all, c.Identity)
		}
	}
	return all
}
