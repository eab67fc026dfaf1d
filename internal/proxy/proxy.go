// Package proxy joins the relay's rules to sockets and to the agents. The
// relay runs on one event loop; logins, dials and calls to agents run in
// goroutines of their own and post their results to it.
package proxy

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/admin"
	"holdfast/internal/config"
	"holdfast/internal/control"
	"holdfast/internal/login"
	"holdfast/internal/netloop"
	"holdfast/internal/relay"
)

// Proxy is one proxy process.
type Proxy struct {
	path      string // of the configuration
	log       *slog.Logger
	loop      *netloop.Loop
	relay     *relay.Relay // only on the loop
	agents    *control.Client
	identity  *control.Identity
	acceptor  *login.Acceptor
	admin     *admin.Admin
	listener  net.Listener
	http      net.Listener // nil if proxy.http is empty
	current   atomic.Pointer[settings]
	reloading sync.Mutex
	started   time.Time

	sessions atomic.Int64 // in the relay, as of the last turn
	arriving atomic.Int64 // connections that are logging in
	draining atomic.Bool
	// life ends when the proxy has stopped, which is after it has drained.
	life context.Context
	stop context.CancelFunc
}

// New listens as f says, which was read from path. It serves nobody until Run.
func New(f *config.File, path, version string, log *slog.Logger) (*Proxy, error) {
	p := &Proxy{path: path, log: log, started: time.Now()}
	p.life, p.stop = context.WithCancel(context.Background())
	var err error
	if p.identity, err = control.NewIdentity(f.Secret.Reveal()); err != nil {
		return nil, err
	}
	link := f.Control(log)
	if link.Name == "" {
		host, _ := os.Hostname()
		_, port, _ := net.SplitHostPort(f.Proxy.Listen)
		link.Name = host + ":" + port
	}
	if p.agents, err = control.NewClient(link); err != nil {
		return nil, err
	}
	p.admin = admin.New(operator{p, p.agents}, link.Name, version, f, log)
	s, err := p.load(f)
	if err != nil {
		return nil, err
	}
	p.current.Store(s)
	p.acceptor, p.relay = login.NewAcceptor(s.login), relay.New(s.relay, world{p}, log)
	if err = p.listen(&f.Proxy); err != nil {
		return nil, err
	}
	if p.loop, err = netloop.New(); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Proxy) listen(c *config.Proxy) (err error) {
	var options []netloop.ListenOption
	if c.ReusePort {
		options = append(options, netloop.ReusePort)
	}
	if p.listener, err = netloop.Listen(c.Listen, options...); err != nil {
		return fmt.Errorf("proxy.listen: %w", err)
	}
	if c.HTTP == "" {
		return nil
	}
	if p.http, err = netloop.Listen(c.HTTP, options...); err != nil {
		p.listener.Close()
		return fmt.Errorf(`proxy.http: %w; give each proxy on a host its own address, or "" for none`, err)
	}
	return nil
}

// Run serves until ctx ends or the console asks for a shutdown, and then until
// running transactions have finished. SIGHUP reloads the configuration.
func (p *Proxy) Run(ctx context.Context) error {
	defer p.stop()
	config.ReloadOnHangup(p.life, p.path, p.log, p.reload)
	go p.agents.Run(p.life, control.Events{
		View:    func(v control.View) { p.loop.Post(func() { p.relay.SetView(v) }) },
		Cancel:  func(key control.CancelKey) { p.loop.Post(func() { p.relay.Cancel(key) }) },
		Catalog: func() { p.loop.Post(p.relay.AskFrontier) },
	})
	go p.accept()
	if p.http != nil {
		go p.serveHTTP()
	}
	defer context.AfterFunc(ctx, func() { p.drain(false) })()
	p.log.Info("proxy listening", "address", p.listener.Addr().String(), "http", p.current.Load().file.Proxy.HTTP)
	return p.loop.Run(p.life, p.turn)
}

func (p *Proxy) turn() time.Duration {
	sleep := p.relay.Turn()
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
func onLoop[T any](p *Proxy, f func() T) (result T) {
	done := make(chan T, 1)
	p.loop.Post(func() { done <- f() })
	select {
	case result = <-done:
	case <-p.life.Done():
	}
	return result
}
