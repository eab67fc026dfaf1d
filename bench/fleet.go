package main

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"syscall"
	"time"

	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/local"
)

const (
	fleetSize = 12
	// fleetShards load processes keep each under a limit of 20,000 open files.
	fleetShards = 4
	// startNotice is the time from when all sessions are open until their schedule starts.
	startNotice = time.Second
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
	run := func(c contender, mix string) fleetRun { return fleetRun{contender: c, mix: mix, sessions: b.sessions} }
	for _, mix := range []string{"mixed", "writes"} {
		direct := fleetRun{contender: b.direct(), mix: mix, sessions: b.backends}
		settings := fleetRun{contender: b.oursWith("Holdfast, 256 settings", ""), mix: mix, sessions: b.sessions, settings: 256}
		all = append(all, comparison{
			name: "fleet/" + mix, about: fmt.Sprintf("%.0f a second, open-loop", b.fleetRate), columns: openColumns,
			sides: b.fleetSides(b.once(openRow), direct, run(b.peer(), mix), run(b.ours(), mix), settings),
		}, comparison{
			name: "fleet/capacity/" + mix, about: b.aboutCapacity(), columns: capacityColumns,
			sides: b.fleetSides(b.highestRate, run(b.peer(), mix), run(b.ours(), mix)),
		})
	}
	failure := func(name string, f *fault) comparison {
		var runs []fleetRun
		for _, sessions := range []int{b.sessions / 10, b.sessions} {
			runs = append(runs, fleetRun{b.oursWith(fmt.Sprintf("Holdfast, %d sessions", sessions), ""), "mixed", sessions, 256, f})
		}
		return comparison{
			name: "fleet/" + name, about: "the mix across that fault, every session with 256 settings", columns: failureColumns,
			sides: b.fleetSides(b.once(failureRow), runs...),
		}
	}
	// The faults come last, since they change which nodes are standbys.
	lag := b.lagComparison("fleet/lag", "all writes", b.fleetSides(b.once(openRow), run(b.ours(), "writes"))[0])
	return append(all, lag, failure("crash", &crash), failure("freeze", &freeze))
}

// once measures one run at the fleet's rate.
func (b *bench) once(row func(*report.Report) []float64) func(player) ([]float64, error) {
	return func(play player) ([]float64, error) {
		r, err := play(b.fleetRate)
		if err != nil {
			return nil, err
		}
		return row(r), nil
	}
}

// fleetSides gives each run a row, which measure makes on a fresh fleet.
func (b *bench) fleetSides(measure func(player) ([]float64, error), runs ...fleetRun) []side {
	var sides []side
	for _, run := range runs {
		sides = append(sides, side{run.name, func(ctx context.Context) ([]float64, error) { return b.runFleet(ctx, run, measure) }})
	}
	return sides
}

func (b *bench) runFleet(ctx context.Context, run fleetRun, measure func(player) ([]float64, error)) ([]float64, error) {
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
		fmt.Sprint("--sessions=", run.sessions/fleetShards), fmt.Sprint("--settings=", run.settings), "--custom-only", "--read-settings=false",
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
	return measure(func(rate float64) (*report.Report, error) {
		r, err := b.playShards(ctx, slices.Concat(argv, []string{fmt.Sprint("--rate=", rate/fleetShards)}), run.fault, primary)
		if err == nil && (run.fault != nil && !r.Passed() || violations(r) > 0) {
			return nil, broken(r)
		}
		return r, err
	})
}

// playShards runs the load command in several processes, and joins their reports.
func (b *bench) playShards(ctx context.Context, argv []string, f *fault, primary local.NodeInfo) (_ *report.Report, err error) {
	shards := make([]*shard, fleetShards)
	for i := range shards {
		if shards[i], err = startShard(ctx, argv, i, b.path(fmt.Sprint("shard", i))); err != nil {
			return nil, err
		}
		defer shards[i].stop()
	}
	for _, s := range shards {
		if err := s.awaitSessions(); err != nil {
			return nil, err
		}
	}
	start := time.Now().Add(startNotice)
	for _, s := range shards {
		fmt.Fprintf(s.in, "%.3f\n", float64(start.UnixMilli())/1000) // a shard that has died leaves no report
	}
	if f != nil {
		timer := time.AfterFunc(time.Until(start)+b.warmup+b.window/3, func() { f.inject(primary.DataDir, primary.AgentPID) })
		defer timer.Stop()
		defer signalHost(primary.DataDir, primary.AgentPID, syscall.SIGCONT)
	}
	reports := make([]*report.Report, fleetShards)
	for i, s := range shards {
		if reports[i], err = s.awaitReport(); err != nil {
			return nil, err
		}
	}
	return report.Merge(reports), nil
}
