package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func withConsoleUsers(_ string, f *config.File) {
	f.Proxy.Console = config.Console{Admins: []string{"oncall"}, Password: password}
}

func TestConsole(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Configure: withConsoleUsers})
	admin, app := console(t, c), testkit.Connect(t, c.DSN(0))
	run(t, app, "create table loads (id int primary key)", "create user oncall password 'secret'", "create user clerk password 'secret'", "create database other")

	t.Run("who may enter", func(t *testing.T) {
		run(t, testkit.Connect(t, dsn(t, c.DSN(0), "oncall", "pgbouncer")), "show version")
		run(t, testkit.Connect(t, dsn(t, c.DSN(0), "holdfast_console", "holdfast")), "show version")
		refused(t, dsn(t, c.DSN(0), "clerk", "holdfast"), "42501")
		_, err := pgconn.Connect(testkit.Context(t), dsn(t, c.DSN(0), "clerk", "pgbouncer"))
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || !strings.Contains(e.Detail, "proxy.console.admins") {
			t.Errorf("the refusal does not name the key: %v", err)
		}
		refused(t, dsn(t, c.DSN(0), "holdfast_console", "app"), "28P01")
		refused(t, dsn(t, c.DSN(0), "holdfast_console", "holdfast", "password=wrong"), "28P01")
		serves(t, c, "/metrics", http.StatusOK, `holdfast_login_failures_total{sqlstate="42501"} 2`)
	})

	t.Run("psql runs every view, and sees no secret", func(t *testing.T) {
		psql := func(command string) string {
			output, err := testkit.Command(t, filepath.Join(testkit.PGBin(t, 18), "psql"), "-XAt", "-c", command, dsn(t, c.DSN(0), "", "holdfast")).CombinedOutput()
			if err != nil {
				t.Fatalf("%s: %v\n%s", command, err, output)
			}
			return string(output)
		}
		f, err := config.Load(c.ConfigPath("proxy1"))
		testkit.Must(t, err)
		for line := range strings.Lines(psql("SHOW HELP;")) {
			if view, _, _ := strings.Cut(line, "|"); strings.HasPrefix(view, "SHOW") {
				if output := psql(view); strings.Contains(output, f.Proxy.Credential.Reveal()) || strings.Contains(output, "|"+password+"|") {
					t.Errorf("%s shows a secret:\n%s", view, output)
				}
			}
		}
	})

	t.Run("views follow the sessions", func(t *testing.T) {
		clerk := testkit.Connect(t, dsn(t, c.DSN(0), "clerk", "", "application_name=billing"))
		run(t, clerk, "set holdfast.pids = backend", "create temp table scratch (n int)")
		pid, primary := value(t, clerk, "select pg_backend_pid()"), c.PrimaryNode(t).Name
		shows(t, admin, "show pinned", "user=clerk", "application_name=billing", "remote_pid="+pid, "node="+primary)
		shows(t, admin, "show servers", "user=clerk", "remote_pid="+pid, "clients=1")
		shows(t, admin, "show pools", "user=clerk", "database=app", "cl_active=1", "sv_active=1")
		shows(t, admin, "show cluster", "name="+primary, "role=primary")
		shows(t, admin, "show proxies", "name=proxy1")
		shows(t, admin, "show config", "key=proxy.console.admins", "value=[oncall]")
		run(t, app, "begin isolation level serializable", "insert into loads values (41)", "commit")
		shows(t, admin, "show unreplayable", "transactions=1", "reason=it is repeatable read or serializable")
		const generate = "delete from tickets where random() < random()"
		run(t, app, "create table tickets (id serial)", generate, "begin", "insert into tickets default values", "commit")
		run(t, app, "begin", generate, generate, "commit", "begin", generate, "commit")
		shows(t, admin, "show unreplayable", "transactions=2", "statement="+generate)
		shows(t, admin, "show unreplayable", "transactions=1", "statement=create database other")
		shows(t, admin, "show stats", "name=transactions_unreplayable", "value=6") // with the two of the session that has a temporary table

		slow := func() int { return sample(t, c, `_count`) - sample(t, c, `_bucket{le="0.256"}`) }
		before := slow()
		if run(t, app, "select pg_sleep(0.3)"); slow() <= before {
			t.Error("a slow request is missing from the histogram")
		}
		serves(t, c, "/metrics", http.StatusOK, `holdfast_clients{database="app",user="clerk"} 1`)
		serves(t, c, "/metrics", http.StatusOK, fmt.Sprintf(`holdfast_node_primary{node=%q} 1`, primary))
	})

	t.Run("pause waits for transactions and holds new ones", func(t *testing.T) {
		ctx, late, elsewhere := testkit.Context(t), testkit.Connect(t, c.DSN(0)), testkit.Connect(t, dsn(t, c.DSN(0), "", "other"))
		run(t, app, "begin", "insert into loads values (1)")
		pauser := console(t, c)
		paused := inBackground(func() error { _, err := pauser.Exec(ctx, "pause app"); return err })
		shows(t, admin, "show state", "state=paused")
		held := inBackground(func() error { _, err := late.Exec(ctx, "insert into loads values (2)"); return err })
		shows(t, admin, "show pools", "database=app", "cl_waiting=1", "paused=true")
		run(t, elsewhere, "select 1")
		if len(paused) > 0 {
			t.Fatalf("PAUSE returned during a transaction: %v", <-paused)
		}
		run(t, app, "commit")
		testkit.Must(t, testkit.Receive(t, paused))
		if len(held) > 0 {
			t.Fatalf("a statement ran during the pause: %v", <-held)
		}
		run(t, admin, "resume app")
		testkit.Must(t, testkit.Receive(t, held))
	})

	t.Run("pause lets a session free the lock that a statement waits for", func(t *testing.T) {
		ctx, holder, waiter, pauser := testkit.Context(t), testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(0)), console(t, c)
		for _, lock := range []string{"select pg_advisory_xact_lock(7)", "select pg_advisory_lock(7)"} {
			run(t, holder, "select pg_advisory_lock(7)")
			run(t, waiter, "begin", "select pg_current_xact_id()")
			waited := inBackground(func() error { _, err := waiter.Exec(ctx, lock+"; commit"); return err })
			paused := inBackground(func() error { _, err := pauser.Exec(ctx, "pause app"); return err })
			shows(t, admin, "show state", "state=paused")
			run(t, holder, "select pg_advisory_unlock(7)")
			testkit.Must(t, testkit.Receive(t, waited))
			testkit.Must(t, testkit.Receive(t, paused))
			run(t, admin, "resume app")
		}
	})

	t.Run("a misspelt database is an error, and an unused one is not", func(t *testing.T) {
		for _, command := range []string{"pause nope", "kill nope"} {
			if _, err := admin.Exec(testkit.Context(t), command); sqlState(err) != "3D000" {
				t.Errorf("%s: %v", command, err)
			}
		}
		run(t, admin, "pause postgres", "resume postgres")
	})

	t.Run("kill ends one database's sessions", func(t *testing.T) {
		victim := testkit.Connect(t, dsn(t, c.DSN(0), "", "other"))
		run(t, victim, "begin", "create table doomed ()")
		run(t, admin, "kill other")
		if _, err := victim.Exec(testkit.Context(t), "commit"); sqlState(err) != "57P01" {
			t.Errorf("the killed session got %v", err)
		}
		run(t, testkit.Connect(t, dsn(t, c.DSN(0), "", "other")), "create table doomed ()")
		run(t, app, "select 1")
	})
}

