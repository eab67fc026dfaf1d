package login_test

import (
	"cmp"
	"context"
	"crypto"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit"
)

func dialAlice(t *testing.T, target login.Target, c login.Credentials) error {
	server, err := login.Dial(testkit.Context(t), target, "alice", "app", c, nil)
	if err == nil {
		server.Conn.Close()
	}
	return err
}

func TestRolesIsAskedOnlyWhenAskCannotTell(t *testing.T) {
	var quick atomic.Pointer[control.Role]
	addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: roles, Ask: func(_, _ string, answer func(*control.Role)) { answer(quick.Load()) }}))
	testkit.Must(t, dialAlice(t, login.Target{Addr: addr}, login.Password("pw")))
	quick.Store(&control.Role{Exists: true, Password: verifier})
	if err := dialAlice(t, login.Target{Addr: addr}, login.Password("pw")); codeOf(err) != "28000" {
		t.Errorf("a role that may not log in got %v", err)
	}
}

func TestEachLoginIsCheckedAgainstThePasswordOfItsOwnLookup(t *testing.T) {
	var stored atomic.Value
	addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: func(ctx context.Context, user, database string) (control.Role, error) {
		role, err := roles(ctx, user, database)
		role.Password = stored.Load().(string)
		return role, err
	}}))
	last := "pw"
	for _, password := range []string{"first", "second", "", "third"} {
		if stored.Store(""); password != "" {
			stored.Store(login.NewVerifier(password))
			testkit.Must(t, dialAlice(t, login.Target{Addr: addr}, login.Password(password)))
		}
		if err := dialAlice(t, login.Target{Addr: addr}, login.Password(last)); codeOf(err) != "28P01" {
			t.Errorf("the password %q, replaced by %q, got %v", last, password, err)
		}
		last = cmp.Or(password, last)
	}
}

// watched is a dialogue that notes when a handshake returns to the loop.
type watched struct {
	*netloop.Dialogue
	rejoined *atomic.Bool
}

func (w watched) Rejoin() {
	w.rejoined.Store(true)
	w.Dialogue.Rejoin()
}

func TestAHandshakeReturnsToTheLoopOnlyWithNoArithmeticLeft(t *testing.T) {
	authority := testkit.NewAuthority(t)
	pair := []tls.Certificate{authority.Issue(t, "proxy").Certificate}
	for name, c := range map[string]struct {
		server *tls.Config
		want   bool
	}{
		"TLS 1.3":             {&tls.Config{Certificates: pair}, true},
		"a second hello":      {&tls.Config{Certificates: pair, CurvePreferences: []tls.CurveID{tls.CurveP384}}, true},
		"TLS 1.2":             {&tls.Config{Certificates: pair, MaxVersion: tls.VersionTLS12}, false},
		"client certificates": {&tls.Config{Certificates: pair, ClientCAs: authority.Pool()}, false},
	} {
		var rejoined atomic.Bool
		signer := pair[0].PrivateKey.(crypto.Signer)
		c.server.Certificates = []tls.Certificate{{Certificate: pair[0].Certificate, PrivateKey: signerBefore{signer, t, &rejoined}}}
		a := login.NewAcceptor(login.Config{Roles: roles, TLS: c.server})
		addr := listen(t, func(d *netloop.Dialogue) {
			if client, err := a.AcceptShared(t.Context(), watched{d, &rejoined}); err == nil {
				_, _ = client.Conn.Write(wire.AppendReady(nil, wire.Idle))
			}
		})
		err := dialAlice(t, login.Target{Addr: addr, TLS: &tls.Config{RootCAs: authority.Pool()}}, login.Password("pw"))
		if err != nil || rejoined.Load() != c.want {
			t.Errorf("%s: rejoined is %v: %v", name, rejoined.Load(), err)
		}
	}
}

// signerBefore is a key that must not be used once the handshake is back on the loop.
type signerBefore struct {
	crypto.Signer
	t        *testing.T
	rejoined *atomic.Bool
}

func (s signerBefore) Sign(random io.Reader, digest []byte, opts crypto.SignerOpts) ([]byte, error) {
	if s.rejoined.Load() {
		s.t.Error("the loop made a signature")
	}
	return s.Signer.Sign(random, digest, opts)
}

// staller waits before its third write, which is the proof of SCRAM.
type staller struct {
	net.Conn
	writes    int
	meanwhile func()
}

func (s *staller) Write(p []byte) (int, error) {
	if s.writes++; s.writes == 3 {
		s.meanwhile()
		time.Sleep(150 * time.Millisecond)
	}
	return s.Conn.Write(p)
}

func TestAStalledLoginIsJudgedByTheRoleAsItThenIs(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*control.Role)
		code   string
	}{
		"nothing":         {func(*control.Role) {}, ""},
		"granted a role":  {func(r *control.Role) { r.MemberOf = []string{"staff", "more"} }, ""},
		"NOLOGIN":         {func(r *control.Role) { r.CanLogin = false }, "28000"},
		"CONNECT revoked": {func(r *control.Role) { r.CanConnect = false }, "42501"},
		"dropped":         {func(r *control.Role) { *r = control.Role{} }, "28000"},
		"new password":    {func(r *control.Role) { r.Password = login.NewVerifier("other") }, "28000"},
		"role revoked":    {func(r *control.Role) { r.MemberOf = nil }, "28000"},
	} {
		t.Run(name, func(t *testing.T) {
			var changed atomic.Bool
			addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: func(ctx context.Context, user, database string) (control.Role, error) {
				role, err := roles(ctx, user, database)
				if role.MemberOf = []string{"staff"}; changed.Load() {
					c.change(&role)
				}
				return role, err
			}}))
			err := dialAlice(t, login.Target{Addr: addr, Dial: func(_ context.Context, network, addr string) (net.Conn, error) {
				conn, err := net.Dial(network, addr)
				return &staller{Conn: conn, meanwhile: func() { changed.Store(true) }}, err
			}}, login.Password("pw"))
			if codeOf(err) != c.code || c.code == "" && err != nil {
				t.Errorf("got %v, want code %q", err, c.code)
			}
		})
	}
}

func TestTheTimeoutEndsAWaitForTheRole(t *testing.T) {
	addr, _ := greet(t, login.NewAcceptor(login.Config{Timeout: 200 * time.Millisecond, Roles: func(context.Context, string, string) (control.Role, error) {
		<-t.Context().Done()
		return control.Role{}, t.Context().Err()
	}}))
	// On a starved machine the time can run out before the lookup.
	if err := dialAlice(t, login.Target{Addr: addr}, login.Password("pw")); codeOf(err) != "57P03" && codeOf(err) != "57014" {
		t.Errorf("got %v", err)
	}
}
