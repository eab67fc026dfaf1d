package control

import (
	"context"
	"log/slog"
	"net/http"
)

// PathPrefix is where an agent mounts its Server, on an HTTP/1.1 listener that
// uses Identity.ServerTLS and sets no read or write timeout.
const PathPrefix = "/control/1/"

// ServerConfig is what a Server is made of.
type ServerConfig struct {
	Node     string // the name of this node
	Host     Host
	Database Database
	Identity *Identity
	Backends int               // the fleet's connection budget
	Routes   map[string]string // as in ClientConfig, for reaching other agents
	Logger   *slog.Logger
}

// Server answers proxies. Every agent runs one for its whole life.
type Server struct{}

// NewServer returns a Server that does nothing until Run.
func NewServer(cfg ServerConfig) *Server { return &Server{} }

// Run follows the Host until ctx ends.
func (s *Server) Run(ctx context.Context) {}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {}

// SetBackends changes the connection budget.
func (s *Server) SetBackends(n int) {}

// WaitDrained returns once every proxy has seen State.Draining with nothing busy.
func (s *Server) WaitDrained(ctx context.Context) error { return errPending }
