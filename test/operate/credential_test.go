package operate

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/login"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// holder has what a proxy's configuration has, and no more.
type holder struct {
	*client.Client
	cluster    *testkit.Cluster
	file       *config.File
	credential *control.Credential
	primary    config.Node
}

func newHolder(t *testing.T, c *testkit.Cluster) *holder {
	f, err := config.Load(c.ConfigPath("proxy1"))
	testkit.Must(t, err)
	h := &holder{cluster: c, file: f, primary: f.Nodes[0]}
	h.credential, err = f.ProxyCredential()
	testkit.Must(t, err)
	h.Client, err = client.New(f.Control(slog.New(slog.DiscardHandler)))
	testkit.Must(t, err)
	go h.Run(t.Context(), client.Events{})
	return h
}

func (h *holder) role(t *testing.T, user string) control.Role {
	role, err := h.Role(testkit.Context(t), user, "app")
	testkit.Must(t, err)
	return role
}

func (h *holder) post(url string) (int, error) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: h.presenting(), DisableKeepAlives: true}, Timeout: testkit.Patience}
	response, err := client.Post(url, "application/json", strings.NewReader("{}"))
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

// presenting shows the proxy's certificate even to a server that does not ask for its kind.
func (h *holder) presenting() *tls.Config {
	c := h.credential.ClientTLS()
	c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.Certificates[0], nil }
	return c
}

// door returns the role as which the primary's agent logs in.
func (h *holder) door(t *testing.T, proof control.Proof, params ...login.Setting) (string, error) {
	ctx := testkit.Context(t)
	conn, err := h.DialDoor(ctx, control.Node{AgentAddr: h.primary.Agent}, new(net.Dialer).DialContext)
	testkit.Must(t, err)
	defer conn.Close()
	server, err := login.DialDoor(ctx, conn, proof, "app", params)
	if err != nil {
		return "", err
	}
	for _, p := range server.Params {
		if p.Name == "session_authorization" {
			return p.Value, nil
		}
	}
	return "", io.EOF
}

func TestAProxysCredentialDoesOnlyWhatAProxyNeeds(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{Proxies: 1, Replicas: testkit.None, PGBin: testkit.PGBin(t, version)})
		owner := testkit.Connect(t, c.PrimaryNode(t).DSN)
		run(t, owner, "create role holdfast_certificate", "create user carded in role holdfast_certificate",
			"set password_encryption = md5", "create user hashed password 'secret'")
		h := newHolder(t, c)
		t.Run("secrets", h.hasNoSecret)
		t.Run("agents", h.commandsNoAgent)
		t.Run("posing", h.posesAsNobody)
		t.Run("logins", func(t *testing.T) { h.logsInAsNobody(t, owner) })
		t.Run("a proven role", func(t *testing.T) { h.keepsOnlyItsRole(t, owner) })
		t.Run("services", func(t *testing.T) { h.harmsNoService(t, owner) })
	})
}

func TestAProxysCredentialOnTheBuiltInDatabase(t *testing.T) {
	t.Parallel()
	h := newHolder(t, testkit.StartCluster(t, local.Options{Engine: "builtin", Proxies: 1, Replicas: testkit.None}))
	h.hasNoSecret(t)
	h.commandsNoAgent(t)
	if role := h.role(t, "postgres"); role.Pass == "" || !strings.HasSuffix(role.Password, ":"+strings.Repeat("A", 43)+"=") {
		t.Errorf("the lookup gives %q", role.Password)
	}
}

func (h *holder) hasNoSecret(t *testing.T) {
	agents, err := config.Load(h.cluster.ConfigPath("db1"))
	testkit.Must(t, err)
	text, err := os.ReadFile(h.cluster.ConfigPath("proxy1"))
	testkit.Must(t, err)
	for _, secret := range []config.Secret{agents.Secret, agents.Agent.SuperuserPassword} {
		if strings.Contains(string(text), secret.Reveal()) {
			t.Error("the proxy's file has one of the agents' secrets")
		}
	}
	if _, err := control.NewIdentity(h.credential.Text()); err == nil {
		t.Error("the credential was taken for a secret")
	}
}

