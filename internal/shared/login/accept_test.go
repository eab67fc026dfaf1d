package login_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit"
)

var verifier = login.NewVerifier("pw")

// roles knows one user, alice, whose password is "pw".
func roles(_ context.Context, user, _ string) (control.Role, error) {
	if user != "alice" {
		return control.Role{}, nil
	}
	return control.Role{Exists: true, CanLogin: true, DatabaseExists: true, CanConnect: true, Password: verifier}, nil
}

// admit runs logins on an event loop, as the proxy does, and then welcome off the loop.
func admit(t testing.TB, a *login.Acceptor, welcome func(*login.Client)) string {
	ctx := t.Context()
	return listen(t, func(d *netloop.Dialogue) {
		if client, err := a.AcceptShared(ctx, d); err == nil {
			d.Aside(func() { welcome(client) })
		}
	})
}

func listen(t testing.TB, script func(*netloop.Dialogue)) string {
	l, err := netloop.Listen("127.0.0.1:0")
	testkit.Must(t, err)
	loop, err := netloop.New()
	testkit.Must(t, err)
	ctx := t.Context()
	go func() { _ = loop.Run(ctx, func() time.Duration { return time.Hour }) }()
	go func() { _ = loop.Serve(l, netloop.Service{Failed: func(err error) { t.Error(err) }, Script: script}) }()
	return l.Addr().String()
}

// greet serves logins, and sends each Client to the channel if there is room.
func greet(t testing.TB, a *login.Acceptor) (string, <-chan *login.Client) {
	clients := make(chan *login.Client, 1)
	return admit(t, a, func(client *login.Client) {
		select {
		case clients <- client:
		default:
		}
		_, _ = client.Conn.Write(wire.AppendReady(nil, wire.Idle))
	}), clients
}

func codeOf(err error) string {
	if refusal := (*wire.Error)(nil); errors.As(err, &refusal) {
		return refusal.Code
	}
	return ""
}

func packet(major, minor uint32, body string) string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(8+len(body))), major<<16|minor)) + body
}

func response(body string) string {
	return string(wire.End(append(wire.Begin(nil, 'p'), body...), 0))
}

func firstSCRAM(mechanism, message string) string {
	return response(mechanism + "\x00" + string(binary.BigEndian.AppendUint32(nil, uint32(len(message)))) + message)
}

var (
	hello      = packet(3, 0, "user\x00alice\x00\x00")
	askTLS     = packet(1234, 5679, "")
	askGSS     = packet(1234, 5680, "")
	cancelling = packet(1234, 5678, "\x00\x00\x00\x07\x00\x00\x00\x09")
	beginSCRAM = hello + firstSCRAM("SCRAM-SHA-256", "n,,n=,r=abc")
	zeroProof  = ",p=" + strings.Repeat("A", 43) + "="
)

// script is a client whose every byte is fixed in advance.
type script struct {
	net.Conn
	input  *strings.Reader
	output bytes.Buffer
}

