package control_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
)

// standIn plays a proxy's part: it follows the views and answers each with its usage.
type standIn struct {
	*client.Client
	stop    context.CancelFunc
	cancels chan passedCancel

	mu     sync.Mutex
	view   control.View
	usage  control.Usage
	viewed chan struct{} // has a token when the view may have changed
}

type passedCancel struct {
	key control.CancelKey
	by  time.Time
}

func startStandIn(t testing.TB, cfg control.ClientConfig, name string) *standIn {
	t.Helper()
	p := newStandIn(t, cfg, name)
	p.start(t)
	return p
}

func newStandIn(t testing.TB, cfg control.ClientConfig, name string) *standIn {
	t.Helper()
	cfg.Name, cfg.Logger = name, slog.New(slog.DiscardHandler)
	c, err := client.New(cfg)
	testkit.Must(t, err)
	return &standIn{Client: c, viewed: make(chan struct{}, 1), cancels: make(chan passedCancel, 16)}
}

func (p *standIn) start(t testing.TB) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	p.stop = stop
	var running sync.WaitGroup
	running.Go(func() {
		p.Run(ctx, client.Events{
			View: p.obey,
			Cancel: func(key control.CancelKey, by time.Time) bool {
				p.cancels <- passedCancel{key, by}
				return true
			},
		})
	})
	t.Cleanup(running.Wait)
	p.await(t, "a view arrives", func(v control.View) bool { return v.Epoch > 0 })
}

func clientConfig(t testing.TB, c *testkit.Cluster) control.ClientConfig {
	file, err := config.Load(c.ConfigPath("db1"))
	testkit.Must(t, err)
	return file.Control(nil)
}

func (p *standIn) obey(v control.View) {
	p.update(func(u *control.Usage) { p.view, u.Grant = v, v.Grant })
	select {
	case p.viewed <- struct{}{}:
	default:
	}
}

func (p *standIn) update(change func(*control.Usage)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.usage)
	p.SetUsage(p.usage)
}

func (p *standIn) current() control.View {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.view
}

func (p *standIn) await(t testing.TB, what string, ok func(control.View) bool) control.View {
	t.Helper()
	for patience := time.After(testkit.Patience); ; {
		v := p.current()
		if ok(v) {
			return v
		}
		select {
		case <-p.viewed:
		case <-patience:
			t.Fatalf("gave up waiting until %s; the view is %+v", what, v)
		}
	}
}

// frontierConn drives a frontier connection one request at a time.
type frontierConn struct {
	net.Conn
	quoted uint64
	buf    [1024]byte
}

func (p *standIn) dialFrontier(t testing.TB) *frontierConn {
	t.Helper()
	conn, err := p.DialFrontier(testkit.Context(t), p.current(), (&net.Dialer{}).DialContext)
	testkit.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	return &frontierConn{Conn: conn}
}

func (c *frontierConn) try() (f control.Frontier, err error) {
	if _, err := c.Write(control.AppendFrontierRequest(c.buf[:0], control.FrontierRequest{Catalog: c.quoted})); err != nil {
		return f, err
	}
	for have := 0; ; {
		n, err := io.ReadAtLeast(c, c.buf[have:], 1)
		if err != nil {
			return f, err
		}
		have += n
		if n, err := control.ParseFrontier(c.buf[:have], &f); n > 0 || err != nil {
			return f, err
		}
	}
}

// await asks until an answer with a lease passes the check.
func (c *frontierConn) await(t testing.TB, what string, ok func(control.Frontier) bool) control.Frontier {
	t.Helper()
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		f, err := c.try()
		testkit.Must(t, err)
		if f.Lease > 0 && ok(f) {
			return f
		}
		if time.Since(start) > testkit.Patience {
			t.Fatalf("gave up waiting until %s; the frontier is %+v", what, f)
		}
	}
}

func (c *frontierConn) ask(t testing.TB) control.Frontier {
	t.Helper()
	return c.await(t, "there is a lease", func(f control.Frontier) bool { return f.Safe > 0 })
}

// backend is a connection such as a proxy holds.
type backend struct {
	*pgx.Conn
	id control.Backend
}

func openBackend(t testing.TB, dsn, node string, epoch uint64) backend {
	t.Helper()
	conn := testkit.Connect(t, dsn)
	var isolation string
	var start time.Time
	testkit.Must(t, pgx.BeginFunc(testkit.Context(t), conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(testkit.Context(t), probe.OwnRole); err != nil {
			return err
		}
		return tx.QueryRow(testkit.Context(t), probe.Backend).Scan(&isolation, &start)
	}))
	started := start.Sub(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)).Microseconds()
	return backend{conn, control.Backend{Node: node, Epoch: epoch, Database: conn.Config().Database, PID: conn.PgConn().PID(), Started: started}}
}

func (b backend) run(t testing.TB, sql string, args ...any) {
	t.Helper()
	_, err := b.Exec(testkit.Context(t), sql, args...)
	testkit.Must(t, err)
}

// mark leaves the backend just short of the COMMIT that would add the token to the table t.
func (b backend) mark(t testing.TB, token string) {
	t.Helper()
	b.run(t, "begin")
	b.run(t, "savepoint s") // the marker's own record then has another xid
	b.run(t, "insert into t values ($1)", token)
	result := b.PgConn().ExecParams(testkit.Context(t), probe.Marker, [][]byte{[]byte(token)}, []uint32{pgtype.TextOID}, nil, nil).Read()
	testkit.Must(t, result.Err)
}

func (b backend) doubt(token string, f control.Frontier) control.Doubt {
	return control.Doubt{Backend: b.id, Token: token, From: control.Position{Epoch: f.Epoch, LSN: f.Safe}}
}

func count(t testing.TB, conn *pgx.Conn, sql string, args ...any) (n int) {
	t.Helper()
	testkit.Must(t, conn.QueryRow(testkit.Context(t), sql, args...).Scan(&n))
	return n
}

func signalAll(pids []int, send func(pid int) error) {
	for _, pid := range pids {
		_ = send(pid) // a short-lived one may have ended
	}
}

// commitMarked sends an insert, its marker and the commit in one write.
func (b backend) commitMarked(ctx context.Context, token string) error {
	var batch pgconn.Batch
	for _, sql := range []string{"insert into t values ($1)", probe.Marker} {
		batch.ExecParams(sql, [][]byte{[]byte(token)}, []uint32{pgtype.TextOID}, nil, nil)
	}
	return b.PgConn().ExecBatch(ctx, &batch).Close()
}
