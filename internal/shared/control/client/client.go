// Package client is the proxy's side of the control protocol. It follows the cluster through a link to every agent.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/retransmit"
	"holdfast/internal/shared/wait"
)

// takeoverMark parts the cluster from the takeover in an announced View.Cluster.
const takeoverMark = "+"

// Events receives what the agents announce. View and Catalog are called one at a
// time and must not block. Any may be nil.
type Events struct {
	// View must be answered by a SetUsage that quotes its Grant.
	View func(control.View)
	// Cancel returns once it has acted. It also gets a key that this client broadcast.
	// It must spare a request that began after by, and reports whether the session is this proxy's.
	Cancel func(key control.CancelKey, by time.Time) bool
	// Question gets those of Census and Signal, from any client.
	Question func(control.Question) control.Answer
	// Catalog says that Frontier.Catalog has changed and someone waits for this
	// proxy to quote it: ask now, and again when the new value has come.
	Catalog func()
}

// Client is a proxy's link to the agents. It is safe for concurrent use. Status
// and Audit work by themselves; everything else needs Run.
type Client struct {
	cfg    control.ClientConfig
	id     string // of this process
	origin time.Time
	tls    *tls.Config
	http   *http.Client
	doubts wait.Batcher[control.Doubt, []control.Outcome]
	roles  wait.Batcher[control.Login, []control.Role]

	replaces string // the id of the process before it, if that has died

	// announcing is held from the change of the view to the end of its event, so
	// that events keep their order. It is taken before mu.
	announcing sync.Mutex
	events     Events
	cancels    actedOn
	storing    sync.WaitGroup // see noteVoters

	mu       sync.Mutex
	view     control.View
	takeover uint64 // of the view
	share    share
	links    map[string]*link // by address

	expected expectation
	seen     seenVoters
	warned   string // the last reason that was logged for ignoring an agent
	// reach ends when calls to the primary should be given up: at a new epoch,
	// or when its link breaks.
	reach    context.Context
	endReach context.CancelFunc
}

// New checks the configuration. It connects to nothing.
func New(cfg control.ClientConfig) (*Client, error) {
	secure, err := cfg.TLS()
	if err != nil {
		return nil, err
	}
	expected, err := expectationOf(cfg)
	if err != nil {
		return nil, err
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	c := &Client{cfg: cfg, id: rand.Text(), origin: time.Now(), tls: secure, links: map[string]*link{}, expected: expected, seen: readSeenVoters(cfg.SeenDir)}
	c.http = &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: control.SilenceLimit, Control: retransmit.Control}).DialContext,
		TLSClientConfig:     secure.Clone(),
		TLSHandshakeTimeout: control.SilenceLimit,
		// A failover brings hundreds of calls at once, and they must not each shake hands.
		ForceAttemptHTTP2: true,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: control.SilenceLimit - time.Second},
	}}
	c.reach, c.endReach = context.WithCancel(context.Background())
	c.roles.Run = callForEach[control.Login, control.Role](c, control.PathRoles, 2*control.QueryTimeout)
	c.doubts.Run, c.doubts.Linger = callForEach[control.Doubt, control.Outcome](c, control.PathResolveAll, control.SlowQueryTimeout), control.DoubtLinger
	return c, nil
}

// Replace comes before Run. It is given what it returned in a process that has died, or "". The agents
// then end that one's backends and free its share without waiting for it to come back.
func (c *Client) Replace(dead string) (own string) {
	c.replaces = dead
	return c.id
}

