package postgres_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// node is one real server, driven through the engine by the test in place of an agent.
type node struct {
	*postgres.Server
	opts   *engine.Options
	t      *testing.T
	ctx    context.Context
	exited chan struct{}
	log    logBuffer

	// The server's background work reads these.
	beats          atomic.Pointer[heartbeats]
	members, peers atomic.Pointer[[]string]
}

type logBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *logBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

func newNode(t *testing.T, version int, name string, change ...func(*engine.Options)) *node {
	t.Helper()
	n := &node{t: t, ctx: testkit.LongContext(t), exited: make(chan struct{}, 8)}
	n.beats.Store(&heartbeats{})
	n.members.Store(&[]string{"a", "b", "c"})
	n.peers.Store(new([]string))
	dir := testkit.Dir(t)
	opts := engine.Options{
		Name: name, Dir: dir, DataDir: filepath.Join(dir, "data"), Listen: testkit.Addr(testkit.Ports(t, 1)),
		AgentPassword: "agent-password", SuperuserPassword: "it's a \\ pass\nword", MaxConnections: 10,
		Settings: map[string]string{"shared_buffers": "16MB"}, BinDir: testkit.PGBin(t, version), RunAs: "postgres",
		HBA: []string{"host all all 127.0.0.1/32 md5"},
		Record: func(context.Context) (cluster.Record, error) {
			return cluster.Record{Epoch: 2, Claimed: 2, Members: make([]cluster.Member, 3)}, nil
		},
		SharesFiles: func() bool { return false },
		Members:     func() []string { return *n.members.Load() },
		WantsCauses: func() bool { return false },
		Peers:       func() []string { return *n.peers.Load() }, Leader: func() *cluster.Heartbeat { return n.beats.Load().Load() }, Changed: func() {},
		Log: slog.New(slog.NewTextHandler(&n.log, nil)), Exited: func() { n.exited <- struct{}{} },
	}
	opts.LastRecord = func() cluster.Record { return cluster.Record{} }
	for _, f := range change {
		f(&opts)
	}
	var err error
	n.Server, err = postgres.New(opts)
	testkit.Must(t, err)
	n.opts = n.Options()
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("%s:\n%s%s", name, n.log.String(), n.Process.LogSince(n.Process.LogSize()-1200))
		}
		testkit.Must(t, n.Quit(context.Background()))
		n.Close()
		local.FreeSegment(opts.DataDir) // if it was killed
	})
	return n
}

// newTrio returns a primary in epoch 2 with an empty table t, and two standbys that have it.
func newTrio(t *testing.T, version int, change ...func(*engine.Options)) (a, b, c *node, up cluster.Upstream) {
	t.Helper()
	a, b, c = newNode(t, version, "a", change...), newNode(t, version, "b", change...), newNode(t, version, "c", change...)
	testkit.Must(t, a.Init(a.ctx))
	testkit.Must(t, a.Start(a.ctx))
	up = a.promote(2, "b", "c")
	b.rebuild(up)
	c.rebuild(up)
	a.exec("create table t (id int, filler text)")
	a.awaitReplay(b, c)
	return a, b, c, up
}

func eachVersion(t *testing.T, test func(t *testing.T, version int)) {
	t.Parallel()
	testkit.EachVersion(t, test)
}

func (n *node) settle() cluster.Position {
	n.t.Helper()
	settled, err := n.Settle(n.ctx)
	testkit.Must(n.t, err)
	return settled.Position
}

// promote waits for any one of the standbys, if there are any.
func (n *node) promote(epoch uint64, standbys ...string) cluster.Upstream {
	n.t.Helper()
	n.settle()
	history, err := n.Promote(n.ctx, epoch, cluster.Quorum{Standbys: standbys, Need: min(1, len(standbys))})
	testkit.Must(n.t, err)
	n.tendUntil(slotCount + " >= 2")
	return cluster.Upstream{Name: n.opts.Name, SQLAddr: n.opts.Listen, Epoch: epoch, History: history}
}

func (n *node) follow(up cluster.Upstream) {
	n.t.Helper()
	if at := n.settle(); !up.History.Contains(at) {
		n.t.Fatalf("%s is at %s, off %v", n.opts.Name, at, up.History)
	}
	testkit.Must(n.t, n.Follow(n.ctx, up))
}