func (s *script) Read(p []byte) (int, error)  { return s.input.Read(p) }
func (s *script) Write(p []byte) (int, error) { return s.output.Write(p) }
func (*script) Close() error                  { return nil }
func (*script) SetDeadline(time.Time) error   { return nil }
func (*script) RemoteAddr() net.Addr          { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func play(c login.Config, input string) (*script, *login.Client, error) {
	s := &script{input: strings.NewReader(input)}
	if c.Roles == nil {
		c.Roles = roles
	}
	client, err := login.NewAcceptor(c).Accept(context.Background(), s)
	return s, client, err
}

var badInputs = []struct{ input, want string }{
	{"GET / HTTP/1.1\r\n\r\n", "invalid length of startup packet"},
	{packet(3, 0, strings.Repeat("x", 10_000)), "invalid length of startup packet"},
	{packet(3, 0, "user\x00alice\x00"), "expected terminator"},
	{packet(3, 0, "user\x00alice\x00\x00more"), "expected terminator"},
	{packet(3, 0, "database\x00app\x00\x00"), "no PostgreSQL user name"},
	{packet(3, 0, "user\x00andr\xe9\x00\x00"), "not valid UTF-8"},
	{packet(2, 0, ""), "EFATAL:  unsupported frontend protocol 2.0"},
	{packet(4, 0, "\x00"), "unsupported frontend protocol 4.0"},
	{askGSS + askTLS + askTLS, "unsupported frontend protocol 1234.5679"},
	{packet(3, 0, "user\x00alice\x00replication\x00on\x00\x00"), "replication connections"},
	{packet(1234, 5678, "short"), "invalid length of cancel request"},
	{hello + "Q\x00\x00\x00\x04", "expected password response"},
	{hello + "p\x7f\xff\xff\xff", "invalid message length"},
	{hello + response("SCRAM-SHA-256"), "invalid message format"},
	{hello + firstSCRAM("SCRAM-SHA-256-PLUS", "p=tls-server-end-point,,n=,r=abc"), "invalid SASL authentication mechanism"},
	{hello + firstSCRAM("SCRAM-SHA-256", "n,a=bob,n=,r=abc"), "malformed SCRAM"},
	{hello + firstSCRAM("SCRAM-SHA-256", "n,,m=x,n=,r=abc"), "malformed SCRAM"},
	{beginSCRAM + response("c=biws,r=abc"), "malformed SCRAM"},
	{beginSCRAM + response("c=biws,r=abc"+zeroProof), "Nonce does not match"},
	{beginSCRAM + response("c=eSws,r=abc"+zeroProof), "channel binding check failed"},
}

func TestBadInputGetsAClearRefusal(t *testing.T) {
	for _, c := range badInputs {
		if s, _, err := play(login.Config{}, c.input); codeOf(err) == "" || !strings.Contains(s.output.String(), c.want) {
			t.Errorf("%.60q: %v, sent %q; want %q", c.input, err, s.output.String(), c.want)
		}
	}
}

// FuzzAccept holds that no fixed input logs in: each challenge is new.
func FuzzAccept(f *testing.F) {
	for _, c := range badInputs {
		f.Add(c.input)
	}
	f.Add(cancelling)
	f.Fuzz(func(t *testing.T, input string) {
		if _, client, err := play(login.Config{}, input); err == nil && client.Cancel == nil {
			t.Fatalf("%q logged in", input)
		}
	})
}

func cleartext(t testing.TB) login.Config {
	rules, err := login.ParseRules("host all all all password")
	testkit.Must(t, err)
	return login.Config{Rules: rules}
}

// FuzzParameters reaches what is parsed after authentication.
func FuzzParameters(f *testing.F) {
	f.Add("options\x00-c a=b\\ c --d-e=f -S 1 -e --\x00TimeZone\x00UTC\x00")
	f.Add("_pq_.x\x00y\x00options\x00-c\x00")
	config := cleartext(f)
	f.Fuzz(func(t *testing.T, parameters string) {
		s, client, err := play(config, packet(3, 0, parameters+"user\x00alice\x00\x00")+response("pw\x00")+"next")
		if err == nil && (client.User != "alice" || s.input.Len() != len("next")) {
			t.Fatalf("logged in as %q with %d bytes unread", client.User, s.input.Len())
		}
	})
}

// FuzzDial plays a server's side of a login. Only one that says it is ready is taken.
func FuzzDial(f *testing.F) {
	request := func(body string) string { return string(wire.End(append(wire.Begin(nil, 'R'), body...), 0)) }
	welcome := request("\x00\x00\x00\x00") + string(wire.AppendText(nil, 'S', "TimeZone", "UTC")) + "K\x00\x00\x00\x0c12345678" + string(wire.AppendReady(nil, wire.Idle))
	for _, challenge := range []string{"", request("\x00\x00\x00\x03"), request("\x00\x00\x00\x05salt"),
		request("\x00\x00\x00\x0aSCRAM-SHA-256\x00\x00") + request("\x00\x00\x00\x0br=a,s=YQ==,i=1"), string((&wire.Error{Code: "53300"}).Append(nil))} {
		f.Add(challenge + welcome)
	}
	f.Fuzz(func(t *testing.T, input string) {
		target := login.Target{Dial: func(context.Context, string, string) (net.Conn, error) {
			return &script{input: strings.NewReader(input)}, nil
		}}
		if _, err := login.Dial(t.Context(), target, "alice", "app", login.Password("pw"), nil); err == nil && !strings.Contains(input, "Z") {
			t.Fatalf("%q was taken for a ready server", input)
		}
	})
}

func TestNegotiationAndNoOverRead(t *testing.T) {
	s, client, err := play(cleartext(t), askGSS+askTLS+
		packet(3, 2, "user\x00alice\x00_pq_.new\x001\x00TimeZone\x00UTC\x00replication\x00off\x00options\x00-ctimezone=CET\x00\x00")+response("pw\x00")+"Q")
	testkit.Must(t, err)
	if want := "NNv\x00\x00\x00\x15\x00\x03\x00\x00\x00\x00\x00\x01_pq_.new\x00R"; !strings.HasPrefix(s.output.String(), want) {
		t.Errorf("sent %q, want it to start with %q", s.output.String(), want)
	}
	if got := fmt.Sprint(client.Database, client.Settings, s.input.Len()); got != "alice[{timezone CET} {timezone UTC}] 1" {
		t.Errorf("database, settings and unread bytes: %s", got)
	}
	if text := fmt.Sprintf("%v %#v", client.Credentials, login.Password("pw")); text != "(credentials) (credentials)" {
		t.Errorf("credentials print as %s", text)
	}
}

func TestCancelRequest(t *testing.T) {
	_, client, err := play(login.Config{}, askTLS+cancelling)
	if testkit.Must(t, err); *client.Cancel != (control.CancelKey{PID: 7, Secret: 9}) {
		t.Fatal(client.Cancel)
	}
}

func TestUnknownUserGetsTheSameSaltFromEveryProxy(t *testing.T) {
	salt := func(secret, user string) string {
		s, _, _ := play(login.Config{Secret: secret}, packet(3, 0, "user\x00"+user+"\x00\x00")+firstSCRAM("SCRAM-SHA-256", "n,,n=,r=abc"))
		_, salt, _ := strings.Cut(s.output.String(), ",s=")
		return salt
	}
	first := salt("shared", "x")
	if first != salt("shared", "x") || first == salt("shared", "y") || first == salt("other", "x") || len(first) != len(salt("", "alice")) {
		t.Fatalf("the made-up salt %q can be told from a real one", first)
	}
}

func TestUnknownUserGetsTheServersNumberOfIterations(t *testing.T) {
	unknown := func(context.Context, string, string) (control.Role, error) {
		return control.Role{Iterations: 10000}, nil
	}
	if s, _, _ := play(login.Config{Roles: unknown}, beginSCRAM); !strings.Contains(s.output.String(), ",i=10000") {
		t.Fatalf("the challenge is %q", s.output.String())
	}
}

func TestFailedLookupAndSlowClient(t *testing.T) {
	s, _, err := play(login.Config{Roles: func(context.Context, string, string) (control.Role, error) {
		return control.Role{}, errors.New("inner detail")
	}}, hello)
	if codeOf(err) != "57P03" || strings.Contains(s.output.String(), "inner detail") {
		t.Errorf("without a lookup: %v, sent %q", err, s.output.String())
	}
	addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: roles, Timeout: 20 * time.Millisecond}))
	conn, err := net.Dial("tcp", addr)
	testkit.Must(t, err)
	defer conn.Close()
	if said, _ := io.ReadAll(conn); !bytes.Contains(said, []byte("57014")) {
		t.Errorf("a silent client was told %q", said)
	}
}

