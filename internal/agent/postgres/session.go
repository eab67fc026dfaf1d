package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/wait"
)

// agentName is the application_name of the sessions that watch and promote a server.
const agentName = "holdfast agent"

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
	config = pgservices.Harden(config)
	maps.Copy(config.RuntimeParams, map[string]string{"application_name": agentName, "log_statement": "none", "log_min_duration_statement": "-1"})
	if s.tools.version >= pgservices.FirstWithLoginTriggers {
		pgservices.HardenRecent(config)
	}
	return config, nil
}

// toolSource is conninfo for one of PostgreSQL's programs, with the settings of the agent's own sessions.
func (s *Server) toolSource(addr string) string {
	options := []string{senderTimeout}
	for _, name := range slices.Sorted(maps.Keys(s.admin.RuntimeParams)) {
		if name != "application_name" {
			options = append(options, "-c", name+"="+strings.ReplaceAll(s.admin.RuntimeParams[name], " ", `\ `))
		}
	}
	return s.conninfo(addr, rebuildName) + " options=" + word(strings.Join(options, " "))
}

// replicate opens a replication connection, which max_connections does not limit.
func (s *Server) replicate(ctx context.Context) (*pgconn.PgConn, error) {
	return logIn(s.admin, s.rescue, func(login *pgx.ConnConfig) (*pgconn.PgConn, error) {
		config := login.Config.Copy()
		config.RuntimeParams["replication"] = "true"
		return pgconn.ConnectConfig(ctx, config)
	})
}

// logIn takes the other ways, for as long as the password is refused.
func logIn[Conn any](usual *pgx.ConnConfig, rescue []*pgx.ConnConfig, open func(*pgx.ConnConfig) (Conn, error)) (Conn, error) {
	conn, err := open(usual)
	if len(rescue) > 0 && hasCode(err, wrongPassword) {
		return logIn(rescue[0], rescue[1:], open)
	}
	return conn, err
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
	rescue []*pgx.ConnConfig // see logIn
	conn   *pgx.Conn
	spares chan *pgx.Conn // if any: open ones, which are taken before a login is tried
}

// use runs work, and once more on a new connection if an old one had died.
func (s *session) use(ctx context.Context, work func(context.Context, *pgx.Conn) error) error {
	for {
		if s.conn == nil {
			select {
			case s.conn = <-s.spares:
			default:
			}
		}
		fresh := s.conn == nil
		if fresh {
			conn, err := logIn(s.config, s.rescue, func(config *pgx.ConnConfig) (*pgx.Conn, error) { return connect(ctx, config) })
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
func (s *session) await(ctx context.Context, sql string) error { return s.urge(ctx, sql, 0) }

// urge is await for something that may be waiting for that process to wake.
func (s *session) urge(ctx context.Context, sql string, sleeper int) error {
	for pause := 500 * time.Microsecond; ; pause = min(pause+pause/8, 20*time.Millisecond) {
		var done bool
		if err := s.row(ctx, sql, &done); done || err != nil {
			return err
		}
		nudge(sleeper)
		if err := wait.Sleep(ctx, pause); err != nil {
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
