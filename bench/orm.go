package main

import (
	"context"

	"holdfast/internal/tools/drill"
	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/drill/traffic"
)

// ormRate is the load at which the orm mix's waits and costs are compared.
const ormRate = 300

func (b *bench) orms() []comparison {
	capacity := func(ctx context.Context, t *target) ([]float64, error) {
		var row []float64 // of the last run that met the limit, which is the highest
		found, err := highestRateWithin(peakP99, func(rate float64) (*report.Report, error) {
			r, cost, err := b.playORM(ctx, t, rate)
			if err == nil && rate > 0 && meets(r, peakP99) {
				row = cost
			}
			return r, err
		})
		if err != nil {
			return nil, err
		}
		if row == nil {
			row = make([]float64, len(costColumns))
		}
		return append(found[:1], row...), nil
	}
	steady := func(ctx context.Context, t *target) ([]float64, error) {
		// Backends must first meet each tenant's tables, the successor's too.
		if _, _, err := b.playORM(ctx, t, 0); err != nil {
			return nil, err
		}
		r, row, err := b.playORM(ctx, t, ormRate)
		if err != nil {
			return nil, err
		}
		return append(row, float64(r.P50), errorCount(r)), nil
	}
	return []comparison{{
		name: "orm/capacity", about: "the drill's orm mix: the highest open-loop rate with no error and a p99 within " + peakP99.String(),
		columns: append([]string{"Closed loop"}, costColumns...), sides: b.each(capacity, b.direct(), b.ours()),
	}, {
		name: "orm/steady", about: "the same mix, open-loop at a low rate",
		columns: append(costColumns[:len(costColumns):len(costColumns)], "p50, ms", "Errors"), sides: b.each(steady, b.direct(), b.ours()),
	}}
}

func (b *bench) playORM(ctx context.Context, t *target, rate float64) (*report.Report, []float64, error) {
	cfg := traffic.Defaults()
	cfg.DSNs, cfg.Sessions, cfg.Rate, cfg.Warmup, cfg.Without = []string{t.dsn("disable")}, b.clients, rate, b.warmup, b.without
	if err := b.useMix(ctx, &cfg, "orm"); err != nil {
		return nil, nil, err
	}
	return metered(ctx, t, drill.Load{Traffic: cfg, Duration: b.window})
}
