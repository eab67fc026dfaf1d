package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

const rules = `
hostssl all carded all cert
hostssl all clear  all password
hostssl all all    all md5
host    all postgres all scram-sha-256
`

func TestEveryMethodOverTLSAcrossAFailover(t *testing.T) {
	t.Parallel()
	authority := testkit.NewAuthority(t)
	server, card := authority.Issue(t, "proxy"), authority.Issue(t, "carded")
	hba := filepath.Join(t.TempDir(), "hba.conf")
	testkit.Must(t, os.WriteFile(hba, []byte(rules), 0o600))
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Configure: func(_ string, f *config.File) {
		f.Proxy.HBA, f.Proxy.BackendTLS.Mode = hba, "cluster"
		f.Proxy.TLS = config.ClientTLS{Cert: server.CertFile, Key: server.KeyFile, ClientCA: authority.CertFile}
	}})
	owner := testkit.Connect(t, c.DSN(0))
	run(t, owner, "create role holdfast_certificate", "create user carded in role holdfast_certificate",
		"create user scram password 'secret'", "create user clear password 'secret'",
		"set password_encryption = md5", "create user hashed password 'secret'", "reset password_encryption",
		"create table visits (who text default current_user)", "grant all on visits to public")
	secure := dsn(t, c.DSN(0), "", "", "sslmode=verify-full", "sslrootcert="+authority.CertFile)

	sessions := map[string]*pgx.Conn{}
	for user, options := range map[string][]string{
		"scram":  {"sslnegotiation=direct", "channel_binding=require"},
		"clear":  nil,
		"hashed": nil,
		"carded": {"password=", "sslcert=" + card.CertFile, "sslkey=" + card.KeyFile},
	} {
		sessions[user] = testkit.Connect(t, dsn(t, secure, user, "", options...))
	}
	visit := func(t *testing.T) {
		for user, conn := range sessions {
			got := value(t, conn, "insert into visits default values returning who || ' ' || session_user || ' ' || (select ssl from pg_stat_ssl where pid = pg_backend_pid())")
			if want := user + " " + user + " true"; got != want {
				t.Errorf("user, session user and backend TLS: %s, want %s", got, want)
			}
		}
	}
	visit(t)
	c.KillPrimary(t)
	visit(t)

	t.Run("large values cross both TLS streams", func(t *testing.T) {
		sent, got := strings.Repeat("0123456789", 2<<20), ""
		if testkit.Must(t, sessions["scram"].QueryRow(testkit.Context(t), "select $1::text", sent).Scan(&got)); got != sent {
			t.Errorf("got %d bytes of %d, or changed ones", len(got), len(sent))
		}
	})

	t.Run("a cancel request over TLS", func(t *testing.T) {
		conn, ctx := sessions["hashed"], testkit.Context(t)
		sleeping := inBackground(func() error { _, err := conn.Exec(ctx, "select pg_sleep(80)"); return err })
		testkit.Eventually(t, "the statement to end", func() error {
			if err := conn.PgConn().CancelRequest(ctx); err != nil || len(sleeping) == 0 {
				return errors.Join(err, errors.New("it still runs"))
			}
			return nil
		})
		if err := <-sleeping; sqlState(err) != "57014" {
			t.Error(err)
		}
	})

	t.Run("the next login obeys a change to the role", func(t *testing.T) {
		refused(t, dsn(t, secure, "scram", "", "sslmode=disable"), "28000")
		refused(t, dsn(t, secure, "carded", ""), "28000")
		for _, step := range []struct{ change, code string }{
			{"alter user clear password 'other'", "28P01"},
			{"alter user clear password 'secret' valid until '2001-01-01'", "28P01"},
			{"alter user clear valid until 'infinity' nologin", "28000"},
			{"alter user clear login; revoke connect on database app from public", "42501"},
			{"grant connect on database app to public; drop user clear", "28P01"},
		} {
			run(t, owner, step.change)
			refused(t, dsn(t, secure, "clear", ""), step.code)
		}
		run(t, owner, "revoke holdfast_certificate from carded")
		refused(t, dsn(t, secure, "carded", "", "sslcert="+card.CertFile, "sslkey="+card.KeyFile), "28000")
	})

	t.Run("reload changes rules and certificates and keeps sessions", func(t *testing.T) {
		admin, renewed := console(t, c), testkit.NewAuthority(t)
		testkit.Must(t, os.WriteFile(hba, []byte("hostssl all all all ident"), 0o600))
		if _, err := admin.Exec(testkit.Context(t), "reload"); !strings.Contains(fmt.Sprint(err), "line 1") {
			t.Errorf("a reload of bad rules: %v", err)
		}
		testkit.Connect(t, dsn(t, secure, "hashed", ""))

		testkit.Must(t, os.WriteFile(hba, []byte("host all hashed all reject\n"+rules), 0o600))
		next := renewed.Issue(t, "proxy")
		reconfigure(t, c, func(f *config.File) { f.Proxy.TLS.Cert, f.Proxy.TLS.Key = next.CertFile, next.KeyFile })
		signalProxy(t, c, 0, syscall.SIGHUP)
		shows(t, admin, "show config", "key=proxy.tls.cert_file", "value="+next.CertFile)
		testkit.Connect(t, dsn(t, secure, "scram", "", "sslrootcert="+renewed.CertFile, "channel_binding=require"))
		refused(t, dsn(t, secure, "hashed", "", "sslrootcert="+renewed.CertFile), "28000")
		run(t, sessions["hashed"], "select 1")

		reconfigure(t, c, func(f *config.File) { f.Proxy.Listen = "127.0.0.1:1" })
		if _, err := admin.Exec(testkit.Context(t), "reload"); !strings.Contains(fmt.Sprint(err), "proxy.listen cannot change") {
			t.Errorf("a reload of the address: %v", err)
		}
	})
}

