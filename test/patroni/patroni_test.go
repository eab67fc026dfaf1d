package patroni

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

var rounds = flag.Int("rounds", 1, "how often the drill plays each fault")

// faults each return once the cluster is on its way back to health.
var faults = []struct {
	name   string
	strike func(r *rig, primary *peers.PatroniMember, epoch uint64)
}{
	{"kill the primary's server", func(r *rig, m *peers.PatroniMember, epoch uint64) {
		local.KillServer(m.DataDir)
		r.awaitEpochAfter(epoch)
	}},
	{"switchover", func(r *rig, m *peers.PatroniMember, epoch uint64) {
		testkit.Must(r, r.rest(m, http.MethodPost, "/switchover", fmt.Sprintf(`{"leader": %q}`, m.Name)))
		r.awaitEpochAfter(epoch)
	}},
	{"crash one of its backends", func(r *rig, m *peers.PatroniMember, epoch uint64) {
		r.crash(m)
		r.awaitEpochAfter(epoch)
	}},
	{"restart its agent", func(r *rig, m *peers.PatroniMember, epoch uint64) {
		r.processes[m.Name].Kill()
		r.launch(m.Name)
		r.awaitEpochAfter(epoch)
	}},
	{"freeze its host", func(r *rig, m *peers.PatroniMember, epoch uint64) {
		r.processes[m.Name].Signal(syscall.SIGSTOP)
		signalServer(m, syscall.SIGSTOP)
		r.depose(m)
		r.awaitEpochAfter(epoch)
		signalServer(m, syscall.SIGCONT)
		r.processes[m.Name].Signal(syscall.SIGCONT)
		time.Sleep(time.Second) // as a second primary
		m.Process.Signal(syscall.SIGCONT)
	}},
	{"lose its host for longer than the hold", func(r *rig, m *peers.PatroniMember, epoch uint64) {
		r.processes[m.Name].Kill()
		m.Kill()
		r.awaitEpochAfter(epoch) // Patroni's ttl
		testkit.Must(r, m.Start())
		r.launch(m.Name)
	}},
	{"kill the synchronous standby", func(r *rig, _ *peers.PatroniMember, _ uint64) {
		standby, err := r.synchronous()
		testkit.Must(r, err)
		local.KillServer(standby.DataDir)
		time.Sleep(time.Second)
	}},
}

// crash kills a backend, after which the server restarts by itself on the same timeline.
func (r *rig) crash(m *peers.PatroniMember) {
	pid, err := strconv.Atoi(answer(testkit.Context(r), testkit.Connect(r, m.URL.String()), "select pg_backend_pid()::text"))
	testkit.Must(r, err)
	testkit.Must(r, syscall.Kill(pid, syscall.SIGKILL))
}

func TestDrill(t *testing.T) {
	r, ctx := start(t), testkit.LongContext(t)
	testkit.Must(t, traffic.CreateTables(ctx, r.dsns[0], 2000, 40))
	cfg := traffic.Defaults()
	cfg.DSNs, cfg.Sessions, cfg.Rate, cfg.Varied = r.dsns, 100, 400, true
	testkit.Must(t, cfg.SetMix("busy"))
	load, err := traffic.Open(ctx, cfg)
	testkit.Must(t, err)
	load.Start(ctx, 0)
	began := time.Now()
	time.Sleep(cfg.Warmup)

	var struck []history.Fault
	for range *rounds {
		for _, fault := range faults {
			primary, epoch := r.primary(), r.healthy().Epoch
			time.Sleep(time.Second)
			f := history.Fault{Name: fault.name, Start: time.Since(began)}
			fault.strike(r, primary, epoch)
			f.Failovers = int(r.healthy().Epoch - epoch)
			f.End = time.Since(began)
			struck = append(struck, f)
		}
	}
	time.Sleep(time.Second)
	record := load.Finish(ctx)
	record.Faults, record.Watched = struck, true
	record.After, err = load.ReadTables(ctx, r.primary().URL.String())
	testkit.Must(t, err)

	result := report.Build(record)
	testkit.Must(t, result.WriteText(t.Output()))
	if !result.Passed() || result.ReplicaReads == 0 {
		t.Errorf("passed: %v, replica reads: %d", result.Passed(), result.ReplicaReads)
	}
	if output, err := testkit.Command(t, r.binary, "check", "--config", r.path("db1", ".toml")).CombinedOutput(); err != nil {
		t.Errorf("holdfast check: %v\n%s", err, output)
	}
}

// Patroni promotes another node while the old primary runs on, with its agent
// and a proxy that hear nothing of it.
func TestDeposedPrimaryAnswersNobody(t *testing.T) {
	r, ctx := start(t), testkit.LongContext(t)
	old, epoch := r.primary(), r.healthy().Epoch
	cutOff, other := testkit.Connect(t, r.dsns[0]), testkit.Connect(t, r.dsns[1])
	r.run(other, "create table note as select 'old' as text")
	const read = "select text from note"
	if got := answer(ctx, cutOff, read); got != "old" {
		t.Fatal(got)
	}

	// Nothing but the lease may give it away, so it must go on seeing idle
	// standbys that have all of its log.
	direct := testkit.Connect(t, old.URL.String())
	freeze := func(backendTypes ...string) {
		rows, _ := direct.Query(ctx, "select pid from pg_stat_activity where backend_type = any($1)", backendTypes)
		pids, err := pgx.CollectRows(rows, pgx.RowTo[int])
		testkit.Must(t, err)
		for _, pid := range pids {
			testkit.FreezeAtRest(t, pid)
		}
	}
	freeze("background writer", "autovacuum launcher")
	testkit.Eventually(t, "the standbys to have everything", func() error {
		if answer(ctx, direct, "select bool_and(replay_lsn = pg_current_wal_lsn())::text from pg_stat_replication") != "true" {
			return errors.New("they are behind")
		}
		return nil
	})
	freeze("walsender")
	r.links.cut(old.Name, "proxy1")
	r.depose(old)
	r.awaitEpochAfter(epoch)
	r.run(other, "update note set text = 'new'")
	if got := answer(ctx, direct, read); got != "old" {
		t.Fatalf("the old primary should still answer by itself, and says %s", got)
	}
	if got := answer(ctx, cutOff, read); got != "57P03" {
		t.Errorf("the proxy that was cut off answered %s", got)
	}

	r.links.cut()
	if got := answer(ctx, cutOff, read); got != "new" {
		t.Errorf("once the cut had healed it answered %s", got)
	}
}

