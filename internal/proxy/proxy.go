// Package proxy joins the relay's rules to sockets and to the agents. The
// relay runs on one event loop; logins, dials and calls to agents run in
// goroutines of their own and post their results to it.
package proxy

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/proxy/admin"
	"holdfast/internal/proxy/handover"
	"holdfast/internal/proxy/keeper"
	"holdfast/internal/proxy/netloop"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/unixsocket"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/login"
)

// Proxy is one worker of a proxy. Package keeper has the other process.
type Proxy struct {
	path       string // of the configuration
	version    string
	log        *slog.Logger
	loop       *netloop.Loop
	relay      *relay.Relay // only on the loop
	roles      roleDesk     // only on the loop
	heap       heapWatch    // only on the loop
	epoch      uint64       // of the latest view; only on the loop
	agents     *client.Client
	credential *control.Credential
	acceptor   *login.Acceptor
	admin      *admin.Admin
	listener   net.Listener
	socket     *unixsocket.Socket // nil if proxy.unix_socket_dir is empty
	http       net.Listener       // nil if proxy.http is empty
	current    atomic.Pointer[settings]
	reloading  sync.Mutex
	computing  sync.Mutex // see world.ComputeLater
	started    time.Time

	sessions atomic.Int64 // in the relay, as of the last turn
	arriving atomic.Int64 // connections that are logging in
	tunnels  atomic.Int64 // replication connections, of two sockets each
	draining atomic.Bool
	patience atomic.Int32 // of the drain
	// inheriting says that the keeper may have more of another worker's sessions to offer.
	inheriting atomic.Bool
	// interrupted ends at a SIGINT, which hurries a drain.
	interrupted context.Context
	// life ends when the proxy has stopped, which is after it has drained.
	life context.Context
	stop context.CancelFunc
	// front ends once this is not the process that operators are to steer.
	front      context.Context
	leaveFront context.CancelFunc
	// open ends with front, or when a drain begins.
	open      context.Context
	closeDoor context.CancelCauseFunc

	keeper   *keeper.Worker
	arrivals *arrivals
	standing standingNote // only on the loop

	admissions admissions // only on the loop
	ahead      login.Ahead

	// The rest is for upgrades.
	process     *handover.Process
	successors  chan handover.Started // holds one
	predecessor predecessor
	listeners   map[string]syscall.Conn
	accepted    chan struct{} // closed after the last connection has been accepted
	receiving   atomic.Bool   // the predecessor may send more sessions
	spliced     atomic.Int64  // TLS connections whose sessions have moved on
	departures  *departures   // only on the loop
	quit        bool          // the relay has; only on the loop
	leaveAgents context.CancelFunc
}

// New is a worker that listens as the file at path says. It serves nobody until Run.
func New(path, version string) (*Proxy, error) {
	process, err := handover.Join()
	if err != nil {
		return nil, err
	}
	worker, err := keeper.Join(process.Listener)
	if err != nil {
		return nil, err
	}
	before, f, err := readStanding(worker.Previous, path)
	if err != nil {
		return nil, err
	}
	p, err := configure(f, before.Contents, path, version, f.Logger())
	if err != nil {
		return nil, err
	}
	p.process, p.keeper, p.successors = process, worker, make(chan handover.Started, 1)
	if err = p.predecessor.join(process.Listener(ordersSocket)); err != nil {
		return nil, err
	}
	if err = p.listen(&f.Proxy); err != nil {
		return nil, err
	}
	process.CloseOthers()
	if p.loop, err = netloop.New(); err != nil {
		return nil, err
	}
	if p.arrivals, err = newArrivals(p); err != nil {
		return nil, err
	}
	if p.admissions.applicants = map[control.Applicant]struct{}{}; worker.Previous != nil {
		p.admissions.arrivedAt = time.Now()
	}
	p.loop.KeepIn(worker.Arena, worker)
	p.relay.KeepIn(worker.Arena, encodeLogin)
	for _, database := range before.Paused {
		p.relay.Pause(database)
	}
	p.standing.note, p.standing.saved.AgentsKnow = worker.Arena.Settings(), p.agents.Replace(before.AgentsKnow)
	p.standing.nodes = before.Nodes
	p.patience.Store(before.Patience)
	p.inheriting.Store(worker.Stopping || before.Patience != noDrain)
	p.saveStanding()
	return p, nil
}

