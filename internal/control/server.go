package control

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// queryTimeout bounds a query that should take no time at all.
	queryTimeout = 2 * time.Second
	// slowQueryTimeout bounds a scan of the log or of a catalog.
	slowQueryTimeout = time.Minute
	maxRequestSize   = 16 << 20
)

// ServerConfig is what a Server is made of.
type ServerConfig struct {
	Node     string // the name of this node
	Host     Host
	Database Database
	Backends int // the fleet's connection budget
	Logger   *slog.Logger
	// ModeFile is where the commit mode is recorded. Without it the server always
	// waits for the standbys. With it, a server must restart between two epochs as primary.
	ModeFile string
}

// Server answers proxies. Every agent runs one for its whole life: each
// announces new epochs and signals its own backends, and the primary's does the rest.
type Server struct {
	node      string
	host      Host
	db        Database
	log       *slog.Logger
	receivers batcher[struct{}, Receiver]
	mux       *http.ServeMux
	fleet     *fleet
	record    *modeRecord
	term      atomic.Pointer[term] // nil unless this node is the primary
	prologue  prologue
}

// term is the time for which this node is the primary of one epoch.
type term struct {
	*Server
	epoch uint64
	ctx   context.Context // ends with the term
	end   context.CancelFunc

	frontier *frontier
	evidence *evidence
	mode     *modeKeeper
	catalogs *catalogs
	roles    batcher[[]Login, map[Login]Role]
}

// NewServer returns a Server that does nothing until Run.
func NewServer(cfg ServerConfig) *Server {
	s := &Server{node: cfg.Node, host: cfg.Host, db: cfg.Database, log: cmp.Or(cfg.Logger, slog.Default()), mux: http.NewServeMux()}
	s.fleet, s.record = newFleet(s, cfg.Backends), openModeRecord(cfg.ModeFile)
	s.mux.HandleFunc("GET "+PathPrefix+pathLink, s.fleet.serveLink)
	s.mux.HandleFunc("GET "+PathPrefix+pathFrontier, s.serveFrontier)
	s.mux.HandleFunc("GET "+PathPrefix+pathRoleStream, s.serveRoles)
	s.offerWitness()
	handle(s, pathHello, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil })
	handle(s, pathAudit, s.audit)
	handle(s, pathStatus, s.status)
	handle(s, pathCancel, func(ctx context.Context, b Backend) (struct{}, error) { return struct{}{}, s.db.Cancel(ctx, b) })
	handle(s, pathBroadcast, s.fleet.broadcast)
	handleInTerm(s, pathResolve, (*term).resolve)
	handleInTerm(s, pathResolveAll, (*term).resolveAll)
	handleInTerm(s, pathRoles, (*term).lookUpRoles)
	handleInTerm(s, pathCatalog, (*term).catalog)
	handleInTerm(s, pathCatalogChanged, (*term).catalogChanged)
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// NewHTTPServer returns the server for an agent's handlers, whose requests end with ctx.
func NewHTTPServer(ctx context.Context, handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: 1000}, // all of a proxy's doubts at once
	}
}

// Run follows the Host until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var fleet sync.WaitGroup
	defer fleet.Wait()
	fleet.Go(func() { s.fleet.run(ctx) })
	for {
		state, changed := s.host.State()
		t := s.term.Load()
		if t != nil && (t.epoch != state.Epoch || state.Primary != s.node) {
			t.end()
			t = nil
		}
		if t == nil && state.Primary == s.node && state.Epoch > 0 {
			t = s.newTerm(ctx, state.Epoch)
		}
		s.term.Store(t)
		s.fleet.setState(s.announce(ctx, state))
		select {
		case <-changed:
		case <-ctx.Done():
			s.term.Store(nil)
			return
		}
	}
}

func (s *Server) newTerm(ctx context.Context, epoch uint64) *term {
	t := &term{Server: s, epoch: epoch}
	t.ctx, t.end = context.WithCancel(ctx)
	t.evidence, t.frontier, t.catalogs = newEvidence(t), newFrontier(t), newCatalogs(t)
	t.mode = newModeKeeper(t)
	t.roles.run = t.queryRoles
	return t
}

