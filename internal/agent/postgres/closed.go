package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
)

// A restarted standby takes no connections until it knows which transactions
// were running. If one with more than 64 subtransactions was open at the last
// checkpoint and never ended, only further log can tell it, and a detached
// standby gets none. Such a server is called closed here. It is sound, and after
// a power loss every node may be one, so it must settle and be promoted without SQL.

// isClosed reports whether the server started closed and has not opened since.
func (s *Server) isClosed() bool {
	s.closed = s.closed && !s.TakesConnections()
	return s.closed
}

// settleClosed stops the server cleanly, which records where replay has ended,
// and starts it again. A stop that makes a restartpoint may record less, but the
// next one then has none to make.
func (s *Server) settleClosed(ctx context.Context) (cluster.Settled, error) {
	for {
		if err := errors.Join(s.Stop(ctx), s.Start(ctx)); err != nil {
			return cluster.Settled{}, err
		}
		if !s.isClosed() {
			return s.settle(ctx)
		}
		before, beforeErr := s.ControlData(ctx)
		stopErr := s.Process.Shutdown(ctx, syscall.SIGINT, shutdownPatience)
		after, afterErr := s.ControlData(ctx)
		if err := errors.Join(beforeErr, stopErr, afterErr); err != nil {
			return cluster.Settled{}, err
		}
		if state := after["Database cluster state"]; state != "shut down in recovery" {
			return cluster.Settled{}, fmt.Errorf("a clean stop left the server %s", state)
		}
		if before["Latest checkpoint location"] != after["Latest checkpoint location"] {
			continue
		}
		end, err := cluster.ParseLSN(after["Minimum recovery ending location"])
		if err != nil {
			return cluster.Settled{}, err
		}
		at := cluster.Position{Epoch: after.Number("Min recovery ending loc's timeline"), LSN: end}
		if _, err := s.wal.CapTornRecord(at, after.Number("Bytes per WAL segment")); err != nil {
			return cluster.Settled{}, err
		}
		if err := s.Start(ctx); err != nil {
			return cluster.Settled{}, err
		}
		s.settled, s.segmentSize, s.startup = &at, after.Number("Bytes per WAL segment"), 0
		return cluster.Settled{Position: at, System: after["Database system identifier"], Undelayed: s.setDelay(ctx) == "0"}, nil
	}
}

// setDelay is the recovery_min_apply_delay of the settings files, or empty if they cannot be read.
func (s *Server) setDelay(ctx context.Context) string {
	delay, err := engine.Output(s.Tools.Command(ctx, "postgres", append([]string{"-C", "recovery_min_apply_delay"}, s.serverArgs()...)...))
	if err != nil {
		return ""
	}
	return strings.TrimSpace(string(delay))
}

// promoteClosed does what pg_ctl does.
func (s *Server) promoteClosed(ctx context.Context, r role) error {
	if err := errors.Join(s.writeRole(r), s.Reload(), s.Tools.WriteQuickly(s.DataPath("promote"), "")); err != nil {
		return err
	}
	if err := s.Process.Signal(syscall.SIGUSR1); err != nil {
		return err
	}
	// A reload is the only way to wake its WAL summarizer; see endRecovery.
	return s.awaitStart(ctx, func() (bool, error) { return !s.isClosed(), s.Reload() })
}
