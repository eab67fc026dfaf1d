package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"holdfast/internal/drill/report"
)

const (
	fleetSize     = 12
	fleetSessions = 40_000
	// fleetShards load processes keep each under a limit of 20,000 open files.
	fleetShards = 4
)

// A fleetRun is the drill's traffic, spread unevenly over a fleet of one contender.
type fleetRun struct {
	contender
	mix                string
	sessions, settings int
	fault              *fault // a third of the way through
}

func (b *bench) fleetComparisons() []comparison {
	var all []comparison
	for _, mix := range []string{"mixed", "writes"} {
		c := comparison{name: "fleet/" + mix, about: fmt.Sprintf("%.0f a second, open-loop", b.fleetRate), columns: openColumns}
		for _, run := range []fleetRun{
			{contender: b.direct(), sessions: b.backends},
			{contender: b.peer(), sessions: fleetSessions},
			{contender: b.ours(), sessions: fleetSessions},
			{contender: b.oursWith("Holdfast, 256 settings", ""), sessions: fleetSessions, settings: 256},
		} {
			run.mix = mix
			c.sides = append(c.sides, b.fleetSide(run, openRow))
		}
		all = append(all, c)
	}
	failure := func(name string, f *fault) comparison {
		c := comparison{name: "fleet/" + name, about: "the mix across that fault, every session with 256 settings", columns: failureColumns}
		for _, sessions := range []int{fleetSessions / 10, fleetSessions} {
			ours := b.oursWith(fmt.Sprintf("Holdfast, %d sessions", sessions), "")
			c.sides = append(c.sides, b.fleetSide(fleetRun{ours, "mixed", sessions, 256, f}, failureRow))
		}
		return c
	}
	return append(all, failure("crash", &crash), failure("freeze", &freeze))
}

func (b *bench) fleetSide(run fleetRun, row func(*report.Report) []float64) side {
	return side{run.name, func(ctx context.Context) ([]float64, error) {
		r, err := b.runFleet(ctx, run)
		if err != nil {
			return nil, err
		}
		if run.fault != nil && !r.Passed() || violations(r) > 0 {
			return nil, broken(r)
		}
		return row(r), nil
	}}
}

func (b *bench) runFleet(ctx context.Context, run fleetRun) (*report.Report, error) {
	if err := b.cluster.WaitHealthy(ctx); err != nil {
		return nil, err
	}
	primary, err := primaryOf(ctx, b.cluster)
	if err != nil {
		return nil, err
	}
	if b.primary, err = url.Parse(primary.DSN); err != nil {
		return nil, err
	}
	argv := []string{
		b.holdfast, "drill", "load", "--uneven", "--mix", run.mix, "--drivers", "pgx-prepared", "--patience", "15s",
		fmt.Sprint("--sessions=", run.sessions/fleetShards), fmt.Sprint("--rate=", b.fleetRate/fleetShards),
		fmt.Sprint("--settings=", run.settings), "--custom-only", "--read-settings=false",
		fmt.Sprint("--warmup=", b.warmup), fmt.Sprint("--duration=", b.window),
	}
	for n := range fleetSize {
		t, err := b.ready(ctx, run.contender, n)
		if err != nil {
			return nil, err
		}
		defer t.stop()
		argv = append(argv, "--dsn", t.dsn("disable"))
	}

	// This leaves time for each shard to scan the table and open its sessions.
	opening := 6*time.Second + time.Duration(b.rows)*time.Microsecond/2 + time.Duration(run.sessions*(64+run.settings))*5*time.Microsecond
	start := time.Now().Add(opening).Truncate(time.Second)
	if run.fault != nil {
		timer := time.AfterFunc(time.Until(start)+b.warmup+b.window/3, func() { run.fault.inject(primary.DataDir, primary.AgentPID) })
		defer timer.Stop()
		defer signalHost(primary.DataDir, primary.AgentPID, syscall.SIGCONT)
	}
	shards, failures := make([]*report.Report, fleetShards), make([]error, fleetShards)
	var running sync.WaitGroup
	for i := range shards {
		running.Go(func() {
			path := b.path(fmt.Sprint("shard", i))
			defer os.Remove(path)
			// A shard that finds a violation fails too, but leaves its report.
			failed := command(ctx, slices.Concat(argv, []string{
				fmt.Sprintf("--shard=%d/%d", i, fleetShards), fmt.Sprint("--start-at=", start.Unix()), "--json", path,
			})...)
			if shards[i], failures[i] = report.Load(path); failures[i] != nil {
				failures[i] = errors.Join(failed, failures[i])
			}
		})
	}
	running.Wait()
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	return report.Merge(shards), nil
}
