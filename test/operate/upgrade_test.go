package operate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

var sslmodes = []string{"disable", "require"}

// No client here ever reconnects or retries, but for the pgbench that connects for each transaction.
func TestRollingUpgradeFailsNoTransaction(t *testing.T) {
	t.Parallel()
	const backends, workers = 12, 8
	in := startInstallation(t, local.Options{Backends: backends})
	direct := testkit.Connect(t, in.PrimaryNode(t).DSN)
	run(t, direct, "create table loads (id serial, worker int)", "create role shop superuser login password 'secret'")
	pgbench := filepath.Join(in.Options.PGBin, "pgbench")
	if output, err := testkit.Command(t, pgbench, "-i", "-I", "dtGp", in.DSN(0)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	shop := func(proxy int, sslmode string) string { return dsn(t, in.url(proxy, sslmode), "shop", "") }

	var finishers []func()
	for _, args := range [][]string{
		{"-c4", "-Mprepared", shop(0, "disable")},
		{"-c4", "-Mprepared", shop(1, "require")},
		{"-c1", "-Msimple", "--connect", shop(0, "require")},
	} {
		var output bytes.Buffer
		cmd := testkit.Command(t, pgbench, append([]string{"-n", "-N", "-T3600"}, args...)...)
		cmd.Stdout, cmd.Stderr = &output, &output
		testkit.Must(t, cmd.Start())
		finishers = append(finishers, func() {
			_ = cmd.Process.Signal(syscall.SIGALRM) // tells it that its time is up; Wait says if it had ended
			if err := cmd.Wait(); err != nil || !strings.Contains(output.String(), "failed transactions: 0 ") {
				t.Errorf("pgbench %v: %v\n%s", args[:len(args)-1], err, &output)
			}
		})
	}
	var conns []*pgx.Conn
	for worker := range workers {
		conns = append(conns, testkit.Connect(t, shop(worker%2, sslmodes[worker/2%2])))
		run(t, conns[worker], fmt.Sprint("set app.worker = ", worker))
	}
	l := startLoad(t, workers, func(ctx context.Context, worker int) error {
		conn := conns[worker]
		if _, err := conn.Exec(ctx, "insert into loads (worker) values (current_setting($1)::int)", "app.worker"); err != nil {
			return err
		}
		var id, stored int
		if err := conn.QueryRow(ctx, "select lastval()").Scan(&id); err != nil {
			return err
		}
		if err := conn.QueryRow(ctx, "select worker from loads where id = $1", id).Scan(&stored); err != nil || stored != worker {
			return fmt.Errorf("row %d has worker %d: %w", id, stored, err)
		}
		return nil
	})
	watch := startLoad(t, 1, func(ctx context.Context, _ int) error {
		time.Sleep(5 * time.Millisecond)
		// One look at the server's list is not atomic, but those that two looks show were there together.
		var looks [2][]int32
		for i := range looks {
			if err := direct.QueryRow(ctx, "select array(select pid from pg_stat_activity where usename = 'shop')").Scan(&looks[i]); err != nil {
				return err
			}
		}
		if held := slices.DeleteFunc(looks[0], func(pid int32) bool { return !slices.Contains(looks[1], pid) }); len(held) > backends {
			return fmt.Errorf("%d connections with a budget of %d", len(held), backends)
		}
		return nil
	})

	before := in.Info()
	for range 2 { // the second time, the sessions are those that have moved already
		in.installRelease()
		for i := range before.Proxies {
			l.advance(100)
			in.upgradeFully(i)
		}
	}
	for _, node := range append(in.Standbys(t), in.PrimaryNode(t)) {
		l.advance(100)
		testkit.Must(t, syscall.Kill(node.AgentPID, syscall.SIGUSR2))
		testkit.Eventually(t, "the agent to run the new binary", func() error { return in.runsInstalled(node.AgentPID) })
		in.Healthy(t)
	}
	l.advance(100)
	l.stop()
	watch.stop()
	for _, finish := range finishers {
		finish()
	}
	if got := value(t, conns[0], "select count(*) from loads"); got != fmt.Sprint(l.done.Load()) {
		t.Errorf("%s rows for %d transactions", got, l.done.Load())
	}
	if got := value(t, conns[0], "select (select sum(abalance) from pgbench_accounts) = (select sum(delta) from pgbench_history)"); got != "t" {
		t.Errorf("pgbench's accounts agree with its history: %q", got)
	}
	if after := in.Info(); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Error("a member was restarted")
	}
}

