// Package testkit starts real servers and clusters for tests. Whatever it needs
// and cannot find fails the test, with a word on how to get it.
package testkit

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/local"
)

// T is the part of testing.TB that the kit uses. Shared stands in for it in TestMain.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
	Logf(format string, args ...any)
	Failed() bool
	Cleanup(func())
}

// Must fails the test if err is not nil.
func Must(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// Connect opens a connection that is closed when the test ends.
func Connect(t T, dsn string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(Context(t), dsn)
	Must(t, err)
	t.Cleanup(func() { conn.PgConn().Conn().Close() })
	return conn
}

// Dir makes a folder that PostgreSQL's user can reach, unlike t.TempDir's, and
// removes it when the test ends. With HOLDFAST_KEEP set, a failed test's stays.
func Dir(t T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "holdfast-test-")
	Must(t, err)
	Must(t, os.Chmod(dir, 0o755))
	t.Cleanup(func() {
		if t.Failed() && os.Getenv("HOLDFAST_KEEP") != "" {
			t.Logf("kept %s", dir)
			return
		}
		os.RemoveAll(dir)
	})
	return dir
}

// The kit's ports lie below those that Linux gives to outgoing connections.
const (
	firstPort = 19000
	lastPort  = 32000
)

// Ports reserves n consecutive loopback ports until the test ends, against
// other tests in any process, and returns the first.
func Ports(t T, n int) int {
	t.Helper()
	// Small requests share the top of the range, so as not to split a cluster's block.
	const smallBlock, boundary = 10, lastPort - 1400
	from, to, size := boundary, lastPort, smallBlock
	if n > smallBlock {
		from, to, size = firstPort, boundary, local.PortSpan
	}
	if n > size {
		t.Fatalf("at most %d ports can be reserved at once", size)
	}
	var first int
	Eventually(t, "a block of ports is free", func() error {
		first = from + size*rand.IntN((to-from)/size)
		// The block's lock is its first port in UDP, which ends with the process.
		lock, err := net.ListenPacket("udp", Addr(first))
		if err != nil {
			return err
		}
		for port := first; port < first+n; port++ {
			if !isFree(port) {
				lock.Close()
				return fmt.Errorf("port %d is taken", port)
			}
		}
		t.Cleanup(func() { lock.Close() })
		return nil
	})
	return first
}

func isFree(port int) bool {
	l, err := net.Listen("tcp", Addr(port))
	return err == nil && l.Close() == nil
}

// Addr is the loopback address with that port.
func Addr(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// Versions are the PostgreSQL releases that the tests cover.
var Versions = []int{15, 18}

// EachVersion runs test for each of Versions, in parallel.
func EachVersion(t *testing.T, test func(t *testing.T, version int)) {
	for _, version := range Versions {
		t.Run("pg"+strconv.Itoa(version), func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}

// PGBin returns the folder of that release's programs: bin under $HOLDFAST_PG15
// or $HOLDFAST_PG18, or where scripts/setup.sh puts them.
func PGBin(t T, version int) string {
	t.Helper()
	variable := "HOLDFAST_PG" + strconv.Itoa(version)
	defaults := map[int]string{15: "/usr/lib/postgresql/15", 18: "/opt/holdfast/pg18"}
	bin := filepath.Join(cmp.Or(os.Getenv(variable), defaults[version]), "bin")
	if _, err := os.Stat(filepath.Join(bin, "postgres")); err != nil {
		t.Fatalf("PostgreSQL %d is missing (%v); run scripts/test, which installs it, or set %s to the folder above its bin", version, err, variable)
	}
	return bin
}

// Binary returns the path of holdfast, built from this checkout into bin/test.
// $HOLDFAST_BINARY names one to use in its place.
func Binary(t T) string {
	t.Helper()
	path, err := buildOnce()
	Must(t, err)
	return path
}

// RaceBinary returns the path of a holdfast that is built with the race detector.
func RaceBinary(t T) string {
	t.Helper()
	path, err := build("holdfast-race", "-race")
	Must(t, err)
	return path
}

var buildOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("HOLDFAST_BINARY"); path != "" {
		return path, nil
	}
	return build("holdfast")
})

func build(name string, flags ...string) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	dir := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	// Test processes take turns, and all but the first find the binary up to date.
	path := filepath.Join(dir, name)
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	compile := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, flags, []string{"./cmd/holdfast"})...)
	compile.Dir = root
	if output, err := compile.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build holdfast: %w\n%s", err, output)
	}
	// go test reuses a result unless a file that the test looked at has changed.
	for _, sources := range []string{"cmd", "internal"} {
		if err := filepath.Walk(filepath.Join(root, sources), func(_ string, _ os.FileInfo, err error) error { return err }); err != nil {
			return "", err
		}
	}
	return path, nil
}