// Check reports what New would refuse in f, and in the files that it names. It opens no socket.
func Check(f *config.File) error {
	if dir := f.Proxy.UnixSocketDir; dir != "" {
		if err := unix.Access(dir, unix.W_OK); err != nil {
			return fmt.Errorf("proxy.unix_socket_dir: cannot write to %s: %w", dir, err)
		}
	}
	_, err := configure(f, config.Contents{}, "", "", f.Logger())
	return err
}

func configure(f *config.File, files config.Contents, path, version string, log *slog.Logger) (*Proxy, error) {
	p := &Proxy{path: path, version: version, log: log, started: time.Now(), listeners: map[string]syscall.Conn{}, accepted: make(chan struct{})}
	p.life, p.stop = context.WithCancel(context.Background())
	p.front, p.leaveFront = context.WithCancel(p.life)
	p.open, p.closeDoor = context.WithCancelCause(p.front)
	var err error
	if p.credential, err = f.ProxyCredential(); err != nil {
		return nil, err
	}
	if f.Secret != "" {
		log.Warn("this proxy does not use the cluster's secret, but whoever breaks into it could read it; keep the secret from the proxy's user, or off this host")
	}
	f.ForgetAgentSecrets()
	link := f.Control(log)
	link.SeenDir = filepath.Join(cmp.Or(os.Getenv("STATE_DIRECTORY"), filepath.Dir(path)), "proxy-seen")
	if link.Name == "" {
		host, _ := os.Hostname()
		_, port, _ := net.SplitHostPort(f.Proxy.Listen)
		link.Name = host + ":" + port
	}
	if p.agents, err = client.New(link); err != nil {
		return nil, err
	}
	p.admin = admin.New(operator{p, p.agents}, link.Name, version, f, log)
	s, err := p.load(f, files)
	if err != nil {
		return nil, err
	}
	p.current.Store(s)
	p.acceptor, p.relay = login.NewAcceptor(s.login), relay.New(s.relay, world{p}, log)
	return p, nil
}

func (p *Proxy) listen(c *config.Proxy) (err error) {
	if path := c.UnixSocket(); path != "" {
		if p.socket, err = unixsocket.Open(path, p.process.Listener, p.listeners); err != nil {
			return fmt.Errorf("proxy.unix_socket_dir: %w", err)
		}
	}
	if p.listener, err = p.listenOn(c.Listen, c.ReusePort); err != nil {
		return fmt.Errorf("proxy.listen: %w", err)
	}
	if c.HTTP == "" {
		return nil
	}
	if p.http, err = p.listenOn(c.HTTP, c.ReusePort); err != nil {
		p.listener.Close()
		return fmt.Errorf(`proxy.http: %w; give each proxy on a host its own address, or "" for none`, err)
	}
	return nil
}

// Run serves until ctx ends or the console asks for a shutdown, and then until
// running transactions have finished. SIGHUP reloads the configuration, and
// SIGUSR2 hands the clients over to a new process.
func (p *Proxy) Run(ctx context.Context) error {
	defer p.stop()
	var unwatch context.CancelFunc
	p.interrupted, unwatch = signal.NotifyContext(p.life, os.Interrupt)
	defer unwatch()
	config.ReloadOnHangup(p.front, p.path, p.log, p.reload)
	var linked context.Context
	linked, p.leaveAgents = context.WithCancel(p.life)
	go p.agents.Run(linked, client.Events{
		View:     func(v control.View) { p.loop.Post(func() { p.setView(v) }) },
		Cancel:   p.cancelFromAfar,
		Question: p.answer,
		Catalog:  func() { p.loop.Post(p.relay.AskFrontier) },
	})
	defer context.AfterFunc(ctx, func() { p.shutDown(false) })()
	go p.renewPasses()
	go p.followKeeper()
	served := make(chan error, 1)
	go func() { served <- p.serve() }()
	if err := p.loop.Run(p.life, p.turn); err != nil {
		return err
	}
	defer p.keeper.Finish()
	return <-served
}

