package deadline

import (
	"cmp"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/wire"
)

// Client is what one request of a session passes on to the next.
type Client struct {
	heldAt   time.Duration // since when its input may have waited in the socket, or zero
	preamble preamble
}

// preamble is the wait of a request that ran nothing. A driver that prepares and
// then executes makes two requests of one statement, and the limits are on both together.
type preamble struct {
	waited  time.Duration // by the last request, or zero if it was no preamble
	waiting time.Duration // by the present one
	whole   bool          // the present one runs something or has failed, and so is all of its statement
}

// NoteMessage follows the client's messages, outside a replay. skipped says that the request has failed.
func (c *Client) NoteMessage(kind byte, skipped bool) {
	if skipped || kind == wire.Query || kind == wire.FunctionCall || kind == wire.Execute {
		c.preamble.whole = true
	}
}

// End comes before the request's clock is stopped.
func (q Request) End() { q.Client.preamble.end(q.Now-cmp.Or(q.Clock.began, q.Now), q.Hold/2) }

// end follows a request that took that long. One that ran nothing has waited for all of it, if only behind a slow commit. A longer time was a lock's.
func (p *preamble) end(took, longest time.Duration) {
	if took-p.waiting < longest {
		p.waiting = max(p.waiting, took)
	}
	if p.whole {
		p.waiting = 0
	}
	*p = preamble{waited: p.waiting}
}

// StoppedReading says that the client's input is being left in its socket.
func (c *Client) StoppedReading(now time.Duration) { c.heldAt = cmp.Or(c.heldAt, now) }

// ReadsOn says that it is not. In an outage, what the socket has held counts from when the reading stopped.
func (c *Client) ReadsOn(link outbox.Link, f *route.Frontier, now time.Duration) {
	if c.heldAt == 0 {
		return
	}
	if link, tells := link.(interface{ Unread() bool }); f.Live(now) || !tells || !link.Unread() {
		c.heldAt = 0
	}
}
