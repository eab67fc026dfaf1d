package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wait"
	"holdfast/internal/shared/wire"
)

const (
	// renewEvery leaves a pass many chances before it lapses.
	renewEvery = login.PassLife / 10
	// passPatience is how soon a session that was handed over without a pass gets one.
	passPatience = time.Second
)

// warrant is what lets this proxy open backends as a client's role. It is a relay.Identity's Credentials.
type warrant struct {
	login.Credentials
	pass     atomic.Pointer[pass]
	outdated atomic.Bool // the password has changed, so a login with it would only fail
}

type pass struct {
	text   string
	issued time.Time // zero if that is not known
}

func newWarrant(c login.Credentials, text string, issued time.Time) *warrant {
	w := &warrant{Credentials: c}
	w.pass.Store(&pass{text, issued})
	return w
}

func warrantOf(who relay.Identity) *warrant { return who.Credentials.(*warrant) }

func (w *warrant) proof() control.Proof { return w.Proof(w.pass.Load().text) }

// logIn uses what the client proved, or else has the server's agent vouch for it.
func (p *Proxy) logIn(ctx context.Context, node control.Node, who relay.Identity, settings []login.Setting) (*login.Server, error) {
	w := warrantOf(who)
	if w.ByCertificate() {
		server, err := p.logInByCertificate(ctx, node, who, settings)
		if errors.Is(err, login.ErrDoorShut) {
			err = &wire.Error{Severity: wire.SeverityFatal, Code: "28000", Message: err.Error()}
		}
		return server, err
	}
	var refusal error
	if !w.outdated.Load() {
		target := p.target(node.SQLAddr)
		var server *login.Server
		line, err := p.ahead.Open(ctx, target)
		if err == nil {
			netloop.Reached(ctx, line.Socket)
			server, err = line.LogIn(ctx, who.User, who.Database, w.Credentials, settings)
		}
		if mayAwaitAdmission(target, err) && wait.Sleep(ctx, admissionTime) == nil {
			server, err = login.Dial(ctx, target, who.User, who.Database, w.Credentials, settings)
		}
		if target.TLS != nil && login.MayWantCertificate(err) {
			if server, err := p.logInByCertificate(ctx, node, who, settings); !errors.Is(err, login.ErrDoorShut) {
				return server, err
			}
		}
		if !login.IsOutdated(err) {
			return server, err
		}
		refusal = err
	}
	var server *login.Server
	conn, err := p.agents.DialDoor(ctx, node, netloop.Dial)
	if err == nil {
		server, err = login.DialDoor(ctx, conn, w.proof(), who.Database, settings)
	}
	switch shut := errors.Is(err, login.ErrDoorShut); {
	case err == nil:
		w.outdated.Store(true)
	case shut && refusal != nil:
		p.log.Info("no server connection can be opened with an old password", "user", who.User, "reason", err)
		return nil, refusal
	case shut: // this server has yet to replay the change, or it was undone
		w.outdated.Store(false)
		return p.logIn(ctx, node, who, settings)
	}
	return server, err
}

// logInByCertificate presents one that the server's agent has just issued for the role.
func (p *Proxy) logInByCertificate(ctx context.Context, node control.Node, who relay.Identity, settings []login.Setting) (*login.Server, error) {
	conn, err := p.agents.DialDoor(ctx, node, new(net.Dialer).DialContext)
	if err != nil {
		return nil, err
	}
	cert, err := login.AskCertificate(ctx, conn, warrantOf(who).proof())
	if err != nil {
		return nil, err
	}
	secure := cmp.Or(p.current.Load().backendTLS, p.credential.ServersTLS()).Clone()
	secure.Certificates = []tls.Certificate{cert}
	return login.Dial(ctx, login.Target{Addr: node.SQLAddr, Dial: netloop.Dial, TLS: secure}, who.User, who.Database, login.Credentials{}, settings)
}

// renewPasses keeps alive the passes of roles that have sessions here. The others lapse.
func (p *Proxy) renewPasses() {
	ticker := time.NewTicker(passPatience)
	defer ticker.Stop()
	for p.life.Err() == nil {
		<-ticker.C
		p.loop.Post(func() { p.relay.SaveLogins(nil) })
		for _, who := range onLoop(p, p.relay.Logins) {
			if w := warrantOf(who); time.Since(w.pass.Load().issued) > renewEvery {
				p.renew(who, w)
			}
		}
	}
}

func (p *Proxy) renew(who relay.Identity, w *warrant) {
	ctx, cancel := context.WithTimeout(p.life, callTimeout)
	defer cancel()
	text, err := p.agents.Renew(ctx, w.proof())
	if errors.Is(err, control.ErrUnproven) { // a new one will do, unless the password has changed
		var role control.Role
		role, err = p.agents.RoleFor(ctx, control.Login{User: who.User, Database: who.Database, RoleOID: who.Outset.RoleOID})
		text = role.Pass
	}
	if err == nil {
		w.pass.Store(&pass{text, time.Now()})
		p.loop.Post(func() { p.relay.SaveLogins(w) })
	}
}
