// Package server is the agent's side of the control protocol. It answers proxies for one database server.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/httplimit"
	"holdfast/internal/shared/wait"
)

// Config is what a Server is made of.
type Config struct {
	Node     string // the name of this node
	Host     Host
	Database Database
	Backends int // the fleet's connection budget
	Logger   *slog.Logger
	// ModeFile is where the commit mode is recorded. Without it the server always
	// waits for the standbys. With it, a server must restart between two epochs as primary.
	ModeFile string
	// ExposureDir is where statements that need the fleet to hold are recorded, for the next agent of this server.
	ExposureDir string
	// RosterFile is likewise for the proxies' backends.
	RosterFile string
	// Wary says that the server may end a commit's wait too soon. Only Positions and Barrier are believed.
	Wary bool
}

// Server answers proxies. Every agent runs one for its whole life: each
// announces new epochs and signals its own backends, and the primary's does the rest.
type Server struct {
	node      string
	host      Host
	db        Database
	wary      bool
	log       *slog.Logger
	mux       *http.ServeMux
	fleet     *fleet
	record    *modeRecord
	exposures *exposures
	term      atomic.Pointer[term]          // nil unless this node is the primary
	early     atomic.Pointer[earlyEvidence] // of the latest epoch for which it was promoted
	prologue  prologue
	workers   atomic.Pointer[context.CancelFunc] // ends the hold on them
	warden    Warden                             // from Guard
	seal      *seal                              // belongs to Run
	copies    *copies                            // likewise; nil during a term
	places    places

	runQueue runQueue
}

// term is the time for which this node is the primary of one epoch.
type term struct {
	*Server
	epoch uint64
	ctx   context.Context // ends with the term
	end   context.CancelFunc

	gate     *gate
	sealed   <-chan struct{} // see seal.first
	opener   *atomic.Uint64  // see seal.barrier
	timeline *timeline

	rivals   rivals
	replayed sync.Once // see endReplays

	reserved   *reservations
	frontier   *frontier
	evidence   *evidence
	claims     *claims // nil unless the database is a Witness
	mode       *modeKeeper
	unheld     unheld
	visibility visibility
	catalogs   *catalogs
	config     configuration
	roles      wait.Batcher[[]control.Login, map[control.Login]control.Role]
}

// New returns a Server that does nothing until Run.
func New(cfg Config) *Server {
	s := &Server{node: cfg.Node, host: cfg.Host, db: cfg.Database, wary: cfg.Wary, log: cmp.Or(cfg.Logger, slog.Default()), mux: http.NewServeMux()}
	s.fleet, s.record = newFleet(s, cfg.Backends), openModeRecord(cfg.ModeFile)
	s.fleet.rosterFile, s.fleet.inherited = cfg.RosterFile, readRoster(cfg.RosterFile)
	s.exposures = openExposures(cfg.ExposureDir, s.fleet.origin)
	s.mux.HandleFunc("GET "+control.VersionPath+control.PathLink, s.fleet.serveLink)
	s.mux.HandleFunc("GET "+control.VersionPath+control.PathFrontier, s.serveFrontier)
	s.mux.HandleFunc("GET "+control.VersionPath+control.PathRoleStream, s.serveRoles)
	s.mux.HandleFunc("GET "+control.VersionPath+control.PathRounds, s.serveRounds)
	s.mux.HandleFunc(control.PathPrefix, control.RefuseVersion)
	handle(s, control.PathHello, func(context.Context, struct{}) (control.Hello, error) {
		return control.Hello{Clock: time.Since(s.fleet.origin)}, nil
	})
	handle(s, control.PathTableWaits, s.waitingForTables)
	handle(s, control.PathLockWaits, s.lockWaits)
	handle(s, control.PathSignalled, s.awaitSignals)
	handle(s, control.PathAudit, s.audit)
	handle(s, control.PathTally, s.tally)
	handle(s, control.PathRetention, s.retention)
	handle(s, control.PathLoad, s.load)
	handle(s, control.PathStatus, s.status)
	handle(s, control.PathCancel, s.cancelStatement)
	handle(s, control.PathBroadcast, s.fleet.broadcast)
	handleInTerm(s, control.PathResolve, (*term).resolveOne)
	handle(s, control.PathResolveAll, s.resolveAll)
	handleInTerm(s, control.PathCommits, (*term).lastCommits)
	handleInTerm(s, control.PathReserve, (*term).reserve)
	handleInTerm(s, control.PathExpose, (*term).expose)
	handleInTerm(s, control.PathEndExposure, (*term).endExposure)
	handleInTerm(s, control.PathCarry, (*term).carry)
	handleInTerm(s, control.PathPermit, (*term).permit)
	handleInTerm(s, control.PathSlotCopies, (*term).awaitSlotCopies)
	handleInTerm(s, control.PathRoles, (*term).lookUpRoles)
	s.offerCatalogs()
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// mostStrangers is how many connections may be open that have yet to finish their handshake.
const mostStrangers = 512

// NewHTTPServer returns the server for an agent's handlers, whose requests end with ctx.
func NewHTTPServer(ctx context.Context, handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState:   httplimit.Newest(mostStrangers, http.StateNew),
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: 1000}, // all of a proxy's doubts at once
	}
}

