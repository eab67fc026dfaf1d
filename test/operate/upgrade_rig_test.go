package operate

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// installation is a cluster that runs from a binary which the test can replace.
// Its proxies take both TLS and plain connections.
type installation struct {
	*testkit.Cluster
	t      *testing.T
	binary string
}

func startInstallation(t *testing.T, o local.Options) *installation {
	in := &installation{t: t, binary: filepath.Join(testkit.Dir(t), "holdfast")}
	in.installRelease()
	server, configure := testkit.NewAuthority(t).Issue(t, "proxy"), o.Configure
	o.Binary, o.Configure = in.binary, func(member string, f *config.File) {
		if f.Proxy.TLS.Cert, f.Proxy.TLS.Key = server.CertFile, server.KeyFile; configure != nil {
			configure(member, f)
		}
	}
	in.Cluster = testkit.StartCluster(t, o)
	return in
}

// install puts a new file in the binary's place, as a package manager does.
func (in *installation) install(content []byte) {
	// No process may be forked while the file is open, or it could not be run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	testkit.Must(in.t, os.WriteFile(in.binary+".new", content, 0o755))
	testkit.Must(in.t, os.Rename(in.binary+".new", in.binary))
}

func (in *installation) installRelease() {
	content, err := os.ReadFile(testkit.Binary(in.t))
	testkit.Must(in.t, err)
	in.install(content)
}

// url is the superuser's through proxy i, with sslmode "disable" or "require".
func (in *installation) url(i int, sslmode string, options ...string) string {
	return dsn(in.t, in.DSN(i), "", "", append(options, "sslmode="+sslmode)...)
}

func (in *installation) log(member string) []byte {
	text, err := os.ReadFile(in.LogPath(member))
	testkit.Must(in.t, err)
	return text
}

// logs runs cause, waits for the member to log a match after that, and returns its last group.
func (in *installation) logs(member, pattern string, cause func()) (group string) {
	in.t.Helper()
	start := len(in.log(member))
	cause()
	testkit.Eventually(in.t, member+" to log "+pattern, func() error {
		text := in.log(member)[start:]
		match := regexp.MustCompile(pattern).FindSubmatch(text)
		if match == nil {
			return fmt.Errorf("it has logged %q", bytes.TrimSpace(text))
		}
		group = string(match[len(match)-1])
		return nil
	})
	return group
}

const emptied = "no session is left in the old process"

// upgrade hands proxy i over, and returns the process that then serves.
func (in *installation) upgrade(i int) (pid int) {
	in.t.Helper()
	pid, err := strconv.Atoi(in.logs(in.Info().Proxies[i].Name, `has taken over" pid=(\d+)`, func() { signalProxy(in.t, in.Cluster, i, syscall.SIGUSR2) }))
	testkit.Must(in.t, err)
	testkit.Must(in.t, in.runsInstalled(pid))
	return pid
}

// upgradeFully is upgrade, and waits until every session has moved.
func (in *installation) upgradeFully(i int) (pid int) {
	in.t.Helper()
	in.logs(in.Info().Proxies[i].Name, emptied, func() { pid = in.upgrade(i) })
	return pid
}

func (in *installation) runsInstalled(pid int) error {
	// The link of a file that has been replaced ends in "(deleted)".
	path, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	if err == nil && path != in.binary {
		err = fmt.Errorf("process %d runs %s", pid, path)
	}
	return err
}

// ends waits until the processes are gone.
func ends(t *testing.T, pids ...int) {
	t.Helper()
	testkit.Eventually(t, "the processes to end", func() error {
		for _, pid := range pids {
			if path, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); err == nil {
				return fmt.Errorf("process %d runs %s", pid, path)
			}
		}
		return nil
	})
}
