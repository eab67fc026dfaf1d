// Package proxy joins the relay's rules to sockets and to the agents. The
// relay runs on one event loop; logins, dials and calls to agents run in
// goroutines of their own and post their results to it.
package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"holdfast/internal/config"
	"holdfast/internal/control"
	"holdfast/internal/login"
	"holdfast/internal/netloop"
	"holdfast/internal/relay"
)

// Proxy is one proxy process.
type Proxy struct {
	log      *slog.Logger
	loop     *netloop.Loop
	relay    *relay.Relay // only on the loop
	agents   *control.Client
	identity *control.Identity
	acceptor *login.Acceptor
	listener net.Listener
	current  atomic.Pointer[settings]
	started  time.Time
	// life ends when the proxy has stopped, which is after it has drained.
	life context.Context
	stop context.CancelFunc
}

// New listens on the configured address. It serves nobody until Run.
func New(f *config.File, log *slog.Logger) (*Proxy, error) {
	p := &Proxy{log: log, started: time.Now()}
	p.life, p.stop = context.WithCancel(context.Background())
	var err error
	if p.identity, err = control.NewIdentity(f.Secret.Reveal()); err != nil {
		return nil, err
	}
	if p.agents, err = control.NewClient(f.Control(log)); err != nil {
		return nil, err
	}
	s, err := p.load(f)
	if err != nil {
		return nil, err
	}
	p.current.Store(s)
	p.acceptor, p.relay = login.NewAcceptor(s.login), relay.New(s.relay, world{p}, log)
	var options []netloop.ListenOption
	if f.Proxy.ReusePort {
		options = append(options, netloop.ReusePort)
	}
	if p.listener, err = netloop.Listen(f.Proxy.Listen, options...); err != nil {
		return nil, fmt.Errorf("proxy.listen: %w", err)
	}
	if p.loop, err = netloop.New(); err != nil {
		return nil, errors.Join(err, p.listener.Close())
	}
	return p, nil
}

// Reload applies a new configuration without disturbing any session.
func (p *Proxy) Reload(f *config.File) error {
	s, err := p.load(f)
	if err != nil {
		return err
	}
	p.current.Store(s)
	p.acceptor.Reload(s.login)
	p.loop.Post(func() { p.relay.Reconfigure(s.relay) })
	return nil
}

// Run serves until ctx ends, and then until running transactions have finished.
func (p *Proxy) Run(ctx context.Context) error {
	defer p.stop()
	go p.agents.Run(p.life, control.Events{
		View:    func(v control.View) { p.loop.Post(func() { p.relay.SetView(v) }) },
		Cancel:  func(key control.CancelKey) { p.loop.Post(func() { p.relay.Cancel(key) }) },
		Catalog: func() { p.loop.Post(p.relay.AskFrontier) },
	})
	go p.accept()
	defer context.AfterFunc(ctx, p.drain)()
	p.log.Info("proxy listening", "address", p.listener.Addr().String())
	return p.loop.Run(p.life, p.relay.Turn)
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

func (p *Proxy) drain() {
	const poll = 10 * time.Millisecond
	defer p.stop()
	_ = p.listener.Close()
	p.log.Info("draining")
	p.loop.Post(p.relay.Drain)
	deadline := time.Now().Add(p.current.Load().file.Proxy.DrainTimeout.Duration)
	for onLoop(p, p.relay.Clients) > 0 && time.Now().Before(deadline) {
		time.Sleep(poll)
	}
	time.Sleep(5 * poll) // for the last messages to be read
}

func (p *Proxy) accept() {
	for {
		conn, err := p.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			p.log.Error("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		default:
			go p.admit(conn)
		}
	}
}

// admit logs a client in and hands it to the relay.
func (p *Proxy) admit(conn net.Conn) {
	address := conn.RemoteAddr().String()
	c, err := p.acceptor.Accept(p.life, conn)
	switch {
	case err != nil:
		p.log.Debug("login failed", "address", address, "error", err)
	case c.Cancel != nil:
		p.cancel(*c.Cancel)
		_ = c.Conn.Close()
	default:
		p.adopt(c, address)
	}
}

func (p *Proxy) adopt(c *login.Client, address string) {
	client := relay.Client{Address: address}
	for _, setting := range c.Settings {
		client.Settings.Set(setting.Name, setting.Value)
	}
	who := relay.Identity{User: c.User, Database: c.Database, Profile: c.Role.Profile, Credentials: c.Credentials}
	p.loop.Post(func() {
		s := p.relay.NewSession(&client)
		if link, err := p.loop.Adopt(c.Conn, s); err == nil {
			s.Start(link, who)
		}
	})
}

// cancel acts on a CancelRequest, whichever proxy has the session.
func (p *Proxy) cancel(key control.CancelKey) {
	if onLoop(p, func() bool { return p.relay.Cancel(key) }) {
		return
	}
	ctx, stop := context.WithTimeout(p.life, callTimeout)
	defer stop()
	if err := p.agents.BroadcastCancel(ctx, key); err != nil {
		p.log.Warn("cannot pass on a cancel request", "error", err)
	}
}