// A crash restart shows commits that were still waiting for a standby.
func TestRestartedPrimaryShowsNothingUnreplicated(t *testing.T) {
	r, ctx := start(t), testkit.LongContext(t)
	primary, reader := r.primary(), testkit.Connect(t, r.dsns[0])
	r.run(reader, "create table note (text text)")
	const read = "select count(*)::text from note"
	primary.Process.Signal(syscall.SIGSTOP) // so that the server restarts by itself
	standbys := func(signal syscall.Signal) {
		for _, m := range r.patroni.Members {
			if m != primary {
				signalServer(m, signal)
			}
		}
	}
	standbys(syscall.SIGSTOP)
	writer, watcher := testkit.Connect(t, primary.URL.String()), testkit.Connect(t, primary.URL.String())
	written := make(chan string)
	go func() { written <- answer(ctx, writer, "insert into note values ('unreplicated') returning text") }()
	testkit.Eventually(t, "the commit to wait", func() error {
		if answer(ctx, watcher, "select count(*)::text from pg_stat_activity where wait_event = 'SyncRep' and query like 'insert%'") != "1" {
			return errors.New("it does not")
		}
		return nil
	})
	r.crash(primary)
	<-written

	got := answer(ctx, reader, read)
	testkit.Eventually(t, "the server to finish its crash recovery", func() error {
		conn, err := pgx.Connect(ctx, primary.URL.String())
		if err == nil {
			err = conn.Close(ctx)
		}
		return err
	})
	if direct := answer(ctx, testkit.Connect(t, primary.URL.String()), read); got != "57P03" || direct != "1" {
		t.Errorf("the proxy answered %s, and the server itself %s", got, direct)
	}
	standbys(syscall.SIGCONT)
	if got := answer(ctx, reader, read); got != "1" {
		t.Errorf("with the standbys back it answered %s", got)
	}
}

func TestUnsafeSetUpIsRefused(t *testing.T) {
	r, ctx := start(t), testkit.LongContext(t)
	primary, app := r.primary(), testkit.Connect(t, r.dsns[0])
	output, err := testkit.Command(t, r.binary, "switchover", "--config", r.path("db1", ".toml")).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "use patronictl") {
		t.Errorf("holdfast switchover: %v\n%s", err, output)
	}
	for i, c := range []struct{ unsafe, safe, reason string }{
		{`{"synchronous_mode_strict": false}`, `{"synchronous_mode_strict": true}`, "synchronous_mode_strict is off"},
		{`{"synchronous_mode": false}`, fmt.Sprintf(`{"synchronous_mode": %q}`, *mode), "synchronous_mode is off"},
		{`{"postgresql": {"parameters": {"fsync": "off"}}}`, `{"postgresql": {"parameters": {"fsync": "on"}}}`, "fsync is off"},
	} {
		testkit.Must(t, r.rest(primary, http.MethodPatch, "/config", c.unsafe))
		testkit.Eventually(t, "holdfast check to say that "+c.reason, func() error {
			output, err := testkit.Command(t, r.binary, "check", "--config", r.path(primary.Name, ".toml")).CombinedOutput()
			if err == nil || !strings.Contains(string(output), "no primary is serving") || !strings.Contains(string(output), c.reason) {
				return errors.Join(err, errors.New(string(output)))
			}
			return nil
		})
		if i == 0 { // once is enough, at ten seconds each
			time.Sleep(time.Second) // the last lease
			if got := answer(ctx, app, "select 'served'"); got != "57P03" {
				t.Errorf("while %s, a statement got %s", c.reason, got)
			}
		}
		r.processes[primary.Name].Stop()
		output, err := exec.CommandContext(testkit.Context(t), r.binary, "agent", "--config", r.path(primary.Name, ".toml")).CombinedOutput()
		if err == nil || !strings.Contains(string(output), c.reason) {
			t.Errorf("an agent that starts while %s: %v\n%s", c.reason, err, output)
		}

		testkit.Must(t, r.rest(primary, http.MethodPatch, "/config", c.safe))
		// Patroni takes a moment to apply it, so retry as a service manager would.
		testkit.Eventually(t, "the agent to start", func() error {
			r.launch(primary.Name)
			return r.processes[primary.Name].Await(testkit.Context(t), func(ctx context.Context) error {
				if status, err := r.agents.Status(ctx); err != nil || !status.Serving {
					return errors.New("no primary serves")
				}
				return nil
			})
		})
		r.healthy()
		r.run(app, "select 1")
	}
}
