package pgnode

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/url"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/rawio"
	"holdfast/internal/shared/wait"
)

// AgentName is the application_name of the sessions that watch and promote a server.
const AgentName = "holdfast agent"

// ConnConfig describes the agent's connection to a server. Its settings are
// proof against whatever defaults the server and its databases have been given.
func (n *Node) ConnConfig(addr string) (*pgx.ConnConfig, error) {
	u := url.URL{Scheme: "postgres", User: url.User(engine.AgentRole), Host: addr, Path: "postgres", RawQuery: "sslmode=disable"}
	if addr != Reachable(n.Opts.Listen) && n.Encrypts(addr) {
		u.RawQuery = "sslmode=require"
	}
	config, err := pgx.ParseConfig(u.String())
	if err != nil {
		return nil, err
	}
	config.Password = n.Opts.AgentPassword
	config = pgservices.Harden(config)
	maps.Copy(config.RuntimeParams, map[string]string{"application_name": AgentName, "log_statement": "none", "log_min_duration_statement": "-1"})
	if n.Tools.Version >= pgservices.FirstWithLoginTriggers {
		pgservices.HardenRecent(config)
	}
	return config, nil
}

// Replicate opens a replication connection, which max_connections does not limit.
func (n *Node) Replicate(ctx context.Context) (*pgconn.PgConn, error) {
	return logIn(n.Login, n.Rescue, func(login *pgx.ConnConfig) (*pgconn.PgConn, error) {
		config := login.Config.Copy()
		config.RuntimeParams["replication"] = "true"
		return pgconn.ConnectConfig(ctx, config)
	})
}

// logIn takes the other ways, for as long as the password is refused.
func logIn[Conn any](usual *pgx.ConnConfig, rescue []*pgx.ConnConfig, open func(*pgx.ConnConfig) (Conn, error)) (Conn, error) {
	conn, err := open(usual)
	if len(rescue) > 0 && HasCode(err, wrongPassword) {
		return logIn(rescue[0], rescue[1:], open)
	}
	return conn, err
}

func (n *Node) HasTLS() bool { return n.Opts.CertFile != "" && !pgconf.IsOff(n.Opts.Settings["ssl"]) }

// Encrypts reports whether connections to that other server use TLS.
func (n *Node) Encrypts(addr string) bool { return n.HasTLS() && !IsLoopback(addr) }

func IsLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr) // checked with the configuration
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Session is a connection that is opened when needed. When a context ends it
// is cut, and no cancel request is sent: one that met a commit waiting for
// standbys would make that commit visible.
type Session struct {
	Config *pgx.ConnConfig
	Rescue []*pgx.ConnConfig // see logIn
	Conn   *pgx.Conn
	Spares chan *pgx.Conn // if any: open ones, which are taken before a login is tried
}

// Use runs work, and once more on a new connection if an old one had died.
func (s *Session) Use(ctx context.Context, work func(context.Context, *pgx.Conn) error) error {
	for {
		if s.Conn == nil {
			select {
			case s.Conn = <-s.Spares:
			default:
			}
		}
		fresh := s.Conn == nil
		if fresh {
			conn, err := logIn(s.Config, s.Rescue, func(config *pgx.ConnConfig) (*pgx.Conn, error) { return Connect(ctx, config) })
			if err != nil {
				return err
			}
			s.Conn = conn
		}
		socket := s.Conn.PgConn().Conn()
		keep := context.AfterFunc(ctx, func() { socket.Close() })
		err := work(context.WithoutCancel(ctx), s.Conn)
		if keep() && !s.Conn.IsClosed() {
			return err
		}
		s.Close()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if fresh {
			return err
		}
	}
}

// Connect opens a connection that cannot dial again: left to itself, the driver
// sends a cancel request after any failed read.
func Connect(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	var connected atomic.Bool
	dial := config.DialFunc
	config = config.Copy()
	config.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if connected.Load() {
			return nil, errors.ErrUnsupported
		}
		return rawio.Conn(dial(ctx, network, addr))
	}
	defer connected.Store(true)
	return pgx.ConnectConfig(ctx, config)
}

func (s *Session) Exec(ctx context.Context, sql string) error {
	return s.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql)
		return err
	})
}

// Row runs a query that returns one row.
func (s *Session) Row(ctx context.Context, sql string, into ...any) error {
	return s.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error { return conn.QueryRow(ctx, sql).Scan(into...) })
}

// Await repeats a query until it returns true.
func (s *Session) Await(ctx context.Context, sql string) error { return s.Urge(ctx, sql, 0) }

// Urge is await for something that may be waiting for that process to wake.
func (s *Session) Urge(ctx context.Context, sql string, sleeper int) error {
	for pause := 500 * time.Microsecond; ; pause = min(pause+pause/8, 20*time.Millisecond) {
		var done bool
		if err := s.Row(ctx, sql, &done); done || err != nil {
			return err
		}
		Nudge(sleeper)
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func (s *Session) Close() {
	if s.Conn != nil {
		s.Conn.PgConn().Conn().Close()
		s.Conn = nil
	}
}

// Once runs one statement on a connection of its own.
func Once(ctx context.Context, config *pgx.ConnConfig, sql string, into ...any) error {
	s := Session{Config: config}
	defer s.Close()
	if len(into) == 0 {
		return s.Exec(ctx, sql)
	}
	return s.Row(ctx, sql, into...)
}

const wrongPassword = "28P01"

// Nudge ends such a process's sleep.
func Nudge(pid int) {
	if pid != 0 {
		_ = syscall.Kill(pid, syscall.SIGUSR1) // it may have ended
	}
}

// EmptyCommit writes log, and needs no table.
const EmptyCommit = "select pg_logical_emit_message(true, 'holdfast', '')"

func HasCode(err error, code string) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refusal.Code == code
}

// LocalSession does not wait for the standbys: this work matters most when they do not answer.
func LocalSession(config *pgx.ConnConfig) *Session {
	config.RuntimeParams["synchronous_commit"] = "local"
	return &Session{Config: config}
}
