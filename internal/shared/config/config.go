// Package config reads the one TOML file that configures proxies and agents.
// Example is that file with every key explained.
package config

import (
	_ "embed"
	"fmt"
	"slices"
	"time"
)

// Example is the annotated configuration file.
//
//go:embed holdfast.toml
var Example string

// Version is the format that this build reads.
const Version = 1

// File is a whole configuration. The same file can serve every host: an agent
// finds itself among Nodes by its name.
type File struct {
	Version int    `toml:"version"`
	Secret  Secret `toml:"secret,omitempty"` // a proxy needs none
	// Backends is the fleet's connection budget. The primary's agent keeps it.
	Backends int `toml:"backends"`
	// Routes maps an advertised address to the one this process dials in its place.
	Routes map[string]string `toml:"routes,omitempty"`
	Log    Log               `toml:"log"`
	Proxy  Proxy             `toml:"proxy"`
	Agent  Agent             `toml:"agent"`
	Etcd   Etcd              `toml:"etcd"`
	Nodes  []Node            `toml:"node,omitempty"`

	// unread says, by table, which secrets could not be read. A host has only
	// those of the processes that it runs.
	unread map[string]error
}

// Log says what is logged to standard error, and how.
type Log struct {
	Level  string `toml:"level"`  // debug, info, warn or error
	Format string `toml:"format"` // text or json
}

// Node is a founding member of the cluster, at the addresses (host:port) by
// which others reach it. The first of the highest priority is the primary of a new cluster.
type Node struct {
	Name  string `toml:"name"`
	SQL   string `toml:"sql"`
	Agent string `toml:"agent"`
	// EtcdPeer and EtcdClient are set on the nodes that embed etcd.
	EtcdPeer   string `toml:"etcd_peer,omitempty"`
	EtcdClient string `toml:"etcd_client,omitempty"`
	// Patroni is the URL of the node's REST API, if Patroni manages the cluster.
	Patroni string `toml:"patroni,omitempty"`

	// These are nil or empty unless the file has them, since an earlier release would refuse them. See Placement.
	Region   string `toml:"region,omitempty"`
	Zone     string `toml:"zone,omitempty"`
	Priority *int   `toml:"priority,omitempty"`
	Voter    *bool  `toml:"voter,omitempty"`
	Reads    *bool  `toml:"reads,omitempty"`
}

// Agent configures the agent beside a database server.
type Agent struct {
	Name   string `toml:"name"`   // of its Node
	Engine string `toml:"engine"` // postgres or builtin
	// Dir holds all that the node stores.
	Dir string `toml:"dir"`
	// DataDir is the server's data directory. Load makes an empty one Dir/data.
	DataDir string `toml:"data_dir,omitempty"`
	PGBin   string `toml:"pg_bin,omitempty"`
	// RunAs is the user that runs PostgreSQL when the agent is root.
	RunAs string `toml:"run_as"`
	// ListenHost replaces the host of the Node's addresses for listening.
	ListenHost string `toml:"listen_host,omitempty"`
	// Settings are added to the server's configuration.
	Settings map[string]any `toml:"settings,omitempty"`
	// SuperuserPassword is given to the role postgres when the database is created.
	SuperuserPassword Secret `toml:"superuser_password,omitempty"`
	// HBA is lines that go before the generated ones in the server's pg_hba.conf.
	HBA []string `toml:"hba,omitempty"`
	// Logins are the rules for clients that have no password in the database.
	Logins Logins `toml:"logins,omitempty"`
	// HistoryCommand is given each history file, as archive_command is, for an archive that pg_receivewal fills.
	HistoryCommand string `toml:"history_command,omitempty"`
	// Adopt takes over the existing, stopped primary in DataDir.
	Adopt bool `toml:"adopt,omitempty"`
	// FailureTimeout is how long a primary may be silent before it is replaced.
	FailureTimeout Duration `toml:"failure_timeout"`
	// Lease is derived from FailureTimeout when it is zero.
	Lease Duration `toml:"lease,omitempty"`
	// PatroniUser is the superuser, with SuperuserPassword, as whom an agent watches a server of Patroni's.
	PatroniUser string `toml:"patroni_user"`
	// PatroniAPILogin is "user:password" for Patroni's REST API, if that asks for one.
	PatroniAPILogin Secret `toml:"patroni_api_login,omitempty"`
	// PatroniCA holds the authorities of Patroni's REST API.
	PatroniCA string `toml:"patroni_ca_file,omitempty"`
}

