package agent

import (
	"context"
	"fmt"
	"net"
	"net/netip"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
)

var _ server.Doorkeeper = (*managed)(nil)

// anyHost is as in pg_hba.conf.
const anyHost = "all"

// HostFor implements server.Doorkeeper. A proxy's logins come from the address of its link only if both go to one host.
func (m *managed) HostFor(badge control.Badge, link netip.Addr) string {
	sqlHost, _, _ := net.SplitHostPort(m.published.self.SQLAddr) // checked with the configuration
	agentHost, _, _ := net.SplitHostPort(m.published.self.AgentAddr)
	switch ip, _ := netip.ParseAddr(sqlHost); {
	case badge == "": // it has been served from anywhere so far
		return anyHost
	case badge == control.BadgeRelayed && control.IsLoopback4(m.published.self.SQLAddr):
		return "127.0.0.1/32" // the source address of any other connection on loopback
	case control.IsLoopback4(m.published.self.SQLAddr), badge == control.BadgeCertificate && !ip.IsLoopback() && m.server.Entrance.KnowsProxies():
		return ""
	case sqlHost != agentHost || !link.IsValid():
		return anyHost
	}
	return netip.PrefixFrom(link, link.BitLen()).String()
}

// Admit implements server.Doorkeeper.
func (m *managed) Admit(hosts []string, complete bool) (changed bool, err error) {
	return m.server.Entrance.Admit(hosts, complete)
}

// Strangers implements server.Doorkeeper.
func (m *managed) Strangers(ctx context.Context) (strangers []server.Stranger, err error) {
	refused, err := m.server.Entrance.Refused(ctx)
	for _, v := range refused {
		strangers = append(strangers, server.Stranger{Backend: control.Backend{Database: v.Database, PID: v.PID, Started: v.Started}, User: v.User, Addr: v.Addr})
	}
	return strangers, err
}

// auditEntrance names the hosts from which a role can pass the proxies by, though agent.hba does not say so.
func (m *managed) auditEntrance() (findings []control.Finding) {
	for _, host := range m.server.Entrance.Admitted() {
		if host == anyHost {
			host = "any host"
		}
		findings = append(findings, control.Finding{Text: fmt.Sprintf("any role can log in directly from %s, since a proxy there cannot show that it is one; "+
			"upgrade every proxy, and leave proxy.backend_tls.mode, ssl and ssl_ca_file at their defaults", host)})
	}
	return findings
}
