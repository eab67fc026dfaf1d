// Compares who waits for what in a pooler with replica reads. The sessions are
// goroutines, so there is no client-to-proxy hop.
//
// -reads is how a read comes to see every acknowledged commit:
//
//	readers  it waits for a fresh position and a replica that has replayed it
//	writers  each commit waits until all leased replicas have applied it
//	primary  it goes to the primary
//
// -commit is who waits for the standbys:
//
//	postgres  the committing backend
//	barrier   the pooler, on a shared synchronous commit; so does every other reply of
//	          the primary, which may have seen a commit that is not yet safe
//	unsafe    the pooler, for commits only; a failover can lose what a client was shown
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const rows = 200_000

var (
	primary  = flag.String("primary", "", "connection string")
	standbys = flag.String("replicas", "", "connection strings, separated by commas; commits wait for half of them")
	reads    = flag.String("reads", "readers", "readers, writers or primary")
	commit   = flag.String("commit", "postgres", "postgres, barrier or unsafe")
	writes   = flag.Float64("writes", 0.15, "share of writes")
	explicit = flag.Float64("explicit", 0.5, "share of the writes that are transactions of three statements")
	skew     = flag.Float64("skew", 100, "key k is drawn in proportion to (skew+k)^-1.01")
	budget   = flag.Int("budget", 32, "connections in use at once, over all servers")
	sessions = flag.Int("sessions", 512, "sessions")
	rate     = flag.Float64("rate", 0, "transactions a second, open-loop; 0 is a closed loop")
	stall    = flag.Bool("stall", false, "pause one replica's replay halfway")
	length   = flag.Duration("for", 5*time.Second, "run length")
)

var ctx = context.Background()

