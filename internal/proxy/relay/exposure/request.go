package exposure

import "holdfast/internal/shared/control"

// Request is one attempt's request to the agent, on one backend. H names those two for the relay.
type Request[H comparable] struct {
	on      H
	kind    control.Exposure // without its backend and its serial number
	granted bool
	used    bool // a statement may have been sent under it
	end     func(over bool)
}

// On returns the attempt and the backend.
func (e *Request[H]) On() H { return e.on }

// Sent takes the function that withdraws it.
func (e *Request[H]) Sent(end func(over bool)) { e.end = end }

// Kind returns what to ask the agent for.
func (e *Request[H]) Kind() control.Exposure { return e.kind }

// Grant says that the agent has.
func (e *Request[H]) Grant() { e.granted = true }

// Use reports whether a statement may be sent under it, and then takes it that one is.
func (e *Request[H]) Use() bool {
	e.used = e.granted
	return e.used
}

// Backend is how a request's backend stands.
type Backend uint8

const (
	Free    Backend = iota
	Working         // it has a transaction, or owes replies
	Seated          // the attempt is still on it, and still needs the request
	Closing
)

// End tells the agent if the request is over, and reports whether it is.
func (e *Request[H]) End(b Backend) bool {
	switch {
	case b == Closing:
		e.end(!e.used) // its statement may run on, and only the agent can see it end
	case b == Seated, b == Working && e.used:
		return false
	default:
		e.end(true)
	}
	return true
}

// Attempt has an attempt's two.
type Attempt[H comparable] struct{ exposure, sending *Request[H] }

func (a *Attempt[H]) slot(kind control.Exposure) **Request[H] {
	if kind.Sends {
		return &a.sending
	}
	return &a.exposure
}

// Need returns the request that covers a kind. If that is new, the agent has yet to be asked.
func (a *Attempt[H]) Need(on H, kind control.Exposure) (e *Request[H], isNew bool) {
	slot := a.slot(kind)
	if e = *slot; e != nil && e.on == on { // one that is replaced by a wider one ends with the transaction all the same
		if kind.Skips, kind.SendsUnseen = max(kind.Skips, e.kind.Skips), kind.SendsUnseen && e.kind.SendsUnseen; kind == e.kind {
			return e, false
		}
	}
	*slot = &Request[H]{on: on, kind: kind}
	return *slot, true
}

// Has reports whether the request is still one of the two.
func (a *Attempt[H]) Has(e *Request[H]) bool { return *a.slot(e.kind) == e }

// Forget drops one of them that has ended, since the attempt may get the same backend again.
func (a *Attempt[H]) Forget(e *Request[H]) { *a.slot(e.kind) = nil }

// Exposed reports whether the attempt has asked for the fleet to hold.
func (a *Attempt[H]) Exposed() bool { return a.exposure != nil }

// Awaits reports whether the agent has yet to grant one.
func (a *Attempt[H]) Awaits() bool {
	return a.exposure != nil && !a.exposure.granted || a.sending != nil && !a.sending.granted
}