// sample reads one series of the latency histogram.
func sample(t *testing.T, c *testkit.Cluster, series string) (n int) {
	_, body, err := get(c, "/metrics")
	testkit.Must(t, err)
	_, rest, _ := strings.Cut(body, "\nholdfast_request_duration_seconds"+series+" ")
	_, err = fmt.Sscan(rest, &n)
	testkit.Must(t, err)
	return n
}

func inBackground(f func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	return done
}

func TestOperatorCanLookWhileThereIsNoPrimary(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Replicas: testkit.None, Configure: withConsoleUsers})
	testkit.Must(t, c.Hold("db1"))
	testkit.Must(t, c.Kill("db1"))
	serves(t, c, "/readyz", http.StatusOK, "holding") // a balancer must ride through a failover

	admin := testkit.Connect(t, dsn(t, c.DSN(0), "holdfast_console", "holdfast"))
	shows(t, admin, "show state", "state=holding")
	serves(t, c, "/metrics", http.StatusOK, "holdfast_serving 0")
	serves(t, c, "/status.json", http.StatusOK, `"cluster_known":false`)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := admin.Exec(ctx, "show cluster"); sqlState(err) != "55000" {
		t.Errorf("SHOW CLUSTER without agents: %v", err)
	}
	refused(t, dsn(t, c.DSN(0), "", "holdfast", "sslmode=disable"), "57P03")
	serves(t, c, "/readyz", http.StatusServiceUnavailable, "holding")
	serves(t, c, "/healthz", http.StatusOK, "ok")

	testkit.Must(t, c.Release("db1"))
	serves(t, c, "/readyz", http.StatusOK, "serving")
}