var statements = map[string]string{
	"begin":    "begin",
	"commit":   "commit",
	"read":     "select balance from account where id = $1",
	"update":   "update account set balance = balance + 1 where id = $1",
	"insert":   "insert into history values ($1)",
	"marker":   "select pg_logical_emit_message(true, 'm', '0123456789abcdef')",
	"barrier":  "select pg_logical_emit_message(true, '', '')",
	"flushed":  "select pg_current_wal_flush_lsn() - '0/0'",
	"replayed": "select pg_last_wal_replay_lsn() - '0/0'",
	"seen":     "select greatest(pg_last_wal_replay_lsn(), pg_last_wal_receive_lsn()) - '0/0'",
	"frontier": "select pg_current_wal_flush_lsn() - '0/0', (array_agg(flush_lsn order by flush_lsn desc))[count(*) / 2] - '0/0' from pg_stat_replication",
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func connect(dsn, syncCommit string) *pgconn.PgConn {
	c := must(pgconn.Connect(ctx, dsn+" synchronous_commit="+syncCommit))
	for name, sql := range statements {
		must(c.Prepare(ctx, name, sql, nil))
	}
	return c
}

// trip sends the named statements in one round trip.
func trip(c *pgconn.PgConn, key []byte, names ...string) []*pgconn.Result {
	var b pgconn.Batch
	for _, n := range names {
		var args [][]byte
		if strings.Contains(statements[n], "$1") {
			args = [][]byte{key}
		}
		b.ExecPrepared(n, args, nil, nil)
	}
	return must(c.ExecBatch(ctx, &b).ReadAll())
}

func last(results []*pgconn.Result) int64 { return number(results[len(results)-1].Rows[0][0]) }

// A pooler has a full pool for each server and one budget for all, which stands
// for a budget that moves between servers at no cost.
type pooler struct {
	*positions
	budget    chan struct{}
	pools     []chan *pgconn.PgConn // the primary's is the first
	barriers  chan chan int64
	acked     [rows]atomic.Int64
	onReplica atomic.Int64
}

func (p *pooler) use(replica int, work func(c *pgconn.PgConn)) {
	p.budget <- struct{}{}
	c := <-p.pools[replica+1]
	work(c)
	p.pools[replica+1] <- c
	<-p.budget
}

func (p *pooler) commitBarriers(c *pgconn.PgConn) {
	for first := range p.barriers {
		batch := []chan int64{first}
		for more := true; more; {
			select {
			case w := <-p.barriers:
				batch = append(batch, w)
			default:
				more = false
			}
		}
		lsn := last(trip(c, nil, "begin", "barrier", "commit", "flushed"))
		for _, w := range batch {
			w <- lsn
		}
	}
}

func (p *pooler) barrier() int64 {
	done := make(chan int64, 1)
	p.barriers <- done
	return <-done
}

// release holds a reply of the primary until all that it may have seen is safe.
func (p *pooler) release() {
	if *commit == "barrier" {
		p.barrier()
	}
}

func (p *pooler) read(id int, key []byte) {
	want := p.acked[id].Load()
	replica := -1
	switch *reads {
	case "readers":
		replica = p.awaitFresh(rand.IntN(len(p.replayed)))
	case "writers":
		replica = p.leased(rand.IntN(len(p.replayed)))
	}
	var results []*pgconn.Result
	if replica < 0 {
		p.use(replica, func(c *pgconn.PgConn) { results = trip(c, key, "read") })
		p.release()
	} else {
		p.use(replica, func(c *pgconn.PgConn) { results = trip(c, key, "read", "seen") })
		seen := last(results)
		p.await(func() bool { return p.safe >= seen })
		p.onReplica.Add(1)
	}
	if got := last(results[:1]); got < want {
		log.Fatalf("stale read: %d after %d acknowledged writes", got, want)
	}
}

func (p *pooler) write(id int, key []byte) {
	var lsn int64
	p.use(-1, func(c *pgconn.PgConn) {
		if rand.Float64() >= *explicit {
			lsn = last(trip(c, key, "begin", "update", "marker", "commit", "flushed"))
			return
		}
		for _, names := range [][]string{{"begin", "read"}, {"insert"}, {"update"}} {
			trip(c, key, names...)
			p.release()
		}
		lsn = last(trip(c, key, "marker", "commit", "flushed"))
	})
	if *commit != "postgres" {
		lsn = p.barrier()
	}
	if *reads == "writers" {
		p.awaitApplied(lsn)
	}
	p.acked[id].Add(1)
}

func newPooler(replicas []string) *pooler {
	p := &pooler{positions: watch(*primary, replicas), barriers: make(chan chan int64, *sessions)}
	syncCommit, size := "on", *budget
	if *commit != "postgres" {
		syncCommit, size = "off", size-2
		for range 2 {
			go p.commitBarriers(connect(*primary, "on"))
		}
	}
	p.budget = make(chan struct{}, size)
	var wg sync.WaitGroup
	for _, dsn := range append([]string{*primary}, replicas...) {
		pool := make(chan *pgconn.PgConn, size)
		for range size {
			wg.Go(func() { pool <- connect(dsn, syncCommit) })
		}
		p.pools = append(p.pools, pool)
	}
	wg.Wait()
	return p
}

func percentiles(name string, waits []time.Duration) string {
	if len(waits) == 0 {
		return ""
	}
	slices.Sort(waits)
	ms := func(p int) float64 { return waits[(len(waits)-1)*p/100].Seconds() * 1000 }
	return fmt.Sprintf(" %[1]s_p50=%.1[2]f %[1]s_p99=%.1[3]f %[1]s_max=%.0[4]f", name, ms(50), ms(99), ms(100))
}

func main() {
	flag.Parse()
	replicas := strings.Split(*standbys, ",")
	admin := must(pgconn.Connect(ctx, *primary))
	must(admin.Exec(ctx, fmt.Sprintf(`drop table if exists account, history;
		create table account(id int primary key, balance bigint) with (fillfactor=70); create table history(id int);
		insert into account select g, 0 from generate_series(0, %d) g`, rows)).ReadAll())
	time.Sleep(time.Second) // for the replicas to have the tables
	p := newPooler(replicas)
	if *stall {
		c := connect(replicas[0], "on")
		time.AfterFunc(*length/2, func() { must(c.Exec(ctx, "select pg_wal_replay_pause()").ReadAll()) })
		defer func() { must(c.Exec(ctx, "select pg_wal_replay_resume()").ReadAll()) }()
	}

	var mu sync.Mutex
	var readWaits, writeWaits []time.Duration
	var wg sync.WaitGroup
	start := time.Now()
	for range *sessions {
		wg.Go(func() {
			zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, *skew, rows-1)
			for due := start; ; {
				if *rate == 0 {
					due = time.Now()
				} else {
					due = due.Add(time.Duration(rand.ExpFloat64() * float64(*sessions) / *rate * float64(time.Second)))
				}
				if due.Sub(start) > *length {
					return
				}
				time.Sleep(time.Until(due))
				id := int(zipf.Uint64()) * 7919 % rows
				op, waits := p.read, &readWaits
				if rand.Float64() < *writes {
					op, waits = p.write, &writeWaits
				}
				op(id, []byte(strconv.Itoa(id)))
				mu.Lock()
				*waits = append(*waits, time.Since(due))
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	took := time.Since(start)
	if stored := last(must(admin.Exec(ctx, "select sum(balance) from account").ReadAll())); stored != int64(len(writeWaits)) {
		log.Fatalf("acknowledged %d, stored %d", len(writeWaits), stored)
	}
	fmt.Printf("tps=%.0f on_replicas=%.1f%s%s\n", float64(len(readWaits)+len(writeWaits))/took.Seconds(),
		100*float64(p.onReplica.Load())/float64(max(1, len(readWaits))), percentiles("read", readWaits), percentiles("write", writeWaits))
}
