package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"holdfast/internal/agent"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/dirlock"
)

const (
	proxyStopPatience = 2 * time.Second
	agentStopPatience = 5 * time.Second
	cargoStopPatience = 2 * time.Minute // beside unlogged tables, for which a stop writes a checkpoint
)

type phase int

const (
	starting phase = iota
	running
	stopping
)

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	opts       Options
	lock       *os.File
	handle     *os.File // of the folder, if servers cannot reach it by its path
	client     *client.Client
	orders     *agent.Client
	abortStart context.CancelCauseFunc
	stopOnce   sync.Once

	mu      sync.Mutex
	record  record
	phase   phase
	loss    error
	members []*member
}

// Info is the content of cluster.json. A process id is zero while its member is down.
type Info struct {
	Proxies []ProxyInfo `json:"proxies"`
	Nodes   []NodeInfo  `json:"nodes"`
}

// ProxyInfo is one proxy within Info.
type ProxyInfo struct {
	Name   string `json:"name"`
	DSN    string `json:"dsn"`
	PID    int    `json:"pid"`    // of its keeper
	Config string `json:"config"` // the path by which ProxyPIDs finds all its processes
	HTTP   string `json:"http"`   // the URL of its status page
	Zone   string `json:"zone,omitempty"`
	Region string `json:"region,omitempty"`
}

// NodeInfo is one node within Info. Its DSN goes straight to the server.
type NodeInfo struct {
	Name     string `json:"name"`
	DSN      string `json:"dsn"`
	AgentPID int    `json:"agent_pid"`
	DataDir  string `json:"data_dir"`
	Zone     string `json:"zone,omitempty"`
	Region   string `json:"region,omitempty"`
}

// Start creates or reopens a cluster, and returns once a write can commit
// through every proxy. ctx bounds only the start; the cluster runs until Stop.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	if err := opts.complete(); err != nil {
		return nil, err
	}
	lock, err := dirlock.Take(opts.Dir, 0o755, "a cluster is already running in")
	if err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	c := &Cluster{opts: opts, lock: lock, abortStart: abort}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.record, err = openRecord(c.opts); err != nil {
		return err
	}
	if err := c.prepareFolder(); err != nil {
		return err
	}
	if err := c.planMembers(); err != nil {
		return err
	}
	if err := c.saveRecord(); err != nil {
		return err
	}
	shared, err := c.sharedConfig()
	if err != nil {
		return err
	}
	if c.client, err = client.New(shared.Control(c.opts.Logger)); err != nil {
		return err
	}
	if c.orders, err = agent.NewClient(shared.Control(c.opts.Logger)); err != nil {
		return err
	}
	if err := c.launchAll(); err != nil {
		return err
	}
	if err := c.waitOpen(ctx); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	c.phase = running
	return writeJSON(filepath.Join(c.opts.Dir, infoFile), c.info())
}

func (c *Cluster) prepareFolder() error {
	dir := c.opts.Dir
	if err := os.Remove(filepath.Join(dir, infoFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, sub := range []string{"conf", "logs"} {
		if err := os.MkdirAll(filepath.Join(dir, sub), 0o700); err != nil {
			return err
		}
	}
	if os.Geteuid() != 0 || c.record.Engine != "postgres" {
		return nil
	}
	if err := letThrough(dir); err != nil {
		return err
	}
	needed, err := needsHandle(dir)
	if needed {
		c.handle, err = os.Open(dir)
	}
	return err
}

func (c *Cluster) planMembers() error {
	for _, n := range c.record.Nodes {
		m, err := c.planNode(n)
		if err != nil {
			return err
		}
		KillServer(c.dataDir(m.name)) // left by a run that was killed
		c.members = append(c.members, m)
	}
	for n := range c.opts.Proxies {
		m, err := c.planProxy(n + 1)
		if err != nil {
			return err
		}
		KillProxy(c.ConfigPath(m.name))
		c.members = append(c.members, m)
	}
	for _, m := range c.members {
		if err := c.checkPorts(m); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) saveRecord() error {
	return writeJSON(filepath.Join(c.opts.Dir, recordFile), c.record)
}

func (c *Cluster) launchAll() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.members {
		if err := c.launch(m); err != nil {
			return err
		}
	}
	return nil
}

// Stop ends every process of the cluster, frozen or not, and leaves its data.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.mu.Lock()
		c.phase = stopping
		members := slices.Clone(c.members)
		c.mu.Unlock()

		os.Remove(filepath.Join(c.opts.Dir, infoFile))
		nodes := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return !m.isNode() })
		c.stopMembers(slices.DeleteFunc(members, (*member).isNode), proxyStopPatience)
		c.stopNodes(nodes)
		for _, m := range nodes {
			KillServer(c.dataDir(m.name)) // it outlives an agent that was killed
			FreeSegment(c.dataDir(m.name))
		}
		if c.client != nil {
			c.client.Close()
		}
		c.handle.Close()
		c.lock.Close()
	})
}

