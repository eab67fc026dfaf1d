// Package login runs the start of a PostgreSQL connection, on both sides.
package login

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"holdfast/internal/control"
)

var errPending = errors.New("login: not built yet")

// Setting is a run-time parameter.
type Setting struct{ Name, Value string }

// Config says who may log in, and how.
type Config struct {
	TLS     *tls.Config // nil refuses TLS; set ClientCAs to accept client certificates
	Rules   Rules       // nil: every user by password, from anywhere
	Roles   func(ctx context.Context, user, database string) (control.Role, error)
	Timeout time.Duration // for a whole login; zero is 60 s
}

// Rules are the lines of a pg_hba.conf.
type Rules []Rule

// Rule is one such line.
type Rule struct{}

// Credentials let Dial log in as the client. They are comparable.
type Credentials struct{}

// Client is a connection that has been sent AuthenticationOk, or a cancel request.
type Client struct {
	Conn           net.Conn
	User, Database string
	Settings       []Setting
	Role           control.Role
	Credentials    Credentials
	Cancel         *control.CancelKey
}

// Target is a server and the way to reach it.
type Target struct {
	Addr string
	TLS  *tls.Config
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
}

// Server is a backend that has sent its first ReadyForQuery.
type Server struct {
	Conn   net.Conn
	PID    uint32
	Params []Setting // names as the server reported them
}

type Acceptor struct{}

func ParseRules(text string) (Rules, error) { return nil, errPending }
func NewAcceptor(c Config) *Acceptor        { return &Acceptor{} }
func (a *Acceptor) Reload(c Config)         {}

// Accept has told the client why, and closed conn, when it returns an error.
func (a *Acceptor) Accept(ctx context.Context, conn net.Conn) (*Client, error) {
	return nil, errPending
}
func Dial(ctx context.Context, t Target, user, database string, c Credentials, params []Setting) (*Server, error) {
	return nil, errPending
}

// NewVerifier returns the SCRAM-SHA-256 verifier that PostgreSQL would store for password.
func NewVerifier(password string) string { return "" }

// Password returns the Credentials of someone who knows the password itself.
func Password(password string) Credentials { return Credentials{} }