func (h *holder) commandsNoAgent(t *testing.T) {
	for path, want := range map[string]int{
		"/control/2/hello": http.StatusOK, "/control/2/audit": http.StatusForbidden, "/control/2/../../agent/1/record": http.StatusForbidden,
		"/agent/1/messages": http.StatusForbidden, "/agent/1/holding": http.StatusForbidden, "/agent/1/record": http.StatusForbidden,
		"/agent/1/switchover": http.StatusForbidden, "/agent/1/remove": http.StatusForbidden, "/agent/1/readmit": http.StatusForbidden,
		"/agent/1/accept-loss": http.StatusForbidden,
	} {
		if got, err := h.post("https://" + h.primary.Agent + path); got != want {
			t.Errorf("%s: %d, %v; want %d", path, got, err, want)
		}
	}
	isRefused(t, h.presenting(), h.primary.EtcdClient, h.primary.EtcdPeer)
}

func isRefused(t *testing.T, secure *tls.Config, addrs ...string) {
	for _, addr := range addrs {
		conn, err := tls.Dial("tcp", addr, secure)
		testkit.Must(t, err) // in TLS 1.3 the verdict comes later
		defer conn.Close()
		if _, err := conn.Read(make([]byte, 1)); !strings.Contains(fmt.Sprint(err), "remote error: tls") {
			t.Errorf("%s: %v", addr, err)
		}
	}
}

func (h *holder) posesAsNobody(t *testing.T) {
	agents, err := config.Load(h.cluster.ConfigPath("db1"))
	testkit.Must(t, err)
	identity, err := control.NewIdentity(agents.Secret.Reveal())
	testkit.Must(t, err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: h.credential.ClientTLS().Certificates})
	testkit.Must(t, err)
	defer listener.Close()
	for _, client := range []*tls.Config{identity.ClientTLS(), h.credential.ClientTLS(), h.credential.ServersTLS()} {
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = io.Copy(io.Discard, conn)
				conn.Close()
			}
		}()
		_, err := tls.Dial("tcp", listener.Addr().String(), client)
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); !untrusted {
			t.Errorf("a listener with the proxy's certificate: %v", err)
		}
	}
}

func (h *holder) logsInAsNobody(t *testing.T, owner *pgx.Conn) {
	for _, user := range []string{"postgres", "holdfast_agent", "hashed", "carded"} {
		role := h.role(t, user)
		stored := value(t, owner, "select coalesce(rolpassword, 'none') from pg_authid where rolname = '"+user+"'")
		for key := range strings.SplitSeq(stored[strings.LastIndex(stored, "$")+1:], ":") {
			if strings.Contains(fmt.Sprintf("%+v", role), key) {
				t.Errorf("the lookup of %s has a key of its verifier", user)
			}
		}
		standIn := login.PortableCredentials{MD5: role.Password}.Credentials()
		for _, secure := range []*tls.Config{nil, h.credential.ServersTLS(), h.presenting()} {
			if _, err := login.Dial(testkit.Context(t), login.Target{Addr: h.primary.SQL, TLS: secure}, user, "app", standIn, nil); err == nil {
				t.Errorf("the server admitted %s", user)
			}
		}
		for _, proof := range []control.Proof{{Pass: role.Pass}, standIn.Proof(role.Pass), {Pass: role.Pass, Signed: []byte("{}")}} {
			if _, err := h.Reveal(testkit.Context(t), proof); !errors.Is(err, control.ErrUnproven) {
				t.Errorf("the verifier of %s: %v", user, err)
			}
			if as, err := h.door(t, proof); !errors.Is(err, login.ErrDoorShut) {
				t.Errorf("the door for %s: %q, %v", user, as, err)
			}
		}
	}
}