func TestUpgradeKeepsTheDefaultsOfALogin(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	direct := testkit.Connect(t, in.PrimaryNode(t).DSN)
	run(t, direct, "create role shop login password 'secret'", "alter role shop set search_path = one", "alter role shop set idle_session_timeout = '1h'")
	conn := testkit.Connect(t, dsn(t, in.DSN(0), "shop", ""))
	run(t, direct, "alter role shop reset all", "alter role shop set work_mem = '9MB'")
	in.upgradeFully(0)
	run(t, conn, "reset all")
	const reading = "select concat_ws(' ', current_setting('search_path'), current_setting('work_mem'), current_setting('idle_session_timeout'))"
	if got := value(t, conn, reading); got != "one 4MB 1h" {
		t.Errorf("its settings are %s", got)
	}
}

func TestUpgradeMovesTheWholeSession(t *testing.T) {
	t.Parallel()
	for _, sslmode := range sslmodes {
		t.Run(sslmode, func(t *testing.T) {
			t.Parallel()
			in, ctx := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None}), testkit.Context(t)
			url := in.url(0, sslmode, "application_name=old_shop")
			conn, other, latin := testkit.Connect(t, url), testkit.Connect(t, url), testkit.Connect(t, url)
			run(t, conn, "create table loads (id serial)", "create table wide (a int)", "create role clerk", "grant all on loads, loads_id_seq, wide to clerk",
				"create schema east", "create table east.loads as select 70 as id",
				"insert into loads default values", "set application_name = 'renamed'", "set app.tenant = '7'",
				"set datestyle = 'ISO, DMY'", "prepare by_sql(int) as select $1 + 1")
			run(t, other, "set search_path = east")
			run(t, latin, "set client_encoding = 'LATIN1'", "set app.name = 'caf\xe9'")
			prepare := func(conn *pgx.Conn, name, sql string) {
				_, err := conn.PgConn().Prepare(ctx, name, sql, nil)
				testkit.Must(t, err)
			}
			prepare(conn, "day", "select '1/2/2000'::date")
			prepare(conn, "last", "select currval('loads_id_seq')")
			prepare(conn, "pid", "select pid from pg_stat_activity where pid = pg_backend_pid()")
			prepare(conn, "wide", "select * from wide")
			prepare(conn, "same", "select id from loads")
			prepare(other, "same", "select id from loads")
			run(t, other, "insert into public.loads default values", "alter table public.wide add b int")
			run(t, conn, "set datestyle = 'ISO, MDY'", "set role clerk")
			prepare(conn, "", "select 'unnamed'")

			middle := in.upgradeFully(0)
			in.upgradeFully(0)
			ends(t, middle)
			shows(t, console(t, in.Cluster), "show clients", "old_process=false", fmt.Sprint("id=", conn.PgConn().PID()), "addr="+conn.PgConn().Conn().LocalAddr().String())

			execute := func(conn *pgx.Conn, name, want string) {
				t.Helper()
				result := conn.PgConn().ExecPrepared(ctx, name, nil, nil, nil).Read()
				got := sqlState(result.Err)
				if len(result.Rows) > 0 {
					got = string(result.Rows[0][0])
				}
				if got != want {
					t.Errorf("statement %q gives %s, want %s", name, got, want)
				}
			}
			execute(conn, "", "unnamed")
			execute(conn, "pid", fmt.Sprint(conn.PgConn().PID()))
			execute(conn, "day", "2000-02-01")
			execute(conn, "last", "1")
			execute(conn, "wide", "0A000")
			execute(conn, "same", "1")
			execute(other, "same", "70")
			for _, c := range []struct {
				conn      *pgx.Conn
				sql, want string
			}{
				{conn, "execute by_sql(2)", "3"},
				{conn, "select concat_ws(' ', lastval(), current_user, current_setting('app.tenant'), current_setting('application_name'))", "1 clerk 7 renamed"},
				{other, "select concat_ws(' ', lastval(), current_user)", "2 postgres"},
				{latin, "show app.name", "caf\xe9"},
				{conn, "select length(repeat('x', 20000000)) + length('" + strings.Repeat("y", 3000000) + "')", "23000000"},
			} {
				if got := value(t, c.conn, c.sql); got != c.want {
					t.Errorf("%.100s gives %q, want %q", c.sql, got, c.want)
				}
			}
			if got := len(value(t, conn, "select repeat('x', 20000000)")); got != 20000000 {
				t.Errorf("a large value has %d bytes", got)
			}
			if run(t, conn, "reset all"); conn.PgConn().ParameterStatus("application_name") != "old_shop" {
				t.Errorf("RESET ALL gives the application_name %q", conn.PgConn().ParameterStatus("application_name"))
			}
			cancels(t, in, conn)
		})
	}
}

