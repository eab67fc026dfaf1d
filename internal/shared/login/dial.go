package login

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/wire"
)

// ErrTLS marks a server that offers no TLS, or not the certificate that was asked for.
var ErrTLS = errors.New("TLS cannot be set up")

// maxNotices bounds the bytes that are kept of one login's notices.
const maxNotices = 64 << 10

// Target is a server and the way to reach it.
type Target struct {
	Addr string
	// TLS is nil for none. An empty ServerName is taken from Addr.
	TLS *tls.Config
	// Dial is nil for a plain net.Dialer.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
}

// Server is a backend that has sent its first ReadyForQuery.
type Server struct {
	Conn    net.Conn
	PID     uint32
	Params  []Setting // names as the server reported them
	Notices []byte    // whole messages

	// None of these is set for one that has come through the door.
	ByPassword, Plain, Encrypted bool
}

// Line is a connection to a server that is ready for a login. The server gives it no backend's place until then.
type Line struct {
	conn    net.Conn
	Socket  net.Conn // beneath any TLS
	addr    string
	binding []byte
}

// Open takes the round trips that do not depend on who logs in.
func Open(ctx context.Context, t Target) (*Line, error) {
	if t.Dial == nil {
		t.Dial = new(net.Dialer).DialContext
	}
	conn, err := t.Dial(ctx, "tcp", t.Addr)
	if err != nil {
		return nil, err
	}
	l := &Line{conn: conn, Socket: conn, addr: t.Addr}
	if t.TLS == nil {
		return l, nil
	}
	if err := interruptibly(ctx, conn, func() error { return l.startTLS(t) }); err != nil {
		conn.Close()
		return nil, fmt.Errorf("log in to %s: %w", t.Addr, err)
	}
	return l, nil
}

// Dial logs in to a server. The server's own refusal is returned as a *wire.Error.
func Dial(ctx context.Context, t Target, user, database string, c Credentials, params []Setting) (*Server, error) {
	l, err := Open(ctx, t)
	if err != nil {
		return nil, err
	}
	return l.LogIn(ctx, user, database, c, params)
}

// LogIn is the rest of Dial.
func (l *Line) LogIn(ctx context.Context, user, database string, c Credentials, params []Setting) (*Server, error) {
	d := &dialling{Server: Server{Conn: l.conn}, user: user, credentials: c, binding: l.binding}
	err := interruptibly(ctx, l.Socket, func() error {
		return d.logIn(append([]Setting{{"user", user}, {"database", database}}, params...))
	})
	if err == nil {
		plain := l.conn == l.Socket
		return &Server{Conn: d.Conn, PID: d.PID, Params: d.Params, Notices: d.Notices, ByPassword: d.ByPassword, Plain: plain, Encrypted: !plain}, nil
	}
	l.Socket.Close()
	if d.refusal != nil {
		return nil, d.refusal
	}
	return nil, fmt.Errorf("log in to %s: %w", l.addr, err)
}

// dialling is one login to a server in progress.
type dialling struct {
	Server
	user        string
	credentials Credentials
	input       *bufio.Reader
	binding     []byte
	refusal     *wire.Error
}

func (l *Line) startTLS(t Target) error {
	if _, err := l.conn.Write(startupPacket(sslRequest, nil)); err != nil {
		return err
	}
	var answer [1]byte
	if _, err := io.ReadFull(l.conn, answer[:]); err != nil {
		return err
	} else if answer[0] != 'S' {
		return fmt.Errorf("%w: the server does not offer it", ErrTLS)
	}
	config := t.TLS.Clone()
	config.DynamicRecordSizingDisabled = true
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(t.Addr) // it has been dialled, so it parses
	}
	secure := tls.Client(l.conn, config)
	err := secure.Handshake()
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return fmt.Errorf("%w: %w", ErrTLS, err)
	} else if err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	l.conn, l.binding = secure, channelBinding(secure.ConnectionState().PeerCertificates[0])
	return nil
}

func startupPacket(code uint32, body []byte) []byte {
	packet := binary.BigEndian.AppendUint32(nil, uint32(startupHeaderSize+len(body)))
	return append(binary.BigEndian.AppendUint32(packet, code), body...)
}

