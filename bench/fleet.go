package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"holdfast/internal/drill/report"
)

const (
	fleetSize     = 12
	fleetSessions = 40_000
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
	if run.fault != nil {
		timer := time.AfterFunc(time.Until(start)+b.warmup+b.window/3, func() { run.fault.inject(primary.DataDir, primary.AgentPID) })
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

// A shard is one running 'holdfast drill load'.
type shard struct {
	cmd        *exec.Cmd
	in         io.Writer
	out        *bufio.Reader
	complaints bytes.Buffer
	report     string
}

func startShard(ctx context.Context, argv []string, index int, reportPath string) (*shard, error) {
	args := slices.Concat(argv[1:], []string{fmt.Sprintf("--shard=%d/%d", index, fleetShards), "--start-at=-", "--json", reportPath})
	s := &shard{cmd: exec.CommandContext(ctx, argv[0], args...), report: reportPath}
	s.cmd.Stderr = &s.complaints
	in, errIn := s.cmd.StdinPipe()
	out, errOut := s.cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut); err != nil {
		return nil, err
	}
	s.in, s.out = in, bufio.NewReader(out)
	return s, s.cmd.Start()
}

func (s *shard) awaitSessions() error {
	if _, err := s.out.ReadString('\n'); err != nil {
		return s.awaitExit()
	}
	return nil
}

func (s *shard) awaitReport() (*report.Report, error) {
	// A shard that finds a violation fails too, but leaves its report.
	failed := s.awaitExit()
	r, err := report.Load(s.report)
	if err != nil {
		return nil, errors.Join(failed, err)
	}
	return r, nil
}

func (s *shard) awaitExit() error {
	_, _ = io.Copy(io.Discard, s.out) // the same figures as its report has
	if err := s.cmd.Wait(); err != nil {
		return fmt.Errorf("drill load: %w\n%s", err, &s.complaints)
	}
	return nil
}

func (s *shard) stop() {
	// Each fails harmlessly after a run that went well, or one that left no report.
	_ = s.cmd.Process.Kill()
	_ = s.cmd.Wait()
	_ = os.Remove(s.report)
}
