package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"

	"holdfast/internal/tools/drill/report"
)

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
