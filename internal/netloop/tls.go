package netloop

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"time"
)

// maxRecord is the most plaintext that one TLS record holds.
const maxRecord = 16 << 10

// tlsStream runs crypto/tls without blocking. It replaces the socket beneath
// a tls.Conn: reads come from the bytes at hand, and writes go to the output
// buffer.
type tlsStream struct {
	net.Conn // nil: crypto/tls calls only the methods below
	conn     *Conn
	secure   *tls.Conn
	input    []byte        // ciphertext, during open
	unsealed *bytes.Buffer // this turn's plaintext, so that it shares records
	finished bool          // close_notify is sealed
}

func adoptTLS(c *Conn, s *socket, secure *tls.Conn) *tlsStream {
	t := &tlsStream{conn: c, secure: secure}
	s.Conn = t
	return t
}

// open decrypts every record that p completes. The result is valid until the
// next call on any connection. intact is false once the stream has ended or broken.
func (t *tlsStream) open(p []byte) (plain []byte, intact bool) {
	l := t.conn.loop
	t.input, l.plain = p, l.plain[:0]
	for {
		l.plain = slices.Grow(l.plain, maxRecord)
		n, err := t.secure.Read(l.plain[len(l.plain):cap(l.plain)])
		l.plain = l.plain[:len(l.plain)+n]
		if err != nil {
			t.input = nil
			return l.plain, err == error(wouldBlock{}) //nolint:errorlint // crypto/tls hands it back unwrapped
		}
	}
}

// seal encrypts the waiting output, and ends the stream if last is set. Writes
// fail only after a fatal alert, which also ends the input and so the connection.
func (t *tlsStream) seal(last bool) {
	if t.unsealed != nil {
		_, _ = t.secure.Write(t.unsealed.Bytes())
		t.conn.loop.discard(&t.unsealed)
	}
	if last && !t.finished && !t.conn.readEnded {
		t.finished = true
		_ = t.secure.CloseWrite()
	}
}

func (t *tlsStream) Read(p []byte) (int, error) {
	if len(t.input) == 0 {
		return 0, wouldBlock{}
	}
	n := copy(p, t.input)
	t.input = t.input[n:]
	return n, nil
}

// Write is also reached from open, when the peer asks for a key update.
func (t *tlsStream) Write(p []byte) (int, error) {
	if c := t.conn; !c.writeEnded {
		c.loop.fill(&c.out, p)
		c.touch()
	}
	return len(p), nil
}

// SetWriteDeadline keeps crypto/tls, which sets one around close_notify, away
// from the socket.
func (t *tlsStream) SetWriteDeadline(time.Time) error { return nil }

// wouldBlock is a temporary net.Error, the one kind of failed read after which
// a tls.Conn keeps its partial record and stays usable.
type wouldBlock struct{}

func (wouldBlock) Error() string   { return "no input yet" }
func (wouldBlock) Timeout() bool   { return true }
func (wouldBlock) Temporary() bool { return true }
