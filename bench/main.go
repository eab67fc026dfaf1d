// Command bench measures Holdfast beside direct connections, PgBouncer and Patroni, and prints a
// Markdown table for each comparison. The sides of a comparison take turns, each
// run has a fresh pooler on one core, and every answer is checked.
//
//	go run ./bench --pgbouncer /usr/sbin/pgbouncer
//
// It starts a primary and two standbys on this machine, unless --config and
// --dsn name a cluster elsewhere. It needs Linux, taskset and openssl.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/url"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	holdfast, pgbouncer, patroni, pgBin string
	before                              string
	without                             []string
	proxyTOML, profiles, plots          string
	only, sides                         *regexp.Regexp
	runs, backends, port                int
	replicas, rowBytes, sessions        int
	clients, hostCores, peakSessions    int
	fleet                               bool
	fleetRate, capacityGiven            float64
	rows                                int64
	warmup, window, p99Limit            time.Duration
}

func regexpFlag(into **regexp.Regexp, name, usage string) {
	*into = regexp.MustCompile("")
	flag.Func(name, usage, func(text string) (err error) {
		*into, err = regexp.Compile(text)
		return err
	})
}

func main() {
	log.SetFlags(0)
	var o options
	var given site
	flag.StringVar(&o.holdfast, "holdfast", "", "Holdfast's `binary` (default: build this checkout)")
	flag.StringVar(&o.before, "before", "", "an earlier `binary`, which then takes turns with each of Holdfast's sides, on a cluster of its own unless --config names one")
	flag.StringVar(&o.pgbouncer, "pgbouncer", "pgbouncer", "`binary` of PgBouncer 1.21 or newer")
	flag.StringVar(&o.patroni, "patroni", "patroni", "Patroni's `program`")
	flag.StringVar(&o.pgBin, "pg-bin", "/usr/lib/postgresql/15/bin", "`folder` of PostgreSQL's programs")
	flag.StringVar(&given.config, "config", "", "configuration `file` of a running cluster that has no proxy and no data of value")
	flag.StringVar(&given.dsn, "dsn", "", "`URL` of a superuser on that cluster's primary; the bench_ and drill_ tables, schemas and roles are replaced")
	flag.StringVar(&o.proxyTOML, "set", "", "`TOML` laid over each proxy's configuration, such as 'proxy.replica_reads = false'")
	flag.StringVar(&o.profiles, "profiles", "", "`folder` for a CPU profile of each proxy in a closed loop")
	flag.StringVar(&o.plots, "plots", "", "`folder` for an image of each failover comparison's last run")
	regexpFlag(&o.only, "only", "run the comparisons whose names match this `regexp`")
	regexpFlag(&o.sides, "sides", "run the sides whose names match this `regexp`")
	flag.IntVar(&o.runs, "runs", 3, "runs of each side")
	flag.IntVar(&o.backends, "backends", 32, "backend connections of a local cluster; --config gives its own")
	flag.IntVar(&o.port, "port", 21000, "first of 700 free loopback ports")
	flag.Int64Var(&o.rows, "rows", 1_000_000, "rows in each table")
	flag.DurationVar(&o.warmup, "warmup", 2*time.Second, "unmeasured start of each run")
	flag.DurationVar(&o.window, "for", 4*time.Second, "measured part of each run")
	flag.DurationVar(&o.p99Limit, "p99", 50*time.Millisecond, "limit on the p99 in the capacity comparisons")
	flag.IntVar(&o.replicas, "replicas", 2, "standbys of a local cluster")
	flag.IntVar(&o.rowBytes, "row-bytes", 40, "padding in each row of the drill's table")
	flag.IntVar(&o.clients, "clients", 64, "clients in the cost and orm comparisons, and a third of the app mix's")
	flag.IntVar(&o.hostCores, "host-cores", 0, "cores that each node of a local cluster has to itself (default: they share the clients')")
	flag.BoolVar(&o.fleet, "fleet", false, "compare fleets of 12 poolers, in place of one pooler")
	flag.IntVar(&o.sessions, "sessions", 40_000, "sessions of the fleet")
	flag.Float64Var(&o.fleetRate, "rate", 60_000, "transactions a second offered to the fleet")
	flag.IntVar(&o.peakSessions, "peak-sessions", 2000, "sessions in the peak comparisons")
	flag.Float64Var(&o.capacityGiven, "capacity", 0, "`rate` that the peak comparisons take for the capacity (default: measure each build's)")
	flag.Func("without", "comma-separated `list` of the frameworks and habits that the orm mix leaves out", func(text string) error {
		o.without = strings.Split(text, ",")
		return nil
	})
	list := flag.Bool("list", false, "list the comparisons")
	flag.Parse()

	b := &bench{options: o, site: &given, app: url.UserPassword(appRole, rand.Text())}
	all := b.comparisons()
	if o.fleet {
		all = b.fleetComparisons()
	}
	chosen := slices.DeleteFunc(all, func(c comparison) bool { return !o.only.MatchString(c.name) })
	switch {
	case flag.NArg() > 0:
		log.Fatalf("bench: unexpected argument %q", flag.Arg(0))
	case len(chosen) == 0:
		log.Fatal("bench: --only matches nothing; see --list")
	case o.runs < 1 || o.rows < 1000 || o.window <= 0 || o.replicas < 1:
		log.Fatal("bench: --runs, --replicas and --for must be positive, and --rows at least 1000")
	case o.clients < 1 || o.clients > manyClients || o.hostCores < 0:
		log.Fatalf("bench: --clients must be from 1 to %d, and --host-cores not negative", manyClients)
	case o.peakSessions < 1 || o.capacityGiven < 0:
		log.Fatal("bench: --peak-sessions must be positive, and --capacity not negative")
	case (given.config == "") != (given.dsn == ""):
		log.Fatal("bench: --config and --dsn go together")
	case o.fleet && (o.backends < fleetSize || o.sessions < 10*fleetShards):
		log.Fatalf("bench: --fleet needs at least %d backends and %d sessions", fleetSize, 10*fleetShards)
	case o.fleet && given.config != "":
		log.Fatal("bench: --fleet needs a cluster of its own; across machines use 'holdfast drill load'")
	case *list:
		for _, c := range chosen {
			fmt.Printf("%-28s %s\n", c.name, c.about)
		}
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := b.run(ctx, chosen)
	stop()
	if err != nil {
		log.Fatal("bench: ", err)
	}
}

func (b *bench) run(ctx context.Context, chosen []comparison) (err error) {
	if b.dir, err = os.MkdirTemp("", "holdfast-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.dir)
	if err := b.prepare(ctx); err != nil {
		return err
	}
	b.binary, b.firstPort = b.holdfast, b.port
	b.earlier = &site{binary: b.before, firstPort: b.port + earlierPort, config: b.config, dsn: b.dsn}
	defer b.stop()
	defer b.earlier.stop()
	var failures []error
	for _, c := range chosen {
		if !c.ownCluster {
			if err := b.needClusters(ctx); err != nil {
				return err
			}
		}
		failures = append(failures, b.compare(ctx, c))
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := errors.Join(b.keptPrimary(ctx), b.earlier.keptPrimary(ctx)); err != nil && !b.fleet { // whose runs follow the primary
			return err
		}
	}
	if errors.Join(failures...) != nil {
		return errors.New("some sides failed")
	}
	return nil
}

// A comparison is one table: a row for each side.
type comparison struct {
	name, about string
	columns     []string
	sides       []side
	ownCluster  bool // its sides start whatever they need
}

// A side is one row. measure makes one run, and returns a figure for each column.
type side struct {
	name    string
	measure func(ctx context.Context) ([]float64, error)
}

// withBefore returns the comparison's sides, with a twin for each of Holdfast's that runs the build of --before.
func (b *bench) withBefore(c comparison) (sides []side) {
	for _, s := range c.sides {
		if b.before != "" && strings.HasPrefix(s.name, "Holdfast") {
			sides = append(sides, side{s.name + " (before)", func(ctx context.Context) ([]float64, error) {
				b.swapBuilds()
				defer b.swapBuilds()
				return s.measure(ctx)
			}})
		}
		sides = append(sides, s)
	}
	return sides
}

// compare runs the sides in turn and prints their table. A side that fails once has no figures.
func (b *bench) compare(ctx context.Context, c comparison) error {
	sides := slices.DeleteFunc(b.withBefore(c), func(s side) bool { return !b.sides.MatchString(s.name) })
	figures := make([][][]float64, len(sides))
	failures := make([]error, len(sides))
	for range b.runs {
		for i, s := range sides {
			if failures[i] != nil || ctx.Err() != nil {
				continue
			}
			b.running = c.name + " " + s.name
			row, err := s.measure(ctx)
			if err != nil {
				failures[i] = fmt.Errorf("%s: %w", b.running, err)
				log.Print(failures[i])
			}
			figures[i] = append(figures[i], row)
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Printf("\n%s: %s\n\n| | %s |\n|%s\n", c.name, c.about, strings.Join(c.columns, " | "), strings.Repeat("---|", 1+len(c.columns)))
	for i, s := range sides {
		cells := []string{s.name}
		for column := range c.columns {
			if failures[i] != nil {
				cells = append(cells, "failed")
			} else {
				cells = append(cells, summary(figures[i], column))
			}
		}
		fmt.Printf("| %s |\n", strings.Join(cells, " | "))
	}
	return errors.Join(failures...)
}

// summary gives the median and the range of one column.
func summary(runs [][]float64, column int) string {
	values := make([]float64, len(runs))
	for i, row := range runs {
		values[i] = row[column]
	}
	slices.Sort(values)
	n := len(values)
	median, low, high := (values[(n-1)/2]+values[n/2])/2, values[0], values[n-1]
	decimals := 0
	for limit := 100.0; limit >= 10 && median < limit && median != float64(int(median)); limit /= 10 {
		decimals++
	}
	if low == high {
		return fmt.Sprintf("%.*f", decimals, median)
	}
	return fmt.Sprintf("%.*f (%.*f-%.*f)", decimals, median, decimals, low, decimals, high)
}
