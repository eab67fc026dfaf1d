package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
)

const (
	// serverRandomAt is behind the headers of the record and of ServerHello, and the version.
	serverRandomAt = HeaderSize + 4 + 2
	randomSize     = 32
	readSize       = 2 << 10
)

// Secrets collects what crypto/tls tells a KeyLogWriter, by label.
type Secrets map[string]Secret

// A Secret is one line of a key log.
type Secret struct{ ClientRandom, Value []byte }

// Write takes one line.
func (s Secrets) Write(line []byte) (int, error) {
	fields := strings.Fields(string(line))
	if len(fields) != 3 {
		return 0, errors.New("TLS: the key log has an unknown format")
	}
	random, errRandom := hex.DecodeString(fields[1])
	value, err := hex.DecodeString(fields[2])
	s[fields[0]] = Secret{random, value}
	return len(line), errors.Join(errRandom, err)
}

// Handshake is what a completed handshake has agreed on.
type Handshake struct {
	tls.ConnectionState
	Secrets Secrets
}

// Accept runs a server's handshake over transport. The connection that it
// returns is a *Conn, or a *tls.Conn if the suite is not one that a Layer takes.
func Accept(transport net.Conn, config *tls.Config) (net.Conn, *Handshake, error) {
	h := &Handshake{Secrets: Secrets{}}
	config = config.Clone()
	// A ticket would use up a record's number, and nothing reports that.
	config.KeyLogWriter, config.SessionTicketsDisabled = h.Secrets, true
	f := &feeder{Conn: transport}
	secure := tls.Server(f, config)
	if err := secure.Handshake(); err != nil {
		return nil, nil, err
	}
	h.ConnectionState = secure.ConnectionState()
	if suites[h.CipherSuite] == nil {
		f.done = true
		return secure, h, nil
	}
	state, err := h.state(f.hello)
	if err != nil {
		return nil, nil, err
	}
	layer, err := New(state)
	if err != nil {
		return nil, nil, err
	}
	return &Conn{Conn: transport, layer: layer, sealed: f.ahead}, h, nil
}

func (h *Handshake) state(hello []byte) (s State, err error) {
	in, out, master := h.Secrets["CLIENT_TRAFFIC_SECRET_0"], h.Secrets["SERVER_TRAFFIC_SECRET_0"], h.Secrets["CLIENT_RANDOM"]
	switch tls13 := suites[h.CipherSuite].tls13; {
	case tls13 && len(in.Value) > 0 && len(out.Value) > 0:
		s.In, s.Out = TrafficKeys(h.CipherSuite, in.Value), TrafficKeys(h.CipherSuite, out.Value)
	case !tls13 && len(master.Value) > 0 && len(hello) == serverRandomAt+randomSize:
		s.In, s.Out = keys12(h.CipherSuite, master.Value, master.ClientRandom, hello[serverRandomAt:])
	default:
		err = errors.New("TLS: the handshake has not given up its secrets")
	}
	return s, err
}

// feeder gives crypto/tls nothing beyond the record that it is reading. It would
// keep whatever the client sends behind its Finished.
type feeder struct {
	net.Conn
	ahead []byte // read, and not yet given
	left  int    // of the current record
	hello []byte // the start of the output, up to the server's random
	done  bool   // crypto/tls keeps the connection
}

func (f *feeder) Read(p []byte) (n int, err error) {
	if f.done && len(f.ahead) == 0 {
		f.ahead = nil
		return f.Conn.Read(p)
	}
	for !f.done && (len(f.ahead) == 0 || f.left == 0 && len(f.ahead) < HeaderSize) {
		if f.ahead, err = readMore(f.Conn, f.ahead); err != nil {
			return 0, err
		}
	}
	if !f.done {
		if f.left == 0 {
			f.left = Size(f.ahead)
		}
		p = p[:min(len(p), f.left)]
	}
	n = copy(p, f.ahead)
	f.ahead, f.left = f.ahead[n:], f.left-n
	return n, nil
}

func (f *feeder) Write(p []byte) (int, error) {
	if f.hello == nil {
		f.hello = bytes.Clone(p[:min(len(p), serverRandomAt+randomSize)])
	}
	return f.Conn.Write(p)
}

// NetConn returns the transport.
func (f *feeder) NetConn() net.Conn { return f.Conn }

// readMore appends one read to p.
func readMore(r io.Reader, p []byte) ([]byte, error) {
	if cap(p)-len(p) < readSize/8 {
		p = slices.Grow(p, readSize)
	}
	n, err := r.Read(p[len(p):cap(p)])
	if n > 0 {
		err = nil // the next read repeats it
	}
	return p[:len(p)+n], err
}
