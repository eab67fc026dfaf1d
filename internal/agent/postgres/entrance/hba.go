// Package entrance writes a server's rules for logins, and knows the ways in that they leave for the agent and the proxies.
package entrance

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

// Keeper is the state of the server's pg_hba.conf, and of the certificates that it trusts.
type Keeper struct {
	*pgnode.Node
	authority func() (*control.Authority, error)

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

// New notes what an earlier agent has left.
func New(node *pgnode.Node) *Keeper {
	e := &Keeper{Node: node, authority: sync.OnceValues(func() (*control.Authority, error) { return control.NewAuthority(node.Opts.AgentPassword) })}
	rules, _ := os.ReadFile(e.ServerPath("pg_hba.conf")) // a new agent has neither
	conf, _ := os.ReadFile(e.ServerPath("postgresql.conf"))
	e.written, e.unswept = string(rules), true
	set := pgconf.Parse(conf)
	e.distrusts = set["ssl_ca_file"] != pgconf.Quote(e.ServerPath("server.crt")) || pgconf.IsOff(strings.Trim(set["ssl"], "'"))
	for _, match := range writtenHost.FindAllStringSubmatch(e.written, -1) {
		e.left = append(e.left, match[1]+match[2])
	}
	return e
}

// The next four need the lock.

func (e *Keeper) admitted() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.hosts, e.left))))
}

func (e *Keeper) knowsProxies() bool {
	_, err := e.Authority()
	return err == nil && (!e.distrusts || e.Instance() == "")
}

func (e *Keeper) hba() string {
	lines := slices.Concat([]string{"# Written by the agent."}, e.rescueRules(), []string{agentRule}, e.aroundRules(e.Opts.HBA), defaultRules(e.Opts.Listen))
	for _, host := range e.admitted() {
		lines = append(lines, hostRule(host))
	}
	if e.knowsProxies() {
		lines = append(lines, certifiedRule)
	}
	return strings.Join(lines, "\n") + "\n"
}

func (e *Keeper) write() error {
	if e.HasTLS() {
		key, keyErr := os.ReadFile(e.Opts.KeyFile)
		certificates, err := e.certificates()
		if err := errors.Join(keyErr, err); err != nil {
			return err
		}
		if err := errors.Join(e.Tools.WriteQuickly(e.ServerPath("server.crt"), certificates), e.Tools.WriteQuickly(e.ServerPath("server.key"), string(key))); err != nil {
			return err
		}
	}
	rules := e.hba()
	if err := e.Tools.WriteQuickly(e.ServerPath("pg_hba.conf"), rules); err != nil {
		return err
	}
	e.written = rules
	return nil
}

// Configure comes before a start of the server, which has no sessions to spare.
func (e *Keeper) Configure() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.unswept, e.unloaded, e.distrusts, e.left = false, false, false, nil
	return e.write()
}

// KnowsProxies reports whether the server knows a proxy by its certificate.
func (e *Keeper) KnowsProxies() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.knowsProxies()
}

// Admitted returns the hosts that the server admits for proxies.
func (e *Keeper) Admitted() []string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.admitted()
}

// Admit is that of server.Doorkeeper.
func (e *Keeper) Admit(hosts []string, complete bool) (changed bool, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.hosts = hosts; complete {
		e.left = nil
	}
	if e.Instance() == "" {
		return false, nil
	}
	if e.hba() != e.written {
		if err := e.write(); err != nil {
			return false, err
		}
		e.unloaded, e.unswept = true, true
	}
	if e.unloaded {
		if !e.TakesConnections() { // at its very start the signal would end it
			return false, nil
		}
		if err := e.Reload(); err != nil {
			return false, err
		}
	}
	changed, e.unloaded, e.unswept = e.unswept, false, false
	return changed, nil
}

// Refused lists the sessions that the present rules would not let in again.
func (e *Keeper) Refused(ctx context.Context) ([]Visitor, error) {
	e.mu.Lock()
	rules := login.ServerRules([]string{e.written})
	e.mu.Unlock()
	visitors, err := listVisitors(ctx, e.Login)
	return slices.DeleteFunc(visitors, func(v Visitor) bool { return !rules.Refuses(v.Visitor) }), err
}
