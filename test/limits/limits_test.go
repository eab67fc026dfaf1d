// Package limits checks that a proxy refuses clearly past its limits, and stays
// within its memory when far more than that passes through it.
package limits

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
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
	const clients, backends, kept = 40, 6, 50
	t.Parallel()
	dsn := start(t, backends, func(l *config.Limits) {
		l.Clients, l.Settings, l.Statements, l.BackendStatements, l.Message.Bytes = clients, 300, 100, kept, 1<<20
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

	t.Run("size of a CopyData", func(t *testing.T) {
		client := pgtest.Connect(t, dsn)
		_, err := client.Must("Query copy t from stdin | until CopyInResponse")
		testkit.Must(t, err)
		wantRefusal(t, client, "CopyData row<0a> | Raw d<00><a0><00><00> | until EOF", "FATAL 54000", "1048576")
		if rows := pgtest.Exec(t, dsn, "table t"); rows != nil {
			t.Errorf("a refused COPY took effect")
		}
	})

	t.Run("statements on a backend", func(t *testing.T) {
		client := pgtest.Connect(t, dsn)
		client.Exec(t, "begin")
		for i := range 10 * kept {
			step := fmt.Sprintf("Close S s%d | Parse s%[1]d select %d | Call s%[1]d | Sync", i%100, i)
			_, err := client.Must(step)
			testkit.Must(t, err)
		}
		if replies, err := client.Must("Call s0 | Sync"); err != nil || replies.Of("DataRow")[0] != "400" {
			t.Errorf("an old statement gave %v\n%s", err, replies)
		}
		const plans = "select count(*) from pg_backend_memory_contexts where name = 'CachedPlanSource'"
		if n, _ := strconv.Atoi(client.Exec(t, plans)[0]); n == 0 || n > kept+1 { // and the unnamed one
			t.Errorf("the backend has %d statements", n)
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

	t.Run("settings that have been reset", func(t *testing.T) {
		client := pgtest.Connect(t, dsn)
		for i := range 2*300 - 1 {
			client.Exec(t, fmt.Sprintf("set app.r%d = 1; reset app.r%[1]d", i))
		}
		wantRefusal(t, client, "Query set app.extra = 1", "ERROR 54000", "settings")
	})

	t.Run("settings at login", func(t *testing.T) {
		settings := map[string]string{}
		for i := range 301 {
			settings[fmt.Sprint("app.s", i)] = "1"
		}
		if _, err := pgtest.Dial(dsn, settings); err == nil || !strings.Contains(err.Error(), "54000") {
			t.Errorf("one setting too many got %v", err)
		}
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

func TestAListenerThatDoesNotReadIsEnded(t *testing.T) {
	t.Parallel()
	dsn := start(t, 6, defaults).DSN(0)
	deaf, sender := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	deaf.Exec(t, "listen news", "begin", "select 1") // a block holds its notifications back, so none wait in the socket
	sender.Exec(t, "select count(pg_notify('news', n || repeat('x', 7900))) from generate_series(1, 3000) n")
	testkit.Eventually(t, "the listener to be ended", func() error {
		if replies, err := deaf.Do("Query select 1"); replies.Failure() != "FATAL 08006" || !strings.Contains(replies.String(), "missed notifications") {
			return errors.Join(err, errors.New(replies.String()))
		}
		return nil
	})
	sender.Exec(t, "notify news")
}
