package listen

import (
	"bytes"

	"holdfast/internal/proxy/relay/ring"
	"holdfast/internal/proxy/route"
)

// MaxHeld is how many notifications may wait before their backend is paused.
const MaxHeld = 1024

// Held is a backend's notifications that wait for the proof of their commits.
type Held struct{ queue ring.Queue[held] }

type held struct {
	ticket route.Ticket
	msg    []byte
	then   func() // set instead by After
}

// Any reports whether anything waits, and Full whether the backend must be paused.
func (h *Held) Any() bool  { return h.queue.Len() > 0 }
func (h *Held) Full() bool { return h.queue.Len() >= MaxHeld }

// Add keeps a copy of one until that ticket is proven.
func (h *Held) Add(msg []byte, ticket route.Ticket) {
	*h.queue.Push() = held{ticket: ticket, msg: bytes.Clone(msg)}
}

// After calls then once those that have come so far are passed on, unless the backend is lost first.
func (h *Held) After(then func()) {
	if h.Any() {
		*h.queue.Push() = held{then: then}
	} else {
		then()
	}
}

// PassOne gives the oldest to pass if it is proven, and reports whether it has got any further.
func (h *Held) PassOne(f *route.Frontier, pass func(msg []byte)) bool {
	if !h.Any() {
		return false
	}
	if h.queue.Front().then != nil {
		h.queue.Pop().then()
		return true
	}
	_, proven := f.Proves(route.Claim{Ticket: h.queue.Front().ticket})
	if proven {
		pass(h.queue.Pop().msg)
	}
	return proven
}

// Messages returns those that wait.
func (h *Held) Messages() (all []byte) {
	for i := range h.queue.Len() {
		all = append(all, h.queue.At(i).msg...)
	}
	return all
}

// Drop is for a backend that has lost its session.
func (h *Held) Drop() { h.queue = ring.Queue[held]{} }