// cancels checks that the session's cancel key stops its statement.
func cancels(t *testing.T, in *installation, conn *pgx.Conn) {
	t.Helper()
	ctx, direct := testkit.Context(t), testkit.Connect(t, in.PrimaryNode(t).DSN)
	result := conn.PgConn().Exec(ctx, "select pg_sleep(600)")
	shows(t, direct, "select wait_event from pg_stat_activity", "wait_event=PgSleep")
	testkit.Must(t, conn.PgConn().CancelRequest(ctx))
	if err := result.Close(); sqlState(err) != "57014" {
		t.Errorf("the cancelled statement got %v", err)
	}
}

func TestUpgradeKeepsWhatCannotMove(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	open, pinned, listener := testkit.Connect(t, in.url(0, "require")), testkit.Connect(t, in.url(0, "disable")), testkit.Connect(t, in.url(0, "disable"))
	run(t, open, "create table loads (id int)", "begin", "insert into loads values (1)")
	run(t, pinned, "create temp table mine as select 5 as n")
	run(t, listener, "listen news")
	in.upgrade(0)
	in.upgrade(0)

	run(t, testkit.Connect(t, in.DSN(0)), "notify news, 'still here'")
	if n, err := listener.WaitForNotification(testkit.Context(t)); err != nil || n.Payload != "still here" {
		t.Errorf("the listener got %v, %v", n, err)
	}
	if got := value(t, pinned, "select n from mine"); got != "5" {
		t.Errorf("the temporary table holds %s", got)
	}
	cancels(t, in, pinned)

	// Each moves on, through both later processes, once it is free to.
	run(t, open, "insert into loads values (2)", "commit")
	run(t, pinned, "discard all")
	run(t, listener, "unlisten *")
	for _, conn := range []*pgx.Conn{open, pinned, listener} {
		shows(t, console(t, in.Cluster), "show clients", "old_process=false", fmt.Sprint("id=", conn.PgConn().PID()))
		if got := value(t, conn, "select sum(id) from loads"); got != "3" {
			t.Errorf("the sum is %s", got)
		}
	}
}

func TestTheConsoleReachesSessionsInOldProcesses(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	pinned := testkit.Connect(t, in.url(0, "disable"))
	run(t, pinned, "create temp table mine as select 5 as n")
	in.upgrade(0)
	in.upgrade(0)
	admin, id := console(t, in.Cluster), fmt.Sprint("id=", pinned.PgConn().PID())
	shows(t, admin, "show pinned", id, "old_process=true")

	run(t, admin, "pause")
	done := make(chan error, 1)
	go func() { done <- pinned.PgConn().Exec(testkit.Context(t), "insert into mine values (6)").Close() }()
	shows(t, admin, "show clients", id, "state=waiting for a primary")
	run(t, admin, "resume")
	testkit.Must(t, testkit.Receive(t, done))

	run(t, admin, "kill app")
	if _, err := pinned.PgConn().ReceiveMessage(testkit.Context(t)); sqlState(err) != "57P01" {
		t.Errorf("after KILL the session got %v", err)
	}
}

