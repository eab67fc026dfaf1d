package proxy

import (
	"context"
	"errors"
	"net"
	"time"

	"holdfast/internal/admin"
	"holdfast/internal/control"
	"holdfast/internal/login"
	"holdfast/internal/relay"
	"holdfast/internal/wire"
)

var errNoRoom = &wire.Error{Severity: wire.SeverityFatal, Code: "53300", Message: "sorry, too many clients already"}

func (p *Proxy) accept() {
	for {
		conn, err := p.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			p.log.Error("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		case p.sessions.Load()+p.arriving.Load() >= int64(p.current.Load().sockets):
			_, _ = conn.Write(errNoRoom.Append(nil)) // a new socket has room for it
			conn.Close()
			p.admin.LoginFailed(errNoRoom)
		default:
			p.arriving.Add(1)
			go p.admit(conn)
		}
	}
}

// admit logs a client in and hands it to the relay or the console.
func (p *Proxy) admit(conn net.Conn) {
	defer p.arriving.Add(-1)
	address := conn.RemoteAddr().String()
	c, err := p.acceptor.Accept(p.life, conn)
	_, refused := errors.AsType[*wire.Error](err)
	switch {
	case refused:
		p.log.Info("login refused", "address", address, "error", err)
		p.admin.LoginFailed(err)
	case err != nil:
		p.log.Debug("login abandoned", "address", address, "error", err)
	case c.Cancel != nil:
		p.cancel(*c.Cancel)
		c.Conn.Close()
	case admin.IsConsole(c.Database):
		go p.admin.ServeConsole(p.front, c.Conn, c.User)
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
	p.arriving.Add(1) // until the relay counts it
	p.loop.Post(func() {
		defer p.arriving.Add(-1)
		s := p.relay.NewSession(&client)
		link, err := p.loop.Adopt(c.Conn, s)
		if err != nil {
			p.log.Error("cannot take over a client's connection", "address", address, "error", err)
			return
		}
		p.sessions.Add(1)
		s.Start(link, who)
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