func TestStalledLoginsDelayNobody(t *testing.T) {
	addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: func(ctx context.Context, user, database string) (control.Role, error) {
		if user == "stuck" {
			<-t.Context().Done()
		}
		return roles(ctx, user, database)
	}}))
	for range runtime.GOMAXPROCS(0) {
		for _, input := range []string{hello[:10], beginSCRAM, packet(3, 0, "user\x00stuck\x00\x00"), "not a packet"} {
			conn, err := net.Dial("tcp", addr)
			testkit.Must(t, err)
			defer conn.Close()
			_, err = io.WriteString(conn, input)
			testkit.Must(t, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := login.Dial(ctx, login.Target{Addr: addr}, "alice", "app", login.Password("pw"), nil)
	testkit.Must(t, err)
}

func TestReloadAndCertificateRole(t *testing.T) {
	authority := testkit.NewAuthority(t)
	pair := []tls.Certificate{authority.Issue(t, "alice").Certificate}
	a := login.NewAcceptor(login.Config{Roles: roles})
	addr, _ := greet(t, a)
	target := login.Target{Addr: addr, TLS: &tls.Config{Certificates: pair, RootCAs: authority.Pool()}}
	if _, err := login.Dial(t.Context(), target, "alice", "app", login.Password("pw"), nil); err == nil {
		t.Fatal("Dial went on without TLS")
	}
	rules, err := login.ParseRules("hostssl all all all cert")
	testkit.Must(t, err)
	a.Reload(login.Config{Roles: roles, Rules: rules, TLS: &tls.Config{Certificates: pair, ClientCAs: authority.Pool()}})
	var refusal *wire.Error
	if _, err := login.Dial(t.Context(), target, "alice", "app", login.Credentials{}, nil); !errors.As(err, &refusal) || !strings.Contains(refusal.Detail, login.CertificateRole) {
		t.Fatalf("a certificate for a user outside the role: %v", err)
	}
}

func TestChannelBindingCannotBeStripped(t *testing.T) {
	authority := testkit.NewAuthority(t)
	addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: roles, TLS: &tls.Config{Certificates: []tls.Certificate{authority.Issue(t, "proxy").Certificate}}}))
	for _, c := range []struct{ alpn, input, want string }{
		{"postgresql", hello + firstSCRAM("SCRAM-SHA-256", "y,,n=,r=abc"), "channel binding negotiation error"},
		{"postgresql", hello + firstSCRAM("SCRAM-SHA-256-PLUS", "n,,n=,r=abc"), "malformed SCRAM"},
		{"", hello, "without ALPN"},
	} {
		conn, err := tls.Dial("tcp", addr, &tls.Config{RootCAs: authority.Pool(), NextProtos: strings.Fields(c.alpn)})
		testkit.Must(t, err)
		_, err = io.WriteString(conn, c.input)
		testkit.Must(t, err)
		if said, _ := io.ReadAll(conn); !bytes.Contains(said, []byte(c.want)) {
			t.Errorf("was told %q, want %q", said, c.want)
		}
		conn.Close()
	}
}