func (d *dialling) logIn(params []Setting) error {
	var body []byte
	for _, p := range params {
		if p.Name == "" || strings.Contains(p.Name+p.Value, "\x00") {
			return fmt.Errorf("the parameter %q cannot be sent", p.Name)
		}
		body = wire.AppendString(wire.AppendString(body, p.Name), p.Value)
	}
	if _, err := d.Conn.Write(startupPacket(protocol30, append(body, 0))); err != nil {
		return err
	}
	d.input = bufio.NewReader(d.Conn)
	for {
		msg, err := d.read()
		if err != nil {
			return err
		}
		switch r := wire.Body(msg); msg[0] {
		case authRequest:
			if err := d.answer(r); err != nil {
				return err
			}
		case wire.ParameterStatus:
			d.Params = append(d.Params, Setting{string(r.String()), string(r.String())})
		case wire.BackendKeyData:
			d.PID = uint32(r.Int32())
		case wire.NoticeResponse:
			if len(d.Notices) < maxNotices && string(wire.Field(msg, 'R')) != passwordWarner {
				d.Notices = append(d.Notices, msg...)
			}
		case wire.ReadyForQuery:
			if d.input.Buffered() == 0 {
				return nil
			} // else the server is already saying why it ends the session
		default:
			return fmt.Errorf("unexpected message type %q", msg[0])
		}
	}
}

func (d *dialling) read() ([]byte, error) {
	msg, err := readMessage(d.input)
	if err == nil && msg[0] == wire.ErrorResponse {
		d.refusal = wire.ParseError(msg)
		return nil, d.refusal
	}
	return msg, err
}

func (d *dialling) answer(r wire.Reader) error {
	c := d.credentials
	if c.password != "" {
		c.md5 = md5Hash(c.password, d.user)
	}
	kind := r.Int32()
	switch d.ByPassword = d.ByPassword || kind != authOK; {
	case kind == authOK && !r.Short:
		return nil
	case kind == authMD5 && c.md5 != "":
		_, err := d.Conn.Write(wire.AppendText(nil, authResponse, md5Answer(c.md5, r.Rest)))
		return err
	case kind == authSASL && (c.password != "" || c.clientKey != key{}):
		return d.scram(strings.Split(string(r.Rest), "\x00"))
	}
	// Retrying cannot help, so this counts as the server's refusal.
	d.refusal = fatal(codeInvalidAuthorization, `the server asks for a kind of authentication that the login of user "%s" cannot provide`, d.user)
	d.refusal.Hint = hintUnanswerable
	return d.refusal
}

// scram is the client's side of RFC 5802. The ClientKey stands in for the password.
func (d *dialling) scram(offered []string) error {
	mechanism, header, binding := mechanismSCRAM, "n,,", []byte(nil)
	if d.binding != nil && slices.Contains(offered, mechanismSCRAMPlus) {
		mechanism, header, binding = mechanismSCRAMPlus, bindingHeader, d.binding
	} else if d.binding != nil {
		header = "y,,"
	}
	nonce := newNonce()
	clientFirst := "n=,r=" + nonce
	initial := binary.BigEndian.AppendUint32(wire.AppendString(nil, mechanism), uint32(len(header+clientFirst)))
	serverFirst, err := d.exchange(string(initial)+header+clientFirst, authSASLContinue)
	if err != nil {
		return err
	}
	challenge, ok := attributes(serverFirst, "rsi")
	if !ok || !strings.HasPrefix(challenge[0], nonce) {
		return errors.New("malformed SCRAM challenge")
	}
	c := d.credentials
	if c.password != "" {
		salt, saltErr := base64Text.DecodeString(challenge[1])
		iterations, countErr := strconv.Atoi(challenge[2])
		if err := errors.Join(saltErr, countErr); err != nil {
			return fmt.Errorf("malformed SCRAM challenge: %w", err)
		}
		c = deriveKeys(c.password, salt, iterations)
	}
	clientFinal := "c=" + base64Text.EncodeToString(append([]byte(header), binding...)) + ",r=" + challenge[0]
	transcript := clientFirst + "," + serverFirst + "," + clientFinal
	proof := mask(c.clientKey, sha256.Sum256(c.clientKey[:]), transcript)
	serverFinal, err := d.exchange(clientFinal+",p="+base64Text.EncodeToString(proof[:]), authSASLFinal)
	if err != nil {
		return err
	}
	signature := sign(c.serverKey[:], transcript)
	if final, ok := attributes(serverFinal, "v"); !ok || !hmac.Equal([]byte(final[0]), base64Text.AppendEncode(nil, signature[:])) {
		return errors.New("the server does not hold the user's SCRAM verifier")
	}
	return nil
}

// exchange sends one SASL message and returns the server's, which must be of the given kind.
func (d *dialling) exchange(message string, kind int) (string, error) {
	if _, err := d.Conn.Write(wire.End(append(wire.Begin(nil, authResponse), message...), 0)); err != nil {
		return "", err
	}
	msg, err := d.read()
	if err != nil {
		return "", err
	}
	r := wire.Body(msg)
	if msg[0] != authRequest || r.Int32() != kind {
		return "", errors.New("the server left the SCRAM exchange unfinished")
	}
	return string(r.Rest), nil
}
