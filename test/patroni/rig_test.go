// Package patroni tests proxies and observing agents in front of a real Patroni.
package patroni

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

var (
	program = flag.String("patroni", "patroni", "the Patroni to run")
	mode    = flag.String("synchronous-mode", "on", "its synchronous_mode: on, or with Patroni 4 quorum")
	release = flag.Int("postgres", 15, "the release of PostgreSQL")
)

const members, proxies = 3, 2

// rig is a Patroni cluster with an agent beside each member, and proxies.
type rig struct {
	*testing.T
	patroni   *peers.PatroniCluster
	dir       string
	binary    string
	dsns      []string
	processes map[string]*peers.Process
	agents    *client.Client
	links     links
}

func start(t *testing.T) *rig { return startWith(t, peers.Object{}) }

// startWith takes settings for the servers.
func startWith(t *testing.T, parameters peers.Object) *rig {
	t.Parallel()
	parameters["wal_keep_size"] = cmp.Or(parameters["wal_keep_size"], "1GB")
	r := &rig{T: t, dir: testkit.Dir(t), binary: testkit.Binary(t), processes: map[string]*peers.Process{}}
	port := testkit.Ports(t, 20)
	var err error
	r.patroni, err = peers.Patroni{
		Program: *program, PGBin: testkit.PGBin(t, *release), Dir: r.dir, Port: port, Members: members,
		Dynamic: peers.Object{"synchronous_mode": *mode}, Parameters: parameters,
	}.Start(testkit.Context(t))
	testkit.Must(t, err)
	t.Cleanup(r.patroni.Stop)
	t.Cleanup(r.stop)

	f := config.Default()
	password, _ := r.patroni.Members[0].URL.User.Password()
	f.Secret, f.Backends, f.Agent.SuperuserPassword = "a secret for the tests", 60, config.Secret(password)
	f.Proxy.HTTP, f.Proxy.BackendTLS.Mode = "", "disable"
	var names []string
	for i, m := range r.patroni.Members {
		f.Nodes = append(f.Nodes, config.Node{Name: m.Name, SQL: m.URL.Host, Agent: testkit.Addr(port + 10 + i), Patroni: "http://" + m.API})
		names = append(names, m.Name)
	}
	r.agents, err = client.New(f.Control(slog.New(slog.DiscardHandler)))
	testkit.Must(t, err)
	t.Cleanup(r.agents.Close)
	for i := range proxies {
		names = append(names, fmt.Sprint("proxy", i+1))
	}
	for i, name := range names {
		f.Agent.Dir, f.Agent.Name, f.Routes = filepath.Join(r.dir, "agent-"+name), "", map[string]string{}
		if i < members {
			f.Agent.Name = name
		} else {
			dsn := *r.patroni.Members[0].URL
			dsn.Host, dsn.RawQuery = testkit.Addr(port+10+i), "sslmode=disable"
			f.Proxy.Name, f.Proxy.Listen, r.dsns = name, dsn.Host, append(r.dsns, dsn.String())
		}
		for _, n := range f.Nodes {
			f.Routes[n.Agent] = r.links.open(t, name, n.Name, n.Agent)
		}
		own := *f
		if i >= members {
			testkit.Must(t, own.ForProxy())
		}
		text, err := own.Marshal()
		testkit.Must(t, err)
		testkit.Must(t, os.WriteFile(r.path(name, ".toml"), text, 0o600))
		r.launch(name)
	}
	r.healthy()
	return r
}

func (r *rig) path(name, suffix string) string { return filepath.Join(r.dir, name+suffix) }

// launch starts a proxy, or a member's agent.
func (r *rig) launch(name string) {
	command := "agent"
	if strings.HasPrefix(name, "proxy") {
		command = "proxy"
	}
	p, err := peers.Start(r.path(name, ".log"), r.binary, command, "--config", r.path(name, ".toml"))
	testkit.Must(r, err)
	r.processes[name] = p
}

func (r *rig) stop() {
	for name, p := range r.processes {
		local.KillProxy(r.path(name, ".toml"))
		p.Kill()
		r.logIfFailed(name, p)
	}
	for _, m := range r.patroni.Members {
		r.logIfFailed("the Patroni of "+m.Name, m.Process)
	}
}

func (r *rig) logIfFailed(name string, p *peers.Process) {
	if text, _ := os.ReadFile(p.Log); r.Failed() {
		r.Logf("--- %s\n%s", name, text[max(0, len(text)-3000):])
	}
}