func (h *holder) keepsOnlyItsRole(t *testing.T, owner *pgx.Conn) {
	proof := control.Proof{Pass: h.role(t, "hashed").Pass, MD5: value(t, owner, "select rolpassword from pg_authid where rolname = 'hashed'")}
	shut := func(what string, proof control.Proof, params ...login.Setting) {
		t.Helper()
		if as, err := h.door(t, proof, params...); !errors.Is(err, login.ErrDoorShut) {
			t.Errorf("%s: %q, %v", what, as, err)
		}
	}
	admitted := func(want string) {
		t.Helper()
		testkit.Eventually(t, "a login as "+want, func() error {
			if as, err := h.door(t, proof); as != want {
				return fmt.Errorf("%q, %w", as, err)
			}
			return nil
		})
	}
	shut("while the password stands", proof)
	run(t, owner, "alter user hashed password 'next'")
	admitted("hashed")
	shut("the old password after the change", control.Proof{Pass: h.role(t, "hashed").Pass, MD5: proof.MD5})
	shut("the superuser's pass", control.Proof{Pass: h.role(t, "postgres").Pass, MD5: proof.MD5})
	shut("another user in the settings", proof, login.Setting{Name: "user", Value: "postgres"})
	shut("replication", proof, login.Setting{Name: "replication", Value: "true"})
	if as, err := h.door(t, proof, login.Setting{Name: "session_authorization", Value: "postgres"}); err == nil && as != "hashed" {
		t.Errorf("a setting made it %s", as)
	}
	run(t, owner, "alter user hashed rename to former", "create user hashed superuser")
	admitted("former")
	run(t, owner, "drop user former")
	shut("a role that took the name", proof)
}

func (h *holder) harmsNoService(t *testing.T, owner *pgx.Conn) {
	ctx := testkit.Context(t)
	if _, err := h.Tally(ctx, h.primary.Name, control.TallyRequest{Database: "app", ResetAll: true}); err == nil {
		t.Error("the primary's statistics were reset")
	}
	rows, _ := owner.Query(ctx, `select pid, (extract(epoch from backend_start - '2000-01-01 00:00+00') * 1e6)::int8 from pg_stat_activity
		where backend_type = 'autovacuum launcher' or pid = (select min(pid) from pg_stat_activity where application_name = 'holdfast control' and datname = 'postgres')`)
	backends, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (b control.Backend, err error) {
		err = row.Scan(&b.PID, &b.Started)
		return b, err
	})
	if err != nil || len(backends) != 2 {
		t.Fatal(backends, err)
	}
	status, err := h.Status(ctx)
	testkit.Must(t, err)
	for _, b := range backends {
		b.Node, b.Epoch, b.Database = h.primary.Name, status.Epoch, "postgres"
		_, err := h.Resolve(ctx, control.Doubt{Backend: b})
		if testkit.Must(t, err); value(t, owner, fmt.Sprint("select count(*) from pg_stat_activity where pid = ", b.PID)) != "1" {
			t.Errorf("process %d, which is no client's, was ended", b.PID)
		}
	}
}

