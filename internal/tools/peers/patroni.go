package peers

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/local"
)

// Object is a part of Patroni's configuration.
type Object = map[string]any

// Patroni describes a cluster that Patroni manages, with its own etcd. Its timers
// are the shortest that Patroni supports, it fails over as soon as the primary's
// server dies, and every commit waits for a synchronous standby.
type Patroni struct {
	Program string // patroni; etcd and haproxy are Debian's
	PGBin   string
	Dir     string // its parents must let every user through
	Port    int    // the first of 3 + 2*Members ports
	Members int
	// Dynamic and Parameters add to, or replace, Patroni's dynamic configuration
	// and PostgreSQL's settings.
	Dynamic, Parameters Object
}

// PatroniCluster is a running Patroni.
type PatroniCluster struct {
	Members []*PatroniMember
	Etcd    string // host:port

	config  Patroni
	helpers []*Process
}

// PatroniMember is one Patroni process and its server.
type PatroniMember struct {
	Name    string
	URL     *url.URL // a superuser in database postgres
	API     string   // host:port of the REST API
	DataDir string
	Process *Process

	program, dir, config string
}

// Start creates the cluster and returns once every standby streams and a write can commit.
func (p Patroni) Start(ctx context.Context) (_ *PatroniCluster, err error) {
	c := &PatroniCluster{Etcd: loopback(p.Port), config: p}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	if err := os.MkdirAll(p.Dir, 0o755); err != nil {
		return nil, err
	}
	clients, peers := "http://"+c.Etcd, "http://"+loopback(p.Port+1)
	etcd, err := startServer(ctx, p.Port, filepath.Join(p.Dir, "etcd"), nil, "etcd", "--data-dir=data",
		"--listen-client-urls="+clients, "--advertise-client-urls="+clients, "--listen-peer-urls="+peers,
		"--initial-advertise-peer-urls="+peers, "--initial-cluster=default="+peers)
	if err != nil {
		return nil, err
	}
	c.helpers = append(c.helpers, etcd)

	password := rand.Text()
	for i := range p.Members {
		m, err := p.member(i, password)
		if err != nil {
			return nil, err
		}
		if err := m.Start(); err != nil {
			return nil, err
		}
		c.Members = append(c.Members, m)
	}
	return c, c.AwaitHealthy(ctx)
}

func (p Patroni) member(i int, password string) (*PatroniMember, error) {
	name := "db" + strconv.Itoa(i+1)
	dir := filepath.Join(p.Dir, name)
	m := &PatroniMember{
		Name:    name,
		URL:     &url.URL{Scheme: "postgres", User: url.UserPassword("postgres", password), Host: loopback(p.Port + 3 + 2*i), Path: "/postgres"},
		API:     loopback(p.Port + 4 + 2*i),
		DataDir: filepath.Join(dir, "data"),
		program: p.Program,
		dir:     dir,
	}
	parameters := Object{"max_connections": 200, "unix_socket_directories": "", "wal_retrieve_retry_interval": "100ms"}
	maps.Copy(parameters, p.Parameters)
	dynamic := Object{
		"ttl": 20, "loop_wait": 1, "retry_timeout": 3, "primary_start_timeout": 0,
		"synchronous_mode": true, "synchronous_mode_strict": true,
		"postgresql": Object{"use_pg_rewind": true, "parameters": parameters},
	}
	maps.Copy(dynamic, p.Dynamic)
	account := Object{"username": "postgres", "password": password}
	config, err := json.Marshal(Object{ // JSON is YAML
		"scope":     "peers",
		"name":      name,
		"restapi":   Object{"listen": m.API, "connect_address": m.API},
		"etcd3":     Object{"hosts": loopback(p.Port)},
		"watchdog":  Object{"mode": "off"},
		"bootstrap": Object{"dcs": dynamic, "initdb": []any{"data-checksums", Object{"encoding": "UTF8"}, Object{"locale": "C"}}},
		"postgresql": Object{
			"listen": m.URL.Host, "connect_address": m.URL.Host,
			"data_dir": m.DataDir, "bin_dir": p.PGBin, "pgpass": filepath.Join(dir, "pgpass"),
			"authentication": Object{"superuser": account, "replication": Object{"username": "replicator", "password": password}},
			"pg_hba":         []string{"host all all 127.0.0.1/32 scram-sha-256", "host replication all 127.0.0.1/32 scram-sha-256"},
			"basebackup":     Object{"checkpoint": "fast"},
		},
	})
	m.config = string(config)
	return m, err
}

