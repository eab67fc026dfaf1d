package proxy

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"holdfast/internal/proxy/admin"
	"holdfast/internal/proxy/netloop"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
)

var errNoRoom = &wire.Error{Severity: wire.SeverityFatal, Code: "53300", Message: "sorry, too many clients already"}

// accept takes clients until the TCP listener is closed.
func (p *Proxy) accept() {
	listening, end := context.WithCancel(p.life)
	var local sync.WaitGroup
	if p.socket != nil {
		local.Go(func() {
			if err := p.acceptLocal(listening); err != nil && !errors.Is(err, context.Canceled) {
				p.log.Error("the Unix socket is not served", "error", err)
			}
		})
	}
	p.acceptFrom(p.listener)
	end()
	local.Wait()
}

func (p *Proxy) acceptLocal(ctx context.Context) error {
	file, err := p.socket.Listen(ctx)
	if err != nil {
		return err
	}
	listener, err := netloop.FileListener(file)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	if p.acceptFrom(listener); p.draining.Load() { // or else a successor has it
		return p.socket.GiveUp()
	}
	return nil
}

func (p *Proxy) acceptFrom(listener net.Listener) {
	failed := func(err error) { p.log.Error("cannot accept a connection", "error", err) }
	if err := p.loop.Serve(listener, netloop.Service{Script: p.admit, Failed: failed}); err != nil {
		failed(err)
		p.stop()
	}
}

// admit logs a client in and hands it to the relay or the console. It runs on the loop.
func (p *Proxy) admit(d *netloop.Dialogue) {
	defer p.survive("a login")
	if p.sessions.Load()+p.arriving.Load()+2*p.tunnels.Load() >= int64(p.current.Load().sockets) {
		_, _ = d.Write(errNoRoom.Append(nil)) // the first write never waits
		p.admin.LoginFailed(errNoRoom)
		return
	}
	p.arriving.Add(1)
	c, err := p.acceptor.AcceptShared(p.life, d)
	if err == nil && c.Cancel == nil && admin.IsConsole(c.Database) {
		p.arriving.Add(-1)
		d.Aside(func() { p.admin.ServeConsole(p.front, consoleConn{c.Conn, d}, c.User) })
		c.Conn.Close()
		return
	}
	if err == nil && c.Replication {
		p.arriving.Add(-1)
		p.tunnels.Add(1)
		defer p.tunnels.Add(-1)
		d.Aside(func() { p.tunnel(d, c) })
		c.Conn.Close()
		return
	}
	defer p.arriving.Add(-1)
	if err == nil && c.Cancel == nil {
		if err = p.adoptWithinLimits(d, c); err == nil {
			return
		}
	}
	_, refused := errors.AsType[*wire.Error](err)
	switch address := d.RemoteAddr().String(); {
	case refused:
		p.admin.LoginFailed(err)
		d.Aside(func() { p.log.Info("login refused", "address", address, "error", err) }) // the log may block
	case err != nil:
		p.log.Debug("login abandoned", "address", address, "error", err)
	default:
		d.Aside(func() { p.cancel(*c.Cancel) })
		c.Conn.Close()
	}
}

// consoleConn can be closed from any goroutine, which TLS over a Dialogue cannot.
type consoleConn struct {
	net.Conn
	dialogue *netloop.Dialogue
}

func (c consoleConn) Close() error { return c.dialogue.Close() }

// Write keeps nothing back for the next wait, which may come after a SHUTDOWN has taken effect.
func (c consoleConn) Write(p []byte) (int, error) {
	defer c.dialogue.Flush()
	return c.Conn.Write(p)
}

func (p *Proxy) adopt(d *netloop.Dialogue, c *login.Client) error {
	client := relay.Client{Address: d.RemoteAddr().String(), TLS: c.TLS}
	for _, setting := range c.Settings {
		if earlier, has := client.Settings.Get(setting.Name); has && setting.Name == "datestyle" {
			setting.Value = session.DateStyle(earlier, setting.Value)
		}
		client.Settings.Set(setting.Name, setting.Value)
	}
	s := p.relay.NewSession(&client)
	link, err := d.HandOn(c.Conn, s)
	if err != nil {
		return err
	}
	p.sessions.Add(1)
	w := newWarrant(c.Credentials, c.Role.Pass, time.Now())
	// A class's backends open on its latest login's credentials, which must stand and fall with those of its other sessions.
	profile := c.Role.Profile
	if c.Method != "" {
		profile += " by " + c.Method
	}
	s.Start(link, relay.Identity{User: c.User, Database: c.Database, Alias: c.Alias, Profile: profile, Outset: c.Role.Outset, Credentials: w})
	return nil
}

// cancelFromAfar acts on a CancelRequest that another proxy has passed on.
func (p *Proxy) cancelFromAfar(key control.CancelKey, by time.Time) bool {
	const mostTurns = 64 // a client may never stop sending
	for range mostTurns {
		if !afterInput(p, func() bool { c := p.connOf(key); return c != nil && c.Unread() }) {
			break
		}
	}
	came := by.Add(-control.CancelPatience) // not every client waits for its cancel to end
	return onLoop(p, func() bool {
		if c := p.connOf(key); c != nil && c.HadAllInputBy(came) { // however late this process has read it
			return p.relay.Cancel(key)
		}
		return p.relay.CancelBegunBy(key, by.Sub(p.started))
	})
}

// connOf returns the connection of the session that has this key, or nil.
func (p *Proxy) connOf(key control.CancelKey) *netloop.Conn {
	c, _ := p.relay.LinkOf(key).(*netloop.Conn)
	return c
}

// cancel acts on a CancelRequest, whichever proxy has the session.
func (p *Proxy) cancel(key control.CancelKey) {
	if afterInput(p, func() bool { return p.relay.Cancel(key) }) {
		return
	}
	ctx, stop := context.WithTimeout(p.life, hold) // the request waits no longer for an agent
	defer stop()
	if err := p.agents.BroadcastCancel(ctx, key); err != nil {
		p.log.Warn("cannot pass on a cancel request", "error", err)
	}
}
