// Package limits checks that a proxy refuses clearly past its limits, and stays
// within its memory when far more than that passes through it.
package limits

import (
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"holdfast/internal/config"
	"holdfast/internal/local"
	"holdfast/internal/testkit"
	"holdfast/test/pgtest"
)

func start(t *testing.T, backends int, configure func(*config.Limits)) *testkit.Cluster {
	return testkit.StartCluster(t, local.Options{
		Engine: "postgres", Proxies: 1, Backends: backends,
		Configure: func(_ string, f *config.File) { configure(&f.Proxy.Limits) },
	})
}

// wantRefusal also requires the message to say what is wrong.
func wantRefusal(t *testing.T, client *pgtest.Client, step, failure, words string) {
	t.Helper()
	replies, err := client.Do(step)
	if err != nil || replies.Failure() != failure || !strings.Contains(replies.String(), words) {
		t.Fatalf("%.80s: want %s with %q: %v\n%s", step, failure, words, err, replies)
	}
}

func TestPastALimitTheProxyRefuses(t *testing.T) {
	const clients, backends = 40, 6
	t.Parallel()
	dsn := start(t, backends, func(l *config.Limits) {
		l.Clients, l.Settings, l.Statements, l.Message.Bytes = clients, 300, 100, 1<<20
		l.LoginTimeout.Duration, l.QueueTimeout.Duration = 3*time.Second, 3*time.Second
	}).DSN(0)
	pgtest.Exec(t, dsn, "create table t (v text)")

	t.Run("message size", func(t *testing.T) {
		client := pgtest.Connect(t, dsn)
		client.Exec(t, "select '<1000000*x>'", "begin")
		wantRefusal(t, client, "Query insert into t values ('<2000000*x>')", "ERROR 54000", "1048576")
		client.Exec(t, "rollback")
		wantRefusal(t, client, "Run insert into t values ($1) <- <2000000*x> | Sync", "ERROR 54000", "1048576")
		if rows := client.Exec(t, "table t"); rows != nil {
			t.Errorf("a refused insert took effect")
		}
	})

	t.Run("statements", func(t *testing.T) {
		client := pgtest.Connect(t, dsn)
		for i := range 100 {
			client.Exec(t, fmt.Sprintf("prepare s%d as select 1", i))
		}
		wantRefusal(t, client, "Parse extra select 1 | Sync", "ERROR 54000", "prepared statements")
		wantRefusal(t, client, "Query prepare extra as select 1", "ERROR 54000", "prepared statements")
		client.Exec(t, "execute s0", "deallocate s0", "prepare extra as select 1")
	})

	t.Run("settings", func(t *testing.T) {
		client := pgtest.Connect(t, dsn)
		for i := range 300 {
			client.Exec(t, fmt.Sprintf("set app.s%d = 1", i))
		}
		wantRefusal(t, client, "Query set app.extra = 1", "ERROR 54000", "settings")
		client.Exec(t, "set app.s0 = 2", "show app.s299", "discard all", "set app.extra = 1")
	})

	t.Run("wait for a backend", func(t *testing.T) {
		var holders []*pgtest.Client
		for range backends {
			holders = append(holders, pgtest.Connect(t, dsn))
		}
		waiter := pgtest.Connect(t, dsn)
		for _, holder := range holders {
			holder.Exec(t, "begin; insert into t values ('held')")
		}
		wantRefusal(t, waiter, "Query insert into t values ('late')", "ERROR 53300", "did not run")
		holders[0].Exec(t, "rollback")
		if rows := waiter.Exec(t, "table t"); rows != nil {
			t.Errorf("a refused insert took effect")
		}
	})

	t.Run("login time", func(t *testing.T) {
		address, err := url.Parse(dsn)
		testkit.Must(t, err)
		conn, err := net.Dial("tcp", address.Host)
		testkit.Must(t, err)
		testkit.Must(t, conn.SetDeadline(time.Now().Add(pgtest.Patience)))
		if _, err := io.ReadAll(conn); err != nil {
			t.Errorf("a client that never logs in was kept: %v", err)
		}
		testkit.Must(t, conn.Close())
	})

	t.Run("clients", func(t *testing.T) {
		var first *pgtest.Client
		for range clients {
			first = pgtest.Connect(t, dsn)
		}
		if _, err := pgtest.Dial(dsn, nil); err == nil || !strings.Contains(err.Error(), "53300") {
			t.Fatalf("one client too many got %v", err)
		}
		first.Exec(t, "select 1")
	})
}