func TestFailoverInTheMiddleOfAnUpgrade(t *testing.T) {
	t.Parallel()
	in, ctx := startInstallation(t, local.Options{Proxies: 1}), testkit.Context(t)
	open, moved := testkit.Connect(t, in.url(0, "require")), testkit.Connect(t, in.url(0, "require"))
	run(t, open, "create table loads (id int)", "begin", "insert into loads values (1)")
	_, err := moved.Prepare(ctx, "add", "insert into loads values ($1)")
	testkit.Must(t, err)
	in.upgrade(0)
	shows(t, console(t, in.Cluster), "show clients", "old_process=false", fmt.Sprint("id=", moved.PgConn().PID()))

	// The old process must replay, and the new one has neither a catalog nor a backend yet.
	in.KillPrimary(t)
	_, err = moved.Exec(ctx, "add", 10)
	testkit.Must(t, err)
	in.logs("proxy1", emptied, func() { run(t, open, "insert into loads values (100)", "commit") })
	if got := value(t, open, "select sum(id) from loads"); got != "111" {
		t.Errorf("the sum is %s", got)
	}
}

func TestUpgradeTimeoutEndsOnlyWhatCannotMove(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None, Configure: func(_ string, f *config.File) {
		f.Proxy.UpgradeTimeout.Duration, f.Proxy.DrainTimeout.Duration = 3*time.Second, time.Second
	}})
	free, pinned, open := testkit.Connect(t, in.url(0, "require")), testkit.Connect(t, in.DSN(0)), testkit.Connect(t, in.DSN(0))
	run(t, pinned, "select pg_advisory_lock(1)")
	run(t, open, "begin", "select pg_advisory_xact_lock(2)")
	in.upgradeFully(0)
	for _, conn := range []*pgx.Conn{pinned, open} {
		if _, err := conn.WaitForNotification(testkit.Context(t)); sqlState(err) != "57P01" {
			t.Errorf("a session that could not move got %v", err)
		}
	}
	run(t, free, "select pg_advisory_lock(1), pg_advisory_lock(2)")
}

func TestFailedUpgradeLeavesTheProxyServing(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	conn, pid := testkit.Connect(t, in.url(0, "require")), in.Info().Proxies[0].PID
	refused := func(reason string) {
		t.Helper()
		in.logs("proxy1", "(?s)"+reason, func() { signalProxy(t, in.Cluster, 0, syscall.SIGUSR2) })
		run(t, conn, "select 1")
		run(t, testkit.Connect(t, in.DSN(0)), "select 1")
	}
	good, err := os.ReadFile(in.ConfigPath("proxy1"))
	testkit.Must(t, err)
	for range 2 { // in the first process, and in a successor
		in.install([]byte("half a download"))
		refused("upgrade refused.*exec format error")
		in.install([]byte("#!/bin/sh\nexit 3\n"))
		refused("upgrade refused.*exit status 3")
		in.logs("db1", "restart refused.*exit status 3", func() { testkit.Must(t, syscall.Kill(in.Info().Nodes[0].AgentPID, syscall.SIGUSR2)) })
		in.install([]byte("#!/bin/sh\nHOLDFAST_HANDOVER=999 exec '" + testkit.Binary(t) + "' \"$@\"\n"))
		refused("hands over in format 999.*upgrade refused")

		in.installRelease()
		testkit.Must(t, os.WriteFile(in.ConfigPath("proxy1"), append([]byte("bakends = 5\n"), good...), 0o600))
		refused("bakends.*upgrade refused")
		testkit.Must(t, os.WriteFile(in.ConfigPath("proxy1"), good, 0o600))
		admin := console(t, in.Cluster)
		run(t, admin, "pause")
		in.logs("proxy1", "upgrade refused.*RESUME first", func() { signalProxy(t, in.Cluster, 0, syscall.SIGUSR2) })
		run(t, admin, "resume")
		in.upgradeFully(0)
	}

	// This one starts, and finds out only from the agents.
	reconfigure(t, in.Cluster, func(f *config.File) {
		f.Secret = config.Secret(strings.Repeat("wrong", 8))
		testkit.Must(t, f.ForProxy())
	})
	refused("no primary could be reached.*upgrade refused")
	if now := in.Info().Proxies[0].PID; now != pid {
		t.Errorf("process %d has become %d", pid, now)
	}
}

