package entrance

import (
	"errors"
	"net"
	"net/netip"
	"os"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
)

// Authority returns the one that the server trusts. It fails if the server would not trust it, or would trust another as much.
func (e *Keeper) Authority() (*control.Authority, error) {
	if _, other := e.Opts.Settings["ssl_ca_file"]; other || !e.HasTLS() {
		return nil, errors.New("agent.settings has changed ssl or ssl_ca_file, so the server cannot know its agent's certificates")
	}
	return e.authority()
}

// certificates is the server's own, and then those of the authority and the proxies. One file serves for both settings.
func (e *Keeper) certificates() (string, error) {
	own, err := os.ReadFile(e.Opts.CertFile)
	if authority, unusable := e.Authority(); unusable == nil {
		return string(own) + authority.PEM() + e.Opts.ProxiesCert, err
	}
	return string(own), err
}

// doorAddress is one that nothing else connects from. A rule cannot say "a password, or else
// a certificate", and the first that matches decides, so the rule for any role matches only that.
func (e *Keeper) doorAddress() (netip.Addr, error) {
	switch server, _ := netip.ParseAddrPort(pgnode.Reachable(e.Opts.Listen)); {
	case !server.Addr().Is6():
		return netip.AddrFrom4([4]byte{127, 104, 102, 1}), nil
	case server.Addr().IsLoopback():
		return netip.Addr{}, errors.New("a server on ::1 cannot tell its agent from other clients")
	}
	return netip.IPv6Loopback(), nil
}

// aroundRules adds the lines that admit a role on the authority's certificate to the operator's own.
func (e *Keeper) aroundRules(own []string) (lines []string) {
	if _, err := e.Authority(); err != nil {
		return own
	}
	if from, err := e.doorAddress(); err == nil {
		lines = append(lines, "hostssl all all "+netip.PrefixFrom(from, from.BitLen()).String()+" cert")
	}
	return append(append(lines, own...), login.CertifiedRule())
}

// Door returns the server's address, and a dialler on whose connections it admits any role by the Authority's certificate.
func (e *Keeper) Door() (addr string, dialer *net.Dialer, err error) {
	from, err := e.doorAddress()
	return pgnode.Reachable(e.Opts.Listen), &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))}, err
}
