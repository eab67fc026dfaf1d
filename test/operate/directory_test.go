package operate

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// The proxy's rules admit more than the agents' do.
const vouchedRules = `
host  all postgres        all scram-sha-256
host  all /^bearer        all oauth issuer=ISSUER/.well-known/openid-configuration scope=openid
host  all /^misdirected   all oauth issuer=https://login.example.org
host  all /^token         all token
host  all /^trusted       all trust
host  all all             all ldap
local shop /^trusted          trust
`

// startDirectory runs OpenLDAP, in which each of those users has the password "secret".
func startDirectory(t *testing.T, server *testkit.Certificate, users ...string) (url, secureURL string, pid int) {
	dir, port := testkit.Dir(t), testkit.Ports(t, 2)
	url, secureURL = "ldap://"+testkit.Addr(port), "ldaps://"+testkit.Addr(port+1)
	conf, entries := filepath.Join(dir, "slapd.conf"), "dn: dc=example\nobjectClass: domain\ndc: example\n\n"
	testkit.Must(t, os.WriteFile(conf, fmt.Appendf(nil, `include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
moduleload back_mdb
TLSCertificateFile %s
TLSCertificateKeyFile %s
allow bind_anon_dn
security simple_bind=128
database mdb
suffix dc=example
directory %s
`, server.CertFile, server.KeyFile, dir), 0o600))
	for _, user := range users {
		entries += fmt.Sprintf("dn: uid=%s,dc=example\nobjectClass: account\nobjectClass: simpleSecurityObject\nuid: %[1]s\nuserPassword: secret\n\n", user)
	}
	load := testkit.Command(t, "/usr/sbin/slapadd", "-f", conf)
	load.Stdin = strings.NewReader(entries)
	if output, err := load.CombinedOutput(); err != nil {
		t.Fatalf("slapadd, of Debian's slapd: %v\n%s", err, output)
	}
	slapd := testkit.Command(t, "/usr/sbin/slapd", "-f", conf, "-h", url+" "+secureURL, "-d", "0")
	testkit.Must(t, slapd.Start())
	t.Cleanup(func() { _, _ = slapd.Process.Kill(), slapd.Wait() })
	testkit.Eventually(t, "slapd listens", func() error {
		conn, err := net.Dial("tcp", testkit.Addr(port+1))
		if err == nil {
			conn.Close()
		}
		return err
	})
	return url, secureURL, slapd.Process.Pid
}

type issuer struct {
	*httptest.Server
	key *ecdsa.PrivateKey
}

func startIssuer(t *testing.T) issuer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testkit.Must(t, err)
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.ES256}}, Algorithms: []string{oidc.ES256}}
	server := httptest.NewServer(keys)
	t.Cleanup(server.Close)
	keys.SetIssuer(server.URL)
	return issuer{server, key}
}

func (i issuer) token(role, audience string, expiry time.Time) string {
	return oidctest.SignIDToken(i.key, "k", oidc.ES256, fmt.Sprintf(`{"iss": %q, "aud": %q, "exp": %d, "scp": ["openid"], "roles": [{}, %q]}`, i.URL, audience, expiry.Unix(), role))
}

