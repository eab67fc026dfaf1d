// Package agent runs one database server as a member of a cluster. It drives
// the rules in package cluster with real sockets, clocks and processes.
package agent

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/config"
)

// Engines that an agent can run.
const (
	EnginePostgres = "postgres"
	EngineBuiltin  = "builtin"
)

// Member is one node, with the addresses at which the others reach it.
type Member struct {
	Name      string
	SQLAddr   string // host:port of the database server
	AgentAddr string // host:port of the agent, for proxies and other agents
	// EtcdPeerAddr and EtcdClientAddr are set on the members that embed etcd:
	// an odd number of them, or none if Config.Etcd names endpoints.
	EtcdPeerAddr   string
	EtcdClientAddr string
	cluster.Placement
}

// Etcd names the user's own etcd.
type Etcd struct {
	Endpoints                 []string
	Username, Password        string
	CAFile, CertFile, KeyFile string
}

// Config is everything that one agent needs. Zero values take the defaults.
type Config struct {
	Cluster string // names the cluster's keys in etcd; default "holdfast"
	Secret  string // shared by all agents and proxies
	Name    string // which of Members this agent is
	// Members founds the cluster on its first start, when all of them must be
	// up. Later it only says where to find the others: an agent whose name the
	// cluster does not know joins as a new standby.
	Members []Member
	// ListenHost replaces the host of this member's addresses for listening.
	ListenHost string
	// Routes maps an advertised address to the one that this agent dials in its place.
	Routes map[string]string
	Etcd   Etcd

	Dir     string // the agent's state, etcd's data and the server's log
	DataDir string // default Dir/data

	Engine            string // default EnginePostgres
	PGBin             string // PostgreSQL's programs; default: the newest installed
	HistoryCommand    string // stores a history file beside the log that pg_receivewal streams
	RunAs             string // system user for PostgreSQL under root; default "postgres"
	SuperuserPassword string // given to role postgres when the database is created
	Backends          int    // the fleet's connection budget; default 100
	Settings          map[string]string
	HBA               []string // pg_hba.conf lines that go before the generated ones
	ProxyRules        string   // the path of proxy.hba_file, for an adoption to compare
	Adopt             bool     // take over the existing, stopped primary in DataDir

	// ClientAuthorities reads those of the clients that log in by certificate. It is nil if none do.
	ClientAuthorities func() (*x509.CertPool, error)
	// Logins are the rules for clients that have no password in the database.
	Logins config.Logins

	// FailureTimeout is how long a primary may be silent before it is replaced.
	FailureTimeout time.Duration // default 1 s
	// Lease is how long a primary may answer after its standbys last heard it.
	Lease time.Duration // default 300 ms
}

// memberName keeps names usable, unquoted, in server settings and etcd's flags.
var memberName = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,49}$`)

// WithDefaults returns the configuration with its zero values filled in.
func (c Config) WithDefaults() Config {
	setDefault(&c.Cluster, "holdfast")
	setDefault(&c.DataDir, filepath.Join(c.Dir, "data"))
	setDefault(&c.Engine, EnginePostgres)
	setDefault(&c.RunAs, "postgres")
	setDefault(&c.Backends, 100)
	setDefault(&c.FailureTimeout, time.Second)
	setDefault(&c.Lease, min(300*time.Millisecond, c.FailureTimeout))
	return c
}

func setDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

// Validate reports the first thing that is wrong with the configuration.
func (c Config) Validate() error {
	c = c.WithDefaults()
	switch {
	case c.Secret == "":
		return errors.New("the cluster secret is missing")
	case c.Dir == "":
		return errors.New("the agent's directory is missing")
	case c.Engine != EnginePostgres && c.Engine != EngineBuiltin:
		return fmt.Errorf("engine %q is neither %s nor %s", c.Engine, EnginePostgres, EngineBuiltin)
	case c.Lease < 100*time.Millisecond || c.Lease > c.FailureTimeout:
		return fmt.Errorf("the lease (%s) must be between 100ms and the failure timeout (%s)", c.Lease, c.FailureTimeout)
	case c.self().Name == "":
		return fmt.Errorf("%q is not among the members", c.Name)
	}
	seen := map[string]bool{}
	for _, m := range c.Members {
		if !memberName.MatchString(m.Name) {
			return fmt.Errorf("member name %q must be a lower-case letter followed by up to 49 letters, digits, - or _", m.Name)
		}
		if seen[m.Name] {
			return fmt.Errorf("member %s is listed twice", m.Name)
		}
		seen[m.Name] = true
		addrs := []string{m.SQLAddr, m.AgentAddr}
		if m.embedsEtcd() || m.EtcdClientAddr != "" {
			addrs = append(addrs, m.EtcdPeerAddr, m.EtcdClientAddr)
		}
		for _, addr := range addrs {
			if _, _, err := net.SplitHostPort(addr); err != nil {
				return fmt.Errorf("member %s: address %q is not host:port", m.Name, addr)
			}
			if seen[addr] {
				return fmt.Errorf("member %s: address %s is used twice", m.Name, addr)
			}
			seen[addr] = true
		}
	}
	if embedded := slices.ContainsFunc(c.Members, Member.embedsEtcd); embedded == (len(c.Etcd.Endpoints) > 0) {
		return errors.New("either name your own etcd's endpoints or give some members etcd addresses, but not both")
	}
	return nil
}

func (m Member) embedsEtcd() bool { return m.EtcdPeerAddr != "" }

func (c Config) self() Member {
	for _, m := range c.Members {
		if m.Name == c.Name {
			return m
		}
	}
	return Member{}
}

// listenAddr is where to listen so as to be reached at addr.
func (c Config) listenAddr(addr string) string {
	if _, port, err := net.SplitHostPort(addr); err == nil && c.ListenHost != "" {
		return net.JoinHostPort(c.ListenHost, port)
	}
	return addr
}

// route is where to dial so as to reach addr.
func (c Config) route(addr string) string { return cmp.Or(c.Routes[addr], addr) }

// listed is the member as the cluster's record has it.
func (m Member) listed() cluster.Member {
	return cluster.Member{Name: m.Name, SQLAddr: m.SQLAddr, AgentAddr: m.AgentAddr, Placement: m.Placement}
}
