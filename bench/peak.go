package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/drill"
	drillfault "holdfast/internal/tools/drill/fault"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/local"
)

// The peak comparisons offer a share of a cluster's own capacity, open-loop, through several proxies.

const (
	peakProxies = 3
	// peakP99 defines the capacity.
	peakP99 = 100 * time.Millisecond
	// peakCalm is the time from a cluster's healing to the next fault.
	peakCalm = 3 * time.Second
)

// A peak is one run on a fresh cluster.
type peak struct {
	name, mix      string
	share          float64 // of the capacity
	fault          string  // the drill's name for it
	times          int
	failureTimeout time.Duration // zero is the default
	cold           bool          // the first requests are measured too
}

var peakColumns = []string{
	"Offered", "A second", "p99, ms", "Longest wait, ms", "The median fault's", "Longest statement, ms", "Longest gap in writes, ms",
	"p99 normal after, ms", "Interrupted", "Rescued", "Errors", "Dropped sessions",
}

func (b *bench) peaks() (all []comparison) {
	const crash, freeze = "crash-primary", "freeze-primary-host"
	for _, p := range []peak{
		{name: "crash", mix: "app", share: 0.7, fault: crash, times: 5},
		{name: "crash-90", mix: "app", share: 0.9, fault: crash, times: 3},
		{name: "freeze", mix: "app", share: 0.7, fault: freeze, times: 3},
		{name: "freeze-300ms", mix: "app", share: 0.7, fault: freeze, times: 3, failureTimeout: 300 * time.Millisecond},
		{name: "writes", mix: "writes", share: 0.7, fault: crash, times: 5},
		{name: "cold", mix: "app", share: 0.7, cold: true},
		{name: "overload", mix: "app", share: 2},
		{name: "overload-crash", mix: "app", share: 2, fault: crash, times: 1},
	} {
		about := fmt.Sprintf("the %s mix at %.0f%% of capacity", p.mix, 100*p.share)
		if p.fault != "" {
			about += fmt.Sprintf(", through %d of %s", p.times, p.fault)
		}
		all = append(all, comparison{
			name: "peak/" + p.name, about: about, columns: peakColumns, ownCluster: true,
			sides: []side{{"Holdfast", func(ctx context.Context) ([]float64, error) { return b.measurePeak(ctx, p) }}},
		})
	}
	return all
}

// onPeakCluster calls use with a fresh cluster that has the mix's tables, and the traffic through its proxies.
func (b *bench) onPeakCluster(ctx context.Context, p peak, use func(*local.Cluster, traffic.Config) error) error {
	dir := b.path("peak")
	defer os.RemoveAll(dir)
	c, err := b.startLocal(ctx, dir, b.port+failoverPort, peakProxies, func(f *config.File) {
		if p.failureTimeout > 0 {
			f.Agent.FailureTimeout.Duration = p.failureTimeout
		}
	})
	if err != nil {
		return err
	}
	defer c.Stop()
	if err := c.WaitHealthy(ctx); err != nil {
		return err
	}
	cfg := traffic.Defaults()
	if err := cfg.SetMix(p.mix); err != nil {
		return err
	}
	cfg.Sessions, cfg.Warmup = b.peakSessions, 3*b.warmup
	for _, proxy := range c.Info().Proxies {
		cfg.DSNs = append(cfg.DSNs, proxy.DSN)
	}
	if err := cfg.CreateTables(ctx, cfg.DSNs[0], int(b.rows), b.rowBytes); err != nil {
		return err
	}
	return use(c, cfg)
}

