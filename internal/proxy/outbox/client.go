package outbox

import (
	"time"

	"holdfast/internal/shared/wire"
)

// Link is a connection. Its methods neither block nor call back.
type Link interface {
	Write(p []byte) // copies p
	Lend(p []byte)  // is Write for bytes that will never change, and need not copy them
	Buffered() int
	Pause()
	Resume()
	CloseWrite()
	Close()
	Abort()
}

// Client is the connection to a client, to which only this package writes.
type Client struct {
	link   Link // nil once the client has left
	paused bool
	torn   bool // it has been given part of a message

	keepalive *Keepalive // as last tuned; nil if never
}

// Keepalive says when a silent client is given up. Each zero stands for the proxy's default.
type Keepalive = struct {
	Idle, Interval time.Duration
	Count          int
	Unacknowledged time.Duration // TCP_USER_TIMEOUT
}

// Tune applies k, if the link is a socket.
func (c *Client) Tune(k Keepalive) {
	if c.keepalive == nil && k == (Keepalive{}) || c.keepalive != nil && k == *c.keepalive {
		return
	}
	if socket, ok := c.link.(interface{ Tune(Keepalive) }); ok {
		socket.Tune(k)
	}
	c.keepalive = new(k)
}

// To returns the client at the other end of a link.
func To(link Link) Client { return Client{link: link} }

// Link is for giving the connection to another owner.
func (c *Client) Link() Link { return c.link }

func (c *Client) write(p []byte) {
	if c.link != nil {
		c.link.Write(p)
	}
}

// Announce sends messages that are no part of a reply, and that a replay would not repeat:
// the greeting, a changed parameter, or a notification whose own claim has been proven.
func (c *Client) Announce(p []byte) { c.write(p) }

// Interrupt ends the request with an error, whatever the outbox holds. Only End may follow.
func (c *Client) Interrupt(e *wire.Error) {
	if !c.torn {
		c.write(wire.AppendReady(e.Append(nil), wire.Idle))
	}
}

// End sends a FATAL, and reports whether Close must come later. To close
// now on unread input could destroy the message on its way.
func (c *Client) End(fatal *wire.Error) bool {
	switch {
	case c.link == nil:
	case c.torn:
		c.link.Abort()
	default:
		c.write(fatal.Append(nil))
		c.link.Resume()
		c.link.CloseWrite()
		return true
	}
	return false
}

// Close hangs up.
func (c *Client) Close() {
	if c.link != nil {
		c.link.Close()
	}
}

// Torn reports whether the client has part of a message, so that it can be sent no other.
func (c *Client) Torn() bool { return c.torn }

// Buffered returns how much output the client has yet to take.
func (c *Client) Buffered() int {
	if c.link == nil {
		return 0
	}
	return c.link.Buffered()
}

// Throttle stops reading from the client, or goes on.
func (c *Client) Throttle(stop bool) {
	switch {
	case c.link == nil || stop == c.paused:
	case stop:
		c.link.Pause()
	default:
		c.link.Resume()
	}
	c.paused = stop
}

// Attach starts afresh on another connection, or on none.
func (c *Client) Attach(link Link) { *c = To(link) }
