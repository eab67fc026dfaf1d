package operate

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// connectFrom logs in from a loopback address, and first sends a prefix.
func connectFrom(t *testing.T, address, prefix, dsn string) (*pgx.Conn, error) {
	c, err := pgx.ParseConfig(dsn)
	testkit.Must(t, err)
	c.DialFunc = func(ctx context.Context, network, to string) (net.Conn, error) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}).DialContext(ctx, network, to)
		if err == nil {
			_, err = conn.Write([]byte(prefix))
		}
		return conn, err
	}
	conn, err := pgx.ConnectConfig(testkit.Context(t), c)
	if err == nil {
		t.Cleanup(func() { conn.Close(context.Background()) })
	}
	return conn, err
}

func TestABalancerNamesItsClients(t *testing.T) {
	t.Parallel()
	const balancer, client, stranger, header = "127.0.0.1", "127.0.0.7", "127.0.0.8", "PROXY TCP4 127.0.0.7 127.0.0.1 1 2\r\n"
	rules := filepath.Join(testkit.Dir(t), "hba.conf")
	testkit.Must(t, os.WriteFile(rules, []byte("host all all "+client+"/32 scram-sha-256\n"), 0o644))
	in, ctx := startInstallation(t, local.Options{Replicas: testkit.None}), testkit.Context(t)
	admin := console(t, in.Cluster)
	reconfigure(t, in.Cluster, func(f *config.File) { f.Proxy.ProxyProtocolNetworks, f.Proxy.HBA = []string{balancer}, rules })
	run(t, admin, "reload")
	manual, err := os.ReadFile("../../docs/balancers.md")
	testkit.Must(t, err)
	line := string(regexp.MustCompile("(?s)```haproxy\n(.*?)```").FindSubmatch(manual)[1])
	front, log := startBalancer(t, in.Cluster, "    server proxy1", line+"    server proxy1", "server proxy2", "# server proxy2")
	testkit.Eventually(t, "the proxy to be checked", func() error {
		if text, _ := os.ReadFile(log); !strings.Contains(string(text), "succeeded") {
			return fmt.Errorf("HAProxy says: %s", text)
		}
		return nil
	})

	for _, test := range []struct{ from, prefix, to, want string }{
		{stranger, "", front, `no pg_hba.conf entry for host "` + stranger},
		{stranger, header, front, "unexpected PROXY"},
		{stranger, header, in.DSN(0), "unexpected PROXY"},
		{balancer, "", in.DSN(0), "no PROXY"},
		{balancer, "PROXY TCP4 nonsense\r\n", in.DSN(0), "invalid PROXY"},
		{balancer, header, in.DSN(0), "<nil>"},
		{client, "", in.DSN(0), "<nil>"},
	} {
		if _, err := connectFrom(t, test.from, test.prefix, dsn(t, test.to, "", "", "sslmode=disable")); !strings.Contains(fmt.Sprint(err), test.want) {
			t.Errorf("%+v: %v", test, err)
		}
	}

	var conns []*pgx.Conn
	for _, options := range [][]string{{"sslmode=disable"}, {"sslmode=require"}, {"sslmode=require", "sslnegotiation=direct"}} {
		conn, err := connectFrom(t, client, "", dsn(t, front, "", "", options...))
		testkit.Must(t, err)
		conns = append(conns, conn)
	}
	for _, event := range []func(){func() {}, in.killWorker, func() { in.upgradeFully(0) }} {
		event()
		admin, err := connectFrom(t, client, "", dsn(t, front, "", "holdfast"))
		testkit.Must(t, err)
		for _, conn := range conns {
			own, id, done := conn.PgConn().Conn().LocalAddr().String(), fmt.Sprint("id=", conn.PgConn().PID()), make(chan error, 1)
			if got := value(t, conn, "select host(client_addr) || ':' || client_port from pg_stat_activity where pid = pg_backend_pid()"); got != own {
				t.Errorf("pg_stat_activity has %s for %s", got, own)
			}
			go func() { done <- conn.PgConn().Exec(ctx, "select pg_sleep(600)").Close() }()
			shows(t, admin, "show clients", id, "addr="+own, "state=active")
			testkit.Must(t, conn.PgConn().CancelRequest(ctx))
			if err := testkit.Receive(t, done); sqlState(err) != "57014" {
				t.Errorf("the cancelled statement got %v", err)
			}
		}
	}
}

