package relay

import (
	"holdfast/internal/proxy/relay/ring"
	"holdfast/internal/proxy/route"
)

// A notification tells of a commit, so it is held like a reply. It answers no request, and has a queue of its own.

// maxHeldNotifications is how many may wait before their backend is paused.
const maxHeldNotifications = 1024

type heldNotification struct {
	ticket route.Ticket
	msg    []byte
	then   func() // set instead by afterNotifications
}

// notified takes a notification, and keeps it until the commit that sent it is safe.
func (b *Backend) notified(msg []byte) {
	r, first := b.r, b.notifications.Len() == 0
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
		*b.notifications.Push() = heldNotification{ticket: r.frontier.Ticket(), msg: snapshot(msg)}
		if b.notifications.Len() >= maxHeldNotifications {
			b.pause()
		}
	}
}

// afterNotifications calls then once those that have come so far are passed on, unless the backend is lost first.
func (b *Backend) afterNotifications(then func()) {
	if b.notifications.Len() == 0 {
		then()
	} else {
		*b.notifications.Push() = heldNotification{then: then}
	}
}

// releaseNotifications passes on those that are safe by now. Those of a backend
// that is lost go with it, and its listeners are told that they may have missed some.
func (r *Relay) releaseNotifications() {
	notifying := r.notifying
	r.notifying = nil
	for _, b := range notifying {
		held := &b.notifications
		full := held.Len() >= maxHeldNotifications
		for len(b.users) == 1 && held.Len() > 0 && b.rest == 0 {
			if held.Front().then != nil {
				held.Pop().then()
				continue
			}
			if _, proven := r.frontier.Proves(route.Claim{Ticket: held.Front().ticket}); !proven {
				break
			}
			b.users[0].notified(held.Pop().msg)
		}
		if len(b.users) != 1 {
			*held = ring.Queue[heldNotification]{}
		} else if full && held.Len() < maxHeldNotifications {
			b.resume()
		}
		if held.Len() > 0 {
			r.notifying = append(r.notifying, b)
		}
	}
}
