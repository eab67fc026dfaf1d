package postgres

import (
	"context"
	"os/exec"

	"holdfast/internal/agent/engine"
)

// The tests are outside the package, because their kit depends on it.

const (
	SkipSignal         = skipSignal
	FormatFile         = formatFile
	SpareConnections   = spareConnections
	WatcherConnections = watcherConnections
)

func (s *Server) Options() *engine.Options { return &s.Opts }

func (s *Server) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	return s.Tools.Command(ctx, program, args...)
}

func (s *Server) Own(path string) error { return s.Tools.Own(path) }

func (s *Server) Write(path string, content []byte) error { return s.Tools.Write(path, content) }

func (s *Server) ReachesTimeline(ctx context.Context, timeline, segmentSize uint64) (bool, error) {
	return s.wal.ReachesTimeline(ctx, timeline, segmentSize)
}

func (s *Server) BoundSlots(ctx context.Context) error { return s.slots.Bound(ctx) }

func (s *Server) LiftDelay(ctx context.Context, delay string) error { return s.liftDelay(ctx, delay) }

func (s *Server) AwaitNoteOfKill() { s.killed.left <- <-s.killed.left }
