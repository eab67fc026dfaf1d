package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"holdfast/internal/tools/drill"
	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/drill/traffic"
)

// load describes the drill's traffic through a target, with no session
// settings, which PgBouncer would lose. A rate of zero is a closed loop.
func (b *bench) load(t *target, mix string, rate float64) drill.Load {
	cfg := traffic.Defaults()
	if err := cfg.SetMix(mix); err != nil {
		panic(err) // the names are constants
	}
	cfg.DSNs, cfg.Drivers = []string{t.dsn("disable")}, []string{"pgx-prepared"}
	cfg.Sessions, cfg.Rate, cfg.Settings, cfg.Warmup = manyClients, rate, 0, b.warmup
	return drill.Load{Traffic: cfg, Duration: b.window}
}

// play runs the traffic, and fails if the checker finds a promise broken.
func play(ctx context.Context, l drill.Load) (*report.Report, error) {
	record, err := l.Run(ctx)
	if err != nil {
		return nil, err
	}
	r := report.Build(record)
	if !r.Passed() {
		return nil, broken(r)
	}
	return r, nil
}

// broken returns a report that did not pass as an error.
func broken(r *report.Report) error {
	reasons := slices.Clone(r.Problems)
	for _, v := range r.Verdicts {
		if v.Violations > 0 {
			reasons = append(reasons, fmt.Sprintf("%d violations of %v, such as: %s", v.Violations, v.Promise, v.Examples[0]))
		}
	}
	return errors.New(strings.Join(reasons, "; "))
}

func errorCount(r *report.Report) (n float64) {
	for _, count := range r.Errors {
		n += float64(count)
	}
	return n
}

var openColumns = []string{"A second", "p50, ms", "p99, ms", "Reads on replicas, %", "Errors"}

func openRow(r *report.Report) []float64 {
	return []float64{r.TPS, float64(r.P50), float64(r.P99), 100 * r.ReplicaShare, errorCount(r)}
}

// A player runs some traffic at a rate. Zero is a closed loop.
type player func(rate float64) (*report.Report, error)

var capacityColumns = append([]string{"Closed loop"}, openColumns...)

// highestRate finds the highest open-loop rate at which the p99 is within the
// limit, by bisection below what a closed loop reaches. Zeros mean that it found none.
func (b *bench) highestRate(play player) ([]float64, error) {
	return highestRateWithin(b.p99Limit, play)
}

func meets(r *report.Report, limit time.Duration) bool {
	return float64(r.P99) <= millis(limit) && len(r.Errors) == 0
}

func highestRateWithin(limit time.Duration, play player) ([]float64, error) {
	const steps = 4
	closed, err := play(0)
	if err != nil {
		return nil, err
	}
	best, low, high := new(report.Report), 0.3*closed.TPS, 1.1*closed.TPS
	for step := 0; step < steps || best.TPS == 0 && step < 2*steps; step++ {
		if step == steps {
			low = 0 // no rate has met the limit yet
		}
		rate := (low + high) / 2
		r, err := play(rate)
		switch {
		case err != nil:
			return nil, err
		case meets(r, limit):
			best, low = r, rate
		default:
			high = rate
		}
	}
	return append([]float64{closed.TPS}, openRow(best)...), nil
}

func (b *bench) aboutCapacity() string {
	return fmt.Sprintf("the highest open-loop rate with a p99 within %s", b.p99Limit)
}

func (b *bench) capacity(mix string) comparison {
	measure := func(ctx context.Context, t *target) ([]float64, error) {
		return b.highestRate(func(rate float64) (*report.Report, error) { return play(ctx, b.load(t, mix, rate)) })
	}
	return comparison{name: "capacity/" + mix, about: b.aboutCapacity(), columns: capacityColumns, sides: b.each(measure, b.peer(), b.ours())}
}

// stacking shows what reads pay for sharing a backend when a few of them are slow.
func (b *bench) stacking() comparison {
	measure := func(ctx context.Context, t *target) ([]float64, error) {
		var row []float64
		for _, run := range []struct{ slow, rate float64 }{{0, 0}, {0.01, 0}, {0.01, steadyRate}} {
			l := b.load(t, "mixed", run.rate)
			l.Traffic.Slow = run.slow
			r, err := play(ctx, l)
			if err != nil {
				return nil, err
			}
			if row = append(row, r.TPS); run.slow > 0 {
				row = append(row, float64(r.P50), float64(r.P99))
			}
		}
		return row, nil
	}
	contenders := []contender{b.peer()}
	for _, depth := range []int{1, 4, 16, 64} {
		contenders = append(contenders, b.oursWith(fmt.Sprint("Holdfast, depth ", depth), fmt.Sprint("proxy.stack_depth = ", depth)))
	}
	return comparison{
		name: "stacking", about: "the mix in a closed loop, then with 1% slow reads, then those open-loop; the waits leave the slow reads out",
		columns: []string{"A second", "With slow reads", "p50, ms", "p99, ms", "Open loop", "p50, ms", "p99, ms"},
		sides:   b.each(measure, contenders...),
	}
}

// steadyRate is a load that every contender carries with room to spare.
const steadyRate = 4000

// replicaLag is how late the lagging standby replays.
const replicaLag = 2 * time.Second

// lag runs half writes and half reads, the most that can show a stale read.
func (b *bench) lag() comparison {
	return b.lagComparison("lag", "half writes and half reads", b.side(b.ours(), func(ctx context.Context, t *target) ([]float64, error) {
		l := b.load(t, "busy", steadyRate)
		l.Traffic.Warmup += replicaLag
		r, err := play(ctx, l)
		if err != nil {
			return nil, err
		}
		return openRow(r), nil
	}))
}

// lagComparison runs a side with and without one standby that replays late.
func (b *bench) lagComparison(name, about string, usual side) comparison {
	delay := func(ctx context.Context, value string) error {
		return execute(ctx, b.standbys[len(b.standbys)-1], "alter system set recovery_min_apply_delay = "+value, "select pg_reload_conf()")
	}
	lagging := side{fmt.Sprintf("%s, a replica %s behind", usual.name, replicaLag), func(ctx context.Context) (row []float64, err error) {
		if err := delay(ctx, fmt.Sprint(replicaLag.Milliseconds())); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, delay(context.WithoutCancel(ctx), "default")) }()
		return usual.measure(ctx)
	}}
	return comparison{name: name, about: about + ", open-loop; a stale read fails the run", columns: openColumns, sides: []side{usual, lagging}}
}