// Close ends idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Run follows the cluster until ctx ends. It keeps a link to every agent, so the
// first to know of a new epoch tells it, whatever has become of the others.
func (c *Client) Run(ctx context.Context, events Events) {
	c.announcing.Lock()
	c.events = events
	c.announcing.Unlock()
	defer c.Close()

	defer c.storing.Wait()
	var links sync.WaitGroup
	defer links.Wait()
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for {
		c.announce(nil) // the share may have lapsed
		c.mendLinks(ctx, &links)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// mendLinks starts and ends links as the membership changes, and has those with news report.
func (c *Client) mendLinks(ctx context.Context, running *sync.WaitGroup) {
	c.mu.Lock()
	defer c.mu.Unlock()
	addrs := c.agentAddrs()
	for _, addr := range addrs {
		if c.links[addr] == nil {
			ctx, stop := context.WithCancel(ctx)
			l := &link{client: c, addr: addr, stop: stop, wake: make(chan struct{}, 1), retry: make(chan struct{}, 1)}
			c.links[addr] = l
			running.Go(func() { l.run(ctx) })
		}
	}
	for addr, l := range c.links {
		if !slices.Contains(addrs, addr) {
			l.stop()
			delete(c.links, addr)
		} else if l.due() {
			wait.Nudge(l.wake)
		}
	}
}

// agentAddrs lists the members' agents and, while none of those answers, the
// configured ones. An agent takes only one link from a proxy, so it must not be
// dialled for long under two names. The caller holds c.mu.
func (c *Client) agentAddrs() (addrs []string) {
	linked := false
	for _, n := range c.view.Nodes {
		l := c.links[n.AgentAddr]
		addrs, linked = append(addrs, n.AgentAddr), linked || l != nil && l.node != ""
	}
	if !linked {
		for _, addr := range c.cfg.Agents {
			addrs = append(addrs, c.route(addr))
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

func (c *Client) route(addr string) string { return cmp.Or(c.cfg.Routes[addr], addr) }

// announce applies an agent's update, if there is one, and tells the proxy what has changed.
func (c *Client) announce(u *control.Update) {
	c.announcing.Lock()
	defer c.announcing.Unlock()

	c.mu.Lock()
	old, oldDrain, oldTakeover := c.view, c.share.drain, c.takeover
	if c.leaveUnexpected(); u != nil {
		c.apply(u)
	}
	c.view.Share = c.share.current(time.Since(c.origin))
	changed := c.view.Cluster != old.Cluster || c.takeover != oldTakeover || c.view.Epoch != old.Epoch || c.share.drain != oldDrain || c.view.Share != old.Share || !slices.Equal(c.view.Nodes, old.Nodes)
	if changed {
		c.view.Grant++
		c.share.shown(c.view, c.share.drain != oldDrain)
	}
	view := c.view
	if c.takeover != 0 { // no session may go on from before it, any more than from another cluster
		view.Cluster += takeoverMark + strconv.FormatUint(c.takeover, 10)
	}
	c.wakeUrgent()
	c.mu.Unlock()

	if changed && c.events.View != nil {
		c.events.View(view)
	}
	if u == nil {
		return
	}
	if u.Catalog && c.events.Catalog != nil {
		c.events.Catalog()
	}
}

// apply merges an update into the view. The caller holds c.mu.
func (c *Client) apply(u *control.Update) {
	// Another cluster's epochs say nothing about this one's.
	order := cmp.Or(cmp.Compare(u.Takeover, c.takeover), cmp.Compare(u.Epoch, c.view.Epoch))
	newer := order > 0 || u.Cluster != "" && c.view.Cluster != "" && u.Cluster != c.view.Cluster
	fromPrimary := (newer || order == 0) && u.Node == u.Primary
	if u.Epoch == 0 || !newer && !fromPrimary || !c.believes(u) {
		return
	}
	c.view.Cluster, c.takeover = cmp.Or(u.Cluster, c.view.Cluster), u.Takeover
	var voters []string
	nodes := slices.Clone(u.Nodes)
	for i, n := range nodes {
		nodes[i].SQLAddr, nodes[i].AgentAddr = c.route(n.SQLAddr), c.route(n.AgentAddr)
		if n.Votes != 0 {
			voters = append(voters, n.Name)
		}
	}
	c.noteVoters(u.Cluster, voters)
	c.hideVotesInUpgrade(nodes)
	c.view.Epoch, c.view.Primary, c.view.Nodes = u.Epoch, u.Primary, nodes
	if c.share.drain = 0; fromPrimary {
		c.share.drain = u.Drain
	}
	c.view.Draining = c.share.drain != 0
	if newer {
		c.share.seq = 0
		c.renewReach()
		for _, l := range c.links {
			wait.Nudge(l.retry)
		}
	}
	if fromPrimary && u.Seq != 0 {
		c.share.granted(u)
	}
}

// renewReach gives up the calls to the primary that are under way. The caller holds c.mu.
func (c *Client) renewReach() {
	c.endReach()
	c.reach, c.endReach = context.WithCancel(context.Background())
}

// SetUsage notes what the proxy holds and wants. It does not block, and does not
// keep u's slices. What the keeper is waiting for is sent at once, and the rest soon.
func (c *Client) SetUsage(u control.Usage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if u.Locks && !c.share.usage.Locks { // the standbys' agents must know before an election
		for _, l := range c.links {
			wait.Nudge(l.wake)
		}
	}
	c.share.used(u, c.view)
	c.wakeUrgent()
}

// wakeUrgent has the keeper told of what cannot wait. The caller holds c.mu.
func (c *Client) wakeUrgent() {
	if l := c.links[c.view.AgentAddr(c.view.Primary)]; l != nil && l.urgent() {
		wait.Nudge(l.wake)
	}
}

// DialFrontier opens a frontier connection to the view's primary, as a *tls.Conn
// over dial's connection. The agent closes it when its epoch ends.
func (c *Client) DialFrontier(ctx context.Context, v control.View, dial func(ctx context.Context, network, addr string) (net.Conn, error)) (net.Conn, error) {
	c.announce(nil) // after a freeze, the lapse of the share must come before a new lease
	addr := v.AgentAddr(v.Primary)
	if addr == "" {
		return nil, errNoPrimary
	}
	query := url.Values{"id": {c.id}, "epoch": {strconv.FormatUint(v.Epoch, 10)}}
	conn, err := control.OpenStream(ctx, dial, c.tls, addr, control.PathFrontier+"?"+query.Encode())
	if err != nil {
		return nil, fmt.Errorf("frontier of %s: %w", v.Primary, err)
	}
	return conn, nil
}