func (c *Cluster) stopNodes(nodes []*member) {
	c.mu.Lock()
	keepers := slices.DeleteFunc(slices.Clone(nodes), func(m *member) bool {
		return m.process == nil || c.isStandby(m) || postgres.UnloggedFiles(c.dataDir(m.name)) == nil
	})
	c.mu.Unlock()
	patience := agentStopPatience
	if len(keepers) > 0 {
		patience = cargoStopPatience
	}
	c.stopMembers(c.standbysFirst(nodes), patience)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range keepers {
		if m.failed {
			c.loss = fmt.Errorf("%s did not stop in order, so unlogged tables may be empty at the next start; the end of %s:\n%s", m.name, c.LogPath(m.name), tail(c.LogPath(m.name), 5))
		}
	}
}

// Loss is what Stop could not keep, or nil.
func (c *Cluster) Loss() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.loss
}

func (c *Cluster) isStandby(m *member) bool {
	_, err := os.Stat(filepath.Join(c.dataDir(m.name), "standby.signal"))
	return err == nil
}

// standbysFirst orders the signals of a stop. On busy cores seconds can pass between two, since the agents outrank this process,
// and standbys that outlast their primary replace it.
func (c *Cluster) standbysFirst(nodes []*member) (ordered []*member) {
	for _, m := range nodes {
		if c.isStandby(m) {
			ordered = slices.Insert(ordered, 0, m)
		} else {
			ordered = append(ordered, m)
		}
	}
	return ordered
}

// Info returns the addresses and the current process ids.
func (c *Cluster) Info() Info {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.info()
}

// Engine returns postgres or builtin.
func (c *Cluster) Engine() string { return c.record.Engine }

// Regions returns how many the cluster has, or zero.
func (c *Cluster) Regions() int { return c.record.Regions }

func (c *Cluster) info() Info {
	info := Info{Proxies: []ProxyInfo{}}
	for _, m := range c.members {
		if m.isNode() {
			info.Nodes = append(info.Nodes, NodeInfo{Name: m.name, DSN: m.dsn, AgentPID: m.pid(), DataDir: c.dataDir(m.name), Zone: m.zone, Region: m.region})
		} else {
			info.Proxies = append(info.Proxies, ProxyInfo{Name: m.name, DSN: m.dsn, PID: m.pid(), Config: c.ConfigPath(m.name), HTTP: m.http, Zone: m.zone, Region: m.region})
		}
	}
	return info
}

// publish keeps cluster.json current. The caller holds c.mu.
func (c *Cluster) publish() {
	if c.phase != running {
		return
	}
	if err := writeJSON(filepath.Join(c.opts.Dir, infoFile), c.info()); err != nil {
		c.opts.Logger.Error("cluster.json is out of date", "error", err)
	}
}

// withMember calls f under c.mu.
func (c *Cluster) withMember(name string, f func(*member) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.members, func(m *member) bool { return m.name == name })
	if i < 0 {
		return fmt.Errorf("the cluster has no member %q", name)
	}
	return f(c.members[i])
}

// Hold keeps a member from being restarted until Release.
func (c *Cluster) Hold(name string) error {
	return c.withMember(name, func(m *member) error {
		m.held = true
		return nil
	})
}

// Release undoes Hold, and starts the member if it is down, even under NoRestart.
func (c *Cluster) Release(name string) error {
	return c.withMember(name, func(m *member) error {
		if m.held = false; m.process != nil || c.phase != running {
			return nil
		}
		return c.launch(m)
	})
}

// Kill ends all of a proxy, or an agent and its server, as a host's crash would. It
// returns once they are gone. The member is restarted unless it is held.
func (c *Cluster) Kill(name string) error {
	var exited chan struct{}
	err := c.withMember(name, func(m *member) error {
		KillProxy(c.ConfigPath(name))
		if exited = m.exited; m.process != nil {
			_ = m.process.Kill() // it may have just ended
		}
		return nil
	})
	if err != nil {
		return err
	}
	KillServer(c.dataDir(name))
	<-exited
	return nil
}
