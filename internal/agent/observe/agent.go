// Package observe is the agent for a cluster that Patroni manages. It never
// starts, stops or promotes a server. docs/patroni.md lists what it does change.
//
// Patroni, in strict synchronous mode, keeps acknowledged commits. The agents
// add what it lacks: an epoch for each life of a primary, opened only after a
// barrier; a lease, granted by a majority of them, so that a deposed primary
// answers nobody; proof that a standby is on the primary's history; and proof
// that the standbys have a commit, for which the server's word is not enough.
package observe

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/sharing"
	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wait"
)

const (
	lookInterval = 25 * time.Millisecond
	grantPath    = "/observe/1/grant" // the number is the protocol's version
)

// Node is a member of the Patroni cluster, under the name that it has there.
type Node struct {
	control.Node
	PatroniURL string // of its REST API
}

// Config is what an Agent is made of. Every agent must be given the same Nodes.
type Config struct {
	Name           string // of this agent's node
	Nodes          []Node
	Secret         string
	Dir            string // for its promises
	ListenHost     string // replaces the host of its AgentAddr for listening
	Routes         map[string]string
	User, Password string         // of a superuser
	PatroniLogin   string         // "user:password" for its REST API, or empty
	PatroniCAs     *x509.CertPool // nil for the system's
	Backends       int
}

// Agent serves proxies from beside one member. It implements server.Host.
type Agent struct {
	cfg      Config
	self     Node
	log      *slog.Logger
	identity *control.Identity
	grantor  *grantor
	witness  *witness
	server   lookout
	db       *pgservices.Services
	control  *server.Server

	peerClient, patroniClient *http.Client
	dynamic                   atomic.Pointer[dynamicConfig] // nil until Patroni has answered
	patroniErr                atomic.Pointer[string]

	settings      settingsReader
	plugins       pluginBar
	subscriptions subscription.Watch
	mended        atomic.Pointer[sighting] // of the last reign that has run subscription.MendSlots
	locks         lockWatch

	excused uint64 // the epoch whose lost commits an operator has accepted; it belongs to lead

	mu          sync.Mutex
	reign       *reign
	retiring    retirement
	lastFailure string
	reports     map[string]report
	state       server.State
	changed     chan struct{}
}

// question is a request, with the watermark of a primary that serves.
type question struct {
	request
	Watermark watermark
}

// reply is a grant, with the state of the grantor's server and the newest watermark that it knows.
type reply struct {
	grant
	Server    sighting
	Settings  sharing.Answers `json:",omitzero"` // zero from an older agent
	Watermark watermark
	Unlocked  uint64 // see lockWatch
}

type report struct {
	sighting
	settings sharing.Answers
	unlocked uint64
	asked    time.Time
}

// New reads the agent's promises. It serves nobody until Run.
func New(cfg Config, log *slog.Logger) (*Agent, error) {
	a := &Agent{cfg: cfg, log: log, reports: map[string]report{}, changed: make(chan struct{})}
	i := slices.IndexFunc(cfg.Nodes, func(n Node) bool { return n.Name == cfg.Name })
	if i < 0 {
		return nil, fmt.Errorf("no node is named %q", cfg.Name)
	}
	a.self = cfg.Nodes[i]
	err := os.MkdirAll(cfg.Dir, 0o700)
	if err != nil {
		return nil, err
	}
	if a.identity, err = control.NewIdentity(cfg.Secret); err != nil {
		return nil, err
	}
	if a.grantor, err = loadGrantor(filepath.Join(cfg.Dir, "epochs.json"), time.Now()); err != nil {
		return nil, err
	}
	if a.witness, err = loadWitness(filepath.Join(cfg.Dir, "watermark.json"), a.grantor.current().Record.Epoch); err != nil {
		return nil, err
	}
	a.peerClient = &http.Client{Transport: &http.Transport{TLSClientConfig: a.identity.ClientTLS()}, Timeout: leaseTerm}
	a.patroniClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: cfg.PatroniCAs}, DisableKeepAlives: true}}
	a.patroniErr.Store(new("no answer yet"))

	address := url.URL{Scheme: "postgres", User: url.User(cfg.User), Host: a.route(a.self.SQLAddr), Path: "postgres", RawQuery: "sslmode=prefer"}
	admin, err := pgx.ParseConfig(address.String())
	if err != nil {
		return nil, err
	}
	admin.Password = cfg.Password
	a.server.config = pgservices.Harden(admin)
	a.server.latest.Store(&sighting{})
	// The services reconnect by themselves. None may reach a restarted server
	// while the epoch of its last life still stands.
	admin.AfterConnect = func(context.Context, *pgconn.PgConn) error {
		a.server.look()
		return nil
	}
	a.db = pgservices.NewAmended(admin, a.server.skipTriggers)
	a.control = server.New(server.Config{
		Node: cfg.Name, Host: a, Database: database{a.db, a}, Backends: cfg.Backends, Logger: log, Wary: true,
		ExposureDir: filepath.Join(cfg.Dir, "exposures"), RosterFile: filepath.Join(cfg.Dir, "proxies.json"),
	})
	a.update(func() {})
	return a, nil
}

