package main

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/peers"
)

// A fault hits the primary, given its data directory and the process that manages it.
type fault struct {
	inject func(dataDir string, manager int)
	// settle is long enough for the slower side to recover.
	settle time.Duration
}

var (
	crash  = fault{func(dataDir string, _ int) { local.KillServer(dataDir) }, 15 * time.Second}
	freeze = fault{func(dataDir string, manager int) { signalHost(dataDir, manager, syscall.SIGSTOP) }, 35 * time.Second}
)

func signalHost(dataDir string, manager int, sig syscall.Signal) {
	for _, pid := range append([]int{manager}, local.ServerPIDs(dataDir)...) {
		_ = syscall.Kill(pid, sig) // it may have just ended
	}
}

// failover puts the same traffic and fault on a fresh cluster of each kind.
func (b *bench) failover(name, about string, f fault) comparison {
	var latest []curve
	sideOf := func(title string, fail func(context.Context, fault) (curve, error)) side {
		return side{title, func(ctx context.Context) ([]float64, error) {
			c, err := fail(ctx, f)
			if err != nil {
				return nil, err
			}
			if b.plots != "" {
				c.side = strings.TrimPrefix(b.running, "failover/"+name+" ")
				latest = append(slices.DeleteFunc(latest, func(old curve) bool { return old.side == c.side }), c)
				err = os.WriteFile(filepath.Join(b.plots, name+".svg"), []byte(plot(latest, f.settle-5*time.Second)), 0o644)
			}
			return failureRow(c.report), err
		}}
	}
	return comparison{
		name: "failover/" + name, about: about + ", under the mix", ownCluster: true,
		columns: failureColumns,
		sides:   []side{sideOf("Patroni, HAProxy, PgBouncer", b.failPatroni), sideOf("Holdfast", b.failOurs)},
	}
}

func (b *bench) failPatroni(ctx context.Context, f fault) (curve, error) {
	dir := b.path("failover")
	defer os.RemoveAll(dir)
	c, err := peers.Patroni{
		Program: b.patroni, PGBin: b.pgBin, Dir: dir, Port: b.port + failoverPort, Members: 1 + b.replicas, Parameters: serverSettings,
		Dynamic: peers.Object{"synchronous_node_count": (b.replicas + 1) / 2},
	}.Start(ctx)
	if err != nil {
		return curve{}, err
	}
	defer c.Stop()
	primary, err := c.Primary(ctx)
	if err != nil {
		return curve{}, err
	}
	balancer, err := c.StartHAProxy(ctx)
	if err != nil {
		return curve{}, err
	}
	t, err := b.startPgBouncer(ctx, balancer, 0)
	if err != nil {
		return curve{}, err
	}
	defer t.process.Kill()
	if err := t.process.Await(ctx, func(ctx context.Context) error { return execute(ctx, t.url, "create table ready ()") }); err != nil {
		return curve{}, err
	}
	return b.suffer(ctx, t, f.settle, func() { f.inject(primary.DataDir, primary.Process.PID()) })
}

func (b *bench) failOurs(ctx context.Context, f fault) (curve, error) {
	dir := b.path("failover")
	defer os.RemoveAll(dir)
	c, err := b.startLocal(ctx, dir, b.port+failoverPort, 1)
	if err != nil {
		return curve{}, err
	}
	defer c.Stop()
	if err := c.WaitHealthy(ctx); err != nil {
		return curve{}, err
	}
	primary, errPrimary := primaryOf(ctx, c)
	proxy, errProxy := url.Parse(c.Info().Proxies[0].DSN)
	if err := errors.Join(errPrimary, errProxy); err != nil {
		return curve{}, err
	}
	return b.suffer(ctx, &target{url: proxy}, f.settle, func() { f.inject(primary.DataDir, primary.AgentPID) })
}

// suffer runs the mix across the fault and reports what clients experienced.
func (b *bench) suffer(ctx context.Context, t *target, settle time.Duration, inject func()) (curve, error) {
	const lead = 5 * time.Second
	if err := traffic.CreateTables(ctx, t.dsn("disable"), int(b.rows), b.rowBytes); err != nil {
		return curve{}, err
	}
	l := b.load(t, "mixed", steadyRate)
	l.Duration, l.Traffic.Patience = lead+settle, time.Minute
	var at time.Time
	timer := time.AfterFunc(math.MaxInt64, inject)
	defer timer.Stop()
	l.StartAt = func(context.Context) (time.Time, error) {
		// The fault falls anywhere within Patroni's one-second loop.
		at = time.Now().Add(startNotice + b.warmup + lead - rand.N(time.Second))
		timer.Reset(time.Until(at))
		return time.Now().Add(startNotice), nil
	}
	record, err := l.Run(ctx)
	if err != nil {
		return curve{}, err
	}
	return curve{report: report.Build(record), fault: at}, nil
}

var failureColumns = []string{"Longest wait, ms", "Longest gap in writes, ms", "p99 normal after, ms", "Errors", "Dropped sessions", "Violations"}

func violations(r *report.Report) (n int) {
	for _, v := range r.Verdicts {
		n += v.Violations
	}
	return n
}

func failureRow(r *report.Report) []float64 {
	return []float64{
		float64(r.LongestWait), float64(r.LongestWriteGap), float64(r.P99NormalAfter),
		errorCount(r), float64(r.Dropped), float64(violations(r)),
	}
}
