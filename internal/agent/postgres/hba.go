package postgres

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
)

const (
	agentRule = "host all,replication " + engine.AgentRole + " all scram-sha-256"
	// certifiedRule takes a password as well. md5 means SCRAM for every role that has a SCRAM verifier.
	certifiedRule = "hostssl all all all md5 clientcert=verify-ca"
)

// defaultRules come behind the operator's own, on a server that listens at that address.
func defaultRules(listen string) []string {
	rules := []string{
		"local all all peer",
		"host replication all all md5", // physical, so it runs no SQL
		"host postgres +holdfast_monitor all md5",
		"host all all " + control.ProxiesLoopback + "/32 md5",
	}
	own := []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()}
	if server, err := netip.ParseAddrPort(pgnode.Reachable(listen)); err == nil && !server.Addr().IsLoopback() {
		own = append(own, server.Addr())
	}
	for _, addr := range own {
		rules = append(rules, "host all "+engine.Superuser+" "+netip.PrefixFrom(addr, addr.BitLen()).String()+" md5")
	}
	return rules
}

// hostRule admits the host of a proxy that cannot show that it is one.
func hostRule(host string) string { return "host all all " + host + " md5 # for a proxy" }

// writtenHost also matches the rule by which an earlier release admitted anybody.
var writtenHost = regexp.MustCompile(`(?m)^host all all (\S+) md5 # for a proxy$|^local all all peer\nhost all,replication all (all) md5$`)

// RulesWith returns those by which a server with that agent.hba judges direct logins, once every proxy shows that it is one.
func RulesWith(own []string, listen string) login.Rules {
	return login.ServerRules(slices.Concat(own, defaultRules(listen), []string{certifiedRule}))
}

// entrance is the state of the server's pg_hba.conf, and of the certificates that it trusts.
type entrance struct {
	mu    sync.Mutex
	hosts []string // see hostRule
	left  []string // those of the last agent, until the proxies have had time to call
	// written is the rules as they were last written by this agent, or found by it.
	written string
	// unloaded says that the running server has yet to be told of them.
	unloaded bool
	// unswept says that a running server may have sessions from before them.
	unswept bool
	// distrusts says that a running server was started with other authorities than the agent's.
	distrusts bool
}

// readEntrance notes what an earlier agent has left.
func (s *Server) readEntrance() {
	e := &s.entrance
	rules, _ := os.ReadFile(s.ServerPath("pg_hba.conf")) // a new agent has neither
	conf, _ := os.ReadFile(s.ServerPath("postgresql.conf"))
	e.written, e.unswept = string(rules), true
	set := pgconf.Parse(conf)
	e.distrusts = set["ssl_ca_file"] != pgconf.Quote(s.ServerPath("server.crt")) || pgconf.IsOff(strings.Trim(set["ssl"], "'"))
	for _, match := range writtenHost.FindAllStringSubmatch(e.written, -1) {
		e.left = append(e.left, match[1]+match[2])
	}
}

// The next four need entrance.mu.

func (e *entrance) admitted() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.hosts, e.left))))
}

func (s *Server) knowsProxies() bool {
	_, err := s.authority()
	return err == nil && (!s.entrance.distrusts || s.Instance() == "")
}

func (s *Server) hba() string {
	lines := slices.Concat([]string{"# Written by the agent."}, s.rescueRules(), []string{agentRule}, s.aroundRules(s.Opts.HBA), defaultRules(s.Opts.Listen))
	for _, host := range s.entrance.admitted() {
		lines = append(lines, hostRule(host))
	}
	if s.knowsProxies() {
		lines = append(lines, certifiedRule)
	}
	return strings.Join(lines, "\n") + "\n"
}

func (s *Server) writeEntrance() error {
	if s.HasTLS() {
		key, keyErr := os.ReadFile(s.Opts.KeyFile)
		certificates, err := s.certificates()
		if err := errors.Join(keyErr, err); err != nil {
			return err
		}
		if err := errors.Join(s.Tools.WriteQuickly(s.ServerPath("server.crt"), certificates), s.Tools.WriteQuickly(s.ServerPath("server.key"), string(key))); err != nil {
			return err
		}
	}
	rules := s.hba()
	if err := s.Tools.WriteQuickly(s.ServerPath("pg_hba.conf"), rules); err != nil {
		return err
	}
	s.entrance.written = rules
	return nil
}

// configureEntrance comes before a start of the server, which has no sessions to spare.
func (s *Server) configureEntrance() error {
	e := &s.entrance
	e.mu.Lock()
	defer e.mu.Unlock()
	e.unswept, e.unloaded, e.distrusts, e.left = false, false, false, nil
	return s.writeEntrance()
}

// KnowsProxies reports whether the server knows a proxy by its certificate.
func (s *Server) KnowsProxies() bool {
	s.entrance.mu.Lock()
	defer s.entrance.mu.Unlock()
	return s.knowsProxies()
}

// Admitted returns the hosts that the server admits for proxies.
func (s *Server) Admitted() []string {
	s.entrance.mu.Lock()
	defer s.entrance.mu.Unlock()
	return s.entrance.admitted()
}

// TakesDirectLogins reports whether the server admits more than it does by default.
func (s *Server) TakesDirectLogins() bool { return len(s.Opts.HBA) > 0 || len(s.Admitted()) > 0 }

// Admit is that of server.Doorkeeper.
func (s *Server) Admit(hosts []string, complete bool) (changed bool, err error) {
	e := &s.entrance
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.hosts = hosts; complete {
		e.left = nil
	}
	if s.Instance() == "" {
		return false, nil
	}
	if s.hba() != e.written {
		if err := s.writeEntrance(); err != nil {
			return false, err
		}
		e.unloaded, e.unswept = true, true
	}
	if e.unloaded {
		if !s.TakesConnections() { // at its very start the signal would end it
			return false, nil
		}
		if err := s.Reload(); err != nil {
			return false, err
		}
	}
	changed, e.unloaded, e.unswept = e.unswept, false, false
	return changed, nil
}

// Refused lists the sessions that the present rules would not let in again.
func (s *Server) Refused(ctx context.Context) ([]Visitor, error) {
	s.entrance.mu.Lock()
	rules := login.ServerRules([]string{s.entrance.written})
	s.entrance.mu.Unlock()
	visitors, err := listVisitors(ctx, s.Login)
	return slices.DeleteFunc(visitors, func(v Visitor) bool { return !rules.Refuses(v.Visitor) }), err
}