func TestARolesCertificateOpensOnlyThatRole(t *testing.T) {
	t.Parallel()
	ctx, authority, hba := testkit.Context(t), testkit.NewAuthority(t), filepath.Join(t.TempDir(), "hba")
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Replicas: testkit.None, Configure: func(member string, f *config.File) {
		if member == "db1" {
			f.Proxy.TLS = config.ClientTLS{Cert: authority.CertFile, Key: authority.KeyFile, ClientCA: authority.CertFile}
		}
	}})
	owner, h := testkit.Connect(t, c.PrimaryNode(t).DSN), newHolder(t, c)
	run(t, owner, "create role holdfast_certificate", "create user carded in role holdfast_certificate", "create user other in role holdfast_certificate")

	// The client logs in here, as it would to a proxy.
	testkit.Must(t, os.WriteFile(hba, []byte(rules), 0o600))
	parsed, err := login.ReadRules(hba, os.ReadFile)
	testkit.Must(t, err)
	front := &tls.Config{Certificates: []tls.Certificate{authority.Issue(t, "proxy").Certificate}, ClientCAs: authority.Pool()}
	card := &tls.Config{Certificates: []tls.Certificate{authority.Issue(t, "carded").Certificate}, RootCAs: authority.Pool()}
	near, far := net.Pipe()
	defer near.Close()
	pipe := func(context.Context, string, string) (net.Conn, error) { return far, nil }
	go func() {
		_, _ = login.Dial(ctx, login.Target{Addr: "127.0.0.1:0", TLS: card, Dial: pipe}, "carded", "app", login.Credentials{}, nil)
	}()
	client, err := login.NewAcceptor(login.Config{TLS: front, Rules: parsed, Roles: h.Role}).Accept(ctx, near)
	testkit.Must(t, err)

	ask := func(pass string) (tls.Certificate, error) {
		conn, err := h.DialDoor(ctx, control.Node{AgentAddr: h.primary.Agent}, new(net.Dialer).DialContext)
		testkit.Must(t, err)
		return login.AskCertificate(ctx, conn, client.Credentials.Proof(pass))
	}
	if _, err := ask(h.role(t, "other").Pass); !errors.Is(err, login.ErrDoorShut) {
		t.Errorf("a certificate of another member: %v", err)
	}
	cert, err := ask(client.Role.Pass)
	testkit.Must(t, err)
	issued := h.credential.ServersTLS()
	issued.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }
	for _, from := range []string{"127.0.0.1", "127.104.102.1"} {
		target := login.Target{Addr: h.primary.SQL, TLS: issued, Dial: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).DialContext}
		for _, user := range []string{"carded", "other", "postgres", "holdfast_agent"} {
			server, err := login.Dial(ctx, target, user, "app", login.Credentials{}, nil)
			if err == nil {
				server.Conn.Close()
			}
			if (err == nil) != (user == "carded") {
				t.Errorf("as %s from %s: %v", user, from, err)
			}
		}
	}
	isRefused(t, issued, h.primary.EtcdClient, h.primary.EtcdPeer, h.primary.Agent)
	run(t, owner, "revoke holdfast_certificate from carded")
	if _, err := ask(client.Role.Pass); !errors.Is(err, login.ErrDoorShut) {
		t.Errorf("a certificate of one who is no longer a member: %v", err)
	}
}

func TestAChangedPasswordOutlivesAnUpgradeOfTheProxy(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	owner := testkit.Connect(t, in.PrimaryNode(t).DSN)
	run(t, owner, "create user shop password 'secret'")
	shop := testkit.Connect(t, dsn(t, in.url(0, "disable"), "shop", ""))
	run(t, owner, "alter user shop password 'next'")
	// A server that has outlived an earlier release's agent has no rule for the door.
	testkit.Must(t, os.WriteFile(value(t, owner, "show hba_file"), []byte("host all,replication all all md5\n"), 0o600))
	certificates, err := os.ReadFile(value(t, owner, "show ssl_ca_file"))
	testkit.Must(t, err)
	own, _ := pem.Decode(certificates)
	testkit.Must(t, os.WriteFile(value(t, owner, "show ssl_ca_file"), pem.EncodeToMemory(own), 0o600))
	for _, reload := range []func(){
		func() { run(t, owner, "select pg_reload_conf()") },
		func() { testkit.Must(t, syscall.Kill(in.PrimaryNode(t).AgentPID, syscall.SIGUSR2)) },
	} {
		loaded := value(t, owner, "select pg_conf_load_time()")
		reload()
		testkit.Eventually(t, "the server to read its rules", func() error {
			if value(t, owner, "select pg_conf_load_time()") == loaded {
				return errors.New("it has not")
			}
			return nil
		})
	}
	in.Healthy(t)
	in.upgradeFully(0)
	if got := value(t, shop, "select session_user from pg_current_xact_id()"); got != "shop" {
		t.Errorf("the session is now of %s", got)
	}
}