// capacityOf measures the running build's capacity for a mix, the first time.
func (b *bench) capacityOf(ctx context.Context, mix string) (capacity float64, err error) {
	if capacity = max(b.capacityGiven, b.capacities[mix]); capacity > 0 {
		return capacity, nil
	}
	err = b.onPeakCluster(ctx, peak{mix: mix}, func(_ *local.Cluster, cfg traffic.Config) error {
		row, err := highestRateWithin(peakP99, func(rate float64) (*report.Report, error) {
			l := drill.Load{Traffic: cfg, Duration: b.window}
			if l.Traffic.Rate = rate; rate > 0 {
				l.Traffic.Warmup = b.warmup
			} else {
				l.Traffic.Sessions = min(cfg.Sessions, manyClients/2)
			}
			return play(ctx, l)
		})
		if err != nil {
			return err
		}
		if capacity = row[1]; capacity == 0 {
			return fmt.Errorf("no rate has a p99 within %s", peakP99)
		}
		log.Printf("%s: the capacity is %.0f a second, and a closed loop gets %.0f", b.running, capacity, row[0])
		return nil
	})
	if b.capacities == nil {
		b.capacities = map[string]float64{}
	}
	b.capacities[mix] = capacity
	return capacity, err
}

func (b *bench) measurePeak(ctx context.Context, p peak) (row []float64, err error) {
	capacity, err := b.capacityOf(ctx, p.mix)
	if err != nil {
		return nil, err
	}
	err = b.onPeakCluster(ctx, p, func(c *local.Cluster, cfg traffic.Config) error {
		if cfg.Rate = p.share * capacity; p.cold {
			cfg.Warmup = 0
		}
		record, err := b.playPeak(ctx, c, cfg, p)
		if err != nil {
			return err
		}
		r := report.Build(record)
		if !r.Passed() {
			return broken(r)
		}
		row = b.peakRow(cfg.Rate, record, r)
		return nil
	})
	return row, err
}

func (b *bench) playPeak(ctx context.Context, c *local.Cluster, cfg traffic.Config, p peak) (*history.Record, error) {
	if p.fault != "" && p.share < 1 {
		faults, err := drillfault.Select(p.fault)
		if err != nil {
			return nil, err
		}
		cfg.DSNs = nil
		d := drill.Local{
			Cluster: local.Options{Dir: b.path("peak"), Engine: c.Engine()}, Traffic: cfg,
			Faults: faults, Rounds: p.times, Calm: peakCalm, Watcher: unwatched{},
		}
		return d.Exercise(ctx, c, nil)
	}
	// The drill's own faults wait for the backlog to clear, which an overload's never does.
	primary, err := primaryOf(ctx, c)
	if err != nil {
		return nil, err
	}
	return drill.Load{Traffic: cfg, Duration: 3 * b.window, StartAt: func(context.Context) (time.Time, error) {
		if p.fault != "" {
			time.AfterFunc(startNotice+cfg.Warmup+b.window, func() { crash.inject(primary.DataDir, primary.AgentPID) })
		}
		return time.Now().Add(startNotice), nil
	}}.Run(ctx)
}

// peakRow also logs each fault's longest wait, and the errors by their codes.
func (b *bench) peakRow(offered float64, record *history.Record, r *report.Report) []float64 {
	var slowest time.Duration
	for i := range record.Ops {
		if op := &record.Ops[i]; op.Sent >= record.Warmup {
			slowest = max(slowest, op.Slowest)
		}
	}
	var waits []report.Millis
	for _, f := range r.Faults {
		waits = append(waits, f.LongestWait)
	}
	if waits == nil {
		waits = append(waits, r.LongestWait)
	}
	log.Printf("%s: longest waits %v, errors %v", b.running, waits, r.Errors)
	for code, message := range r.ErrorExamples {
		log.Printf("%s: %s: %s", b.running, code, message)
	}
	slices.Sort(waits)
	return []float64{
		offered, r.TPS, float64(r.P99), float64(r.LongestWait), float64(waits[len(waits)/2]), millis(slowest), float64(r.LongestWriteGap),
		float64(r.P99NormalAfter), float64(r.Ordinary.Interrupted + r.Generated.Interrupted), float64(r.Ordinary.Rescued + r.Generated.Rescued),
		errorCount(r), float64(r.Dropped + r.DroppedWithState),
	}
}

type unwatched struct{}

func (unwatched) Started(*local.Cluster, *traffic.Traffic) {}
func (unwatched) Striking(drillfault.Fault)                {}
func (unwatched) Healed(history.Fault)                     {}
func (unwatched) Finishing()                               {}
