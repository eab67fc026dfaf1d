package control

import "net/netip"

// A server that an agent runs admits a role by its password only from a proxy. On IPv4's loopback a proxy shows that it is one
// by its source address, and elsewhere by its certificate. The agent has the server admit the host of one that can do neither.

// ProxiesLoopback is that source address.
const ProxiesLoopback = "127.104.102.3"

// Badge is what a proxy shows a server that is not on IPv4's loopback. It is empty from an earlier release, which shows nothing anywhere.
type Badge string

// The badges.
const (
	BadgeCertificate Badge = "certificate"
	BadgeNone        Badge = "none"
	// BadgeRelayed is BadgeNone from a proxy that has a route through a relay on its own host, which hides its source address too.
	BadgeRelayed Badge = "relayed"
)

// IsLoopback4 reports whether a server's address is on IPv4's loopback.
func IsLoopback4(addr string) bool {
	server, _ := netip.ParseAddrPort(addr) // a name is not
	return server.Addr().Is4() && server.Addr().IsLoopback()
}