// SetBackends changes the connection budget.
func (s *Server) SetBackends(n int) { s.fleet.setBudget(n) }

// WaitDrained returns once every proxy has seen State.Draining with nothing busy.
func (s *Server) WaitDrained(ctx context.Context) error {
	return waitUntil(ctx, s.fleet.drained)
}

// waitUntil polls a condition that is expected within milliseconds.
func waitUntil(ctx context.Context, done func() bool) error {
	for !done() {
		if err := sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}

func handle[Request, Reply any](s *Server, path string, answer func(context.Context, Request) (Reply, error)) {
	s.mux.HandleFunc("POST "+PathPrefix+path, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestSize)).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := answer(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
			return
		}
		_ = json.NewEncoder(w).Encode(reply) // the caller has gone
	})
}

func handleInTerm[Request, Reply any](s *Server, path string, answer func(*term, context.Context, Request) (Reply, error)) {
	handle(s, path, inTerm(s, answer))
}

// inTerm is for what only the primary may answer. The lease is checked after
// the work too, so a deposed or dead server's word never leaves.
func inTerm[Request, Reply any](s *Server, answer func(*term, context.Context, Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (reply Reply, err error) {
		t := s.awaitTerm(ctx)
		if t == nil || t.lease() == 0 {
			return reply, errNotServing
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(t.ctx, cancel)()
		if reply, err = answer(t, ctx, request); t.lease() == 0 {
			err = errNotServing
		}
		return reply, err
	}
}

func (t *term) lease() time.Duration { return max(0, t.host.Lease(t.epoch)) }

func (t *term) lookUpRoles(ctx context.Context, logins []Login) ([]Role, error) {
	found, _, err := t.roles.ask(ctx, logins)
	roles := make([]Role, len(logins))
	for i, login := range logins {
		roles[i] = found[login]
	}
	return roles, err
}

// queryRoles asks the database about each distinct login once.
func (t *term) queryRoles(requests [][]Login) (map[Login]Role, error) {
	found := map[Login]Role{}
	logins := slices.DeleteFunc(slices.Concat(requests...), func(login Login) bool {
		_, seen := found[login]
		found[login] = Role{}
		return seen
	})
	ctx, cancel := context.WithTimeout(t.ctx, queryTimeout)
	defer cancel()
	roles, err := t.db.Roles(ctx, logins)
	for i, role := range roles {
		found[logins[i]] = role
	}
	return found, err
}

func (s *Server) audit(ctx context.Context, backends int) ([]Finding, error) {
	if auditor, ok := s.db.(Auditor); ok {
		return auditor.Audit(ctx, backends)
	}
	return nil, nil
}

func (s *Server) status(ctx context.Context, _ struct{}) (Status, error) {
	status, err := s.host.Status(ctx)
	if err != nil {
		return status, err
	}
	state, _ := s.host.State()
	status.Epoch, status.Primary, status.Serving = state.Epoch, state.Primary, false
	status.Budget, status.Proxies = s.fleet.describe()
	t := s.term.Load()
	if t == nil || t.epoch != state.Epoch {
		return status, nil
	}
	latest, _, err := t.frontier.samples.ask(ctx, struct{}{})
	if err != nil {
		return status, nil // it says that nobody serves
	}
	status.Serving, status.Quorum = !latest.quorumLost && t.lease() > 0, state.Quorum
	status.Commits, status.Nodes = t.mode.describe(), slices.Clone(status.Nodes)
	for i := range status.Nodes {
		n := &status.Nodes[i]
		if n.Name == s.node {
			n.Position = latest.Flushed
		}
		if j := slices.IndexFunc(latest.Standbys, func(s Standby) bool { return s.Name == n.Name }); j >= 0 {
			n.Streaming, n.Position = true, latest.Standbys[j].Replayed
			n.LagBytes = uint64(latest.Flushed - min(n.Position, latest.Flushed))
			n.Readable = slices.ContainsFunc(latest.replicas, func(r Replica) bool { return r.Name == n.Name })
		}
	}
	return status, nil
}
