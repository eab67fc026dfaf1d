package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
)

// connConfig describes the agent's connection to a server. Its settings are
// proof against whatever defaults the server and its databases have been given.
func (s *Server) connConfig(addr string) (*pgx.ConnConfig, error) {
	u := url.URL{Scheme: "postgres", User: url.User(engine.AgentRole), Host: addr, Path: "postgres", RawQuery: "sslmode=disable"}
	if addr != reachable(s.opts.Listen) && s.encrypts(addr) {
		u.RawQuery = "sslmode=require"
	}
	config, err := pgx.ParseConfig(u.String())
	if err != nil {
		return nil, err
	}
	config.Password = s.opts.AgentPassword
	config.RuntimeParams = map[string]string{
		"application_name":                    "holdfast agent",
		"search_path":                         "pg_catalog",
		"synchronous_commit":                  "on",
		"statement_timeout":                   "0",
		"lock_timeout":                        "0",
		"idle_session_timeout":                "0",
		"idle_in_transaction_session_timeout": "0",
		"default_transaction_isolation":       "read committed",
		"default_transaction_read_only":       "off",
		"standard_conforming_strings":         "on",
		"log_statement":                       "none",
		"log_min_duration_statement":          "-1",
	}
	return config, nil
}

func (s *Server) hasTLS() bool { return s.opts.CertFile != "" && !isOff(s.opts.Settings["ssl"]) }

// encrypts reports whether connections to that other server use TLS.
func (s *Server) encrypts(addr string) bool { return s.hasTLS() && !isLoopback(addr) }

func isLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr) // checked with the configuration
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func isOff(value string) bool {
	value = strings.ToLower(value)
	return value == "off" || value == "false" || value == "no" || value == "0"
}

// session is a connection that is opened when needed. When a context ends it
// is cut, and no cancel request is sent: one that met a commit waiting for
// standbys would make that commit visible.
type session struct {
	config *pgx.ConnConfig
	conn   *pgx.Conn
}

// use runs work, and once more on a new connection if an old one had died.
func (s *session) use(ctx context.Context, work func(context.Context, *pgx.Conn) error) error {
	for {
		fresh := s.conn == nil
		if fresh {
			conn, err := connect(ctx, s.config)
			if err != nil {
				return err
			}
			s.conn = conn
		}
		socket := s.conn.PgConn().Conn()
		keep := context.AfterFunc(ctx, func() { socket.Close() })
		err := work(context.WithoutCancel(ctx), s.conn)
		if keep() && !s.conn.IsClosed() {
			return err
		}
		s.close()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if fresh {
			return err
		}
	}
}

// connect opens a connection that cannot dial again: left to itself, the driver
// sends a cancel request after any failed read.
func connect(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	var connected atomic.Bool
	dial := config.DialFunc
	config = config.Copy()
	config.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if connected.Load() {
			return nil, errors.ErrUnsupported
		}
		return dial(ctx, network, addr)
	}
	defer connected.Store(true)
	return pgx.ConnectConfig(ctx, config)
}

func (s *session) exec(ctx context.Context, sql string) error {
	return s.use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql)
		return err
	})
}

// row runs a query that returns one row.
func (s *session) row(ctx context.Context, sql string, into ...any) error {
	return s.use(ctx, func(ctx context.Context, conn *pgx.Conn) error { return conn.QueryRow(ctx, sql).Scan(into...) })
}

// await repeats a query until it returns true.
func (s *session) await(ctx context.Context, sql string) error {
	for pause := 500 * time.Microsecond; ; pause = min(pause+pause/8, 20*time.Millisecond) {
		var done bool
		if err := s.row(ctx, sql, &done); done || err != nil {
			return err
		}
		if err := engine.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func (s *session) close() {
	if s.conn != nil {
		s.conn.PgConn().Conn().Close()
		s.conn = nil
	}
}

// once runs one statement on a connection of its own.
func once(ctx context.Context, config *pgx.ConnConfig, sql string, into ...any) error {
	s := session{config: config}
	defer s.close()
	if len(into) == 0 {
		return s.exec(ctx, sql)
	}
	return s.row(ctx, sql, into...)
}

// literal quotes text for SQL, on one line and whatever the server's settings.
func literal(text string) string {
	return fmt.Sprintf("E'%s'", strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`, "\r", `\r`).Replace(text))
}
