package proof

import "slices"

// A replica shows a commit as soon as it has it, and so does the primary while the frontier says
// Hold. A failover could lose that commit, so their output rests on a route.Claim, and the outbox
// keeps it until that is proven. A transaction whose backend or epoch ends first is recovered
// as if those replies had never come.

// Reply is a session's output that waits for its claim.
type Reply interface {
	// Waits is false once it has been given, dropped, or has taken a later ticket.
	Waits() bool
	// Release gives it to the client if it is proven.
	Release()
	// Source tells whether it is a replica's, and whether its session still has the backend.
	Source() (replica, seated bool)
}

// Held is those of a relay.
type Held[R Reply] struct {
	replies []R

	// Where those came from that have been held since the last answer.
	replica, primary bool
	open             bool // a transaction on the primary, which keeps its backend meanwhile
}

// Add takes another.
func (h *Held[R]) Add(reply R) {
	h.replies = append(h.replies, reply)
	h.note(reply)
}

func (h *Held[R]) note(reply R) {
	replica, seated := reply.Source()
	h.replica, h.primary, h.open = h.replica || replica, h.primary || !replica, h.open || !replica && seated
}

// Release gives the clients all that are proven by now.
func (h *Held[R]) Release() {
	for i := 0; i < len(h.replies); i++ {
		if reply := h.replies[i]; reply.Waits() {
			reply.Release()
		}
	}
	*h = Held[R]{replies: slices.DeleteFunc(h.replies, func(reply R) bool { return !reply.Waits() })}
	for _, reply := range h.replies {
		h.note(reply)
	}
}

// Len counts them.
func (h *Held[R]) Len() int { return len(h.replies) }

// OfReplicas reports whether any is a replica's.
func (h *Held[R]) OfReplicas() bool { return h.replica && slices.ContainsFunc(h.replies, R.Waits) }

// OfPrimary reports whether any has been the primary's since the last answer, and whether of a transaction that is still open.
func (h *Held[R]) OfPrimary() (held, open bool) { return h.primary, h.open }