// SetBackends changes the connection budget.
func (a *Agent) SetBackends(n int) { a.control.SetBackends(n) }

// Run serves until ctx ends. It refuses at once a set-up that breaks a promise.
// If one comes about later, the agent keeps running and proxies get no primary.
func (a *Agent) Run(ctx context.Context) error {
	defer a.server.close()
	defer a.db.Close()
	a.askPatroni(ctx)
	if problem := a.unsafe(a.server.look()); problem != "" {
		return errors.New(problem)
	}
	host, port, _ := net.SplitHostPort(a.self.AgentAddr) // checked with the configuration
	if a.cfg.ListenHost != "" {
		host = a.cfg.ListenHost
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle(control.PathPrefix, a.control)
	httpjson.Handle(mux, grantPath, func(error) int { return http.StatusInternalServerError }, a.serveGrant)
	mux.HandleFunc("POST "+agent.AcceptLossPath, a.serveAcceptLoss)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "Patroni manages this cluster; use patronictl", http.StatusNotImplemented)
	})
	web := server.NewHTTPServer(ctx, a.control.Guard(a.identity, login.NewWarden(a.identity, nil), mux), a.log)
	defer web.Close()
	go web.Serve(tls.NewListener(listener, a.identity.ServerTLS())) //nolint:errcheck // it ends only by Close

	a.log.Info("observing a member of a Patroni cluster", "node", a.self.Name, "address", listener.Addr().String())
	var group sync.WaitGroup
	group.Go(func() { a.control.Run(ctx) })
	group.Go(func() { a.lead(ctx) })
	group.Go(func() { a.readSettings(ctx) })
	group.Go(func() { a.keepWatermark(ctx) })
	group.Go(func() { a.keepLog(ctx) })
	group.Go(func() { a.fetchBacklog(ctx) })
	for _, n := range a.cfg.Nodes {
		group.Go(func() { a.standIn(ctx, n) })
	}
	group.Go(func() { a.holdWorkers(ctx) })
	group.Go(func() { a.unblockStandby(ctx) })
	group.Go(func() { a.barPlugins(ctx) })
	group.Go(func() {
		for ; ctx.Err() == nil; wait.Sleep(ctx, patroniInterval) {
			a.askPatroni(ctx)
		}
	})
	a.watch(ctx)
	group.Wait()
	return nil
}

// watch ends a reign that may no longer serve, and logs each new trouble once.
func (a *Agent) watch(ctx context.Context) {
	for logged := ""; ctx.Err() == nil; wait.Sleep(ctx, lookInterval) {
		seen := a.server.look()
		obstacle := a.obstacle(seen)
		a.watchLocks(seen)
		a.subscriptions.Start(a.server.admin, a.log, func() bool { return ctx.Err() == nil && a.servesSubscriptions() })
		var trouble string
		a.update(func() {
			if a.reign != nil && obstacle != "" {
				a.reign.end(errors.New(obstacle))
			}
			if a.reign != nil {
				a.reign.hints.note(seen)
			}
			trouble = a.trouble(seen, obstacle)
		})
		if trouble != logged && trouble != "" {
			a.log.Warn("this node cannot serve", "reason", trouble)
		}
		logged = trouble
	}
}

// unsafe says how the set-up breaks a promise, or returns "".
func (a *Agent) unsafe(seen *sighting) string {
	if c := a.dynamic.Load(); c != nil && c.unsafe() != "" {
		return c.unsafe()
	}
	return seen.Unsafe
}

// obstacle says why the local server could not serve as it is, or returns "".
func (a *Agent) obstacle(seen *sighting) string {
	switch problem := a.unsafe(seen); {
	case problem != "":
		return problem
	case !seen.Up:
		return seen.Detail
	case a.dynamic.Load() == nil:
		return "Patroni's configuration is not known: " + *a.patroniErr.Load()
	case seen.Primary && seen.quorum == 0:
		return errNoWait.Error()
	case seen.Primary && !seen.waits:
		return "commits are not yet known to wait for standbys"
	}
	return ""
}

