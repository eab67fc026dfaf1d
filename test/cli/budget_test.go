package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// census counts one role's backends on every node, over and over.
type census struct {
	mu   sync.Mutex
	most int
}

// A backend counts only if it is seen in two rounds running. The nodes cannot be
// read at one instant, and only then is it sure to have existed between the rounds.
func (c *census) run(ctx context.Context, nodes []local.NodeInfo) {
	conns := make([]*pgx.Conn, len(nodes))
	for previous := map[string]bool{}; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		seen, lasting := map[string]bool{}, 0
		for i, n := range nodes {
			if conns[i] == nil || conns[i].IsClosed() {
				if conns[i], _ = pgx.Connect(ctx, n.DSN); conns[i] == nil {
					continue // the node is down
				}
				defer conns[i].Close(ctx)
			}
			rows, _ := conns[i].Query(ctx, "select concat(pid, backend_start) from pg_stat_activity where usename = 'worker'")
			backends, _ := pgx.CollectRows(rows, pgx.RowTo[string]) // none, if the node has just died
			for _, backend := range backends {
				if seen[backend] = true; previous[backend] {
					lasting++
				}
			}
		}
		c.mu.Lock()
		previous, c.most = seen, max(c.most, lasting)
		c.mu.Unlock()
	}
}

// crowd is more clients of one proxy than the whole budget could serve.
type crowd struct {
	done atomic.Int64
	stop func()
}

func startCrowd(t *testing.T, addr string, clients int) *crowd {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	c := &crowd{stop: func() { cancel(); running.Wait() }}
	t.Cleanup(c.stop)
	for i := range clients {
		sql := []string{"begin; insert into t values (1); select pg_sleep(0.005); commit", "select count(*) from generate_series(1, 2000)"}[i%2]
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				conn, err := pgx.Connect(ctx, "postgres://worker:x@"+addr+"/app?sslmode=disable")
				for err == nil {
					if _, err = conn.Exec(ctx, sql); err != nil {
						conn.PgConn().Conn().Close()
					} else if i%2 == 0 {
						c.done.Add(1)
					}
				}
			}
		})
	}
	return c
}

func (c *crowd) awaitProgress(t *testing.T, what string) {
	t.Helper()
	goal := c.done.Load() + 50
	testkit.Eventually(t, what, func() error {
		if left := goal - c.done.Load(); left > 0 {
			return fmt.Errorf("%d commits are missing", left)
		}
		return nil
	})
}

func TestTheBudgetHoldsInPgStatActivity(t *testing.T) {
	t.Parallel()
	const budget = 12
	c := testkit.StartCluster(t, local.Options{Backends: budget})
	execute(t, c.DSN(0), "create role worker login password 'x'; create table t (a int); grant all on t to worker")
	info := c.Info()
	address := func(i int) string { return testkit.Addr(c.Options.Port + i) }

	var count census
	var counting sync.WaitGroup
	counting.Go(func() { count.run(t.Context(), info.Nodes) })
	t.Cleanup(counting.Wait)
	check := func(when string) {
		t.Helper()
		count.mu.Lock()
		defer count.mu.Unlock()
		if count.most > budget {
			t.Fatalf("%s, the proxies held %d backends of %d", when, count.most, budget)
		}
	}
	awaitAll := func(proxy string) {
		t.Helper()
		testkit.Eventually(t, proxy+" holds the whole budget", func() error {
			s, err := c.Control().Status(testkit.Context(t))
			for _, p := range s.Proxies {
				if p.Name == proxy && p.Held == budget {
					return nil
				}
			}
			return fmt.Errorf("the proxies are %+v (%w)", s.Proxies, err)
		})
	}

	first := startCrowd(t, address(0), 2*budget)
	awaitAll("proxy1")
	second := startCrowd(t, address(1), 2*budget)
	second.awaitProgress(t, "the second proxy is served")
	check("as demand moved")

	// A third joins, started by hand from a copy of the first one's file.
	path, addr := filepath.Join(t.TempDir(), "extra.toml"), testkit.Addr(testkit.Ports(t, 1))
	rewrite(t, c.ConfigPath("proxy1"), path, func(f *config.File) { f.Proxy.Name, f.Proxy.Listen, f.Proxy.HTTP = "extra", addr, "" })
	start(t, "proxy", "--config", path)
	third := startCrowd(t, addr, 2*budget)
	third.awaitProgress(t, "the new proxy is served")
	check("as a proxy joined")

	c.KillPrimary(t)
	for _, crowd := range []*crowd{first, second, third} {
		crowd.awaitProgress(t, "every proxy is served after the failover")
	}
	check("across a failover")

	local.KillProxy(path)
	third.stop()
	thaw := testkit.Freeze(t, local.ProxyPIDs(info.Proxies[1].Config)...)
	awaitAll("proxy1")
	check("as proxies died and froze")

	thaw()
	second.awaitProgress(t, "the thawed proxy is served")
	first.stop()
	awaitAll("proxy2")
	check("as a proxy thawed")
	if count.mu.Lock(); count.most != budget {
		t.Errorf("the census saw at most %d backends of %d", count.most, budget)
	}
	count.mu.Unlock()
}
