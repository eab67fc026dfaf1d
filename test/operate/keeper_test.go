package operate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// only waits until the first proxy has one process of a kind, which is not the one given, and returns it.
func (in *installation) only(kind func(path string) []int, but int) (pid int) {
	in.t.Helper()
	testkit.Eventually(in.t, "the proxy to have one such process", func() error {
		pids := kind(in.ConfigPath("proxy1"))
		if len(pids) != 1 || pids[0] == but {
			return fmt.Errorf("it has %v, and had %d", pids, but)
		}
		pid = pids[0]
		return nil
	})
	return pid
}

// killWorker returns when the next one serves.
func (in *installation) killWorker() {
	in.t.Helper()
	in.logs("proxy1", "proxy listening", func() { testkit.Must(in.t, syscall.Kill(in.only(local.WorkerPIDs, 0), syscall.SIGKILL)) })
}

// awaitOneFamily waits until the first proxy is a new keeper, which the cluster lists, and one worker that it has started.
func (in *installation) awaitOneFamily(old int) {
	in.t.Helper()
	testkit.Eventually(in.t, "the proxy to be a keeper and its child", func() error {
		keeper, all := in.Info().Proxies[0].PID, in.ProxyPIDs("proxy1")
		others := slices.DeleteFunc(slices.Clone(all), func(pid int) bool { return pid == keeper })
		if keeper == old || len(all) != 2 || len(others) != 1 {
			return fmt.Errorf("it is %v, and listed as %d", all, keeper)
		}
		if status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", others[0])); !bytes.Contains(status, fmt.Appendf(nil, "PPid:\t%d\n", keeper)) {
			return fmt.Errorf("%d is no child of %d", others[0], keeper)
		}
		return nil
	})
}

// ledger is a load whose every write is checked against what its client was told.
type ledger struct {
	*load
	mu   sync.Mutex
	told map[int]string // by row: "" or a SQLSTATE
}

// startLedger has clients of every protocol, half of them on TLS. None ever reconnects.
func startLedger(t *testing.T, in *installation, clients int) *ledger {
	run(t, testkit.Connect(t, in.DSN(0)), "create table ledger (id int, client int)")
	modes := []string{"cache_statement", "exec", "simple_protocol", "describe_exec"}
	var conns []*pgx.Conn
	for i := range clients {
		conns = append(conns, testkit.Connect(t, in.url(0, sslmodes[i%2], "default_query_exec_mode="+modes[i/2%len(modes)])))
		run(t, conns[i], fmt.Sprint("set app.client = ", i))
	}
	l := &ledger{told: map[int]string{}}
	const insert = "insert into ledger values ($1, current_setting('app.client')::int)"
	steps := make([]int, clients)
	l.load = startLoad(t, clients, func(ctx context.Context, client int) (err error) {
		steps[client]++
		conn, id := conns[client], steps[client]*clients+client
		switch steps[client] % 5 {
		case 0:
			_, err = conn.Exec(ctx, insert, id)
		case 1:
			err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
				_, err := tx.Exec(ctx, insert, id)
				return err
			})
		case 2:
			var batch pgx.Batch
			batch.Queue("select $1::int", id)
			batch.Queue(insert, id)
			err = conn.SendBatch(ctx, &batch).Close()
		case 3:
			var text, back string
			if _, err = conn.Exec(ctx, fmt.Sprint("set app.step = ", id)); err == nil {
				text = strings.Repeat(fmt.Sprint(id), rand.IntN(2000))
				err = conn.QueryRow(ctx, "select $1::text || current_setting('app.step')", text).Scan(&back)
			}
			if err == nil && back != fmt.Sprint(text, id) {
				return fmt.Errorf("step %d read back %.100q", id, back)
			}
			return allowed(err, "40001")
		default:
			var back int
			if err = conn.QueryRow(ctx, insert+" returning id", id).Scan(&back); err == nil && back != id {
				return fmt.Errorf("row %d came back as %d", id, back)
			}
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.told[id] = ""; err != nil {
			l.told[id] = sqlState(err)
		}
		return allowed(err, "40001", "08007")
	})
	return l
}

func allowed(err error, codes ...string) error {
	if slices.Contains(codes, sqlState(err)) {
		return nil
	}
	return err
}

