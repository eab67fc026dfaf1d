// This closed loop alternates between single writes and the 15% mix, and prints
// the rate in each fifth of a second of a cycle, averaged over the cycles.
//
//	go run . -phase 2s -cycles 4 postgres://proxy1/app postgres://proxy2/app ...
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	rows   = 200_000
	slot   = 200 * time.Millisecond
	read   = "select n from alternating where id = $1"
	update = "update alternating set n = n + 1 where id = $1"
)

var (
	phase    = flag.Duration("phase", 2*time.Second, "for how long each kind of traffic lasts")
	cycles   = flag.Int("cycles", 4, "how many to count, after one that warms up")
	sessions = flag.Int("sessions", 480, "spread over the URLs")
	ctx      = context.Background()
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	flag.Parse()
	conns := make([]*pgx.Conn, *sessions)
	var all sync.WaitGroup
	for i := range conns {
		all.Go(func() { conns[i] = must(pgx.Connect(ctx, flag.Arg(i%flag.NArg()))) })
	}
	all.Wait()
	must(conns[0].Exec(ctx, "drop table if exists alternating"))
	must(conns[0].Exec(ctx, "create table alternating (id int primary key, n int) with (fillfactor = 70)"))
	must(conns[0].Exec(ctx, "insert into alternating select i, 0 from generate_series(0, $1::int) i", rows))

	cycle, start := 2**phase, time.Now()
	done, written := make([]atomic.Int64, cycle/slot), atomic.Int64{}
	for _, c := range conns {
		all.Go(func() {
			keys := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 50, rows)
			for time.Since(start) < cycle*time.Duration(*cycles+1) {
				id, dice, n := keys.Uint64(), rand.Float64(), 0
				switch {
				case time.Since(start)%cycle < *phase || dice < 0.075:
					written.Add(must(c.Exec(ctx, update, id)).RowsAffected())
				case dice < 0.15:
					tx := must(c.Begin(ctx))
					must(0, tx.QueryRow(ctx, read, id).Scan(&n))
					written.Add(must(tx.Exec(ctx, update, id)).RowsAffected())
					must(0, tx.Commit(ctx))
				default:
					must(0, c.QueryRow(ctx, read, id).Scan(&n))
				}
				if at := time.Since(start); at >= cycle && at < cycle*time.Duration(*cycles+1) {
					done[at%cycle/slot].Add(1)
				}
			}
		})
	}
	all.Wait()

	var sum int64
	if must(0, conns[0].QueryRow(ctx, "select sum(n) from alternating").Scan(&sum)); sum != written.Load() {
		log.Fatalf("%d writes were acknowledged, and the table has %d", written.Load(), sum)
	}
	must(conns[0].Exec(ctx, "drop table alternating"))
	for half, name := range []string{"writes", "mix"} {
		var rates []int
		total := 0
		for i := range len(done) / 2 {
			rates = append(rates, int(float64(done[half*len(done)/2+i].Load())/slot.Seconds())/(*cycles))
			total += rates[i]
		}
		fmt.Println(name, total/len(rates), rates)
	}
}
