// Package admin is the operator's view of a proxy: the console, the metrics,
// the health checks and the status page.
package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"holdfast/internal/proxy/admin/console"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
)

// ConsoleUser logs in to the console with proxy.console.password. It is not a
// role in the database, so it works while there is no primary to ask.
const ConsoleUser = "holdfast_console"

// Proxy is what an Admin watches and steers. Its methods are called from many goroutines.
type Proxy interface {
	// Inspect calls f on the relay's goroutine and waits for it. It fails once
	// ctx ends or the proxy has stopped, and f may then still run.
	Inspect(ctx context.Context, f func(*relay.Relay)) error
	// OrderOld passes an order to the processes that upgrades have left with sessions, if there are any.
	OrderOld(ctx context.Context, o oversight.Order) (oversight.Outcome, error)
	// OrderAll takes one to the whole fleet.
	OrderAll(ctx context.Context, o control.Order) ([]control.Obeyed, error)
	Retention(ctx context.Context) (control.Retention, error)
	// Files returns those that the configuration names, as they are in force.
	Files() config.Contents
	Status(ctx context.Context) (control.Status, error)
	Role(ctx context.Context, user, database string) (control.Role, error)
	// Reload reads the configuration file again.
	Reload() error
	// Shutdown stops taking connections, and ends the process once the sessions
	// have gone. Unless it is patient, it ends each between two transactions.
	Shutdown(patient bool)
	// Draining reports whether a shutdown has begun.
	Draining() bool
}

// Admin serves the operator's view of one proxy.
type Admin struct {
	proxy         Proxy
	name, version string
	log           *slog.Logger
	settings      atomic.Pointer[settings]
	loginFailures *prometheus.CounterVec
	cluster       clusterCache
	pausing       sync.Mutex // so that every process gets PAUSE and RESUME in one order

	mu      sync.Mutex
	history history
	ready   time.Time // when /readyz last said yes
}

type settings struct {
	*config.File
	verifier string // of the console's password; empty if there is none
}

// New returns an Admin for the proxy of that name and version.
func New(p Proxy, name, version string, f *config.File, log *slog.Logger) *Admin {
	a := &Admin{proxy: p, name: name, version: version, log: log, loginFailures: newLoginFailures()}
	a.cluster.fetch = p.Status
	a.Reconfigure(f)
	return a
}

// Name is the proxy's name.
func (a *Admin) Name() string { return a.name }

// Reconfigure notes the configuration that is now in force.
func (a *Admin) Reconfigure(f *config.File) {
	s := &settings{File: f}
	if password := f.Proxy.Console.Password.Reveal(); password != "" {
		s.verifier = login.NewVerifier(password)
	}
	a.settings.Store(s)
}

// IsConsole reports whether a database name is one of the console's.
func IsConsole(database string) bool { return database == "holdfast" || database == "pgbouncer" }

// Role is the lookup for a login.Acceptor. It adds the console to the cluster's databases.
func (a *Admin) Role(ctx context.Context, user, database string) (control.Role, error) {
	if !IsConsole(database) {
		return a.proxy.Role(ctx, user, database)
	}
	s := a.settings.Load()
	if user == ConsoleUser {
		return control.Role{Exists: s.verifier != "", Password: s.verifier, CanLogin: true, DatabaseExists: true, CanConnect: true}, nil
	}
	role, err := a.proxy.Role(ctx, user, "")
	role.DatabaseExists = true
	role.CanConnect = role.Superuser || slices.Contains(s.Proxy.Console.Admins, user)
	return role, err
}

// Denied explains a refusal that no GRANT would cure.
func Denied(database string) string {
	if !IsConsole(database) {
		return ""
	}
	return "This is the admin console, for superusers and the roles in proxy.console.admins."
}

// LoginFailed counts a refusal by the Acceptor.
func (a *Admin) LoginFailed(err error) {
	if refusal := (*wire.Error)(nil); errors.As(err, &refusal) {
		a.loginFailures.WithLabelValues(refusal.Code).Inc()
	}
}

// ServeConsole serves a client whom Role has admitted to the console, until it
// leaves or ctx ends. It closes conn.
func (a *Admin) ServeConsole(ctx context.Context, conn net.Conn, user string) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	log := a.log.With("user", user, "address", conn.RemoteAddr().String())
	if err := console.Serve(ctx, conn, a.commands(log)); err != nil {
		log.Debug("console session ended", "error", err)
	}
}

// inspect returns what f makes of the relay.
func inspect[T any](ctx context.Context, p Proxy, f func(*relay.Relay) T) (value T, err error) {
	result := make(chan T, 1)
	if err := p.Inspect(ctx, func(r *relay.Relay) { result <- f(r) }); err != nil {
		return value, err
	}
	return <-result, nil
}

func (a *Admin) snapshot(ctx context.Context) (oversight.Snapshot, error) {
	s, err := inspect(ctx, a.proxy, (*relay.Relay).Snapshot)
	s.Closing = a.proxy.Draining()
	return s, err
}

// state names what the proxy does with a new transaction.
func state(s *oversight.Snapshot) string {
	switch {
	case s.Closing:
		return "draining"
	case s.View.Draining:
		return "switching"
	case !s.Serving:
		return "holding"
	case len(s.Paused) > 0:
		return "paused"
	}
	return "serving"
}