func (l *ledger) audit(in *installation, clients int) {
	l.stop()
	rows, _ := testkit.Connect(l.t, in.PrimaryNode(l.t).DSN).Query(testkit.Context(l.t), "select id, client from ledger")
	counts, endings := map[int]int{}, map[string]int{}
	var id, client int
	_, err := pgx.ForEachRow(rows, []any{&id, &client}, func() error {
		if _, sent := l.told[id]; !sent || client != id%clients {
			return fmt.Errorf("row %d of client %d was never sent", id, client)
		}
		counts[id]++
		return nil
	})
	testkit.Must(l.t, err)
	for id, told := range l.told {
		if endings[told]++; counts[id] > 1 || told == "" && counts[id] == 0 || told == "40001" && counts[id] == 1 {
			l.t.Errorf("row %d is there %d times, and its client was told %q", id, counts[id], told)
		}
	}
	l.t.Logf("writes by what their clients were told: %v", endings)
}

func TestWorkersAreKilledUnderLoad(t *testing.T) {
	t.Parallel()
	const clients, kills = 16, 40
	in := startInstallation(t, local.Options{Proxies: 1})
	idle := testkit.Connect(t, in.url(0, "require"))
	l, first := startLedger(t, in, clients), in.Info().Proxies[0].PID
	for kill := range kills {
		switch l.advance(50); kill % 8 {
		case 3: // while it takes the connections over
			in.killWorker()
		case 5: // while it starts
			worker := in.only(local.WorkerPIDs, 0)
			testkit.Must(t, syscall.Kill(worker, syscall.SIGKILL))
			in.only(local.WorkerPIDs, worker)
		}
		if kill == kills/2 {
			in.KillPrimary(t)
		}
		in.killWorker()
	}
	l.advance(50)
	l.audit(in, clients)
	run(t, idle, "select 1")
	if now := in.Info().Proxies[0].PID; now != first {
		t.Errorf("the first process has changed from %d to %d", first, now)
	}
}

// Whichever is killed, the other replaces it. The supervisor's new process becomes the keeper.
func TestTheKeeperIsReplaced(t *testing.T) {
	t.Parallel()
	const clients = 8
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	l := startLedger(t, in, clients)
	for range 3 {
		l.advance(50)
		first := in.Info().Proxies[0].PID
		in.logs("proxy1", "(?s)stands in.*is now the keeper", func() { testkit.Must(t, syscall.Kill(first, syscall.SIGKILL)) })
		in.awaitOneFamily(first)
		l.advance(50)
		in.killWorker()
	}
	l.advance(50)
	in.upgradeFully(0)
	l.advance(50)
	l.audit(in, clients)
	if bytes.Contains(in.log("proxy1"), []byte("address already in use")) {
		t.Error("a second proxy has tried for the port")
	}
	pids := in.ProxyPIDs("proxy1")
	signalProxy(t, in.Cluster, 0, syscall.SIGINT)
	ends(t, pids...)
}

func TestAKeeperThatStandsInReplacesTheWorker(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None, NoRestart: true})
	conn := testkit.Connect(t, in.url(0, "require"))
	run(t, conn, "set app.tenant = 7")
	for range 2 {
		first := in.Info().Proxies[0].PID
		testkit.Must(t, syscall.Kill(first, syscall.SIGKILL))
		in.awaitOneFamily(first)
		in.killWorker()
		if got := value(t, conn, "show app.tenant"); got != "7" {
			t.Errorf("the setting is %q", got)
		}
	}
}

func TestAProxyWhoseProcessesAreKilledInTurnIsGone(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Replicas: testkit.None, NoRestart: true})
	for i, proxy := range in.Info().Proxies {
		pids := []int{proxy.PID, local.WorkerPIDs(proxy.Config)[0]}
		testkit.Must(t, errors.Join(syscall.Kill(pids[i], syscall.SIGKILL), syscall.Kill(pids[1-i], syscall.SIGKILL)))
		testkit.Eventually(t, "no process to be left", func() error {
			if left := local.ProxyPIDs(proxy.Config); len(left) > 0 {
				return fmt.Errorf("%v are", left)
			}
			return nil
		})
	}
}

