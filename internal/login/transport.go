package login

import "net"

// transport is a client's socket during its login. In compute it makes logins take turns:
// one holds a slot from the moment its input arrives until it next touches the
// socket, which is where handshakes do their arithmetic. Without that, a storm
// of logins queues seconds of work ahead of every other goroutine. No slot is
// held while waiting, so a slow client delays nobody.
type transport struct {
	net.Conn
	unread  []byte        // put back, to be read again
	slots   chan struct{} // nil outside compute
	holding bool
}

func (t *transport) Read(p []byte) (n int, err error) {
	t.yield()
	if len(t.unread) > 0 {
		n = copy(p, t.unread)
		t.unread = t.unread[n:]
	} else {
		n, err = t.Conn.Read(p)
	}
	if t.slots != nil && err == nil {
		t.take()
	}
	return n, err
}

func (t *transport) take() {
	t.slots <- struct{}{}
	t.holding = true
}

// compute runs f, which does much arithmetic and may use the socket, where it delays no session.
func (l *attempt) compute(f func()) {
	t := l.transport
	l.aside(func() {
		if t.slots = l.slots; len(t.unread) == 0 { // else its first read takes one
			t.take()
		}
		f()
		t.yield()
		t.slots = nil
	})
}

func (t *transport) Write(p []byte) (int, error) {
	t.yield()
	return t.Conn.Write(p)
}

// yield gives up the slot, if one is held.
func (t *transport) yield() {
	if t.holding {
		t.holding = false
		<-t.slots
	}
}

// NetConn lets the event loop find the socket beneath TLS.
func (t *transport) NetConn() net.Conn { return t.Conn }
