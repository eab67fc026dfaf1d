package login

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// NewTestWarden is for the tests that import testkit.
func NewTestWarden(t testing.TB, secret string, authorities *x509.CertPool) *Warden {
	identity, err := control.NewIdentity(strings.Repeat(secret, 16))
	if err != nil {
		t.Fatal(err)
	}
	return NewWarden(identity, &Door{Authorities: func() (*x509.CertPool, error) { return authorities, nil }})
}

// Concealed is a role that may log in, as a proxy is told of it.
func (w *Warden) Concealed(user, stored string) control.Role {
	role := control.Role{Exists: true, CanLogin: true, DatabaseExists: true, CanConnect: true, Password: stored, MemberOf: []string{CertificateRole}}
	w.Conceal(user, &role)
	return role
}

// LogIn runs both ends of a login of alice, with the warden behind the acceptor. It returns what was asked of that.
func (w *Warden) LogIn(t testing.TB, c Config, stored string, target *tls.Config, with Credentials) (*Client, []control.Proof, error) {
	var asked []control.Proof
	c.Roles = func(_ context.Context, user, _ string) (control.Role, error) { return w.Concealed(user, stored), nil }
	c.Reveal = func(_ context.Context, p control.Proof) (string, error) {
		asked = append(asked, p)
		return w.Reveal(p)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled := make(chan error, 1)
	go func() {
		_, err := Dial(t.Context(), Target{Addr: listener.Addr().String(), TLS: target}, "alice", "app", with, nil)
		dialled <- err
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	client, err := NewAcceptor(c).Accept(t.Context(), conn)
	if err == nil {
		_, err = client.Conn.Write(wire.AppendReady(nil, wire.Idle))
	}
	return client, asked, errors.Join(err, <-dialled)
}

// WithoutSignature is a proof of one who has only seen the certificate.
func WithoutSignature(p control.Proof) control.Proof {
	var s signed
	_ = json.Unmarshal(p.Signed, &s)
	s.Text = append(s.Text, 0)
	p.Signed, _ = json.Marshal(s)
	return p
}

// Later moves the warden's clock.
func (w *Warden) Later(d time.Duration) {
	now := w.now().Add(d)
	w.now = func() time.Time { return now }
}

func TestAVerifierIsRevealedOnlyForItsClient(t *testing.T) {
	t.Run("at once", func(t *testing.T) { checkReveal(t, 0) })
	t.Run("after a second lookup", func(t *testing.T) { checkReveal(t, roleLife) })
}

// checkReveal has each of the warden's steps in the login take that long.
func checkReveal(t *testing.T, delay time.Duration) {
	for _, stored := range []string{NewVerifier("pw"), md5Hash("pw", "alice")} {
		w := NewTestWarden(t, "a", nil)
		w.now = func() time.Time { return <-time.After(delay) }
		client, asked, err := w.LogIn(t, Config{}, stored, nil, Password("pw"))
		w.now = time.Now
		if err != nil || len(asked) != 1 {
			t.Fatal(err, asked)
		}
		role := client.Role
		answer := func(pass string) control.Proof {
			return control.Proof{Pass: pass, Answer: asked[0].Answer, Transcript: asked[0].Transcript}
		}
		for _, p := range []control.Proof{answer(asked[0].Pass), client.Credentials.Proof(role.Pass)} {
			if verifier, err := w.Reveal(p); verifier != stored {
				t.Errorf("the client's own proof gives %q, %v", verifier, err)
			}
		}
		for what, p := range map[string]control.Proof{
			"no proof":                       {Pass: role.Pass},
			"the stand-in":                   {Pass: role.Pass, MD5: role.Password, ClientKey: make([]byte, sha256.Size)},
			"an answer to another challenge": answer(w.Concealed("alice", stored).Pass),
			"another role's pass":            client.Credentials.Proof(w.Concealed("bob", NewVerifier("pw")).Pass),
			"a role with no password":        {Pass: w.Concealed("bob", "").Pass},
			"another cluster's pass":         client.Credentials.Proof(NewTestWarden(t, "b", nil).Concealed("alice", stored).Pass),
		} {
			if verifier, err := w.Reveal(p); verifier != "" || !errors.Is(err, control.ErrUnproven) {
				t.Errorf("%.5s, %s: %q, %v", stored, what, verifier, err)
			}
		}
		for _, wrong := range []Credentials{Password("wrong"), {md5: role.Password}} {
			if _, _, err := w.LogIn(t, Config{}, stored, nil, wrong); err == nil {
				t.Errorf("%.5s: a wrong password, or the stand-in, was taken", stored)
			}
		}
	}
}

func TestAPassLapsesUnlessItIsRenewed(t *testing.T) {
	w := NewTestWarden(t, "a", nil)
	client, _, err := w.LogIn(t, Config{}, NewVerifier("pw"), nil, Password("pw"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := w.Renew(control.Proof{Pass: client.Role.Pass}); !errors.Is(err, control.ErrUnproven) {
		t.Errorf("with no proof: %v", err)
	}
	pass := client.Role.Pass
	for range 3 {
		w.Later(PassLife * 2 / 3)
		if pass, err = w.Renew(client.Credentials.Proof(pass)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := w.Renew(client.Credentials.Proof(client.Role.Pass)); !errors.Is(err, control.ErrUnproven) {
		t.Errorf("the first pass, long after: %v", err)
	}
}