func TestAWorkerThatHangsIsReplaced(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	conn := testkit.Connect(t, in.DSN(0))
	testkit.Freeze(t, in.only(local.WorkerPIDs, 0))
	if got := value(t, conn, "select 'answered'"); got != "answered" || !bytes.Contains(in.log("proxy1"), []byte("a worker hangs")) {
		t.Errorf("the client got %q", got)
	}
}

func TestWhatAWorkerTakesWithItIsNamed(t *testing.T) {
	t.Parallel()
	in, ctx := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None}), testkit.Context(t)
	connect := func(statements ...string) *pgx.Conn {
		conn := testkit.Connect(t, in.url(0, "require", "application_name=shop"))
		run(t, conn, statements...)
		return conn
	}
	connect("create table loads (id serial)")
	ended := map[string]*pgx.Conn{
		"temporary tables": connect("create temp table mine ()"),
		"advisory locks":   connect("select pg_advisory_lock(1)"),
		"channels":         connect("listen news"),
	}
	begun := connect("begin isolation level serializable")
	open := connect("insert into loads default values", "begin", "set application_name = 'other'", "insert into loads default values", "savepoint one")
	_, err := open.Prepare(ctx, "made inside", "select 5")
	testkit.Must(t, err)
	in.killWorker()

	for what, conn := range ended {
		if _, err := conn.WaitForNotification(ctx); sqlState(err) != "08006" || !strings.Contains(err.Error(), what) {
			t.Errorf("the session with %s got %v", what, err)
		}
	}
	if got := value(t, begun, "show transaction_isolation"); got != "serializable" {
		t.Errorf("a block that had only begun is %s", got)
	}
	run(t, open, "release one")
	for _, sql := range []string{"select 1", "commit"} {
		if _, err := open.Exec(ctx, sql); sqlState(err) != "40001" {
			t.Errorf("%s in the open block got %v", sql, err)
		}
	}
	if _, err := open.Exec(ctx, "select lastval()"); err == nil {
		t.Error("lastval gives a value from before the lost block")
	}
	run(t, open, "made inside")
	if got := value(t, open, "select current_setting('application_name') || count(*) from loads") + open.PgConn().ParameterStatus("application_name"); got != "shop1shop" {
		t.Errorf("the lost block has left %s", got)
	}
}

func TestTheNextWorkerGoesByWhatTheLastWasTold(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	conn := testkit.Connect(t, in.DSN(0))
	reconfigure(t, in.Cluster, func(f *config.File) { f.Proxy.StackDepth = 3 })
	run(t, console(t, in.Cluster), "reload", "pause")
	testkit.Must(t, os.WriteFile(in.ConfigPath("proxy1"), []byte("half an edit"), 0o600))
	in.install([]byte("half a download"))
	in.killWorker()

	admin, done := console(t, in.Cluster), make(chan error, 1)
	shows(t, admin, "show config", "key=proxy.stack_depth", "value=3")
	go func() { done <- conn.PgConn().Exec(testkit.Context(t), "select 1").Close() }()
	shows(t, admin, "show clients", fmt.Sprint("id=", conn.PgConn().PID()), "state=waiting for a primary")
	run(t, admin, "resume")
	testkit.Must(t, testkit.Receive(t, done))
}

func TestAWorkerThatDiesInADrainIsReplacedToFinishIt(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None, NoRestart: true})
	conn, first := testkit.Connect(t, in.DSN(0)), in.Info().Proxies[0].PID
	run(t, conn, "create table loads ()", "begin", "insert into loads default values")
	in.logs("proxy1", "draining", func() { signalProxy(t, in.Cluster, 0, syscall.SIGINT) })
	in.killWorker()
	if _, err := conn.Exec(testkit.Context(t), "commit"); sqlState(err) != "40001" {
		t.Errorf("the commit got %v", err)
	}
	ends(t, first)
}