func TestDialChecksTheServersSignature(t *testing.T) {
	forged := verifier[:strings.LastIndex(verifier, ":")+1] + zeroProof[3:]
	addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: func(ctx context.Context, user, database string) (control.Role, error) {
		role, err := roles(ctx, user, database)
		role.Password = forged
		return role, err
	}}))
	if _, err := login.Dial(t.Context(), login.Target{Addr: addr}, "alice", "app", login.Password("pw"), nil); err == nil || !strings.Contains(err.Error(), "verifier") {
		t.Fatalf("a server without the ServerKey: %v", err)
	}
}

// BenchmarkLogin times both sides of a pass-through login, connection included.
func BenchmarkLogin(b *testing.B) {
	authority := testkit.NewAuthority(b)
	addr, clients := greet(b, login.NewAcceptor(login.Config{Roles: roles, TLS: &tls.Config{Certificates: []tls.Certificate{authority.Issue(b, "proxy").Certificate}}}))
	for name, config := range map[string]*tls.Config{"plain": nil, "tls": {RootCAs: authority.Pool()}} {
		b.Run(name, func(b *testing.B) {
			for credentials := login.Password("pw"); b.Loop(); credentials = (<-clients).Credentials {
				server, err := login.Dial(b.Context(), login.Target{Addr: addr, TLS: config}, "alice", "app", credentials, nil)
				testkit.Must(b, err)
				server.Conn.Close()
			}
		})
	}
}
