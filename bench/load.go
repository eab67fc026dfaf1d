package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/shared/wait"
)

// A client is one session of a closed loop.
type client struct {
	*pgconn.PgConn
	id     int
	config *pgconn.Config
	zipf   *rand.Zipf
	rows   int64
	sent   int64 // operations started, in the warm-up too
	ids    int64 // the sum of those that were generated for it

	prepared map[string]string // the names of a script's statements
}

// key draws an item. The hot ones are scattered over the table.
func (c *client) key() int64 { return int64(c.zipf.Uint64()) * 7919 % c.rows }

// An operation is one unit of work. It fails if the answer is wrong.
type operation func(ctx context.Context, c *client) error

// What a client offers in a TLS handshake. With the first, as from libpq on OpenSSL 3.0,
// both poolers do the same work. With the second, as from Go, Holdfast also does the
// post-quantum exchange, and PgBouncer does so only on OpenSSL 3.5 or newer.
var (
	classic = []tls.CurveID{tls.X25519, tls.CurveP256}
	hybrid  = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}
)

// A workload is a closed loop: each client starts an operation when its last one ends.
type workload struct {
	clients int
	tls     []tls.CurveID // the key exchanges on offer; nil for no TLS
	setup   operation     // may be nil
	op      operation
	writes  bool // each operation adds one to the stock
	// ordinary clients log in as appRole.
	ordinary bool
}

// connect opens the workload's sessions and sets each up.
func (b *bench) connect(ctx context.Context, t *target, w workload) ([]*client, error) {
	mode := "disable"
	if w.tls != nil {
		mode = "require"
	}
	config, err := pgconn.ParseConfig(t.dsn(mode))
	if err != nil {
		return nil, err
	}
	if w.tls != nil {
		config.TLSConfig.CurvePreferences = w.tls
	}
	if w.ordinary {
		config.User = b.app.Username()
		config.Password, _ = b.app.Password()
	}
	clients := make([]*client, w.clients)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for i := range clients {
		group.Go(func() error {
			conn, err := pgconn.ConnectConfig(ctx, config)
			if err != nil {
				return err
			}
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			clients[i] = &client{
				PgConn: conn, id: i, config: config, rows: b.rows, zipf: rand.NewZipf(random, 1.01, 1, uint64(b.rows-1)), prepared: map[string]string{},
			}
			if w.setup == nil {
				return nil
			}
			return w.setup(ctx, clients[i])
		})
	}
	if err := group.Wait(); err != nil {
		disconnect(clients)
		return nil, fmt.Errorf("connecting: %w", err)
	}
	return clients, nil
}

func disconnect(clients []*client) {
	for _, c := range clients {
		if c != nil {
			_ = c.Close(context.Background())
		}
	}
}

// A tally is what one closed loop did.
type tally struct {
	waits  []time.Duration // of the operations that ended in the window, sorted
	window time.Duration
	cpu    hosts // used in the window
	totals
	peakRSS float64 // of the pooler, in bytes
}

func (t tally) perSecond() float64    { return float64(len(t.waits)) / t.window.Seconds() }
func (t tally) perCPUSecond() float64 { return float64(len(t.waits)) / t.cpu.pooler.Seconds() }

// each is a share of d for one operation, in microseconds.
func (t tally) each(d time.Duration) float64 { return 1000 * millis(d) / float64(len(t.waits)) }

func (t tally) percentile(p int) time.Duration { return t.waits[len(t.waits)*p/100] }

// loop runs the workload for the warm-up and then for the measured window.
func (b *bench) loop(ctx context.Context, t *target, w workload) (tally, error) {
	clients, err := b.connect(ctx, t, w)
	if err != nil {
		return tally{}, err
	}
	defer disconnect(clients)
	return t.spin(ctx, clients, w.op, b.warmup, b.window, func() error { return b.profile(t) })
}

// spin has the clients repeat an operation, and calls beside as the window begins.
func (t *target) spin(ctx context.Context, clients []*client, op operation, warmup, length time.Duration, beside func() error) (tally, error) {
	var (
		result             tally
		mu                 sync.Mutex
		measuring, stopped atomic.Bool
	)
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range clients {
		group.Go(func() error {
			// Watching a context costs pgconn as much as a short query does.
			stop := context.AfterFunc(ctx, func() { c.Conn().SetDeadline(time.Now()) })
			defer stop()
			var waits []time.Duration
			for !stopped.Load() {
				c.sent++
				start := time.Now()
				if err := op(context.Background(), c); err != nil {
					return err
				}
				if measuring.Load() {
					waits = append(waits, time.Since(start))
				}
			}
			mu.Lock()
			defer mu.Unlock()
			result.waits = append(result.waits, waits...)
			result.operations, result.ids = result.operations+c.sent, result.ids+c.ids
			return nil
		})
	}
	wait.Sleep(ctx, warmup)
	group.Go(beside)
	start := time.Now()
	measuring.Store(true)
	before, errBefore := t.usage() // which takes milliseconds, here and at the end
	wait.Sleep(ctx, length)
	measuring.Store(false)
	window := time.Since(start)
	after, errAfter := t.usage()
	stopped.Store(true)
	if err := errors.Join(group.Wait(), errBefore, errAfter); err != nil {
		return tally{}, err
	}
	if len(result.waits) == 0 {
		return tally{}, fmt.Errorf("nothing finished in %s", length)
	}
	slices.Sort(result.waits)
	result.window, result.cpu, result.peakRSS = window, after.cpu.since(before.cpu), after.peakRSS
	return result, nil
}
