package proxy

import (
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
)

// admissionTime is ample for an agent to hear that this proxy shows nothing, and to have its server admit the address.
const admissionTime = 2 * control.Heartbeat

// target is the way to a server, on which the proxy shows that it is one. Patroni's servers have the operator's rules, which know nothing of that.
func (p *Proxy) target(addr string) login.Target {
	t := login.Target{Addr: addr, Dial: netloop.Dial, TLS: p.backendTLS(addr)}
	if !p.agents.RunServers() {
		return t
	}
	if t.TLS != nil { // it is presented only to a server that names it as an authority
		t.TLS.Certificates = p.credential.ClientTLS().Certificates
	}
	if control.IsLoopback4(addr) && runtime.GOOS == "linux" { // others have only the one loopback address
		t.Dial = netloop.Source{Addr: &net.TCPAddr{IP: net.ParseIP(control.ProxiesLoopback)}}.Dial
	}
	return t
}

// backendTLS returns a new configuration, or nil if the connection is to be plain.
func (p *Proxy) backendTLS(addr string) *tls.Config {
	s := p.current.Load()
	if s.backendTLS != nil {
		return s.backendTLS.Clone()
	}
	server, _ := netip.ParseAddrPort(addr) // a name counts as remote
	if mode := s.file.Proxy.BackendTLS.Mode; mode == "cluster" || mode == "auto" && !server.Addr().IsLoopback() {
		return p.credential.ServersTLS()
	}
	return nil
}

// mayAwaitAdmission reports whether a login has failed as it does just before the server admits this proxy's address.
func mayAwaitAdmission(t login.Target, err error) bool {
	return t.TLS == nil && !control.IsLoopback4(t.Addr) && login.MayWantCertificate(err)
}

// openAhead has a move's pause cover the first round trips of the logins that will follow it, which may cross the link.
func (p *Proxy) openAhead(v control.View) {
	for _, n := range v.Nodes {
		if n.NextHome && v.Draining {
			p.ahead.Prepare(p.life, p.target(n.SQLAddr), min(p.relay.Clients(), v.Share/4+1)) // the most that a backlog starts with
		}
	}
}