func TestManyUsersAndDatabasesShareOneBudget(t *testing.T) {
	t.Parallel()
	const budget, users, databases = 8, 8, 3
	c := testkit.StartCluster(t, local.Options{Replicas: testkit.None, Backends: budget})
	direct := testkit.Connect(t, c.PrimaryNode(t).DSN)
	for i := range users {
		run(t, direct, fmt.Sprintf("create user tenant%d password 'secret'", i))
	}
	for i := range databases {
		run(t, direct, fmt.Sprintf("create database shop%d", i))
	}
	var conns []*pgx.Conn
	for i := range 2 * users * databases {
		conns = append(conns, testkit.Connect(t, dsn(t, c.DSN(i%2), fmt.Sprint("tenant", i/2%users), fmt.Sprint("shop", i/2/users))))
	}
	served := make([]atomic.Int64, len(conns))
	l := startLoad(t, len(conns), func(ctx context.Context, i int) error {
		var user, database string
		err := conns[i].QueryRow(ctx, "select current_user::text, current_database()::text").Scan(&user, &database)
		if want := conns[i].Config(); err == nil && (user != want.User || database != want.Database) {
			err = fmt.Errorf("ran as %s in %s", user, database)
		}
		served[i].Add(1)
		return err
	})
	for range 100 {
		l.advance(10)
		if open, _ := strconv.Atoi(value(t, direct, "select count(*) from pg_stat_activity where usename like 'tenant%'")); open > budget {
			t.Fatalf("%d backends on a budget of %d", open, budget)
		}
	}
	for i := range served {
		for before := served[i].Load(); served[i].Load() == before; {
			if l.advance(10); l.done.Load() > 100_000 {
				t.Fatalf("session %d is starved", i)
			}
		}
	}
}

func TestSocketsThatNeverLogInCannotStopAFailover(t *testing.T) {
	t.Parallel()
	const files = 400
	prlimit, err := exec.LookPath("prlimit")
	testkit.Must(t, err)
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Backends: 10, Wrap: func(member string) []string {
		if member != "proxy1" {
			return nil
		}
		return []string{prlimit, fmt.Sprint("--nofile=", files)}
	}})
	app := testkit.Connect(t, c.DSN(0))
	address, err := url.Parse(c.DSN(0))
	testkit.Must(t, err)
	for range files {
		conn, err := net.Dial("tcp", address.Host)
		testkit.Must(t, err)
		defer conn.Close()
	}
	refused(t, dsn(t, c.DSN(0), "", "", "sslmode=disable"), "53300")
	c.KillPrimary(t)
	run(t, app, "create table survived ()")
}

func TestIdleStrangersHoldFewOfAProcesssDescriptors(t *testing.T) {
	t.Parallel()
	const strangers = 700
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Replicas: testkit.None})
	f, err := config.Load(c.ConfigPath("db1"))
	testkit.Must(t, err)
	status, err := url.Parse(c.Info().Proxies[0].HTTP)
	testkit.Must(t, err)
	for address, pids := range map[string][]int{f.Nodes[0].Agent: {c.Info().Nodes[0].AgentPID}, status.Host: c.ProxyPIDs("proxy1")} {
		for range strangers {
			conn, err := net.Dial("tcp", address)
			testkit.Must(t, err)
			defer conn.Close()
		}
		// Connections are accepted in order, so all have been once this one is answered.
		last, err := net.Dial("tcp", address)
		testkit.Must(t, err)
		_, _ = last.Write([]byte("GET /healthz HTTP/1.0\r\n\r\n"))
		_, _ = io.ReadAll(last)
		last.Close()
		for _, pid := range pids {
			if open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)); err != nil || len(open) >= strangers {
				t.Errorf("%s has %d descriptors open (%v)", address, len(open), err)
			}
		}
	}
	serves(t, c, "/readyz", http.StatusOK, "")
	run(t, testkit.Connect(t, c.DSN(0)), "create table served ()")
}

func TestFailoverAfterAPasswordChange(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 1})
	owner := testkit.Connect(t, c.DSN(0))
	run(t, owner, "create user renewed password 'secret'", "create user stale password 'secret'")
	renewed, stale := testkit.Connect(t, dsn(t, c.DSN(0), "renewed", "")), testkit.Connect(t, dsn(t, c.DSN(0), "stale", ""))
	run(t, owner, "create user barred password 'secret'", "set password_encryption = md5", "create user hashed password 'secret'", "reset password_encryption")
	barred, hashed := testkit.Connect(t, dsn(t, c.DSN(0), "barred", "")), testkit.Connect(t, dsn(t, c.DSN(0), "hashed", ""))
	run(t, owner, "alter user renewed password 'next'", "alter user stale password 'next'", "alter user hashed password 'next'", "alter user barred password 'next' nologin")
	testkit.Connect(t, dsn(t, c.DSN(0), "renewed", "", "password=next"))

	c.KillPrimary(t)
	const write = "select pg_current_xact_id()"
	for conn, user := range map[*pgx.Conn]string{renewed: "renewed", stale: "stale", hashed: "hashed"} {
		run(t, conn, write, "reset session authorization")
		if got := value(t, conn, "select session_user"); got != user {
			t.Errorf("the session of %s is now of %s", user, got)
		}
	}
	refused(t, dsn(t, c.DSN(0), "stale", ""), "28P01")
	if _, err := barred.Exec(testkit.Context(t), write); sqlState(err) != "08006" {
		t.Errorf("a session whose role may no longer log in got %v", err)
	}
}
