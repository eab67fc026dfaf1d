// Applications runs real programs, unmodified, through crashes of the primary,
// through switchovers, or against direct connections. scripts/applications
// installs the programs and runs it; docs/performance.md has the method.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	mode, holdfast, pgBin, out string
	port, users                int
	want, faults               int
	think, window              time.Duration
	gather                     bool
	programs                   []program

	// Where scripts/applications has put things.
	sources, tools, gitea string
}

var programs = slices.Concat([]program{redmine, gitea, miniflux, djangoAdmin, mediaWiki, river, pgBoss, postGraphile}, libraries)

var modes = map[string]func(*bench, context.Context) error{
	"crash":      (*bench).crashes,
	"switchover": (*bench).switchovers,
	"rate":       (*bench).rates,
	"assess":     (*bench).assessments,
}

func parseOptions() (o options, err error) {
	var names []string
	for _, p := range programs {
		names = append(names, p.name)
	}
	chosen := flag.String("programs", strings.Join(names, ","), "the programs to run")
	flag.StringVar(&o.mode, "mode", "crash", "crash, switchover, rate (no fault, against direct connections), or assess (holdfast assess against a proxy's counters)")
	flag.StringVar(&o.holdfast, "holdfast", "bin/holdfast", "the build to measure")
	flag.StringVar(&o.pgBin, "pg-bin", filepath.Join(os.Getenv("HOLDFAST_PG18"), "bin"), "the folder of PostgreSQL's programs")
	flag.StringVar(&o.out, "out", "", "a folder for the logs, each program's kinds of transaction, and those that failed (default: a temporary one)")
	flag.IntVar(&o.port, "port", 27000, "the first of 300 ports")
	flag.IntVar(&o.users, "users", 8, "users of each program")
	flag.IntVar(&o.want, "want", 100, "crash until each program has had this many writing transactions interrupted")
	flag.IntVar(&o.faults, "faults", 0, "the number of switchovers (default 10), or the most crashes (default 150)")
	flag.DurationVar(&o.think, "think", time.Second, "a user's mean pause between requests, except in rate mode")
	flag.DurationVar(&o.window, "window", 3*time.Second, "the length of each run in rate and assess modes")
	flag.BoolVar(&o.gather, "gather", true, "delay writing transactions just before a fault, so that it interrupts more")
	flag.Parse()
	if modes[o.mode] == nil || flag.NArg() > 0 || o.users < 1 || o.window <= 0 || o.think < 0 {
		return o, errors.New("bad arguments; --help lists the flags")
	}
	for name := range strings.SplitSeq(*chosen, ",") {
		i := slices.Index(names, name)
		if i < 0 {
			return o, fmt.Errorf("no program is called %q; there are %s", name, strings.Join(names, ", "))
		}
		o.programs = append(o.programs, programs[i])
	}
	if o.out == "" {
		if o.out, err = os.MkdirTemp("", "holdfast-applications-"); err != nil {
			return o, err
		}
	}
	o.sources, o.tools, o.gitea = "bench/applications/programs", ".tools/applications", filepath.Join(os.Getenv("HOLDFAST_GITEA"), "bin/gitea")
	for _, path := range []*string{&o.holdfast, &o.pgBin, &o.out, &o.sources, &o.tools, &o.gitea} {
		if *path, err = filepath.Abs(*path); err != nil {
			return o, err
		}
	}
	return o, os.MkdirAll(o.out, 0o755)
}

func run() error {
	o, err := parseOptions()
	if err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	log.Print("logs and details go to ", o.out)
	b := &bench{options: o}
	defer func() {
		cancel()
		b.stop()
	}()
	if err := b.start(ctx); err != nil {
		return err
	}
	return cmp.Or(modes[o.mode](b, ctx), ctx.Err())
}

func main() {
	log.SetFlags(log.Ltime)
	if err := run(); err != nil {
		log.Fatal("error: ", err)
	}
}
