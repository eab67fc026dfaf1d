package kubernetes

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func children(parent int) (pids []int) {
	all, _ := procfs.AllProcs() // none, then
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.PPID == parent {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

func hasLine(path, part string) error {
	if text, _ := os.ReadFile(path); !strings.Contains(string(text), part) {
		return fmt.Errorf("the log has only:\n%s", text)
	}
	return nil
}

func TestAnAgentAsFirstProcessAwaitsItsNameAndCollectsOrphans(t *testing.T) {
	t.Parallel()
	dir, port, binary := testkit.Dir(t), testkit.Ports(t, 4), testkit.Binary(t)
	path := func(name string) string { return filepath.Join(dir, name) }
	write := func(name, text string) { testkit.Must(t, os.WriteFile(path(name), []byte(text), 0o644)) }
	write("hosts", "192.0.2.1 pod\n") // its last address
	write("holdfast.toml", fmt.Sprintf(`secret = "0123456789abcdef"
agent = {name = "db1", engine = "builtin", dir = "node"}
node = [{name = "db1", sql = "pod:%d", agent = "pod:%d", etcd_peer = "pod:%d", etcd_client = "pod:%d"}]`, port, port+1, port+2, port+3))
	container := testkit.Command(t, "unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c",
		`mount --bind hosts /etc/hosts && exec "$0" agent --config holdfast.toml 2>log`, binary)
	container.Dir = dir
	testkit.Must(t, container.Start())
	testkit.Eventually(t, "the agent waits", func() error { return hasLine(path("log"), "waiting for this node's name") })
	write("hosts", "127.0.0.1 pod\n")
	first := children(container.Process.Pid)[0]
	inside := func(command ...string) error {
		return testkit.Command(t, "nsenter", append([]string{"--pid", "--mount", "--target", strconv.Itoa(first)}, command...)...).Run()
	}
	testkit.Eventually(t, "the node is ready", func() error { return inside(binary, "ready", "--config", path("holdfast.toml")) })

	testkit.Must(t, inside("setsid", "--fork", "true"))
	testkit.Eventually(t, "the orphan is collected", func() error {
		if left := children(first); len(left) != 1 {
			return fmt.Errorf("the children are %v", left)
		}
		return nil
	})
	testkit.Must(t, errors.Join(syscall.Kill(first, syscall.SIGTERM), container.Wait()))
}

// The pinned session keeps the old worker, which is the new keeper's parent.
func TestAContainerOutlivesItsKeeperAndStillStops(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Replicas: testkit.None, NoRestart: true})
	dsn, path, log := c.DSN(0), c.ConfigPath("proxy1"), filepath.Join(t.TempDir(), "log")
	logs := func(part string) { testkit.Eventually(t, part, func() error { return hasLine(log, part) }) }
	testkit.Must(t, c.Kill("proxy1"))
	container := testkit.Command(t, "unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", `exec "$0" proxy --config="$1" 2>"$2"`, testkit.Binary(t), path, log)
	testkit.Must(t, container.Start())
	logs("proxy listening")
	pinned, idle := testkit.Connect(t, dsn).PgConn(), testkit.Connect(t, dsn).PgConn()
	testkit.Must(t, pinned.Exec(testkit.Context(t), "create temp table mine ()").Close())

	first := children(container.Process.Pid)[0]
	testkit.Must(t, syscall.Kill(children(first)[0], syscall.SIGKILL))
	logs("a new process has taken over")
	testkit.Must(t, errors.Join(pinned.Exec(testkit.Context(t), "table mine").Close(), idle.Exec(testkit.Context(t), "select 1").Close()))

	ended := make(chan error, 1)
	go func() { ended <- container.Wait() }()
	testkit.Must(t, errors.Join(syscall.Kill(first, syscall.SIGTERM), testkit.Receive(t, ended)))
}

func TestAProxyRefusesAServerThatIsNotTheOneItsNameStoodFor(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 1})
	standbys := c.Standbys(t)
	file, err := config.Load(c.ConfigPath("proxy1"))
	testkit.Must(t, err)
	addr := map[string]string{}
	for _, n := range file.Nodes {
		addr[n.Name] = n.SQL
	}
	text, err := os.ReadFile(c.ConfigPath("proxy1"))
	testkit.Must(t, err)
	text = fmt.Appendf([]byte(strings.Replace(string(text), "[routes]\n", "", 1)), "\n[routes]\n%q = %q\n%q = %q\n", // a light load may use either alone
		addr[standbys[0].Name], strings.Replace(addr[standbys[1].Name], "127.0.0.1", "localhost", 1),
		addr[standbys[1].Name], strings.Replace(addr[standbys[0].Name], "127.0.0.1", "localhost", 1))
	testkit.Must(t, errors.Join(os.WriteFile(c.ConfigPath("proxy1"), text, 0o600), c.Kill("proxy1")))
	c.Healthy(t)
	testkit.Eventually(t, "the proxy notices", func() error {
		pgtest.Exec(t, c.DSN(0), "select 1")
		return hasLine(c.LogPath("proxy1"), "leads to the server of")
	})
}
