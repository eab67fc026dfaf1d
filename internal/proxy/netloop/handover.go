package netloop

import (
	"net"
	"os"
)

// spliceLimit is how much may wait for one side of a splice before the other is paused.
const spliceLimit = 256 << 10

// Splice has the loop copy bytes both ways between c and a socket, until either
// ends. It then closes the other, and calls done once both are closed. c's handler
// gets no more calls. Splice closes the file; on failure nothing else has changed.
func (c *Conn) Splice(file *os.File, done func()) error {
	nc, err := FileConn(file)
	if err != nil {
		return err
	}
	remaining := 2
	closed := func() {
		if remaining--; remaining == 0 {
			done()
		}
	}
	inner := &spliced{other: c, closed: closed}
	if inner.own, err = c.loop.Adopt(nc, inner); err != nil {
		return err
	}
	c.handler = &spliced{own: c, other: inner.own, closed: closed}
	return nil
}

// spliced is the handler of one side of a splice.
type spliced struct {
	own, other *Conn
	closed     func()
}

func (s *spliced) Receive(p []byte) {
	if s.other.Write(p); s.other.Buffered() > spliceLimit {
		s.own.Pause()
	}
}

func (s *spliced) Drained() { s.other.Resume() }

func (s *spliced) Closed() {
	s.other.Close()
	s.closed()
}

// FileConn turns a connected socket into a connection that a Loop can adopt. It closes the file.
func FileConn(file *os.File) (net.Conn, error) {
	defer file.Close()
	c, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return asClient(c), nil
}

// FileListener is Listen for a socket that listens already. It closes the file.
func FileListener(file *os.File) (net.Listener, error) {
	defer file.Close()
	l, err := net.FileListener(file)
	if err != nil {
		return nil, err
	}
	return newListener(l), nil
}

// asClient gives a connection the keepalive of clients, in place of package net's.
func asClient(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(clientKeepAlive) // a broken socket fails its first read too
	}
	return &socket{Conn: c}
}