// Start runs the member's Patroni, at first or after Kill.
func (m *PatroniMember) Start() error {
	p, err := startIn(m.dir, map[string]string{"patroni.yml": m.config},
		"env", "HOME="+m.dir, m.program, filepath.Join(m.dir, "patroni.yml"))
	if err == nil {
		m.Process = p
	}
	return err
}

// Kill ends the member's Patroni and its server.
func (m *PatroniMember) Kill() {
	m.Process.Kill()
	local.KillServer(m.DataDir)
}

// is asks the REST API whether the member has a role, such as primary or replica.
func (m *PatroniMember) is(ctx context.Context, role string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.API+"/"+role, nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Primary returns the member that holds the leader's lock.
func (c *PatroniCluster) Primary(ctx context.Context) (*PatroniMember, error) {
	for _, m := range c.Members {
		if m.is(ctx, "primary") {
			return m, nil
		}
	}
	return nil, errors.New("no member is the primary")
}

// AwaitHealthy waits until every standby streams and one is known to Patroni as synchronous.
func (c *PatroniCluster) AwaitHealthy(ctx context.Context) error {
	return c.Members[0].Process.Await(ctx, func(ctx context.Context) error {
		primary, err := c.Primary(ctx)
		if err != nil {
			return err
		}
		conn, err := pgx.Connect(ctx, primary.URL.String())
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		var streaming int
		if err := conn.QueryRow(ctx, "select count(*) from pg_stat_replication where state = 'streaming'").Scan(&streaming); err != nil {
			return err
		}
		if streaming < len(c.Members)-1 {
			return fmt.Errorf("only %d standbys stream", streaming)
		}
		for _, m := range c.Members {
			if m.is(ctx, "sync") || m.is(ctx, "quorum") {
				return nil
			}
		}
		return errors.New("no standby is synchronous")
	})
}

// StartHAProxy puts HAProxy in front of the cluster, asking every 100 ms which
// member is the primary. It returns the address for clients.
func (c *PatroniCluster) StartHAProxy(ctx context.Context) (*url.URL, error) {
	port := c.config.Port + 2
	var config strings.Builder
	fmt.Fprintf(&config, `global
  maxconn 2000
listen primary
  bind %s
  mode tcp
  timeout connect 1s
  timeout check 1s
  timeout client 1h
  timeout server 1h
  option httpchk GET /primary
  http-check expect status 200
  default-server inter 100ms fall 1 rise 1 on-marked-down shutdown-sessions
`, loopback(port))
	for _, m := range c.Members {
		_, apiPort, _ := strings.Cut(m.API, ":")
		fmt.Fprintf(&config, "  server %s %s check port %s\n", m.Name, m.URL.Host, apiPort)
	}
	haproxy, err := startServer(ctx, port, filepath.Join(c.config.Dir, "haproxy"),
		map[string]string{"haproxy.cfg": config.String()}, "/usr/sbin/haproxy", "-db", "-f", "haproxy.cfg")
	if err != nil {
		return nil, err
	}
	c.helpers = append(c.helpers, haproxy)
	u := *c.Members[0].URL
	u.Host = loopback(port)
	return &u, nil
}

// Stop ends every process of the cluster. It leaves the files.
func (c *PatroniCluster) Stop() {
	for _, m := range c.Members {
		m.Kill()
		local.FreeSegment(m.DataDir)
	}
	for _, p := range c.helpers {
		p.Kill()
	}
}
