// Command schema-changes measures what DDL costs unrelated statements on a local cluster. See README.md.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

var (
	dir    = flag.String("dir", "", "of a running `holdfast up --engine postgres`")
	tables = flag.Int("tables", 20_000, "to create, unless they are there")
	length = flag.Duration("for", 6*time.Second, "each run")
	rounds = flag.Int("rounds", 3, "of each run")
	where  = flag.String("where", "current_setting('holdfast.node')", "an expression that tells servers apart, and counts as a read")
	parts  = flag.String("parts", "ddl,shapes,direct,failover", "to run")

	ctx     = context.Background()
	cluster struct {
		Proxies []struct{ DSN string }
		Nodes   []struct {
			DSN     string
			DataDir string `json:"data_dir"`
		}
	}
)

const columns = " (id serial primary key, made timestamptz default now(), n int check (n > 0))"

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func connect(dsn string) *pgconn.PgConn { return must(pgconn.Connect(ctx, dsn)) }

func run(c *pgconn.PgConn, sql string) string {
	if results := must(c.Exec(ctx, sql).ReadAll()); len(results[0].Rows) > 0 {
		return string(results[0].Rows[0][0])
	}
	return ""
}

func primary() (conn *pgconn.PgConn, dataDir string) {
	for _, n := range cluster.Nodes {
		if c, err := pgconn.Connect(ctx, n.DSN); err == nil && run(c, "select pg_is_in_recovery()") == "f" {
			return c, n.DataDir
		}
	}
	log.Fatal("no primary")
	return nil, ""
}

func at(times []time.Duration, share float64) float64 {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[int(share*float64(len(times)-1))].Seconds() * 1000
}

// underLoad sends 1,000 reads and 500 writes a second on a schedule while f runs, and times them from when they were due.
func underLoad(f func()) string {
	var mu sync.Mutex
	var times [2][]time.Duration
	var errors atomic.Int32
	var stop atomic.Bool
	var wg sync.WaitGroup
	for i := range 30 {
		kind, c := i%3/2, connect(cluster.Proxies[i%2].DSN)
		sql := fmt.Sprintf([]string{"select n from hot where id = %d", "update hot set n = n + 1 where id = %d"}[kind], i)
		run(c, sql)
		wg.Go(func() {
			defer c.Close(ctx)
			counted := time.Now().Add(time.Second)
			for due := time.Now().Add(time.Duration(i) * 667 * time.Microsecond); !stop.Load(); due = due.Add(20 * time.Millisecond) {
				time.Sleep(time.Until(due))
				if _, err := c.Exec(ctx, sql).ReadAll(); err != nil {
					errors.Add(1)
				}
				if mu.Lock(); due.After(counted) {
					times[kind] = append(times[kind], time.Since(due))
				}
				mu.Unlock()
			}
		})
	}
	time.Sleep(time.Second)
	f()
	stop.Store(true)
	wg.Wait()
	return fmt.Sprintf("read p50 %.1f p99 %.1f, write p50 %.1f p99 %.1f, longest %.0f ms, %d errors",
		at(times[0], .5), at(times[0], .99), at(times[1], .5), at(times[1], .99), max(at(times[0], 1), at(times[1], 1)), errors.Load())
}

func create(c *pgconn.PgConn, computed bool) time.Duration {
	began := time.Now()
	if computed {
		run(c, "do $$ begin execute format('create table %I"+columns+"', md5(random()::text)); end $$")
	} else {
		run(c, fmt.Sprint("create table new_", began.UnixNano(), columns))
	}
	return time.Since(began)
}

func main() {
	flag.Parse()
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(*dir, "cluster.json"))), &cluster); err != nil {
		log.Fatal(err)
	}
	direct, dataDir := primary()
	if run(direct, "select to_regclass('hot')") == "" {
		for i := 0; i < *tables; i += 50 {
			run(direct, fmt.Sprintf("do $$ begin for i in %d..%d loop execute 'create table old_' || i || '%s'; end loop; end $$", i, i+49, columns))
		}
		run(direct, "create table hot (id int primary key, n int); insert into hot select generate_series(0, 99), 0; create sequence counter")
		run(direct, "create database other")
		run(direct, "vacuum analyze")
	}
	began := time.Now()
	proxy := connect(cluster.Proxies[0].DSN)
	run(proxy, "select 1")
	fmt.Printf("first statement: %v\n", time.Since(began).Round(time.Millisecond))
	other := connect(strings.Replace(cluster.Proxies[0].DSN, "/app", "/other", 1))

	for round := 0; round < *rounds && strings.Contains(*parts, "ddl"); round++ {
		for i, c := range []*pgconn.PgConn{nil, proxy, proxy, direct, other} {
			var took []time.Duration
			load := underLoad(func() {
				for end, tick := time.Now().Add(*length), time.Tick(200*time.Millisecond); time.Now().Before(end); <-tick {
					if c != nil {
						took = append(took, create(c, i == 2))
					}
				}
			})
			fmt.Printf("%-15s %s; %d DDL, p50 %.0f ms\n", []string{"no DDL", "by proxy", "computed", "directly", "other database"}[i], load, len(took), at(took, .5))
		}
	}
	if strings.Contains(*parts, "shapes") {
		underLoad(func() { shapes(proxy) })
	}
	if strings.Contains(*parts, "direct") {
		underLoad(func() { detect(direct, proxy) })
	}
	for round := 0; round < *rounds && strings.Contains(*parts, "failover"); round++ {
		fmt.Println("failover:", underLoad(func() {
			create(proxy, false)
			pid, _, _ := strings.Cut(string(must(os.ReadFile(filepath.Join(dataDir, "postmaster.pid")))), "\n")
			_ = syscall.Kill(must(strconv.Atoi(pid)), syscall.SIGKILL)
			time.Sleep(5 * time.Second)
		}))
		for direct, dataDir = primary(); run(direct, "select count(*) from pg_stat_replication where replay_lag < '1s' or replay_lag is null and state = 'streaming'") != "2"; {
			time.Sleep(time.Second)
		}
		time.Sleep(5 * time.Second)
	}
}

// shapes times a savepoint under one name and under new ones.
func shapes(c *pgconn.PgConn) {
	var times [2][]time.Duration
	for i := range 100 {
		run(c, "begin; update hot set n = 0 where id = 99")
		began := time.Now()
		run(c, fmt.Sprint("savepoint s", int64(i%2)*began.UnixNano()))
		times[i%2] = append(times[i%2], time.Since(began))
		run(c, "commit")
	}
	fmt.Printf("savepoint p50: old name %.2f ms, new name %.2f ms\n", at(times[0], .5), at(times[1], .5))
}

// detect times how long after a direct change a call that needed the primary first goes to a replica.
func detect(direct, proxy *pgconn.PgConn) {
	var times []time.Duration
	for i := range 5 {
		name := fmt.Sprintf("f%d_%d", os.Getpid(), i)
		define, call := "create or replace function "+name+"() returns bigint language sql as ", "select "+*where+", "+name+"()"
		run(proxy, define+"'select last_value from counter'")
		home := run(proxy, call)
		time.Sleep(2 * time.Second)
		run(direct, define+"'select 1'")
		began := time.Now()
		for run(proxy, call) == home && time.Since(began) < 20*time.Second {
			time.Sleep(2 * time.Millisecond)
		}
		times = append(times, time.Since(began))
	}
	fmt.Printf("direct change known: median %.0f ms, longest %.0f ms\n", at(times, .5), at(times, 1))
}
