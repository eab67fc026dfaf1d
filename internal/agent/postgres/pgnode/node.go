// Package pgnode is what all jobs on one PostgreSQL server share: its programs, its directories, its process, and the agent's sessions.
package pgnode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgconf"
)

// Node is one server and its files.
type Node struct {
	Opts    engine.Options
	Tools   Tools
	Process *engine.Process
	Login   *pgx.ConnConfig   // the agent's
	Rescue  []*pgx.ConnConfig // see logIn

	ReloadedAt atomic.Pointer[time.Time] // by the agent
	lacksGate  atomic.Pointer[bool]

	epochsMu         sync.Mutex
	epoch, following uint64
}

// New checks the programs and the settings. It writes and starts nothing.
func New(opts engine.Options) (*Node, error) {
	if err := pgconf.CheckSettings(opts.Settings); err != nil {
		return nil, err
	}
	settings := map[string]string{}
	for name, value := range opts.Settings {
		settings[pgconf.FoldName(name)] = value
	}
	opts.Settings = settings
	tools, err := FindTools(opts)
	if err != nil {
		return nil, err
	}
	if err := tools.CheckValues(settings); err != nil {
		return nil, err
	}
	n := &Node{Opts: opts, Tools: tools, Process: engine.NewProcess(opts.Dir, opts.Exited)}
	if n.Login, err = n.ConnConfig(Reachable(opts.Listen)); err != nil {
		return nil, err
	}
	return n, nil
}

// Epochs returns the one that the server leads and the one that it follows. At least one is zero.
func (n *Node) Epochs() (leads, follows uint64) {
	n.epochsMu.Lock()
	defer n.epochsMu.Unlock()
	return n.epoch, n.following
}

// Leads is the epoch of which the server is, or is becoming, the primary, or zero.
func (n *Node) Leads() uint64 {
	epoch, _ := n.Epochs()
	return epoch
}

// SetEpochs is for the ops.
func (n *Node) SetEpochs(leads, follows uint64) {
	n.epochsMu.Lock()
	defer n.epochsMu.Unlock()
	n.epoch, n.following = leads, follows
}

// SettingAtStart is the value that a server with those arguments would have. It is not known if the start will fail, with the reason in its log.
func (n *Node) SettingAtStart(ctx context.Context, name string, args []string) (value string, known bool, err error) {
	output, err := n.Tools.Command(ctx, "postgres", append([]string{"-C", name}, args...)...).Output()
	if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.Exited() {
		return "", false, nil
	} else if err != nil {
		return "", false, fmt.Errorf("read %s: %w", name, err)
	}
	return strings.TrimSpace(string(output)), true, nil
}

// Ungated says why the server has no working gate on its log, or returns "".
func (n *Node) Ungated() string {
	lack := loggate.Tend(n.Process.PID())
	n.lacksGate.Store(new(lack != ""))
	return lack
}

// LacksGate is the last word of Ungated, which each Status asks.
func (n *Node) LacksGate() bool {
	if lacks := n.lacksGate.Load(); lacks != nil {
		return *lacks
	}
	return n.Ungated() != ""
}

// Admin returns the settings for a superuser's connection to this server.
func (n *Node) Admin() *pgx.ConnConfig { return n.Login.Copy() }

// Reachable turns an address that listens everywhere into one to dial.
func Reachable(listen string) string {
	host, port, _ := net.SplitHostPort(listen) // checked with the configuration
	if ip := net.ParseIP(host); host == "" || host == "*" || ip != nil && ip.IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

// Instance implements engine.Engine.
func (n *Node) Instance() string { return n.Process.Instance() }

// TakesConnections reads the status line of the postmaster's file, as pg_ctl does.
func (n *Node) TakesConnections() bool {
	text, _ := os.ReadFile(n.DataPath("postmaster.pid")) // not there at first
	const statusLine = 7
	lines := bytes.Split(text, []byte("\n"))
	return len(lines) > statusLine && bytes.HasPrefix(lines[statusLine], []byte("ready"))
}

// LogDir implements engine.Engine.
func (n *Node) LogDir() string { return n.DataPath("pg_wal") }

func (n *Node) Reload() error {
	n.ReloadedAt.Store(new(time.Now()))
	return n.Process.Signal(syscall.SIGHUP)
}

// StandbyName is good for one epoch. A standby whose agent is away keeps calling
// the same address, and if that node is promoted again, may be ahead of the
// new fork: under a listed name it would acknowledge commits that it lacks.
func StandbyName(node string, epoch uint64) string { return fmt.Sprintf("%s@%d", node, epoch) }

func (n *Node) DataPath(names ...string) string {
	return filepath.Join(append([]string{n.Opts.DataDir}, names...)...)
}

// ServerPath names a generated file. These lie outside the data directory, so
// that a rewind or a clone does not copy another node's.
func (n *Node) ServerPath(name string) string { return filepath.Join(n.Opts.Dir, "server", name) }

const CheckInterval = 100 * time.Millisecond

// RetryPause is the pause after a change that failed.
const RetryPause = time.Second

const Patience = 5 * time.Second

// ChoreInterval spaces the checks that cost more than a query.
const ChoreInterval = 2 * time.Second
