package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// rewrite saves a changed copy of the configuration at from.
func rewrite(t *testing.T, from, to string, change func(*config.File)) {
	t.Helper()
	f, err := config.Load(from)
	testkit.Must(t, err)
	change(f)
	text, err := f.Marshal()
	testkit.Must(t, err)
	testkit.Must(t, os.WriteFile(to, text, 0o600))
}

func TestTheExamplePassesItsCheck(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, "holdfast.toml")
	example, _ := run(t, "check", "--example")
	check := func(status int, want string, edits ...string) {
		t.Helper()
		text := strings.NewReplacer(append(edits, "/etc/holdfast/", "")...).Replace(example)
		testkit.Must(t, os.WriteFile(path, []byte(text), 0o600))
		expect(t, status, want, "check", "--offline", "--config", path)
	}
	check(1, "secret: open "+dir)
	testkit.Must(t, os.WriteFile(filepath.Join(dir, "secret"), []byte("a secret of enough length\n"), 0o600))
	check(1, "a proxy needs a credential of its own")
	check(0, "warnings: 0", `#name = "db1"`, `name = "db1"`, "file:/etc/holdfast/password", "a password")
	credential, _ := run(t, "credential", "--config", path)
	testkit.Must(t, os.WriteFile(filepath.Join(dir, config.CredentialFile), []byte(credential), 0o600))
	check(0, "warnings: 0", "/etc/holdfast/secret", "absent")
	check(0, "delete it here")
	check(1, "agent.superuser_password: open "+dir, `#name = "db1"`, `name = "db1"`)
	check(1, "fsync is Holdfast's to choose", "#settings = {", "settings = { fsync = false,")
	check(1, "proxy.hba_file: open", "#hba_file", "hba_file")
	check(0, "give 3 nodes etcd addresses", `etcd_peer = "192.0.2.3:7380"`, "", `etcd_client = "192.0.2.3:7379"`, "")
	check(1, "but not both", "#endpoints", "endpoints")
}

func TestCheckAsksTheServers(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: testkit.None})
	path := c.ConfigPath("db1")
	expect(t, 0, "warnings: 0", "check", "--config", path)

	execute(t, c.PrimaryNode(t).DSN, "create unlogged table scratch (a int)")
	expect(t, 0, "the database app has 1, such as public.scratch", "check", "--config", path)

	execute(t, c.PrimaryNode(t).DSN, "alter table scratch rename to \"a\nerror: \x1b[2J\"")
	expect(t, 0, "such as public.\"a\uFFFDerror: \uFFFD[2J\"", "check", "--config", path)

	changed := filepath.Join(t.TempDir(), "changed.toml")
	rewrite(t, path, changed, func(f *config.File) { f.Backends = 500 })
	expect(t, 1, "but the budget is 500", "check", "--config", changed)
	rewrite(t, path, changed, func(f *config.File) { f.Secret += "x" })
	expect(t, 1, "different cluster secret", "check", "--config", changed)

	standby := c.Standbys(t)[0]
	execute(t, standby.DSN, "alter system set wal_keep_size = 0")
	execute(t, standby.DSN, "select pg_reload_conf()")
	testkit.Eventually(t, "the standby's setting is reported", func() error {
		if output, status := run(t, "check", "--config", path); status != 1 || !strings.Contains(output, standby.Name+": wal_keep_size is 0") {
			return errors.New(output)
		}
		return nil
	})
}

func TestReloadKeepsClients(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "builtin", Proxies: 1})
	info, path := c.Info(), c.ConfigPath("proxy1")
	session := testkit.Connect(t, c.DSN(0))
	reload := func(want string) {
		t.Helper()
		testkit.Must(t, syscall.Kill(info.Proxies[0].PID, syscall.SIGHUP))
		testkit.Eventually(t, "the proxy logs "+want, func() error {
			if log, err := os.ReadFile(c.LogPath("proxy1")); err != nil || !strings.Contains(string(log), want) {
				return fmt.Errorf("it has logged %s", log)
			}
			return nil
		})
	}
	const long = 5000
	longQuery := "select 1" + strings.Repeat(" ", long)

	rewrite(t, path, path, func(f *config.File) { f.Proxy.Limits.Message.Bytes = long })
	good, err := os.ReadFile(path)
	testkit.Must(t, err)
	testkit.Must(t, os.WriteFile(path, append([]byte("bakends = 3\n"), good...), 0o600))
	reload("the nearest is backends")
	_, err = session.Exec(testkit.Context(t), longQuery)
	testkit.Must(t, err)

	testkit.Must(t, os.WriteFile(path, good, 0o600))
	reload("configuration reloaded")
	_, err = session.Exec(testkit.Context(t), "select 1")
	testkit.Must(t, err)
	if _, err := session.Exec(testkit.Context(t), longQuery); err == nil || !strings.Contains(err.Error(), "54000") {
		t.Errorf("under the new limit, a long statement got %v", err)
	}

	for _, n := range info.Nodes {
		rewrite(t, c.ConfigPath(n.Name), c.ConfigPath(n.Name), func(f *config.File) { f.Backends = 7 })
		testkit.Must(t, syscall.Kill(n.AgentPID, syscall.SIGHUP))
	}
	testkit.Eventually(t, "the proxy has the new budget", func() error {
		if s := status(t, c.Options.Dir); s.Budget != 7 || s.Proxies[0].Share != 7 {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}