func TestAPauseIsRefusedWhileAnUpgradeIsUnderWay(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	admin, gate := console(t, in.Cluster), filepath.Join(t.TempDir(), "gate")
	testkit.Must(t, syscall.Mkfifo(gate, 0o600))
	in.install([]byte("#!/bin/sh\necho the successor waits >&2\nread line <'" + gate + "'\nexit 3\n"))
	in.logs("proxy1", "the successor waits", func() { signalProxy(t, in.Cluster, 0, syscall.SIGUSR2) })
	if _, err := admin.Exec(testkit.Context(t), "pause"); sqlState(err) != "55000" {
		t.Errorf("PAUSE got %v", err)
	}
	in.logs("proxy1", "upgrade refused", func() { testkit.Must(t, os.WriteFile(gate, []byte("\n"), 0)) })
	run(t, admin, "pause", "resume")
}

// The supervisor knows only the first process.
func TestUpgradedProxyAnswersToItsSupervisor(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	first := func() int { return in.Info().Proxies[0].PID }

	t.Run("reload, and a new address", func(t *testing.T) {
		address := testkit.Addr(testkit.Ports(t, 1))
		in.upgrade(0)
		reconfigure(t, in.Cluster, func(f *config.File) { f.Proxy.StackDepth = 3 })
		signalProxy(t, in.Cluster, 0, syscall.SIGHUP)
		serves(t, in.Cluster, "/readyz", http.StatusOK, "serving")
		shows(t, console(t, in.Cluster), "show config", "key=proxy.stack_depth", "value=3")

		reconfigure(t, in.Cluster, func(f *config.File) { f.Proxy.HTTP = address })
		in.upgradeFully(0)
		response, err := (&http.Client{Timeout: testkit.Patience}).Get("http://" + address + "/healthz")
		testkit.Must(t, err)
		response.Body.Close()
		testkit.Eventually(t, "the old address to close", func() error {
			if _, _, err := get(in.Cluster, "/healthz"); err == nil {
				return errors.New("it still answers")
			}
			return nil
		})
		reconfigure(t, in.Cluster, func(f *config.File) { f.Proxy.HTTP = "" })
	})
	t.Run("SIGTERM drains every process", func(t *testing.T) {
		var conns []*pgx.Conn
		pids := []int{first()}
		for _, sslmode := range sslmodes {
			conn := testkit.Connect(t, in.url(0, sslmode))
			pids = append(pids, in.upgrade(0))
			shows(t, console(t, in.Cluster), "show clients", "old_process=false", fmt.Sprint("id=", conn.PgConn().PID()))
			run(t, conn, "begin", "create table "+sslmode+"d ()")
			conns = append(conns, conn)
		}
		idle := testkit.Connect(t, in.DSN(0))
		signalProxy(t, in.Cluster, 0, syscall.SIGTERM)
		if _, err := idle.WaitForNotification(testkit.Context(t)); sqlState(err) != "57P01" {
			t.Errorf("the idle session got %v", err)
		}
		for _, conn := range conns {
			run(t, conn, "commit")
		}
		ends(t, pids...)
		awaitRestart(t, in.Cluster, 0, pids[0])
	})
	t.Run("all outlive the first and the serving, and end at SHUTDOWN", func(t *testing.T) {
		killed, middle := first(), in.upgradeFully(0)
		listener, conn := testkit.Connect(t, in.DSN(0)), testkit.Connect(t, in.DSN(0))
		run(t, listener, "listen news") // keeps the middle one
		serving := in.upgrade(0)
		shows(t, console(t, in.Cluster), "show clients", "old_process=false", fmt.Sprint("id=", conn.PgConn().PID()))
		in.logs("proxy1", "proxy listening", func() { testkit.Must(t, syscall.Kill(serving, syscall.SIGKILL)) })
		run(t, conn, "select") // until the new worker has the session, only the keeper has its socket
		in.logs("proxy1", "(?s)is now the keeper.*has taken over", func() { testkit.Must(t, syscall.Kill(killed, syscall.SIGKILL)) })
		run(t, conn, "notify news, 'still here'")
		if n, err := listener.WaitForNotification(testkit.Context(t)); err != nil || n.Payload != "still here" {
			t.Errorf("the listener got %v, %v", n, err)
		}
		keeper, pids := first(), append(in.ProxyPIDs("proxy1"), middle)
		run(t, console(t, in.Cluster), "shutdown")
		ends(t, pids...)
		awaitRestart(t, in.Cluster, 0, keeper)
	})
}
