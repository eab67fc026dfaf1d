package tlsrecord

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// closeLimit keeps a peer that does not read from holding up Close.
const closeLimit = 5 * time.Second

// Conn is a Layer over a connection that blocks. It is safe for concurrent use.
type Conn struct {
	net.Conn // the transport

	reading      sync.Mutex
	text, sealed []byte // input that has been opened, and what follows it
	readErr      error

	writing  sync.Mutex
	writeErr error // part of a record may have been sent

	mu    sync.Mutex
	layer *Layer
}

func (c *Conn) Read(p []byte) (n int, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	for len(c.text) == 0 && len(p) > 0 {
		if c.readErr != nil {
			return 0, c.readErr
		}
		c.mu.Lock()
		c.text, n, c.readErr = c.layer.Open(c.text, c.sealed)
		c.mu.Unlock()
		if c.sealed = c.sealed[n:]; n > 0 || c.readErr != nil {
			continue
		}
		if c.sealed, err = readMore(c.Conn, c.sealed); errors.Is(err, io.EOF) && len(c.sealed) > 0 {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
	}
	n = copy(p, c.text)
	c.text = c.text[n:]
	return n, nil
}

func (c *Conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if err := c.send(func() []byte { return c.layer.Seal(make([]byte, 0, SealedSize(len(p))), p) }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (c *Conn) send(seal func() []byte) error {
	c.mu.Lock()
	if c.writeErr == nil && c.layer.out.keys.Ended {
		c.writeErr = net.ErrClosed
	}
	records := seal()
	c.mu.Unlock()
	if c.writeErr == nil {
		_, c.writeErr = c.Conn.Write(records)
	}
	return c.writeErr
}

// Close sends the last alert, unless it interrupts a Write.
func (c *Conn) Close() error {
	if c.writing.TryLock() {
		defer c.writing.Unlock()
		_ = c.SetWriteDeadline(time.Now().Add(closeLimit))
		_ = c.send(func() []byte { return c.layer.End(nil) }) // the peer may have gone
	}
	return c.Conn.Close()
}

// NetConn returns the transport.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Release gives up the Layer, with the input that nobody has read: first text, and
// then records that have yet to be opened. c must not be in use, or be used again.
func (c *Conn) Release() (l *Layer, text, sealed []byte) {
	l, c.layer = c.layer, nil
	return l, c.text, c.sealed
}