// trouble needs a.mu.
func (a *Agent) trouble(seen *sighting, obstacle string) string {
	if obstacle == "" && seen.Primary {
		if a.reign != nil {
			return cmp.Or(a.lastFailure, a.reign.senders.holdup(seen.rule))
		}
		return a.lastFailure
	}
	return obstacle
}

func (a *Agent) majority() int { return cluster.Majority(len(a.cfg.Nodes)) }

func (a *Agent) route(addr string) string {
	if routed := a.cfg.Routes[addr]; routed != "" {
		return routed
	}
	return addr
}

// ask puts a request to a node's agent, which may be this one.
func (a *Agent) ask(ctx context.Context, n Node, req question) (r reply, err error) {
	asked := time.Now()
	if err := httpjson.Call(ctx, a.peerClient, http.MethodPost, "https://"+a.route(n.AgentAddr)+grantPath, req, &r); err != nil {
		return r, err
	}
	a.update(func() { a.reports[n.Name] = report{r.Server, r.Settings, r.Unlocked, asked} })
	return r, nil
}

func (a *Agent) serveGrant(_ context.Context, q question) (answer reply, err error) {
	answer.Server, answer.Settings, answer.Unlocked = *a.server.latest.Load(), a.settings.last(), a.locks.unlocked.Load()
	answer.grant, err = a.grantor.answer(q.request, time.Now())
	if err == nil {
		answer.Watermark, err = a.witness.keep(q.Watermark)
	}
	if err != nil {
		a.log.Error("cannot answer a request for an epoch", "error", err)
		return answer, err
	}
	a.update(func() {})
	return answer, nil
}

// update runs f under a.mu, and publishes what follows from it.
func (a *Agent) update(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
	a.publish()
}

func (a *Agent) publish() {
	state := server.State{Epoch: a.state.Epoch, Primary: a.state.Primary}
	if known := a.grantor.current().Record; known.Epoch > state.Epoch {
		state.Epoch, state.Primary = known.Epoch, known.Primary
	}
	r := a.reign
	if r != nil {
		state.Quorum = r.quorum
		if r.epoch == state.Epoch {
			state.Follows = r.follows
		}
	}
	for _, n := range a.cfg.Nodes {
		state.Nodes = append(state.Nodes, n.Node)
		if s, heard := a.heard(n.Name); heard && r != nil && !s.Primary && s.History == r.server.History {
			state.Admitted = append(state.Admitted, n.Name)
		}
	}
	if !reflect.DeepEqual(state, a.state) {
		close(a.changed)
		a.state, a.changed = state, make(chan struct{})
	}
}

// heard returns what a node's agent has lately said of its server. It needs a.mu.
func (a *Agent) heard(name string) (sighting, bool) {
	r := a.reports[name]
	return r.sighting, time.Since(r.asked) < leaseTerm
}

// State implements server.Host.
func (a *Agent) State() (server.State, <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state, a.changed
}

// Lease implements server.Host.
func (a *Agent) Lease(epoch uint64) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.reign; r != nil && r.epoch == epoch {
		return r.lease()
	}
	return 0
}

// Status implements server.Host. Only the primary knows how the others are.
func (a *Agent) Status(context.Context) (control.Status, error) {
	own := a.server.latest.Load()
	obstacle := a.obstacle(own)
	a.mu.Lock()
	defer a.mu.Unlock()
	status := control.Status{Failovers: a.grantor.current().Record.Failovers}
	for _, n := range a.cfg.Nodes {
		node := control.NodeStatus{Name: n.Name, SQLAddr: n.SQLAddr, AgentAddr: n.AgentAddr, Role: "unknown", Duties: control.Duties{Zone: n.Zone}}
		switch s, heard := a.heard(n.Name); {
		case n.Name == a.self.Name:
			node.Role, node.Detail = own.role(), a.trouble(own, obstacle)
		case heard:
			node.Role, node.Detail = s.role(), cmp.Or(s.Unsafe+s.Detail, a.drift(n.Name))
			if node.Detail == "" && a.reign != nil {
				node.Detail = a.reign.senders.trouble(n.Name)
			}
			if node.Detail == "" && s.Timeline > 0 && a.locked(n.Name) {
				node.Detail = postgres.LockedWarning
			}
		case a.reign != nil && a.reign.epoch > 0:
			node.Role, node.Detail = "down", "its agent does not answer"
		}
		status.Nodes = append(status.Nodes, node)
	}
	return status, nil
}

func (s *sighting) role() string {
	switch {
	case !s.Up:
		return "down"
	case s.Primary:
		return "primary"
	}
	return "standby"
}
