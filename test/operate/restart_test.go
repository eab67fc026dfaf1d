package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// awaitRestart waits until proxy i is another process than old, and serves.
func awaitRestart(t *testing.T, c *testkit.Cluster, i, old int) {
	t.Helper()
	testkit.Eventually(t, "the proxy to be replaced", func() error {
		if pid := c.Info().Proxies[i].PID; pid == old || pid == 0 {
			return errors.New("not yet")
		}
		return nil
	})
	c.Healthy(t)
}

func TestDrainLetsTransactionsFinish(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Replicas: testkit.None})
	busy, idle, pid := testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(0)), c.Info().Proxies[0].PID
	run(t, busy, "create table loads (id int)", "begin", "insert into loads values (1)")

	signalProxy(t, c, 0, syscall.SIGTERM)
	serves(t, c, "/readyz", http.StatusServiceUnavailable, "draining")
	if _, err := idle.WaitForNotification(testkit.Context(t)); sqlState(err) != "57P01" {
		t.Errorf("the idle session got %v", err)
	}
	if _, err := pgx.Connect(testkit.Context(t), c.DSN(0)); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a new connection got %v", err)
	}
	run(t, busy, "insert into loads values (2)", "commit")

	awaitRestart(t, c, 0, pid)
	if got := value(t, testkit.Connect(t, c.DSN(0)), "select sum(id) from loads"); got != "3" {
		t.Errorf("the sum is %s", got)
	}
}

// The application is a connection pool with a bounded lifetime and no retries.
func TestRollingRestartFailsNoTransaction(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{})
	direct := testkit.Connect(t, c.PrimaryNode(t).DSN)
	run(t, direct, "create table loads (id int)")
	var hosts []string
	for _, p := range c.Info().Proxies {
		address, err := url.Parse(p.DSN)
		testkit.Must(t, err)
		hosts = append(hosts, address.Host)
	}
	const workers = 8
	config, err := pgxpool.ParseConfig(strings.Replace(c.DSN(0), hosts[0], strings.Join(hosts, ","), 1))
	testkit.Must(t, err)
	config.MaxConns, config.MaxConnLifetime, config.HealthCheckPeriod = workers, 500*time.Millisecond, 100*time.Millisecond
	pool, err := pgxpool.NewWithConfig(t.Context(), config)
	testkit.Must(t, err)
	t.Cleanup(pool.Close)
	l := startLoad(t, workers, func(ctx context.Context, worker int) error {
		return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, "insert into loads values ($1)", worker)
			return err
		})
	})
	for i, p := range c.Info().Proxies {
		l.advance(500)
		run(t, testkit.Connect(t, dsn(t, p.DSN, "", "holdfast")), "shutdown wait_for_clients")
		awaitRestart(t, c, i, p.PID)
	}
	l.advance(500)
	l.stop()
	if got := value(t, direct, "select count(*) from loads"); got != fmt.Sprint(l.done.Load()) {
		t.Errorf("%s rows for %d transactions", got, l.done.Load())
	}
}