// healthy waits until Patroni is content, a primary serves, and every standby may be read.
func (r *rig) healthy() (status control.Status) {
	r.Helper()
	testkit.Eventually(r, "the cluster to be healthy", func() (err error) {
		if status, err = r.agents.Status(testkit.Context(r)); err != nil {
			return err
		}
		unready := func(n control.NodeStatus) bool { return n.Name != status.Primary && !n.Readable }
		if !status.Serving || len(status.Proxies) < proxies || slices.ContainsFunc(status.Nodes, unready) {
			return fmt.Errorf("%+v", status)
		}
		_, err = r.synchronous()
		return err
	})
	return status
}

// synchronous returns a standby that Patroni could promote.
func (r *rig) synchronous() (*peers.PatroniMember, error) {
	for _, m := range r.patroni.Members {
		if r.rest(m, http.MethodGet, "/sync", "") == nil || *mode == "quorum" && r.rest(m, http.MethodGet, "/quorum", "") == nil {
			return m, nil
		}
	}
	return nil, errors.New("no standby is synchronous")
}

func (r *rig) primary() *peers.PatroniMember {
	name := r.healthy().Primary
	return r.patroni.Members[slices.IndexFunc(r.patroni.Members, func(m *peers.PatroniMember) bool { return m.Name == name })]
}

// awaitEpochAfter waits until a later epoch serves.
func (r *rig) awaitEpochAfter(epoch uint64) {
	r.Helper()
	testkit.Eventually(r, "a new epoch", func() error {
		status, err := r.agents.Status(testkit.Context(r))
		if err == nil && (status.Epoch <= epoch || !status.Serving) {
			err = fmt.Errorf("%+v", status)
		}
		return err
	})
}

func (r *rig) rest(m *peers.PatroniMember, method, path, body string) error {
	request, err := http.NewRequestWithContext(testkit.Context(r), method, "http://"+m.API+path, strings.NewReader(body))
	testkit.Must(r, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s %s", method, path, response.Status, text)
	}
	return nil
}

// depose freezes the member's Patroni, leaves its server running, and lets its
// leader lock go as if it had expired.
func (r *rig) depose(m *peers.PatroniMember) {
	m.Process.Signal(syscall.SIGSTOP)
	r.expireLock()
}

func (r *rig) expireLock() {
	output, err := testkit.Command(r, "etcdctl", "--endpoints", r.patroni.Etcd, "del", "/service/peers/leader").CombinedOutput()
	if err != nil {
		r.Fatalf("etcdctl: %v\n%s", err, output)
	}
}

func signalServer(m *peers.PatroniMember, signal syscall.Signal) {
	for _, pid := range local.ServerPIDs(m.DataDir) {
		_ = syscall.Kill(pid, signal) // it may have just ended
	}
}

func (r *rig) run(conn *pgx.Conn, sql string) {
	r.Helper()
	_, err := conn.Exec(testkit.Context(r), sql)
	testkit.Must(r, err)
}

// answer returns a query's one value, or its SQLSTATE.
func answer(ctx context.Context, conn *pgx.Conn, sql string) string {
	var value string
	err := conn.QueryRow(ctx, sql).Scan(&value)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return cmp.Or(value, fmt.Sprint(err))
}

// links carries all traffic to agents, so that a test can cut some of it.
type links struct {
	mu    sync.Mutex
	apart []string
	conns map[net.Conn][2]string
}

// open returns the address by which from reaches the agent of to.
func (l *links) open(t *testing.T, from, to, addr string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go l.carry(near, [2]string{from, to}, addr)
		}
	}()
	return listener.Addr().String()
}

func (l *links) carry(near net.Conn, ends [2]string, addr string) {
	defer near.Close()
	l.mu.Lock()
	if l.conns == nil {
		l.conns = map[net.Conn][2]string{}
	}
	l.conns[near] = ends
	l.closeCrossing()
	l.mu.Unlock()
	far, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(far, near)
		far.Close()
	}()
	_, _ = io.Copy(near, far)
}

// cut parts the named processes from the agents of the others. No names heals it.
func (l *links) cut(names ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.apart = names
	l.closeCrossing()
}

func (l *links) closeCrossing() {
	for conn, ends := range l.conns {
		if slices.Contains(l.apart, ends[0]) != slices.Contains(l.apart, ends[1]) {
			conn.Close()
			delete(l.conns, conn)
		}
	}
}