// Etcd names the user's own etcd. Without Endpoints, the nodes embed one.
type Etcd struct {
	Cluster   string   `toml:"cluster"` // names the cluster's keys
	Endpoints []string `toml:"endpoints,omitempty"`
	Username  string   `toml:"username,omitempty"`
	Password  Secret   `toml:"password,omitempty"`
	CA        string   `toml:"ca_file,omitempty"`
	Cert      string   `toml:"cert_file,omitempty"`
	Key       string   `toml:"key_file,omitempty"`
}

// Proxy configures a proxy.
type Proxy struct {
	// Credential is what 'holdfast credential' prints. By default it is read from CredentialFile.
	Credential Secret `toml:"credential,omitempty"`
	Name       string `toml:"name,omitempty"`
	Zone       string `toml:"zone,omitempty"`
	Listen     string `toml:"listen"`
	// HTTP is the address of the status page, the metrics and the health checks.
	HTTP string `toml:"http"`
	// Agents are added to those of Nodes; see File.AgentAddrs.
	Agents       []string `toml:"agents,omitempty"`
	ReplicaReads bool     `toml:"replica_reads"`
	// BlockReads has standbys answer reads within transaction blocks even while few clients are at work, or the block is likely to write. It is off since
	// that only slows them. Turn it on to try an application, under a light load, as it will run under a heavy one. See journal/block-reads.md.
	BlockReads bool `toml:"block_reads"`
	// LightReads has standbys answer short reads even for a few clients beside writes. It is off since that slows them, and spares the primary
	// nothing. Turn it on for the same purpose as BlockReads. See journal/few-clients.md.
	LightReads bool `toml:"light_reads"`
	// RetakeUnprovenLocks lets a session keep its advisory locks also when the primary's host has fallen silent, or a relay stands between. It is off
	// since the backend may then have ended earlier, and a taker who wrote nothing leaves no trace. Turn it on if that does less harm than
	// ending every holder at such a failover. See journal/advisory-locks.md.
	RetakeUnprovenLocks bool   `toml:"retake_unproven_locks"`
	Consistency         string `toml:"consistency"` // global or session
	// ReplicaWait is how long a read waits for a replica to catch up before the primary serves it.
	ReplicaWait Duration `toml:"replica_wait"`
	// StackDepth is how many sessions' short reads, or single writes, may be in flight on one backend.
	StackDepth int `toml:"stack_depth"`
	// DrainDelay is how long a stopping proxy goes on listening after /readyz last succeeded.
	DrainDelay Duration `toml:"drain_delay"`
	// DrainTimeout is how long a stopping proxy lets transactions finish.
	DrainTimeout Duration `toml:"drain_timeout"`
	// UpgradeTimeout is how long an upgraded proxy's old process keeps the sessions that cannot move.
	UpgradeTimeout Duration `toml:"upgrade_timeout"`
	// ReusePort lets several proxies listen on one address.
	ReusePort bool `toml:"reuse_port"`
	// ProxyProtocolNetworks are the load balancers, which name each client in a PROXY protocol header.
	ProxyProtocolNetworks []string `toml:"proxy_protocol_networks,omitempty"`
	// UnixSocketDir is where the proxy also has a Unix socket.
	UnixSocketDir string `toml:"unix_socket_dir,omitempty"`
	// Aliases has the database that each of its names leads to.
	Aliases map[string]string `toml:"aliases,omitempty"`
	// HBA is the path of a file in the form of pg_hba.conf.
	HBA        string     `toml:"hba_file,omitempty"`
	TLS        ClientTLS  `toml:"tls"`
	BackendTLS BackendTLS `toml:"backend_tls"`
	Limits     Limits     `toml:"limits"`
	Console    Console    `toml:"console"`
	Quotas     []Quota    `toml:"quota,omitempty"`
}

