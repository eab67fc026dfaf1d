package minidb_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"

	"holdfast/internal/minidb"
	"holdfast/internal/testkit"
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
	stop                 func()
}

func newNode(t *testing.T, name string) *node {
	n := &node{name: name, dir: t.TempDir(), addr: testkit.Addr(testkit.Ports(t, 1)), keepLog: 1 << 30}
	n.dsn = fmt.Sprintf("postgres://postgres:%s@%s/app?sslmode=disable", pgtest.Password, n.addr)
	n.admin = &minidb.Client{Peer: minidb.Peer{Addr: n.addr, User: "postgres", Password: pgtest.Password, Database: "app"}}
	t.Cleanup(n.admin.Close)
	return n
}

func (n *node) create(t *testing.T, standalone bool) *node {
	id := minidb.NewIdentity("app", map[string]string{"postgres": pgtest.Password, "alice": pgtest.Password, "boss": pgtest.Password})
	id.Standalone = standalone
	testkit.Must(t, minidb.Create(n.dir, id))
	return n
}

func (n *node) serve(ctx context.Context) error {
	return minidb.Serve(ctx, minidb.Config{Dir: n.dir, Listen: n.addr, MaxConnections: 100, KeepLog: n.keepLog})
}

func (n *node) start(t *testing.T) *node {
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

func startStandalone(t *testing.T) *node { return newNode(t, "alone").create(t, true).start(t) }