func TestConnectionLimitsCountTheFleetsClients(t *testing.T) {
	t.Parallel()
	const limit = 6
	in, ctx := startInstallation(t, local.Options{}), testkit.Context(t)
	owner := testkit.Connect(t, in.DSN(1))
	run(t, owner, fmt.Sprintf("create user team password '%s' connection limit %d", password, limit), "create user other password '"+password+"'",
		fmt.Sprint("create database small connection limit ", limit))
	// storm has many log in at once, and checks that the limit is reached and not passed.
	storm := func(user, database, refusal string, proxies ...int) (conns []*pgx.Conn) {
		t.Helper()
		var mu sync.Mutex
		var all sync.WaitGroup
		for i := range 5 * limit {
			all.Go(func() {
				conn, err := connectFrom(t, "127.0.0.1", "", dsn(t, in.url(proxies[i%len(proxies)], sslmodes[i/2%2]), user, database))
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					conns = append(conns, conn)
				} else if sqlState(err) != "53300" || !strings.Contains(err.Error(), "too many connections for "+refusal) {
					t.Errorf("a login of %s got %v", user, err)
				}
			})
		}
		if all.Wait(); len(conns) != limit {
			t.Fatalf("%d clients of %s were admitted", len(conns), user)
		}
		return conns
	}
	// work has each of them want a backend on the primary at once.
	work := func(conns []*pgx.Conn) {
		l := startLoad(t, len(conns), func(ctx context.Context, i int) error {
			return conns[i].PgConn().Exec(ctx, "select pg_current_xact_id(), pg_sleep(0.02)").Close()
		})
		l.advance(10 * limit)
		l.stop()
	}
	leave := func(conns ...*pgx.Conn) {
		for _, conn := range conns {
			testkit.Must(t, conn.Close(ctx))
			shows(t, owner, fmt.Sprint("select count(*) from pg_stat_activity where pid = ", conn.PgConn().PID()), "count=0")
		}
	}

	// The first proxy is left with all the backends that the server allows.
	for _, proxies := range [][]int{{0}, {1}, {0, 1}} {
		conns := storm("team", "", `role "team"`, proxies...)
		work(conns)
		leave(conns...)
		conns = storm("other", "small", `database "small"`, proxies...)
		work(conns)
		leave(testkit.Connect(t, dsn(t, in.DSN(0), "", "small")))
		leave(conns...)
	}

	// The second proxy's idle clients and a direct connection have all the backends.
	conns := storm("team", "", `role "team"`, 1)
	work(conns)
	leave(conns[0])
	direct := testkit.Connect(t, in.PrimaryNode(t).DSN)
	run(t, direct, "select pg_terminate_backend(min(pid), 10000) from pg_stat_activity where usename = 'team'")
	direct = testkit.Connect(t, dsn(t, in.PrimaryNode(t).DSN, "team", ""))
	conns[0] = testkit.Connect(t, dsn(t, in.DSN(0), "team", ""))
	work(conns[:1])
	leave(conns...)
	testkit.Must(t, direct.Close(ctx))

	conns = storm("team", "", `role "team"`, 0)
	for _, event := range []func(){in.killWorker, func() { in.upgradeFully(0) }, func() { in.KillPrimary(t) }} {
		event()
		refused(t, dsn(t, in.DSN(1), "team", ""), "53300")
	}
	run(t, conns[1], "listen news")
	leave(conns[0])
	testkit.Connect(t, dsn(t, in.DSN(1), "team", ""))
	refused(t, dsn(t, in.DSN(0), "team", ""), "53300")
	run(t, owner, "alter user team connection limit -1")
	testkit.Connect(t, dsn(t, in.DSN(0), "team", ""))
}