// Console says who may use the admin console, besides superusers.
type Console struct {
	Admins []string `toml:"admins,omitempty"`
	// Password is that of the user holdfast_console, who needs no primary to log in.
	Password Secret `toml:"password,omitempty"`
}

// ClientTLS is the proxy's TLS towards clients. Without Cert there is none.
type ClientTLS struct {
	Cert     string `toml:"cert_file,omitempty"`
	Key      string `toml:"key_file,omitempty"`
	ClientCA string `toml:"client_ca_file,omitempty"`
}

// BackendTLS is the proxy's TLS towards the servers.
type BackendTLS struct {
	// Mode is cluster (the certificate that agents give their servers), auto
	// (the same, but none on loopback), verify-full, require or disable.
	Mode string `toml:"mode"`
	CA   string `toml:"ca_file,omitempty"`
}

// Limits are the points past which a proxy refuses.
type Limits struct {
	Clients           int      `toml:"clients"`
	LoginTimeout      Duration `toml:"login_timeout"`
	QueueTimeout      Duration `toml:"queue_timeout"` // the longest wait for a backend
	Message           Size     `toml:"message_size"`
	Settings          int      `toml:"settings"`           // in one session
	Statements        int      `toml:"statements"`         // prepared in one session
	BackendStatements int      `toml:"backend_statements"` // kept prepared on one backend
	Journal           Size     `toml:"journal_size"`       // of one transaction
	Journals          Size     `toml:"journal_total"`      // of all transactions
	Memory            Size     `toml:"memory"`             // of the process
}

// Default returns the values of keys that a file leaves out.
func Default() *File {
	return &File{
		Version:  Version,
		Backends: 100,
		Log:      Log{Level: "info", Format: "text"},
		Proxy: Proxy{
			Listen:       "127.0.0.1:6432",
			HTTP:         "127.0.0.1:6480",
			ReplicaReads: true,
			Consistency:  "global",
			BackendTLS:   BackendTLS{Mode: "auto"},
			ReplicaWait:  Duration{10 * time.Millisecond},
			StackDepth:   16,
			DrainDelay:   Duration{10 * time.Second}, DrainTimeout: Duration{30 * time.Second}, UpgradeTimeout: Duration{24 * time.Hour},
			Limits: Limits{
				Clients: 100_000, LoginTimeout: Duration{time.Minute}, QueueTimeout: Duration{10 * time.Second},
				Message: Size{256 << 20}, Settings: 4096, Statements: 16384, BackendStatements: 500,
				Journal: Size{4 << 20}, Journals: Size{256 << 20}, Memory: Size{4 << 30},
			},
		},
		Agent: Agent{
			Engine:         "postgres",
			FailureTimeout: Duration{time.Second},
			Dir:            "/var/lib/holdfast",
			PatroniUser:    "postgres",
			RunAs:          "postgres",
		},
		Etcd: Etcd{Cluster: "holdfast"},
	}
}

// UnderPatroni tells whether Patroni manages the servers, so that agents only observe.
func (f *File) UnderPatroni() bool {
	return slices.ContainsFunc(f.Nodes, func(n Node) bool { return n.Patroni != "" })
}

// EtcdMembers is how many of that many nodes should embed etcd, so that it
// survives every loss that the database does. Past seven, etcd grows slow.
func EtcdMembers(nodes int) int { return min(nodes-1+nodes%2, 7) }

// AgentAddrs lists every agent that the file names.
func (f *File) AgentAddrs() []string {
	addrs := append([]string(nil), f.Proxy.Agents...)
	for _, n := range f.Nodes {
		addrs = append(addrs, n.Agent)
	}
	return addrs
}

// ServerSettings returns Settings with every value as text.
func (a Agent) ServerSettings() map[string]string {
	settings := make(map[string]string, len(a.Settings))
	for name, value := range a.Settings {
		settings[name] = fmt.Sprint(value)
	}
	return settings
}
