package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/drill"
	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/drill/traffic"
)

// The cost comparisons ask what a transaction takes of each host's CPU. The primary's counts most: no second one can be added.

var costColumns = []string{"A second", "Primary, µs", "Its agent's part", "Standbys, µs", "Pooler, µs", "p99, ms"}

func costRow(perSecond float64, cpu hosts, window time.Duration, p99 float64) []float64 {
	each := func(d time.Duration) float64 { return 1000 * millis(d) / window.Seconds() / perSecond }
	return []float64{perSecond, each(cpu.primary), each(cpu.agent), each(cpu.standbys), each(cpu.pooler), p99}
}

func (b *bench) costs() (all []comparison) {
	for _, h := range habits() {
		h.clients = min(h.clients, b.clients)
		measure := func(ctx context.Context, t *target) ([]float64, error) {
			var result tally
			err := b.audited(ctx, h.audits, func() (_ totals, err error) {
				result, err = b.loop(ctx, t, h.workload)
				return result.totals, err
			})
			if err != nil {
				return nil, err
			}
			// Or the next side would pay for this one's dead rows.
			err = execute(ctx, b.primary, "truncate bench_history, bench_order, bench_job", "vacuum bench_branch, bench_teller")
			return costRow(result.perSecond(), result.cpu, result.window, millis(result.percentile(99))), err
		}
		all = append(all, comparison{name: "cost/" + h.name, about: h.about, columns: costColumns, sides: b.each(measure, b.direct(), b.peer(), b.ours())})
	}
	return append(all, comparison{
		name: "cost/app", about: "the drill's app mix in a closed loop; PgBouncer would lose its sessions' settings",
		columns: costColumns, sides: b.each(b.measureApp, b.direct(), b.ours()),
	})
}

func (b *bench) measureApp(ctx context.Context, t *target) ([]float64, error) {
	cfg := traffic.Defaults()
	if err := b.useMix(ctx, &cfg, "app"); err != nil {
		return nil, err
	}
	// Its hundreds of statements take longer to prepare.
	cfg.DSNs, cfg.Sessions, cfg.Rate, cfg.Warmup = []string{t.dsn("disable")}, 3*b.clients, 0, 3*b.warmup
	r, row, err := metered(ctx, t, drill.Load{Traffic: cfg, Duration: b.window})
	if err == nil && len(r.Errors) > 0 {
		return nil, fmt.Errorf("clients got errors: %v", r.Errors)
	}
	return row, err
}

// useMix sets a mix that has tables of its own, and loads them the first time.
func (b *bench) useMix(ctx context.Context, cfg *traffic.Config, mix string) error {
	if err := cfg.SetMix(mix); err != nil || slices.Contains(b.mixes, mix) {
		return err
	}
	if err := cfg.CreateTables(ctx, b.dsn, int(b.rows/4), b.rowBytes); err != nil {
		return err
	}
	b.mixes = append(b.mixes, mix)
	return nil
}

// metered plays the traffic, and also returns its row of costs.
func metered(ctx context.Context, t *target, l drill.Load) (*report.Report, []float64, error) {
	var before, after usage
	measured := make(chan error, 1)
	l.StartAt = func(context.Context) (time.Time, error) {
		go func() {
			var errBefore, errAfter error
			wait.Sleep(ctx, startNotice+l.Traffic.Warmup)
			end := time.Now().Add(l.Duration)
			before, errBefore = t.usage()
			wait.Sleep(ctx, time.Until(end))
			after, errAfter = t.usage()
			measured <- errors.Join(errBefore, errAfter)
		}()
		return time.Now().Add(startNotice), nil
	}
	r, err := play(ctx, l)
	if err != nil {
		return nil, nil, err
	}
	if err := <-measured; err != nil {
		return nil, nil, err
	}
	return r, costRow(r.TPS, after.cpu.since(before.cpu), l.Duration, float64(r.P99)), nil
}
