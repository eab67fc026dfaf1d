package postgres

import (
	"context"
	"errors"
	"os/exec"

	"holdfast/internal/agent/engine"
)

// The tests are outside the package, because their kit depends on it.

const (
	FormatFile       = formatFile
	SpareConnections = spareConnections
)

var (
	Connect        = connect
	FormatSettings = formatSettings
	SlotName       = slotName
)

func (s *Server) Options() *engine.Options    { return &s.opts }
func (s *Server) Process() *engine.Process    { return s.process }
func (s *Server) DataPath(name string) string { return s.dataPath(name) }

func (s *Server) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	return s.tools.command(ctx, program, args...)
}

// StartSlotless starts the server as release 0.1.0 did.
func (s *Server) StartSlotless(ctx context.Context) error {
	if err := errors.Join(s.Start(ctx), s.Stop(ctx), s.process.Stop(ctx), removeIfExists(s.dataPath("postmaster.pid"))); err != nil {
		return err
	}
	offset := s.process.LogSize()
	if err := s.process.Start(s.tools.command(context.Background(), "postgres", append(s.serverArgs(), "-c", "primary_slot_name=")...)); err != nil {
		return err
	}
	return s.awaitStandby(ctx, offset, role{})
}

func (s *Server) ForgoSlot(addr, conninfo string) error { return s.forgoSlot(addr, conninfo) }

func (s *Server) Write(path string, content []byte) error { return s.tools.write(path, content) }

func (s *Server) Reaches(ctx context.Context, timeline, segmentSize uint64) (bool, error) {
	return s.reaches(ctx, timeline, segmentSize)
}
