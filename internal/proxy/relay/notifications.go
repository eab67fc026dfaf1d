package relay

// A notification tells of a commit, so it is held like a reply. It answers no request, and has a queue of its own.

// notified takes a notification, and keeps it until the commit that sent it is safe.
func (b *Backend) notified(msg []byte) {
	r, first := b.r, !b.notifications.Any()
	if len(b.users) != 1 {
		return
	}
	switch s := b.users[0]; {
	case s.w != nil && s.w.holdings.text.mirror.Repeats(msg):
	case first && !r.frontier.Holds(r.now):
		s.notified(msg)
	case first && s.hub == nil && s.w != nil && s.w.flight.Pending() > 0:
		s.heard() // it keeps its place among the replies
		s.notified(msg)
	default:
		if first {
			r.notifying = append(r.notifying, b)
		}
		if b.notifications.Add(msg, r.frontier.Ticket()); b.notifications.Full() {
			b.pause()
		}
	}
}

// releaseNotifications passes on those that are safe by now. Those of a backend
// that is lost go with it, unless its hub has taken them for its gap.
func (r *Relay) releaseNotifications() {
	notifying := r.notifying
	r.notifying = nil
	for _, b := range notifying {
		held := &b.notifications
		full := held.Full()
		for more := true; more && len(b.users) == 1 && b.rest == 0; {
			more = held.PassOne(&r.frontier, b.users[0].notified)
		}
		if len(b.users) != 1 {
			held.Drop()
		} else if full && !held.Full() {
			b.resume()
		}
		if held.Any() {
			r.notifying = append(r.notifying, b)
		}
	}
}