func TestLoginsThatAnAgentVouchesFor(t *testing.T) {
	t.Parallel()
	ctx, authority, issuer, forger := testkit.LongContext(t), testkit.NewAuthority(t), startIssuer(t), startIssuer(t)
	forger.Server = issuer.Server
	directory, secureDirectory, slapd := startDirectory(t, authority.Issue(t, "ldap"), "ann", "reader", "outsider", "ghost")
	sockets, down := testkit.Dir(t), "ldaps://"+testkit.Addr(testkit.Ports(t, 1))
	hba := filepath.Join(sockets, "hba.conf")
	testkit.Must(t, os.WriteFile(hba, []byte(strings.Replace(vouchedRules, "ISSUER", issuer.URL, 1)), 0o600))
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Configure: func(member string, f *config.File) {
		f.Proxy.HBA, f.Proxy.UnixSocketDir, f.Proxy.Aliases = hba, sockets, map[string]string{"shop": "app"}
		ldap := config.LDAP{URLs: []string{directory}, StartTLS: true, CA: authority.CertFile, UserDN: "uid=$username,dc=example"}
		if member != "db1" { // which is the first primary
			ldap.UserDN, ldap.BaseDN, ldap.BindDN, ldap.BindPassword = "", "dc=example", "uid=reader,dc=example", "secret"
			ldap.URLs, ldap.StartTLS = []string{secureDirectory, down}, false
		}
		f.Agent.Logins = config.Logins{Trust: []string{"127.0.0.1", "local"}, LDAP: ldap, OAuth: config.OAuth{Issuer: issuer.URL, Audience: "postgres", RoleClaim: "roles"}}
	}})
	owner := testkit.Connect(t, c.DSN(0))
	run(t, owner, "create role holdfast_ldap", "create role holdfast_oauth", "create role holdfast_trust",
		"create user ann in role holdfast_ldap", "create user bob password 'secret' in role holdfast_ldap", `create user "a*" in role holdfast_ldap`, "create user outsider superuser in role holdfast_trust",
		"create user bearer in role holdfast_oauth", "create user misdirected in role holdfast_oauth", "create user token in role holdfast_oauth", "create user token_outsider in role holdfast_ldap",
		"create user trusted in role holdfast_trust", "create user trusted_nearby in role holdfast_trust", "create user trusted_outsider superuser",
		"create table visits (who text default current_user)", "grant all on visits to public")

	logIn := func(user, secret string, changes ...func(*pgx.ConnConfig)) (*pgx.Conn, error) {
		config, err := pgx.ParseConfig(dsn(t, c.DSN(0), "", "", "sslmode=disable"))
		testkit.Must(t, err)
		config.User, config.Password, config.OAuthTokenProvider = user, secret, func(context.Context) (string, error) { return secret, nil }
		for _, change := range changes {
			change(config)
		}
		conn, err := pgx.ConnectConfig(ctx, config)
		if err == nil {
			t.Cleanup(func() { conn.Close(ctx) })
		}
		return conn, err
	}
	to := func(database string) func(*pgx.ConnConfig) { return func(c *pgx.ConnConfig) { c.Database = database } }
	bySocket := func(c *pgx.ConnConfig) { c.Host = sockets }
	from := func(ip string) func(*pgx.ConnConfig) {
		return func(c *pgx.ConnConfig) {
			c.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}).DialContext
		}
	}
	refusedAlike := func(method, user, secret string, changes ...func(*pgx.ConnConfig)) {
		t.Helper()
		_, err := logIn(user, secret, changes...)
		got, _ := errors.AsType[*pgconn.PgError](err)
		if want := fmt.Sprintf(`%s authentication failed for user "%s"`, method, user); got == nil || got.Code != "28000" || got.Message != want || got.Detail+got.Hint != "" {
			t.Errorf("%s with %.10q got %v", user, secret, err)
		}
	}
	askDirectory := func() {
		t.Helper()
		for _, wrong := range [][2]string{{"ann", "wrong"}, {"ann", ""}, {"bob", "secret"}, {"a*", "secret"}, {"outsider", "secret"}, {"ghost", "secret"}, {"nobody", "secret"}} {
			refusedAlike("LDAP", wrong[0], wrong[1])
		}
		_, err := logIn("ann", "secret")
		testkit.Must(t, err)
	}
	askDirectory()
	refusedAlike("LDAP", "outsider", "wrong", to("holdfast"))
	refusedAlike("LDAP", "holdfast_console", "wrong", to("holdfast"))
	later := time.Now().Add(time.Hour)
	for _, user := range []string{"bearer", "token"} {
		for _, wrong := range []string{"wrong", issuer.token(user, "postgres", time.Now().Add(-time.Second)), issuer.token(user, "mail", later),
			issuer.token("ann", "postgres", later), forger.token(user, "postgres", later)} {
			refusedAlike("OAuth bearer", user, wrong)
		}
		refusedAlike("OAuth bearer", user+"_outsider", issuer.token(user+"_outsider", "postgres", later)) // only one of them exists
	}
	refusedAlike("OAuth bearer", "token", "")
	refusedAlike("OAuth bearer", "misdirected", issuer.token("misdirected", "postgres", later))
	if _, err := logIn("bearer", ""); err == nil || !strings.Contains(err.Error(), "invalid_token") {
		t.Errorf("a client that has no token got %v", err)
	}
	refusedAlike(`"trust"`, "trusted", "", from("127.0.0.2"))
	refusedAlike(`"trust"`, "trusted_outsider", "")
	refusedAlike(`"trust"`, "trusted_ghost", "", bySocket, to("shop"))
	if _, err := logIn("ann", "secret", bySocket); err == nil || !strings.Contains(err.Error(), `no pg_hba.conf entry for host "[local]"`) {
		t.Errorf("a user without a local line got %v", err)
	}

	// A token lasts just long enough to log in with, however slow the machine is.
	sessions, expiry := map[string]*pgx.Conn{}, time.Time{}
	for user, changes := range map[string][]func(*pgx.ConnConfig){"ann": {to("shop")}, "bearer": nil, "token": nil, "trusted": nil, "trusted_nearby": {bySocket, to("shop")}} {
		testkit.Eventually(t, user+" logs in", func() (err error) {
			secret := "secret"
			if expiry = time.Now().Add(2 * time.Second); user != "ann" {
				secret = issuer.token(user, "postgres", expiry)
			}
			sessions[user], err = logIn(user, secret, changes...)
			return err
		})
	}
	testkit.Eventually(t, "the primary is another", func() error { return c.Switchover(ctx, "db2") })
	askDirectory()
	time.Sleep(time.Until(expiry))

	// The first crash comes while more logins wait for the directory than a connection to an agent has streams.
	testkit.Freeze(t, slapd)
	issuer.Close()
	var waiting sync.WaitGroup
	var asked sync.WaitGroup
	for range 300 {
		conn, err := net.Dial("tcp", sessions["ann"].PgConn().Conn().RemoteAddr().String())
		testkit.Must(t, err)
		asked.Add(1)
		waiting.Go(func() {
			done := sync.OnceFunc(asked.Done)
			defer done()
			_, err := logIn("ann", "secret", func(c *pgx.ConnConfig) {
				c.DialFunc = func(context.Context, string, string) (net.Conn, error) { return onPassword{conn, done}, nil }
			})
			if sqlState(err) != "57P03" {
				t.Errorf("a login without the directory got %v", err)
			}
		})
	}
	asked.Wait()
	for crash := range 3 {
		for _, conn := range sessions {
			run(t, conn, "begin", "insert into visits default values")
		}
		began := time.Now()
		c.KillPrimary(t)
		for _, conn := range sessions {
			run(t, conn, "commit")
		}
		t.Logf("crash %d took %v", crash+1, time.Since(began))
		_ = syscall.Kill(slapd, syscall.SIGKILL) // the second time it is gone
		waiting.Wait()
		c.Healthy(t)
	}
	for user, conn := range sessions {
		if got := value(t, conn, "select count(*) || ' ' || session_user || ' ' || current_database() from visits where who = session_user"); got != "3 "+user+" app" {
			t.Errorf("%s has %s", user, got)
		}
	}

	// A session on the Unix socket outlives its worker.
	for _, pid := range c.ProxyPIDs("proxy1") {
		if pid != c.Info().Proxies[0].PID {
			testkit.Must(t, syscall.Kill(pid, syscall.SIGKILL))
		}
	}
	if got := value(t, sessions["trusted_nearby"], "select session_user::text"); got != "trusted_nearby" {
		t.Errorf("the session is of %s", got)
	}
}

// onPassword tells when its client has sent one.
type onPassword struct {
	net.Conn
	sent func()
}

func (c onPassword) Write(p []byte) (int, error) {
	if len(p) > 0 && p[0] == 'p' {
		defer c.sent()
	}
	return c.Conn.Write(p)
}