// serve takes connections until a drain or an upgrade.
func (p *Proxy) serve() error {
	var err error
	if p.process.Predecessor != nil {
		err = p.takeOver()
	}
	if err == nil {
		err = p.keeper.Serve(handover.Format, p.lastingFiles())
	}
	if err != nil {
		p.stop()
		return err
	}
	settings := &p.current.Load().file.Proxy
	go func() {
		defer close(p.accepted)
		if patience := p.patience.Load(); p.keeper.Stopping || patience != noDrain {
			p.shutDown(patience == patientDrain)
		}
		if !p.keeper.Stopping {
			p.accept()
		}
		if p.draining.Load() {
			p.keeper.Stop(listenerName(settings.Listen, settings.ReusePort))
		}
	}()
	if p.http != nil {
		go p.serveHTTP()
	}
	p.log.Info("proxy listening", "address", p.listener.Addr().String(), "http", settings.HTTP, "version", p.version, "pid", os.Getpid())
	if !p.awaitUpgrade() {
		<-p.life.Done()
		p.process.Finish()
	}
	return nil
}

// followKeeper ends the process if the keeper's end is meant for all of the proxy.
func (p *Proxy) followKeeper() {
	replaced := func() {
		p.loop.Post(func() {
			if p.loop.KeeperReplaced(); p.departures != nil {
				p.relay.BeginMoving() // those that found no keeper
			}
		})
	}
	offer := func(o keeper.Offer) {
		p.inheriting.Store(true)
		p.arrivals.take(o)
	}
	release := func(unmap func()) {
		p.arrivals.release(unmap)
		p.loop.Post(func() { p.inheriting.Store(false) })
	}
	err := p.keeper.Run(p.path, p.log, keeper.Events{Offer: offer, Release: release, Replaced: replaced, Succeed: p.offerSuccessor})
	p.log.Error("the worker ends", "error", err)
	os.Exit(1)
}

func (p *Proxy) setView(v control.View) {
	if v.Epoch != p.epoch {
		p.epoch = v.Epoch
		p.roles.Drop() // the old primary may never answer
	}
	if len(v.Nodes) > 0 {
		p.standing.nodes = v.Nodes
	}
	if !p.quit {
		p.openAhead(v)
		p.relay.SetView(v)
	}
}

func (p *Proxy) turn() time.Duration {
	p.relay.NoteBusy(p.loop.Busy())
	sleep := min(p.relay.Turn(), p.roles.Turn(world{p}.Now()))
	p.watchHeap()
	p.saveStanding()
	if p.departures != nil {
		sleep = min(sleep, p.departures.turn())
	}
	p.sessions.Store(int64(p.relay.Clients()))
	return sleep
}

func (p *Proxy) serveHTTP() {
	if err := p.admin.ServeHTTPOn(p.life, p.http); err != nil {
		p.log.Error("the HTTP server has failed", "error", err)
	}
}

// onLoop calls f on the event loop and returns its result, or the zero value
// if the proxy stops first.
func onLoop[T any](p *Proxy, f func() T) T { return resultOf(p, p.loop.Post, f) }

// afterInput is onLoop for what must not overtake a request that has come.
func afterInput[T any](p *Proxy, f func() T) T { return resultOf(p, p.loop.PostAfterInput, f) }

func resultOf[T any](p *Proxy, post func(func()), f func() T) (result T) {
	done := make(chan T, 1)
	post(func() { done <- f() })
	select {
	case result = <-done:
	case <-p.life.Done():
	}
	return result
}
