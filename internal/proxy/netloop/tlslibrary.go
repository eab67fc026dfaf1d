package netloop

import (
	"crypto/tls"
	"net"
	"slices"
	"time"

	"holdfast/internal/shared/tlsrecord"
)

// libraryTLS runs crypto/tls without blocking. It replaces the socket beneath
// a tls.Conn: reads come from the bytes at hand, and writes go to the output
// buffer.
type libraryTLS struct {
	net.Conn // nil: crypto/tls calls only the methods below
	conn     *Conn
	secure   *tls.Conn
	input    []byte // ciphertext, during open
	finished bool   // close_notify is sealed
}

func (t *libraryTLS) open(p []byte) (plain []byte, intact bool) {
	l := t.conn.loop
	t.input, l.plain = p, l.plain[:0]
	for {
		l.plain = slices.Grow(l.plain, tlsrecord.MaxText)
		n, err := t.secure.Read(l.plain[len(l.plain):cap(l.plain)])
		l.plain = l.plain[:len(l.plain)+n]
		if err != nil {
			t.input = nil
			return l.plain, err == error(wouldBlock{}) //nolint:errorlint // crypto/tls hands it back unwrapped
		}
	}
}

// seal ignores errors. Writes fail only after a fatal alert, which also ends the input and so the connection.
func (t *libraryTLS) seal(text []byte, last bool) {
	if len(text) > 0 {
		_, _ = t.secure.Write(text)
	}
	if last && !t.finished {
		t.finished = true
		_ = t.secure.CloseWrite()
	}
}

func (t *libraryTLS) Read(p []byte) (int, error) {
	if len(t.input) == 0 {
		return 0, wouldBlock{}
	}
	n := copy(p, t.input)
	t.input = t.input[n:]
	return n, nil
}

// Write is also reached from open, when the peer asks for a key update.
func (t *libraryTLS) Write(p []byte) (int, error) {
	if c := t.conn; !c.writeEnded {
		c.loop.fill(&c.out, p)
		c.touch()
	}
	return len(p), nil
}

// SetWriteDeadline keeps crypto/tls, which sets one around close_notify, away
// from the socket.
func (t *libraryTLS) SetWriteDeadline(time.Time) error { return nil }

// wouldBlock is a temporary net.Error, the one kind of failed read after which
// a tls.Conn keeps its partial record and stays usable.
type wouldBlock struct{}

func (wouldBlock) Error() string   { return "no input yet" }
func (wouldBlock) Timeout() bool   { return true }
func (wouldBlock) Temporary() bool { return true }
