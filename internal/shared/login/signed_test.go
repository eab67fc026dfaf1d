package login_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/tools/testkit"
)

func TestAnAgentChecksTheSignatureOfAClientsHandshake(t *testing.T) {
	authority, path := testkit.NewAuthority(t), filepath.Join(t.TempDir(), "hba")
	server, card := authority.Issue(t, "proxy"), authority.Issue(t, "alice")
	testkit.Must(t, os.WriteFile(path, []byte("hostssl all all all cert"), 0o600))
	rules, err := login.ReadRules(path, os.ReadFile)
	testkit.Must(t, err)
	for name, change := range map[string]func(*tls.Config){
		"TLS 1.3":        func(*tls.Config) {},
		"TLS 1.2":        func(c *tls.Config) { c.MaxVersion = tls.VersionTLS12 },
		"a second hello": func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.CurveP384} },
	} {
		t.Run(name, func(t *testing.T) {
			w := login.NewTestWarden(t, "a", authority.Pool())
			c := login.Config{Rules: rules, TLS: &tls.Config{Certificates: []tls.Certificate{server.Certificate}, ClientCAs: authority.Pool()}}
			change(c.TLS)
			client, _, err := w.LogIn(t, c, "", &tls.Config{RootCAs: authority.Pool(), Certificates: []tls.Certificate{card.Certificate}}, login.Credentials{})
			testkit.Must(t, err)
			proof := client.Credentials.Proof(client.Role.Pass)
			for what, p := range map[string]control.Proof{
				"the certificate alone": login.WithoutSignature(proof),
				"another role":          client.Credentials.Proof(w.Concealed("bob", "").Pass),
			} {
				if _, err := w.Renew(p); err == nil {
					t.Errorf("%s was taken", what)
				}
			}
			if _, err := login.NewTestWarden(t, "a", testkit.NewAuthority(t).Pool()).Renew(proof); err == nil {
				t.Error("another authority's certificate was taken")
			}
			// The session outlasts its certificate, but no new one begins on it.
			for range 2 * 24 * time.Hour / (login.PassLife / 2) {
				proof.Pass, err = w.Renew(proof)
				testkit.Must(t, err)
				w.Later(login.PassLife / 2)
			}
			if _, err := w.Renew(client.Credentials.Proof(w.Concealed("alice", "").Pass)); err == nil {
				t.Error("an expired certificate was taken")
			}
		})
	}
}
