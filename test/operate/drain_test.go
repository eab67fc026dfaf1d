package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

// startBalancer runs the manual's HAProxy example in front of two proxies, and returns its DSN and its log. edits are pairs of old and new text.
func startBalancer(t *testing.T, c *testkit.Cluster, edits ...string) (dsn, log string) {
	manual, err := os.ReadFile("../../docs/deploy.md")
	testkit.Must(t, err)
	example := string(regexp.MustCompile("(?s)```haproxy\n(.*?)```").FindSubmatch(manual)[1])
	address := testkit.Addr(testkit.Ports(t, 1))
	example = strings.Replace(example, "bind :5432", "bind "+address+"\n    option log-health-checks", 1)
	var front *url.URL
	for i, p := range c.Info().Proxies {
		front, err = url.Parse(p.DSN)
		testkit.Must(t, err)
		status, err := url.Parse(p.HTTP)
		testkit.Must(t, err)
		example = strings.Replace(example, fmt.Sprintf("192.0.2.1%d:6432 check port 6480", i+1), front.Host+" check port "+status.Port(), 1)
	}
	if strings.Contains(example, "192.0.2.") || !strings.Contains(example, address) {
		t.Fatalf("the example has addresses that this test does not know:\n%s", example)
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	testkit.Must(t, os.WriteFile(path, []byte("global\n    maxconn 200\n    nbthread 1\n"+strings.NewReplacer(edits...).Replace(example)), 0o600))
	balancer, err := peers.Start(path+".log", "/usr/sbin/haproxy", "-db", "-f", path)
	testkit.Must(t, err)
	t.Cleanup(balancer.Kill)
	front.Host = address
	return front.String(), balancer.Log
}

func TestNoLoginThroughTheManualsBalancerFailsInADrain(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Replicas: testkit.None, NoRestart: true})
	dsn, log := startBalancer(t, c)
	testkit.Eventually(t, "both proxies to be checked", func() error {
		if text, _ := os.ReadFile(log); strings.Count(string(text), "succeeded") < 2 {
			return fmt.Errorf("HAProxy says: %s", text)
		}
		return nil
	})
	l := startLoad(t, 2, func(ctx context.Context, _ int) error {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, "select pg_sleep(0.01)")
		return err
	})
	l.advance(20)
	signalProxy(t, c, 0, syscall.SIGTERM)
	serves(t, c, "/readyz", http.StatusServiceUnavailable, "draining")
	run(t, testkit.Connect(t, c.DSN(0)), "select 'it still listens'")
	testkit.Eventually(t, "the proxy to end", func() error {
		if pids := c.ProxyPIDs("proxy1"); len(pids) > 0 {
			return fmt.Errorf("%v are left", pids)
		}
		return nil
	})
	l.advance(20)
	l.stop()
}

func TestADrainEndsSessionsGraduallyUnlessInterrupted(t *testing.T) {
	t.Parallel()
	const sessions, pace = 40, 50 * time.Millisecond
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Replicas: testkit.None, Configure: func(_ string, f *config.File) { f.Proxy.DrainDelay.Duration = time.Hour }})
	end := func(signal syscall.Signal) (ends []time.Duration) {
		ended, pid := make(chan time.Time), c.Info().Proxies[0].PID
		for range sessions {
			conn := testkit.Connect(t, c.DSN(0))
			go func() {
				if _, err := conn.WaitForNotification(testkit.Context(t)); sqlState(err) != "57P01" {
					t.Errorf("an idle session got %v", err)
				}
				ended <- time.Now()
			}()
		}
		start := time.Now()
		signalProxy(t, c, 0, signal)
		for range sessions {
			ends = append(ends, testkit.Receive(t, ended).Sub(start))
		}
		awaitRestart(t, c, 0, pid)
		return ends
	}
	// Each session's moment is random, so all are in the first half once in 2^40 runs.
	if last := slices.Max(end(syscall.SIGTERM)); last < sessions*pace/2-pace {
		t.Errorf("every session had ended after %v", last)
	}
	serves(t, c, "/readyz", http.StatusOK, "serving") // so that only an interrupt ends it within the hour
	end(syscall.SIGINT)
}
