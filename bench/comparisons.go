package main

import (
	"context"
	"crypto/tls"
	"slices"
	"time"

	"holdfast/internal/shared/wait"
)

const (
	manyClients  = 1000
	idleSessions = 10_000
	megabyte     = 1e6
)

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

func (b *bench) comparisons() []comparison {
	all := slices.Concat(b.costs(), b.orms(), b.peaks())
	for _, mode := range []string{"simple", "extended", "prepared"} {
		all = append(all, b.throughput("reads/"+mode, "point reads by 1,000 clients", pointReads(mode, manyClients)))
	}
	return append(all,
		b.turns(),
		b.alone(),
		b.writes(),
		b.settings(),
		b.settingsOfWriters(),
		b.tenants(),
		b.sets(),
		b.idle("idle", nil),
		b.idle("idle/tls", classic),
		b.throughput("tls/reads", "prepared point reads by 1,000 clients over TLS", overTLS(pointReads("prepared", manyClients))),
		b.throughput("logins/plain", "64 clients that log in with SCRAM, read and leave", logins(64, nil)),
		b.loginStorm(),
		b.throughput("logins/tls", "the same over TLS, with X25519", logins(64, classic)),
		b.throughput("logins/tls-hybrid", "the same, offering X25519MLKEM768 too", logins(64, hybrid)),
		b.rsaLogins(),
		b.throughput("results/small", "results of 100 rows, 64 clients", ranges(64, 100)),
		b.throughput("results/large", "results of a quarter of the table, 4 clients", ranges(4, b.rows/4)),
		b.copies("copy/small", "COPY in of 100 rows, 16 clients", copiesIn(16, 100)),
		b.copies("copy/large", "COPY in of 100,000 rows, 4 clients", copiesIn(4, 100_000)),
		b.throughput("copy/out", "COPY out of a quarter of the table, 4 clients", copiesOut(4, b.rows/4)),
		b.throughput("pipelines/short", "10 point reads with one Sync, 64 clients", pipelines(64, 10)),
		b.throughput("pipelines/long", "1,000 point reads with one Sync, 8 clients", pipelines(8, 1000)),
		b.throughput("novel/control", "point reads of one shape, 200 clients", pointReads("simple", 200)),
		b.throughput("novel/literals", "the same with constants and a comment that never repeat", novelLiterals(200)),
		b.throughput("novel/shapes", "the same with a shape that never repeats", novelTexts(200)),
		b.throughput("novel/many", "the same by 1,000 clients", novelTexts(manyClients)),
		b.stacking(),
		b.lag(),
		b.capacity("mixed"),
		b.capacity("writes"),
		b.failover("crash", "the primary's server is killed", crash),
		b.failover("freeze", "the primary's server and its agent or Patroni are frozen", freeze),
	)
}

var throughputColumns = []string{"A second", "A second of pooler CPU", "Servers' CPU for each, µs", "p99, ms", "Peak memory, MB"}

func (t tally) row() []float64 {
	return []float64{t.perSecond(), t.perCPUSecond(), t.each(t.cpu.servers()), millis(t.percentile(99)), t.peakRSS / megabyte}
}

func (b *bench) measureLoop(w workload) func(context.Context, *target) ([]float64, error) {
	return func(ctx context.Context, t *target) ([]float64, error) {
		result, err := b.loop(ctx, t, w)
		if err != nil {
			return nil, err
		}
		return result.row(), nil
	}
}

func (b *bench) throughput(name, about string, w workload) comparison {
	return comparison{name: name, about: about, columns: throughputColumns, sides: b.each(b.measureLoop(w), b.peer(), b.ours())}
}

// copies is throughput for a workload that fills bench_sink.
func (b *bench) copies(name, about string, w workload) comparison {
	measure := func(ctx context.Context, t *target) ([]float64, error) {
		row, err := b.measureLoop(w)(ctx, t)
		if err != nil {
			return nil, err
		}
		return row, execute(ctx, b.primary, "truncate bench_sink", "checkpoint")
	}
	return comparison{name: name, about: about, columns: throughputColumns, sides: b.each(measure, b.peer(), b.ours())}
}

func (b *bench) writes() comparison {
	measure := func(ctx context.Context, t *target) (row []float64, err error) {
		err = b.audited(ctx, []audit{stockAudit}, func() (totals, error) {
			result, err := b.loop(ctx, t, pointWrites(manyClients))
			if err == nil {
				row = result.row()
			}
			return result.totals, err
		})
		return row, err
	}
	return comparison{name: "writes", about: "single UPDATEs by 1,000 clients", columns: throughputColumns, sides: b.each(measure, b.peer(), b.ours())}
}

func (b *bench) alone() comparison {
	measure := func(ctx context.Context, t *target) ([]float64, error) {
		result, err := b.loop(ctx, t, pointReads("prepared", 1))
		if err != nil {
			return nil, err
		}
		return []float64{1000 * millis(result.percentile(50)), 1000 * millis(result.percentile(99))}, nil
	}
	return comparison{
		name: "alone", about: "prepared point reads by one client", columns: []string{"p50, µs", "p99, µs"},
		sides: b.each(measure, b.direct(), b.peer(), b.oursOnPrimary(), b.ours()),
	}
}

// idle measures how a pooler's resident memory grows with sessions that have run one query.
func (b *bench) idle(name string, offer []tls.CurveID) comparison {
	grow := func(settings int) func(context.Context, *target) ([]float64, error) {
		w := withSettings(pointReads("prepared", idleSessions/10), settings, nil)
		w.tls = offer
		setup := w.setup
		w.setup = func(ctx context.Context, c *client) error {
			if err := setup(ctx, c); err != nil {
				return err
			}
			return w.op(ctx, c)
		}
		return func(ctx context.Context, t *target) ([]float64, error) {
			// The first sessions pay for what all of them share.
			var rss [2]float64
			for i, sessions := range []int{idleSessions / 10, idleSessions} {
				batch := w
				batch.clients = sessions
				clients, err := b.connect(ctx, t, batch)
				if err != nil {
					return nil, err
				}
				defer disconnect(clients)
				wait.Sleep(ctx, b.warmup)
				used, err := t.usage()
				if err != nil {
					return nil, err
				}
				rss[i] = used.rss
			}
			return []float64{(rss[1] - rss[0]) / idleSessions / 1024}, nil
		}
	}
	return comparison{
		name: name, about: "10,000 idle sessions, each with a prepared statement", columns: []string{"KiB a session"},
		sides: append(b.each(grow(0), b.peer(), b.ours()), b.side(b.oursWith("Holdfast, 256 settings", ""), grow(256))),
	}
}