func (n *node) rebuild(up cluster.Upstream) {
	n.t.Helper()
	testkit.Must(n.t, n.Rebuild(n.ctx, up))
	n.follow(up)
}

// connect logs in as an application would.
func (n *node) connect() *pgx.Conn {
	n.t.Helper()
	config, err := pgx.ParseConfig("postgres://postgres@" + n.opts.Listen + "/app")
	testkit.Must(n.t, err)
	config.Password = n.opts.SuperuserPassword
	conn, err := pgnode.Connect(n.ctx, config)
	testkit.Must(n.t, err)
	n.t.Cleanup(func() { conn.PgConn().Conn().Close() })
	return conn
}

func (n *node) exec(statements ...string) {
	n.t.Helper()
	conn := n.connect()
	defer conn.Close(n.ctx)
	for _, sql := range statements {
		_, err := conn.Exec(n.ctx, sql)
		testkit.Must(n.t, err)
	}
}

func (n *node) text(sql string) (value string) {
	n.t.Helper()
	conn := n.connect()
	defer conn.Close(n.ctx)
	testkit.Must(n.t, conn.QueryRow(n.ctx, "select coalesce(("+sql+")::text, '')").Scan(&value))
	return value
}

func (n *node) want(sql, want string) {
	n.t.Helper()
	if got := n.text(sql); got != want {
		n.t.Fatalf("%s: %s gives %q, want %q", n.opts.Name, sql, got, want)
	}
}

func (n *node) await(condition string) {
	n.t.Helper()
	conn := n.connect()
	defer conn.Close(n.ctx)
	testkit.Eventually(n.t, n.opts.Name+": "+condition, func() error { return holds(n.ctx, conn, condition) })
}

// tendUntil is await, with the agent's calls of Status meanwhile.
func (n *node) tendUntil(condition string) {
	n.t.Helper()
	conn, err := pgnode.Connect(n.ctx, n.Admin())
	testkit.Must(n.t, err)
	defer conn.Close(n.ctx)
	testkit.Eventually(n.t, n.opts.Name+": "+condition, func() error {
		if _, err := n.Status(n.ctx); err != nil {
			return err
		}
		return holds(n.ctx, conn, condition)
	})
}

func holds(ctx context.Context, conn *pgx.Conn, condition string) error {
	var met bool
	if err := conn.QueryRow(ctx, "select coalesce(("+condition+"), false)").Scan(&met); err != nil || met {
		return err
	}
	return errors.New("it is false")
}

func (n *node) awaitReplay(standbys ...*node) {
	n.t.Helper()
	testkit.Must(n.t, n.Barrier(n.ctx))
	end := n.text("select pg_current_wal_flush_lsn()")
	for _, s := range standbys {
		s.await("pg_last_wal_replay_lsn() >= '" + end + "'")
	}
}

const (
	ids           = "select string_agg(id::text, ',' order by id) from t"
	slotCount     = "(select count(*) from pg_replication_slots)"
	commitWaiting = "exists (select from pg_stat_activity where wait_event = 'SyncRep')"
)

// begin starts a statement and returns where its outcome will arrive.
func (n *node) begin(sql string) <-chan error {
	conn, done := n.connect(), make(chan error, 1)
	go func() {
		_, err := conn.Exec(n.ctx, sql)
		done <- err
	}()
	return done
}

// wantStuck commits a statement that no standby may acknowledge.
func (n *node) wantStuck(sql string) <-chan error {
	n.t.Helper()
	done := n.begin(sql)
	n.await(commitWaiting)
	select {
	case err := <-done:
		n.t.Fatalf("a commit on %s was acknowledged with no standby that has it (error: %v)", n.opts.Name, err)
	case <-time.After(300 * time.Millisecond): // several attempts of a standby to connect
	}
	return done
}

func (n *node) awaitGone() {
	n.t.Helper()
	testkit.Eventually(n.t, "every process is gone", func() error {
		if left := local.ServerPIDs(n.opts.DataDir); len(left) > 0 {
			return fmt.Errorf("%v are left", left)
		}
		return nil
	})
}
