package postgres

import (
	"errors"
	"net"
	"net/netip"
	"os"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/control"
)

// authority fails if the server would not trust it, or would trust another as much.
func (s *Server) authority() (*control.Authority, error) {
	if _, other := s.Opts.Settings["ssl_ca_file"]; other || !s.HasTLS() {
		return nil, errors.New("agent.settings has changed ssl or ssl_ca_file, so the server cannot know its agent's certificates")
	}
	return control.NewAuthority(s.Opts.AgentPassword)
}

// certificates is the server's own, and then those of the authority and the proxies. One file serves for both settings.
func (s *Server) certificates() (string, error) {
	own, err := os.ReadFile(s.Opts.CertFile)
	if authority, unusable := s.authority(); unusable == nil {
		return string(own) + authority.PEM() + s.Opts.ProxiesCert, err
	}
	return string(own), err
}

// doorAddress is one that nothing else connects from. A rule cannot say "a password, or else
// a certificate", and the first that matches decides, so the rule for any role matches only that.
func (s *Server) doorAddress() (netip.Addr, error) {
	switch server, _ := netip.ParseAddrPort(pgnode.Reachable(s.Opts.Listen)); {
	case !server.Addr().Is6():
		return netip.AddrFrom4([4]byte{127, 104, 102, 1}), nil
	case server.Addr().IsLoopback():
		return netip.Addr{}, errors.New("a server on ::1 cannot tell its agent from other clients")
	}
	return netip.IPv6Loopback(), nil
}

// aroundRules adds the lines that admit a role on the authority's certificate to the operator's own.
func (s *Server) aroundRules(own []string) (lines []string) {
	if _, err := s.authority(); err != nil {
		return own
	}
	if from, err := s.doorAddress(); err == nil {
		lines = append(lines, "hostssl all all "+netip.PrefixFrom(from, from.BitLen()).String()+" cert")
	}
	return append(append(lines, own...), "hostssl all +holdfast_certificate all cert")
}

// Authority returns the one that the server trusts.
func (s *Server) Authority() (*control.Authority, error) { return s.authority() }

// Door returns the server's address, and a dialler on whose connections it admits any role by the Authority's certificate.
func (s *Server) Door() (addr string, dialer *net.Dialer, err error) {
	from, err := s.doorAddress()
	return pgnode.Reachable(s.Opts.Listen), &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))}, err
}
