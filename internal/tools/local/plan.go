package local

import (
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strconv"

	"github.com/google/renameio/v2"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/login"
)

func nodeName(n int) string  { return "db" + strconv.Itoa(n) }
func proxyName(n int) string { return "proxy" + strconv.Itoa(n) }

// ConfigPath is where a member's configuration is. A proxy's can be copied to
// start more proxies on other ports.
func (c *Cluster) ConfigPath(member string) string { return ConfigPath(c.opts.Dir, member) }

// ConfigPath is Cluster.ConfigPath for the cluster in dir.
func ConfigPath(dir, member string) string { return filepath.Join(dir, "conf", member+".toml") }

// LogPath is where a member's output goes.
func (c *Cluster) LogPath(member string) string {
	return filepath.Join(c.opts.Dir, "logs", member+".log")
}

func (c *Cluster) dataDir(node string) string { return filepath.Join(c.opts.Dir, node, "data") }

func (c *Cluster) addr(member string, offset int) string {
	host := "127.0.0.1"
	if c.opts.Host != nil {
		host = c.opts.Host(member)
	}
	return net.JoinHostPort(host, strconv.Itoa(c.opts.Port+offset))
}

func (c *Cluster) dsn(addr string) string {
	u := url.URL{Scheme: "postgres", User: url.UserPassword(engine.Superuser, c.record.Password), Host: addr, Path: engine.Database}
	return u.String()
}

// zone is that of node n, and of proxy n.
func (c *Cluster) zone(n int) string {
	if c.record.Zones <= 0 {
		return ""
	}
	return "zone" + strconv.Itoa((n-1)%c.record.Zones+1)
}

// region is the nth of those that members are dealt into.
func (c *Cluster) region(n int) string {
	if c.record.Regions <= 0 {
		return ""
	}
	return "region" + strconv.Itoa((n-1)%c.record.Regions+1)
}

func (c *Cluster) node(n int) config.Node {
	name, first := nodeName(n), 2*maxProxies+(n-1)*portsPerNode
	node := config.Node{Name: name, SQL: c.addr(name, first), Agent: c.addr(name, first+1), Zone: c.zone(n)}
	rank := n // within its region
	if node.Region = c.region(n); n <= c.record.Regions*c.record.PerRegion {
		node.Region, rank = c.region((n-1)/c.record.PerRegion+1), (n-1)%c.record.PerRegion+1
	}
	if rank <= c.record.Etcd {
		node.EtcdPeer, node.EtcdClient = c.addr(name, first+2), c.addr(name, first+3)
	}
	return node
}

// sharedConfig returns what all members' configurations have in common.
func (c *Cluster) sharedConfig() (f *config.File, err error) {
	f = config.Default()
	if c.opts.Base != "" {
		if f, err = config.LoadBase(c.opts.Base); err != nil {
			return nil, err
		}
	}
	f.Secret, f.Backends, f.Nodes = config.Secret(c.record.Secret), c.opts.Backends, nil
	f.Agent.Name, f.Agent.DataDir, f.Proxy.Credential = "", "", ""
	for _, n := range c.record.Nodes {
		f.Nodes = append(f.Nodes, c.node(n))
	}
	return f, nil
}

// directRules let any role use the nodes' addresses in cluster.json. The first leaves the logins by certificate as they are.
func (c *Cluster) directRules() []string {
	from := "127.0.0.1/32"
	if c.opts.Host != nil {
		from = "all" // the members have a private network, and the caller has some address there
	}
	return []string{login.CertifiedRule(), "host all all " + from + " md5"}
}

// planNode writes the configuration of node n.
func (c *Cluster) planNode(n int) (*member, error) {
	node := c.node(n)
	m := &member{name: node.Name, region: node.Region, zone: node.Zone, command: "agent", dsn: c.dsn(node.SQL), listens: []string{node.SQL, node.Agent}}
	if node.EtcdPeer != "" {
		m.listens = append(m.listens, node.EtcdPeer, node.EtcdClient)
	}
	f, err := c.writeConfig(m.name, func(f *config.File) error {
		a := &f.Agent
		a.Name, a.Engine, a.PGBin = m.name, c.record.Engine, c.record.PGBin
		if a.HBA == nil && a.Engine == "postgres" {
			a.HBA = c.directRules()
		}
		a.SuperuserPassword = config.Secret(c.record.Password)
		a.Dir = filepath.Join(c.opts.Dir, m.name)
		if c.handle != nil {
			a.Dir = filepath.Join(inheritedDir, m.name)
		}
		return nil
	})
	if err == nil && c.record.Engine == "postgres" {
		err = pgnode.CheckData(f.Agent.PGBin, f.Agent.RunAs, c.dataDir(m.name))
	}
	return m, err
}

// planProxy writes the configuration of proxy n.
func (c *Cluster) planProxy(n int) (*member, error) {
	name := proxyName(n)
	listen, http := c.addr(name, n-1), c.addr(name, maxProxies+n-1)
	m := &member{name: name, region: c.region(n), zone: c.zone(n), command: "proxy", dsn: c.dsn(listen), http: "http://" + http, listens: []string{listen, http}}
	f, err := c.writeConfig(name, func(f *config.File) error {
		f.Proxy.Name, f.Proxy.Listen, f.Proxy.HTTP = name, listen, http
		f.Proxy.Zone = m.zone
		return f.ForProxy()
	})
	if err == nil && f.Proxy.TLS.Cert == "" {
		m.dsn += "?sslmode=disable" // some drivers insist on TLS unless told
	}
	return m, err
}

func (c *Cluster) writeConfig(member string, fill func(*config.File) error) (*config.File, error) {
	f, err := c.sharedConfig()
	if err != nil {
		return nil, err
	}
	if err := fill(f); err != nil {
		return nil, err
	}
	if c.opts.Configure != nil {
		c.opts.Configure(member, f)
	}
	marshal := c.opts.Marshal
	if marshal == nil {
		marshal = (*config.File).Marshal
	}
	text, err := marshal(f)
	if err != nil {
		return nil, err
	}
	text = append([]byte("# Written by 'holdfast up' at every start. Its --config flag adds settings.\n"), text...)
	path := c.ConfigPath(member)
	if err := renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return nil, err
	}
	return config.Load(path)
}

// checkPorts fails if another program has one of the member's ports.
func (c *Cluster) checkPorts(m *member) error {
	if c.opts.Wrap != nil {
		return nil // its addresses may exist only inside the wrapper
	}
	for _, addr := range m.listens {
		l, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("%s cannot have its port; choose another with --port: %w", m.name, err)
		}
		l.Close()
	}
	return nil
}
