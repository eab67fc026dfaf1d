package main

import (
	"context"
	"slices"
	"time"
)

// A turn is a workload and where it runs.
type turn struct {
	workload
	on *target
}

// inTurns has all the workloads' sessions open, and runs one workload at a time in
// short slices, until each has had a window. A machine whose speed drifts from one
// second to the next then treats them alike.
func (b *bench) inTurns(ctx context.Context, workloads ...turn) ([]tally, error) {
	const ramp, slice = 60 * time.Millisecond, 150 * time.Millisecond
	nothing := func() error { return nil }
	clients, sums := make([][]*client, len(workloads)), make([]tally, len(workloads))
	for i, w := range workloads {
		var err error
		if clients[i], err = b.connect(ctx, w.on, w.workload); err != nil {
			return nil, err
		}
		defer disconnect(clients[i])
	}
	for warmup := b.warmup; sums[0].window < b.window; warmup = ramp {
		for i, w := range workloads {
			part, err := w.on.spin(ctx, clients[i], w.op, warmup, slice, nothing)
			if err != nil {
				return nil, err
			}
			sum := &sums[i]
			sum.waits, sum.totals, sum.peakRSS = append(sum.waits, part.waits...), part.totals, part.peakRSS
			sum.window, sum.cpu = sum.window+part.window, sum.cpu.plus(part.cpu)
		}
	}
	for _, sum := range sums {
		slices.Sort(sum.waits)
	}
	return sums, nil
}

var pairedColumns = []string{
	"A second", "The control's", "Ratio, %", "Pooler's CPU for each, µs", "The control's", "Servers' CPU for each, µs", "The control's",
	"p99, ms", "The control's",
}

// pair runs a workload in turns with its control.
func (b *bench) pair(ctx context.Context, w, control turn) (row []float64, err error) {
	err = b.audited(ctx, []audit{stockAudit}, func() (writes totals, err error) {
		both, err := b.inTurns(ctx, w, control)
		if err != nil {
			return writes, err
		}
		x, c := both[0], both[1]
		row = []float64{
			x.perSecond(), c.perSecond(), 100 * x.perSecond() / c.perSecond(),
			x.each(x.cpu.pooler), c.each(c.cpu.pooler), x.each(x.cpu.servers()), c.each(c.cpu.servers()),
			millis(x.percentile(99)), millis(c.percentile(99)),
		}
		if w.writes {
			writes.operations = x.operations + c.operations
		}
		return writes, nil
	})
	return row, err
}

// beside is the row of a workload whose control runs on the same proxy.
func (b *bench) beside(name string, w, control workload) side {
	return b.side(b.oursWith("Holdfast, "+name, ""), func(ctx context.Context, t *target) ([]float64, error) {
		return b.pair(ctx, turn{w, t}, turn{control, t})
	})
}

// besidePeer is the row of a workload whose control is the same through PgBouncer.
func (b *bench) besidePeer(name string, w workload) side {
	return b.side(b.oursWith("Holdfast, "+name, ""), func(ctx context.Context, t *target) ([]float64, error) {
		peer, err := b.ready(ctx, b.peer(), 1)
		if err != nil {
			return nil, err
		}
		defer peer.stop()
		return b.pair(ctx, turn{w, t}, turn{w, peer})
	})
}

func (b *bench) turns() comparison {
	return comparison{
		name: "turns", about: "point reads; the control is PgBouncer, on the same core in turns", columns: pairedColumns,
		sides: []side{
			b.besidePeer("simple, 1,000 clients", pointReads("simple", manyClients)),
			b.besidePeer("extended, 1,000 clients", pointReads("extended", manyClients)),
			b.besidePeer("prepared, 1,000 clients", pointReads("prepared", manyClients)),
			b.besidePeer("new shapes, 1,000 clients", novelTexts(manyClients)),
			b.besidePeer("simple, 200 clients", pointReads("simple", 200)),
			b.besidePeer("new shapes, 200 clients", novelTexts(200)),
		},
	}
}
