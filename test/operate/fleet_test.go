package operate

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/statements"
	"holdfast/internal/tools/testkit"
)

func TestOneViewOfTheFleet(t *testing.T) {
	t.Parallel()
	ctx, server := testkit.LongContext(t), testkit.NewAuthority(t).Issue(t, "proxy")
	c := testkit.StartCluster(t, local.Options{Proxies: 2, Configure: func(member string, f *config.File) {
		testkit.Patient(member, f)
		f.Proxy.TLS, f.Proxy.ReusePort = config.ClientTLS{Cert: server.CertFile, Key: server.KeyFile}, true
		f.Agent.Settings = map[string]any{"shared_preload_libraries": "pg_stat_statements", "archive_mode": "on", "archive_command": "false"}
	}})
	admin, owner := console(t, c), testkit.Connect(t, c.DSN(0))
	run(t, owner, "create extension pg_stat_statements", "create table loads (id serial primary key)", "create user clerk password 'secret'", "grant all on loads, loads_id_seq to clerk")

	t.Run("a pause reaches the proxies of the port, or all", func(t *testing.T) {
		// A third proxy shares the first one's port.
		f, err := config.Load(c.ConfigPath("proxy1"))
		testkit.Must(t, err)
		f.Proxy.Name, f.Proxy.HTTP = "twin", testkit.Addr(testkit.Ports(t, 1))
		startProxy(t, f)
		shows(t, admin, "SHOW PROXIES", "name=twin")
		paused := func() (all string) {
			for _, page := range []string{c.Info().Proxies[0].HTTP, "http://" + f.Proxy.HTTP, c.Info().Proxies[1].HTTP} {
				testkit.Eventually(t, "the metrics", func() error {
					status, body, err := fetch(page + "/metrics")
					if status != http.StatusOK {
						return errors.Join(errors.New(body), err)
					}
					all += fmt.Sprint(strings.Count(body, "\nholdfast_paused 1"))
					return nil
				})
			}
			return all
		}
		for _, step := range [][2]string{{"PAUSE", "110"}, {"RESUME", "000"}, {"PAUSE ALL PROXIES app", "111"}, {"RESUME app", "001"}, {"RESUME ALL PROXIES", "000"}} {
			if run(t, admin, step[0]); paused() != step[1] {
				t.Errorf("after %s these are paused: %s", step[0], paused())
			}
		}

		other := testkit.Connect(t, c.DSN(1))
		run(t, other, "begin", "insert into loads default values")
		done := make(chan error, 1)
		go func() { done <- admin.PgConn().Exec(ctx, "PAUSE ALL PROXIES").Close() }()
		shows(t, testkit.Connect(t, dsn(t, c.DSN(1), "", "holdfast")), "SHOW STATE", "state=paused")
		if run(t, other, "select pg_sleep(0.2)"); len(done) > 0 {
			t.Error("the pause did not wait for another proxy's transaction")
		}
		run(t, other, "commit")
		testkit.Must(t, testkit.Receive(t, done))
		run(t, admin, "RESUME ALL PROXIES")
	})

	t.Run("the console refuses a SET that it would ignore", func(t *testing.T) {
		run(t, admin, "SET application_name = 'x'", "set extra_float_digits=3")
		if _, err := admin.Exec(ctx, "SET default_pool_size = 5"); sqlState(err) != "0A000" {
			t.Errorf("got %v", err)
		}
	})

	t.Run("requests and statements are summed", func(t *testing.T) {
		clerk := testkit.Connect(t, dsn(t, c.DSN(1), "clerk", ""))
		for range 10 {
			run(t, clerk, "begin", "insert into loads default values returning id", "commit")
		}
		shows(t, testkit.Connect(t, dsn(t, c.DSN(1), "", "holdfast")), "SHOW REQUESTS", "database=app", "user=clerk", "requests=30")
		for _, n := range c.Info().Nodes {
			direct := testkit.Connect(t, n.DSN)
			testkit.Eventually(t, "the node has the table", func() error {
				return direct.PgConn().Exec(ctx, "select from loads, pg_stat_statements limit 0").Close()
			})
			run(t, direct, "select max(id) from loads", "select max(id) from loads")
		}
		output, err := testkit.Command(t, testkit.Binary(t), "top", "--config", c.ConfigPath("db1"), "--json", "--limit", "1000").Output()
		testkit.Must(t, err)
		var top struct {
			Statements []statements.Total
			Own        statements.Use
		}
		testkit.Must(t, json.Unmarshal(output, &top))
		got := map[string]string{}
		for _, s := range top.Statements {
			got[s.Text] = fmt.Sprint(s.Calls, " on ", len(s.Nodes))
			if strings.Contains(s.Text, "pg_catalog") || s.User == "holdfast_agent" || strings.Contains(s.Text, "PASSWORD") {
				t.Errorf("this counts as an application's: %.200q", s.Text)
			}
		}
		if got["select max(id) from loads"] != "6 on 3" || got["insert into loads default values returning id"] != "10 on 1" || top.Own.Calls < 10 {
			t.Errorf("got %.90q, and %+v of Holdfast's own", got, top.Own)
		}
	})

	t.Run("metrics show what runs out", func(t *testing.T) {
		run(t, testkit.Connect(t, c.PrimaryNode(t).DSN), "select pg_create_physical_replication_slot('forgotten', true)", "insert into loads default values", "select pg_switch_wal()")
		for _, series := range []string{
			fmt.Sprintf("holdfast_certificate_expiry_timestamp_seconds{file=%q} ", server.CertFile), `holdfast_slot_active{slot="forgotten",type="physical"} 0`,
			`holdfast_slot_lost{slot="forgotten",type="physical"} 0`, `holdfast_user_requests_total{database="app",user="postgres"} `,
		} {
			serves(t, c, "/metrics", http.StatusOK, series)
		}
		for _, name := range []string{"holdfast_archive_waiting_files", "holdfast_archive_wait_seconds", "holdfast_archive_failures_total", `holdfast_slot_retained_bytes{slot="forgotten",type="physical"}`} {
			testkit.Eventually(t, name+" rises", func() error {
				if _, body, _ := get(c, "/metrics"); !strings.Contains(body, "\n"+name+" ") || strings.Contains(body, "\n"+name+" 0\n") {
					return errors.New("it is zero, or missing")
				}
				return nil
			})
		}
	})
}

// startProxy runs one until the test ends.
func startProxy(t *testing.T, f *config.File) {
	path := filepath.Join(t.TempDir(), "proxy.toml")
	text, err := f.Marshal()
	testkit.Must(t, errors.Join(err, os.WriteFile(path, text, 0o600)))
	proxy := exec.Command(testkit.Binary(t), "proxy", "--config", path)
	proxy.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	testkit.Must(t, proxy.Start())
	t.Cleanup(func() { _, _ = proxy.Process.Signal(syscall.SIGINT), proxy.Wait() })
}
