package config

import (
	"fmt"
	"maps"
	"net"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/control"
)

// A node's name goes into a PostgreSQL application_name, which has 63 bytes at most.
var nodeName = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,49}$`)

// checker collects the problems of a File.
type checker struct{ problems []problem }

func (c *checker) require(ok bool, key, format string, args ...any) {
	if !ok {
		c.problems = append(c.problems, problem{key, fmt.Errorf(format, args...)})
	}
}

func (c *checker) oneOf(key, value string, allowed ...string) {
	c.require(slices.Contains(allowed, value), key, "%q is not one of %s", value, strings.Join(allowed, ", "))
}

// listenAddr checks a host:port whose host may be empty, for every interface.
func (c *checker) listenAddr(key, addr string) (host string, ok bool) {
	if addr == "" {
		c.require(false, key, "is missing")
		return "", false
	}
	host, port, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	c.require(err == nil, key, `%q is not an address such as "192.0.2.1:5432"`, addr)
	c.require(host != "*", key, `"*" is not a host; %q listens on every interface`, "0.0.0.0:"+port)
	return host, err == nil && host != "*"
}

// dialAddr checks a host:port that others connect to.
func (c *checker) dialAddr(key, addr string) {
	if host, ok := c.listenAddr(key, addr); ok {
		c.require(host != "" && !net.ParseIP(host).IsUnspecified(), key, "%q names no host that others could connect to", addr)
	}
}

// check finds what is wrong whichever process reads the file.
func (f *File) check() []problem {
	var c checker
	c.require(f.Version == Version, "version", "must be %d", Version)
	c.require(!control.IsCredential(f.Secret.Reveal()), "secret", "is a proxy's credential, which belongs in proxy.credential")
	c.require(len(f.Secret) >= control.MinSecretLength || f.Secret == "" && f.Proxy.Credential != "", "secret",
		"needs at least %d characters; 'openssl rand -hex 32' makes a good one. A proxy needs proxy.credential in its place", control.MinSecretLength)
	c.require(f.Backends > 0, "backends", "must be at least 1")
	for _, k := range f.keys() {
		c.require(k.value.Kind() != reflect.Int || k.name == "backends" || k.value.Int() >= 0, k.name, "must not be negative")
		// Other poolers read a limit of zero as none. A journal of zero only forgoes replay.
		if strings.HasPrefix(k.name, "proxy.limits.") && !strings.Contains(k.name, "journal") {
			c.require(!k.value.IsZero(), k.name, "must be above zero; a limit cannot be turned off")
		}
	}
	c.require(f.Proxy.Limits.Memory.Bytes >= 256<<20, "proxy.limits.memory", "must be at least 256MiB")
	for _, from := range slices.Sorted(maps.Keys(f.Routes)) {
		c.dialAddr("routes."+from, from)
		c.dialAddr("routes."+from, f.Routes[from])
	}
	c.oneOf("log.level", f.Log.Level, "debug", "info", "warn", "error")
	c.oneOf("log.format", f.Log.Format, "text", "json")
	c.require(len(f.AgentAddrs()) > 0, "node", "the file names no server; add a [[node]] for each, or set proxy.agents")
	c.proxy(&f.Proxy)
	c.quotas(f.Proxy.Quotas)
	c.agent(f)
	c.logins(f)
	c.nodes(f)
	c.placements(f)
	if f.UnderPatroni() {
		c.patroni(f)
	}
	return c.problems
}

func (c *checker) proxy(p *Proxy) {
	c.listenAddr("proxy.listen", p.Listen)
	if p.HTTP != "" {
		c.listenAddr("proxy.http", p.HTTP)
	}
	for _, addr := range p.Agents {
		c.dialAddr("proxy.agents", addr)
	}
	_, err := p.Balancers()
	c.require(err == nil, "proxy.proxy_protocol_networks", "%v", err)
	c.oneOf("proxy.consistency", p.Consistency, "global", "session")
	c.require(p.TLS.Cert == "" || p.TLS.Key != "", "proxy.tls.cert_file", "needs key_file too")
	c.require(p.TLS.Key == "" || p.TLS.Cert != "", "proxy.tls.key_file", "needs cert_file too")
	c.require(p.TLS.ClientCA == "" || p.TLS.Cert != "", "proxy.tls.client_ca_file", "needs cert_file and key_file too")
	c.oneOf("proxy.backend_tls.mode", p.BackendTLS.Mode, "auto", "cluster", "verify-full", "require", "disable")
	c.require(p.BackendTLS.CA == "" || p.BackendTLS.Mode == "verify-full", "proxy.backend_tls.ca_file", `has no effect unless mode is "verify-full"`)
}

func (c *checker) agent(f *File) {
	c.oneOf("agent.engine", f.Agent.Engine, "postgres", "builtin")
	c.require(f.Agent.Dir != "", "agent.dir", "must not be empty")
	if f.Agent.Name != "" {
		_, err := f.self()
		c.require(err == nil, "agent.name", "%v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(f.Agent.Settings)) {
		switch f.Agent.Settings[name].(type) {
		case string, bool, int64, float64:
		default:
			c.require(false, "agent.settings."+name, "must be a string, a number or a boolean; put a name that has a dot in quotes")
		}
	}
}

func (c *checker) patroni(f *File) {
	for i, n := range f.Nodes {
		key := fmt.Sprintf("node[%d].patroni", i+1)
		api, err := url.Parse(n.Patroni)
		c.require(err == nil && (api.Scheme == "http" || api.Scheme == "https") && api.Host != "" && api.User == nil,
			key, `every node needs one, such as "http://192.0.2.1:8008", with no password in it`)
		c.require(n.EtcdPeer == "", key, "excludes etcd_peer and etcd_client: under Patroni the agents need no etcd")
	}
	mode := f.Proxy.BackendTLS.Mode
	c.require(mode != "auto" && mode != "cluster", "proxy.backend_tls.mode",
		`must be "verify-full", "require" or "disable" under Patroni, whose servers lack the cluster's certificate`)
	c.require(len(f.Agent.Settings) == 0, "agent.settings", "has no effect under Patroni; use patronictl edit-config")
	c.require(f.Agent.HistoryCommand == "", "agent.history_command", "has no effect under Patroni, which skips no timeline")
	c.require(len(f.Agent.HBA) == 0, "agent.hba", "has no effect under Patroni; use patronictl edit-config")
}

func (c *checker) nodes(f *File) {
	taken := map[string]string{}
	unique := func(key, value string) {
		c.require(value == "" || taken[value] == "", key, "%q is also %s", value, taken[value])
		taken[value] = key
	}
	for i, n := range f.Nodes {
		table := fmt.Sprintf("node[%d].", i+1)
		if f.UnderPatroni() { // which takes any name
			c.require(n.Name != "", table+"name", "is missing")
		} else {
			c.require(nodeName.MatchString(n.Name), table+"name", "%q must start with a letter and have only a-z, 0-9, _ and -, 50 at most", n.Name)
		}
		unique(table+"name", strings.ToLower(n.Name)) // as synchronous_standby_names compares them
		addrs := [][2]string{{"sql", n.SQL}, {"agent", n.Agent}}
		if n.EtcdPeer != "" || n.EtcdClient != "" {
			addrs = append(addrs, [2]string{"etcd_peer", n.EtcdPeer}, [2]string{"etcd_client", n.EtcdClient})
		}
		for _, a := range addrs {
			c.dialAddr(table+a[0], a[1])
			unique(table+a[0], a[1])
		}
	}
}
