package netloop

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net"

	"holdfast/internal/shared/tlsrecord"
)

// tlsStream stands between a connection's socket and its handler. Clients
// have a layer. Servers, and clients whose suite that does not take, have a library.
type tlsStream struct {
	conn     *Conn
	unsealed *bytes.Buffer // this turn's plaintext, so that it shares records

	layer   *tlsrecord.Layer
	early   []byte // text that was opened during the login
	partial []byte // input that has yet to be opened

	library *libraryTLS
}

// secureWith puts TLS, whose handshake ran over s, between the socket and the handler.
func (c *Conn) secureWith(s *socket, secure net.Conn) {
	t := &tlsStream{conn: c}
	switch secure := secure.(type) {
	case *tlsrecord.Conn:
		t.layer, t.early, t.partial = secure.Release()
	case *tls.Conn:
		t.library = &libraryTLS{conn: c, secure: secure}
		s.Conn = t.library
	}
	c.tls = t
	c.owe(&c.owedInput)
}

// open decrypts every record that p completes. The result is valid until the
// next call on any connection. intact is false once the stream has ended or broken.
func (t *tlsStream) open(p []byte) (plain []byte, intact bool) {
	if t.layer == nil {
		return t.library.open(p)
	}
	l, joined := t.conn.loop, len(t.partial) > 0
	if joined {
		p = append(t.partial, p...)
	}
	plain, used, err := t.layer.Open(append(l.plain[:0], t.early...), p)
	switch l.plain, t.early = plain, nil; {
	case used == len(p) || err != nil:
		t.partial = nil
	case joined:
		t.partial = p[:copy(p, p[used:])]
	default:
		t.partial = bytes.Clone(p[used:])
	}
	return plain, err == nil
}

// seal encrypts the waiting output, and ends the stream if last is set.
func (t *tlsStream) seal(last bool) {
	c := t.conn
	var text []byte
	if t.unsealed != nil {
		text = t.unsealed.Bytes()
	}
	switch last = last && !c.readEnded; {
	case t.layer == nil:
		t.library.seal(text, last)
	case !c.writeEnded && (last || len(text) > 0):
		c.loop.fill(&c.out, nil)
		c.out.Grow(tlsrecord.SealedSize(len(text)))
		records := t.layer.Seal(c.out.AvailableBuffer(), text)
		if last {
			records = t.layer.End(records)
		}
		if c.out.Write(records); c.out.Len() == 0 {
			c.loop.discard(&c.out)
		}
	}
	c.loop.discard(&t.unsealed)
}

// portable reports whether another process could go on from appendState.
func (t *tlsStream) portable() bool { return t.layer != nil }

// appendState appends all but the output. Store it before sending what has been sealed; see tlsrecord.State.
func (t *tlsStream) appendState(dst []byte) []byte {
	dst = binary.AppendUvarint(t.layer.State().Append(dst), uint64(len(t.early)))
	return append(append(dst, t.early...), t.partial...)
}

// restoreTLS is the inverse of appendState.
func restoreTLS(c *Conn, state []byte) (*tlsStream, error) {
	s, rest, err := tlsrecord.CutState(state)
	if err != nil {
		return nil, err
	}
	early, n := binary.Uvarint(rest)
	if n <= 0 || early > uint64(len(rest)-n) {
		return nil, tlsrecord.ErrState
	}
	t := &tlsStream{conn: c, early: append([]byte(nil), rest[n:][:early]...), partial: append([]byte(nil), rest[n:][early:]...)}
	if t.layer, err = tlsrecord.New(s); err != nil {
		return nil, err
	}
	if len(t.early)+len(t.partial) > 0 {
		c.owe(&c.owedInput)
	}
	return t, nil
}