func TestADrainOutlivesItsKeeperButNoSecondSignal(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Replicas: testkit.None, NoRestart: true})
	first, second, proxies := testkit.Connect(t, in.DSN(0)), testkit.Connect(t, in.DSN(1)), in.Info().Proxies
	run(t, first, "create table loads ()", "begin", "insert into loads default values")
	in.logs("proxy1", "draining", func() { signalProxy(t, in.Cluster, 0, syscall.SIGINT) })
	in.logs("proxy1", "stands in", func() { testkit.Must(t, syscall.Kill(proxies[0].PID, syscall.SIGKILL)) })
	run(t, first, "commit")

	run(t, second, "begin", "insert into loads default values")
	in.logs("proxy2", "a second signal", func() {
		testkit.Eventually(t, "a repeated SIGTERM to end the keeper", func() error {
			if syscall.Kill(proxies[1].PID, syscall.SIGTERM) == nil {
				return errors.New("it is still there")
			}
			return nil
		})
	})
	testkit.Eventually(t, "no process to be left", func() error {
		if left := append(in.ProxyPIDs("proxy1"), in.ProxyPIDs("proxy2")...); len(left) > 0 {
			return fmt.Errorf("%v are", left)
		}
		return nil
	})
}

// arenaOf opens a worker's shared memory.
func arenaOf(t *testing.T, worker int) *os.File {
	folder := fmt.Sprintf("/proc/%d/fd/", worker)
	files, err := os.ReadDir(folder)
	testkit.Must(t, err)
	for _, file := range files {
		if target, _ := os.Readlink(folder + file.Name()); strings.Contains(target, "holdfast-checkpoints") {
			arena, err := os.OpenFile(folder+file.Name(), os.O_RDWR, 0)
			testkit.Must(t, err)
			t.Cleanup(func() { arena.Close() })
			return arena
		}
	}
	t.Fatal("the worker has no shared memory")
	return nil
}

func TestDamagedSharedMemoryEndsOnlyItsSession(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	hit, spared := testkit.Connect(t, in.url(0, "require")), testkit.Connect(t, in.url(0, "require"))
	run(t, hit, "set app.tenant = 'tenant one'")
	run(t, spared, "set app.tenant = 'tenant two'")
	worker := in.only(local.WorkerPIDs, 0)
	testkit.Freeze(t, worker)

	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", worker))
	testkit.Must(t, err)
	_, flags, _ := strings.Cut(string(maps), "holdfast-checkpoints")
	_, flags, _ = strings.Cut(flags, "VmFlags:")
	if flags, _, _ = strings.Cut(flags, "\n"); !slices.Contains(strings.Fields(flags), "dd") {
		t.Errorf("a core dump would hold the shared memory: %s", flags)
	}
	arena, used := arenaOf(t, worker), make([]byte, 16<<20)
	_, err = arena.ReadAt(used, 0)
	testkit.Must(t, err)
	_, err = arena.WriteAt(bytes.ReplaceAll(used, []byte("tenant one"), []byte("tenant two")), 0)
	testkit.Must(t, err)
	in.killWorker()

	if _, err := hit.WaitForNotification(testkit.Context(t)); sqlState(err) != "08006" || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("the session whose setting was changed got %v", err)
	}
	if got := value(t, spared, "show app.tenant"); got != "tenant two" {
		t.Errorf("the other has %q", got)
	}
}

// The replies are more than the sockets hold, so the kernel has part of one and the worker the rest.
func TestAClientThatReadsSlowlyMissesNothing(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	for _, sslmode := range sslmodes {
		const requests, size = 600, 30000
		conn := testkit.Connect(t, in.url(0, sslmode)).PgConn()
		pipeline := conn.StartPipeline(testkit.Context(t))
		for i := range requests {
			pipeline.SendQueryParams(fmt.Sprintf("select %d || repeat('x', %d)", i, size), nil, nil, nil, nil)
			pipeline.SendPipelineSync()
		}
		testkit.Must(t, pipeline.Flush())
		for i := range requests {
			if i%100 == 1 {
				in.killWorker()
			}
			result, err := pipeline.GetResults()
			testkit.Must(t, err)
			read := result.(*pgconn.ResultReader).Read()
			_, err = pipeline.GetResults()
			if testkit.Must(t, errors.Join(read.Err, err)); string(read.Rows[0][0]) != fmt.Sprint(i, strings.Repeat("x", size)) {
				t.Fatalf("reply %d is %.20q", i, read.Rows[0][0])
			}
		}
	}
}
