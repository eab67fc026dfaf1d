package minidb_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"testing"

	"holdfast/internal/agent/minidb"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})))
	os.Exit(m.Run())
}

// node is a server within the test's process.
type node struct {
	name, dir, addr, dsn string
	admin                *minidb.Client
	keepLog              uint64
	tls                  *tls.Config
	stop                 func()
}

func newNode(t testing.TB, name string) *node {
	n := &node{name: name, dir: t.TempDir(), addr: testkit.Addr(testkit.Ports(t, 1)), keepLog: 1 << 30}
	n.dsn = fmt.Sprintf("postgres://postgres:%s@%s/app?sslmode=disable", pgtest.Password, n.addr)
	n.admin = &minidb.Client{Peer: minidb.Peer{Addr: n.addr, User: "postgres", Password: pgtest.Password, Database: "app"}}
	t.Cleanup(n.admin.Close)
	return n
}

func (n *node) create(t testing.TB, standalone bool) *node {
	id := minidb.NewIdentity("app", map[string]string{"postgres": pgtest.Password, "alice": pgtest.Password, "boss": pgtest.Password})
	id.Standalone = standalone
	testkit.Must(t, minidb.Create(n.dir, id))
	return n
}

func (n *node) serve(ctx context.Context) error {
	return minidb.Serve(ctx, minidb.Config{Dir: n.dir, Listen: n.addr, MaxConnections: 100, KeepLog: n.keepLog, TLS: n.tls})
}

func (n *node) start(t testing.TB) *node {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- n.serve(ctx) }()
	n.stop = sync.OnceFunc(func() {
		cancel()
		n.admin.Close()
		if err := <-ended; err != nil {
			t.Errorf("%s: %v", n.name, err)
		}
	})
	t.Cleanup(n.stop)
	testkit.Eventually(t, n.name+" listens", func() error {
		conn, err := net.Dial("tcp", n.addr)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return n
}

func startStandalone(t testing.TB) *node { return newNode(t, "alone").create(t, true).start(t) }

func call[Result any](t *testing.T, n *node, method string, argument any) Result {
	t.Helper()
	result, err := minidb.Call[Result](testkit.Context(t), n.admin, method, argument)
	testkit.Must(t, err)
	return result
}

func connect(t *testing.T, n *node) *pgtest.Client { return pgtest.Connect(t, n.dsn) }

// expect runs a simple Query, and compares its first error, or else its rows joined by commas.
func expect(t *testing.T, c *pgtest.Client, sql, want string) {
	t.Helper()
	expectStep(t, c, "Query "+sql, want)
}

func expectStep(t *testing.T, c *pgtest.Client, step, want string) {
	t.Helper()
	if got := result(t, c, step); got != want {
		t.Fatalf("%s: got %q, want %q", step, got, want)
	}
}

func result(t *testing.T, c *pgtest.Client, step string) string {
	t.Helper()
	replies, err := c.Do(step)
	testkit.Must(t, err)
	return cmp.Or(replies.Failure(), strings.Join(replies.Of("DataRow"), ","))
}

// await repeats a query on new connections until it gives want.
func await(t *testing.T, n *node, sql, want string) {
	t.Helper()
	testkit.Eventually(t, sql, func() error {
		c, err := pgtest.Dial(n.dsn, nil)
		if err != nil {
			return err
		}
		defer c.Close()
		if got := result(t, c, "Query "+sql); got != want {
			return fmt.Errorf("got %q, want %q", got, want)
		}
		return nil
	})
}

// send starts a Query that will wait. The step collect reads its replies.
func send(t *testing.T, c *pgtest.Client, sql string) {
	t.Helper()
	expectStep(t, c, "Query "+sql+" | until nothing", "")
}

const collect = "until ReadyForQuery"
