package login

import (
	"net"

	"holdfast/internal/shared/tlsrecord"
)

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
	shared  Shared // nil if the login has a goroutine to itself
	// anonymous says that a handshake is under way which asks for no certificate.
	anonymous bool
	recording *recording // of a handshake that is under way, or nil
}

func (t *transport) Read(p []byte) (n int, err error) {
	t.yield()
	if len(t.unread) > 0 {
		n = copy(p, t.unread)
		t.unread = t.unread[n:]
	} else {
		n, err = t.Conn.Read(p)
	}
	t.recording.add(true, p[:n])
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
	run := func() {
		if t.slots = l.slots; len(t.unread) == 0 { // else its first read takes one
			t.take()
		}
		f()
		t.yield()
		t.slots, t.anonymous = nil, false
	}
	if t.shared != nil {
		t.shared.Aside(run)
	} else {
		run()
	}
}

func (t *transport) Write(p []byte) (int, error) {
	t.yield()
	t.recording.add(false, p)
	n, err := t.Conn.Write(p)
	// In TLS 1.3, only the hash of the client's Finished is left to compute.
	if t.anonymous && endsEncrypted(p) {
		if t.slots, t.anonymous = nil, false; t.shared != nil {
			t.shared.Rejoin()
		}
	}
	return n, err
}

// endsEncrypted reports whether the last of some TLS records is of the type that TLS 1.3 uses once it has keys.
func endsEncrypted(records []byte) bool {
	var last byte
	for len(records) >= tlsrecord.HeaderSize {
		last = records[0]
		records = records[min(len(records), tlsrecord.Size(records)):]
	}
	return last == encryptedRecord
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