// Run follows the Host until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var fleet sync.WaitGroup
	defer fleet.Wait()
	fleet.Go(func() { s.fleet.run(ctx) })
	fleet.Go(func() { s.fleet.keepRoster(ctx) })
	for {
		state, changed := s.host.State()
		s.keepSealing(ctx, state)
		t := s.term.Load()
		if t != nil && (t.epoch != state.Epoch || state.Primary != s.node) {
			t.end()
			t = nil
		}
		if t == nil && state.Primary == s.node && state.Epoch > 0 {
			t = s.newTerm(ctx, state)
		} else if t == nil {
			s.keepCopies(ctx)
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

func (s *Server) newTerm(ctx context.Context, state State) *term {
	t := &term{Server: s, epoch: state.Epoch, gate: newGate(state.Follows), sealed: s.seal.first, opener: &s.seal.barrier, reserved: &s.seal.held, timeline: s.seal.timeline}
	t.timeline.note(epochOpened)
	t.ctx, t.end = context.WithCancel(ctx)
	t.evidence, t.frontier, t.catalogs = newEvidence(t), newFrontier(t), newCatalogs(t)
	t.unheld.proxies = map[string]struct{}{}
	t.mode, t.claims = newModeKeeper(t), newClaims(t)
	t.roles.Run = t.queryRoles
	t.watchRivals()
	go t.narrowGate()
	go t.tendExposures()
	go t.evictSquatters()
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
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func handle[Request, Reply any](s *Server, path string, answer func(context.Context, Request) (Reply, error)) {
	httpjson.Handle(s.mux, control.VersionPath+path, control.StatusOf, answer)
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
			return reply, control.ErrNotServing
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(t.ctx, cancel)()
		if reply, err = answer(t, ctx, request); t.lease() == 0 {
			err = control.ErrNotServing
		}
		return reply, err
	}
}

func (t *term) lease() time.Duration { return max(0, t.host.Lease(t.epoch)) }

func (t *term) lookUpRoles(_ context.Context, logins []control.Login) ([]control.Role, error) {
	found, err := t.roles.Await(logins) // the query has a time limit, and ends with the term
	roles := make([]control.Role, len(logins))
	for i, login := range logins {
		roles[i] = found[login]
	}
	return roles, err
}

// queryRoles asks the database about each distinct login once.
func (t *term) queryRoles(requests [][]control.Login) (map[control.Login]control.Role, error) {
	found := map[control.Login]control.Role{}
	logins := slices.DeleteFunc(slices.Concat(requests...), func(login control.Login) bool {
		_, seen := found[login]
		found[login] = control.Role{}
		return seen
	})
	ctx, cancel := context.WithTimeout(t.ctx, control.QueryTimeout)
	defer cancel()
	roles, err := t.db.Roles(ctx, logins)
	for i, role := range roles {
		if t.warden != nil {
			t.warden.Conceal(logins[i].User, &role)
		}
		found[logins[i]] = role
	}
	return found, err
}

func (s *Server) audit(ctx context.Context, backends int) ([]control.Finding, error) {
	if auditor, ok := s.db.(Auditor); ok {
		return auditor.Audit(ctx, backends)
	}
	return nil, nil
}

func (s *Server) status(ctx context.Context, _ struct{}) (control.Status, error) {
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
	latest, _, err := t.frontier.samples.Ask(ctx, struct{}{})
	if err != nil {
		return status, nil // it says that nobody serves
	}
	status.Serving, status.Quorum = !latest.quorumLost && t.lease() > 0, state.Quorum
	status.Commits, status.Nodes = t.mode.describe(), slices.Clone(status.Nodes)
	status.Commits.Exposed = s.exposures.holding()
	for i := range status.Nodes {
		n := &status.Nodes[i]
		if n.Name == s.node {
			n.Position = latest.Flushed
		}
		if j := slices.IndexFunc(latest.Standbys, func(s control.Standby) bool { return s.Name == n.Name }); j >= 0 {
			n.Streaming, n.Position = true, latest.Standbys[j].Replayed
			n.LagBytes = uint64(latest.Flushed - min(n.Position, latest.Flushed))
			n.Readable = slices.ContainsFunc(latest.replicas, func(r control.Replica) bool { return r.Name == n.Name })
		}
	}
	return status, nil
}
