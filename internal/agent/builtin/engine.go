// Package builtin runs the built-in database for the agent, as a "holdfast db" process.
package builtin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/minidb"
	"holdfast/internal/agent/priority"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// reservedConnections are for operators and tests, beyond what the proxies may open.
const reservedConnections = 50

// Server implements engine.Engine.
type Server struct {
	opts    engine.Options
	process *engine.Process
	admin   *minidb.Client
	// Program is the holdfast binary. New sets it to the running one.
	Program string
}

// New returns the engine for one node. It starts nothing.
func New(opts engine.Options) (*Server, error) {
	if opts.Adopt || len(opts.HBA) > 0 {
		return nil, errors.New("the built-in database cannot adopt a data directory or take pg_hba rules; those are for the postgres engine")
	}
	if len(opts.Settings) > 0 {
		opts.Log.Warn("the built-in database has no use for server settings")
	}
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	s := &Server{opts: opts, process: engine.NewProcess(opts.Dir, opts.Exited), Program: program}
	s.admin = &minidb.Client{Peer: s.peer(opts.Listen)}
	return s, nil
}

// peer says how to reach a server. Traffic that leaves the machine is encrypted.
func (s *Server) peer(addr string) minidb.Peer {
	p := minidb.Peer{Addr: addr, User: engine.AgentRole, Password: s.opts.AgentPassword, Database: engine.Database}
	if host, _, _ := net.SplitHostPort(addr); addr != s.opts.Listen && !net.ParseIP(host).IsLoopback() {
		p.CertFile, p.KeyFile = s.opts.CertFile, s.opts.KeyFile
	}
	return p
}

// Inspect implements engine.Engine.
func (s *Server) Inspect(ctx context.Context) (found cluster.Found, err error) {
	if err := s.process.Attach(ctx); err != nil {
		return found, err
	}
	id, err := minidb.ReadIdentity(s.opts.DataDir)
	if errors.Is(err, os.ErrNotExist) {
		return found, errors.Join(s.Stop(ctx), minidb.RequireVacant(s.opts.DataDir))
	} else if err != nil {
		return found, err
	} else if id.Standalone {
		return found, errors.New(s.opts.DataDir + " holds a standalone database, which no agent can run")
	}
	found.HasData = true
	if instance := s.Instance(); instance != "" {
		const patience = 2 * time.Second
		brief, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		status, err := minidb.Call[minidb.Status](brief, s.admin, "Status", minidb.None{})
		if err != nil { // frozen, still starting, or of another release
			return found, s.Stop(ctx)
		}
		found.Instance, found.Primary = instance, status.Primary
	}
	return found, nil
}

// Init implements engine.Engine.
func (s *Server) Init(context.Context) error {
	passwords := map[string]string{engine.Superuser: s.opts.SuperuserPassword, engine.AgentRole: s.opts.AgentPassword}
	return minidb.Create(s.opts.DataDir, minidb.NewIdentity(engine.Database, passwords))
}

// Start implements engine.Engine.
func (s *Server) Start(ctx context.Context) error {
	err := s.launch(ctx)
	if err != nil && !strings.Contains(err.Error(), minidb.ErrDamaged.Error()) {
		return fmt.Errorf("%w (%w)", err, cluster.ErrNotTheData)
	}
	return err
}

func (s *Server) launch(ctx context.Context) error {
	if err := s.Stop(ctx); err != nil {
		return err
	}
	logged := s.process.LogSize()
	cmd := exec.Command(s.Program, "db", "--dir", s.opts.DataDir, "--listen", s.opts.Listen,
		"--max-connections", strconv.Itoa(s.opts.MaxConnections+reservedConnections), "--cert", s.opts.CertFile, "--key", s.opts.KeyFile)
	if err := s.process.Start(cmd); err != nil {
		return err
	}
	_ = priority.Set(cmd.Process.Pid, priority.Ordinary) // one process cannot starve the agent
	for s.Instance() != "" {
		if _, err := s.Status(ctx); err == nil {
			return nil
		}
		if err := wait.Sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	return s.process.Ended(logged)
}

// Instance implements engine.Engine.
func (s *Server) Instance() string { return s.process.Instance() }

// Stop implements engine.Engine. The server has nothing to tidy up.
func (s *Server) Stop(ctx context.Context) error {
	defer s.admin.Close()
	return s.process.Shutdown(ctx, syscall.SIGKILL, 0)
}

// Settle implements engine.Engine.
func (s *Server) Settle(ctx context.Context) (cluster.Settled, error) {
	return minidb.Change[cluster.Settled](ctx, s.admin, "Settle", minidb.None{})
}

// Promote implements engine.Engine.
func (s *Server) Promote(ctx context.Context, epoch uint64, quorum cluster.Quorum) (cluster.History, error) {
	return minidb.Change[cluster.History](ctx, s.admin, "Promote", minidb.Promotion{Epoch: epoch, Quorum: quorum})
}

// SetQuorum implements engine.Engine.
func (s *Server) SetQuorum(ctx context.Context, quorum cluster.Quorum) error {
	_, err := minidb.Change[minidb.None](ctx, s.admin, "SetQuorum", quorum)
	return err
}

// Barrier implements engine.Engine.
func (s *Server) Barrier(ctx context.Context) error {
	_, err := s.Database().Barrier(ctx)
	return err
}

// Follow implements engine.Engine.
func (s *Server) Follow(ctx context.Context, upstream cluster.Upstream) error {
	_, err := minidb.Change[minidb.None](ctx, s.admin, "Follow", minidb.Upstream{Peer: s.peer(upstream.SQLAddr), Epoch: upstream.Epoch, As: s.opts.Name})
	return err
}

// Rebuild implements engine.Engine. A copy costs about as much as loading the
// node's own checkpoint would, so there is no rewind.
func (s *Server) Rebuild(ctx context.Context, upstream cluster.Upstream) error {
	if err := s.Stop(ctx); err != nil {
		return err
	}
	if err := minidb.Clone(ctx, s.opts.DataDir, s.peer(upstream.SQLAddr)); err != nil {
		return err
	}
	return s.Start(ctx)
}

// Status implements engine.Engine.
func (s *Server) Status(ctx context.Context) (cluster.Status, error) {
	status, err := minidb.Call[minidb.Status](ctx, s.admin, "Status", minidb.None{})
	if err != nil {
		s.process.Hurry()
	}
	return status.Status, err
}

// LogDir implements engine.Engine.
func (s *Server) LogDir() string { return s.opts.DataDir }

// Close implements engine.Engine.
func (s *Server) Close() { s.admin.Close() }
