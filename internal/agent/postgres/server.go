// Package postgres is the engine that runs stock PostgreSQL, 15 or newer.
//
// Its timeline is the cluster's epoch. It always starts as a standby that
// follows nobody, and its role is changed by rewriting one small settings file.
package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/cluster"
)

// Server implements engine.Engine.
type Server struct {
	opts    engine.Options
	tools   tools
	process *engine.Process
	admin   *pgx.ConnConfig

	// Each has one user at a time. Status has its own, so that it never waits for an op.
	ops, status session

	settled *cluster.Position // while the server is detached at that position

	mu          sync.Mutex // guards the rest, which Status shares with the ops
	epoch       uint64     // of which the server is, or is becoming, the primary
	following   uint64
	delay       string // the user's recovery_min_apply_delay, while it is lifted
	oldest      cluster.LSN
	choresAt    time.Time
	autoChanged time.Time // of postgresql.auto.conf, when it was last checked
}

// New prepares the agent's directory. It starts nothing.
func New(opts engine.Options) (*Server, error) {
	if err := CheckSettings(opts.Settings); err != nil {
		return nil, err
	}
	settings := map[string]string{}
	for name, value := range opts.Settings {
		settings[strings.ToLower(name)] = value
	}
	opts.Settings = settings
	tools, err := findTools(opts)
	if err != nil {
		return nil, err
	}
	s := &Server{opts: opts, tools: tools, process: engine.NewProcess(opts.Dir, opts.Exited)}
	if s.admin, err = s.connConfig(reachable(opts.Listen)); err != nil {
		return nil, err
	}
	s.ops.config, s.status.config = s.admin, s.admin
	return s, s.prepareDirs()
}

// Admin returns the settings for a superuser's connection to this server.
func (s *Server) Admin() *pgx.ConnConfig { return s.admin.Copy() }

// reachable turns an address that listens everywhere into one to dial.
func reachable(listen string) string {
	host, port, _ := net.SplitHostPort(listen) // checked with the configuration
	if ip := net.ParseIP(host); host == "" || host == "*" || ip != nil && ip.IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

// Inspect implements engine.Engine.
func (s *Server) Inspect(ctx context.Context) (cluster.Found, error) {
	if err := s.process.Attach(ctx); err != nil {
		return cluster.Found{}, err
	}
	if exists(s.unfinishedPath()) {
		return cluster.Found{}, s.Stop(ctx)
	}
	hasData, err := s.inspectData(ctx)
	if err != nil {
		return cluster.Found{}, err
	}
	found := cluster.Found{HasData: hasData, Instance: s.Instance()}
	if found.Instance == "" {
		return found, nil
	}
	if found.Primary = !exists(s.dataPath(standbySignal)); found.Primary {
		timelines, err := s.historyFiles()
		if err != nil || len(timelines) == 0 {
			return found, err
		}
		s.setRole(timelines[len(timelines)-1], 0)
	}
	return found, nil
}

func (s *Server) setRole(epoch, following uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epoch, s.following, s.oldest, s.choresAt = epoch, following, 0, time.Time{}
}

// Instance implements engine.Engine.
func (s *Server) Instance() string { return s.process.Instance() }

// Start implements engine.Engine.
func (s *Server) Start(ctx context.Context) error {
	if err := s.dropUnreachedTimelines(ctx); err != nil {
		return err
	}
	return s.launch(ctx, role{})
}

// A standby logs this each time that it has run out of log. If it does so
// again and again before it takes connections, it never will.
const (
	starvedMessage = "waiting for WAL to become available"
	starvedLimit   = 30
)

// launch starts the server as a standby and waits until it answers.
func (s *Server) launch(ctx context.Context, r role) error {
	s.setRole(0, 0)
	s.settled = nil
	if err := s.configure(ctx, r); err != nil {
		return err
	}
	// Every process is known to be gone, but PostgreSQL would take a reused or
	// unreaped process number for its predecessor.
	if err := removeIfExists(s.dataPath("postmaster.pid"), s.dataPath("recovery.signal"), s.dataPath("promote")); err != nil {
		return err
	}
	if err := s.tools.write(s.dataPath(standbySignal), nil); err != nil {
		return err
	}
	offset := s.process.LogSize()
	if err := s.process.Start(s.tools.command(context.Background(), "postgres", s.serverArgs()...)); err != nil {
		return err
	}
	for pause := 5 * time.Millisecond; ; pause = min(pause+time.Millisecond, 100*time.Millisecond) {
		if err := engine.Sleep(ctx, pause); err != nil {
			return err
		}
		if s.Instance() == "" {
			return s.process.Ended(offset)
		}
		if s.takesConnections() {
			return s.ops.exec(ctx, "select")
		}
		if bytes.Count(s.process.LogSince(offset), []byte(starvedMessage)) > starvedLimit {
			return errors.New("its log ends before the database is consistent")
		}
	}
}

// takesConnections reads the status line of the postmaster's file, as pg_ctl does.
func (s *Server) takesConnections() bool {
	text, _ := os.ReadFile(s.dataPath("postmaster.pid")) // not there at first
	const statusLine = 7
	lines := bytes.Split(text, []byte("\n"))
	return len(lines) > statusLine && bytes.HasPrefix(lines[statusLine], []byte("ready"))
}

// Stop implements engine.Engine.
func (s *Server) Stop(ctx context.Context) error {
	s.ops.close()
	s.settled = nil
	return s.process.Stop(ctx)
}

// Close implements engine.Engine.
func (s *Server) Close() {
	s.ops.close()
	s.status.close()
}

func (s *Server) reload() error { return s.process.Signal(syscall.SIGHUP) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func removeIfExists(paths ...string) error {
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("clear the way: %w", err)
		}
	}
	return nil
}
