package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"time"

	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/retransmit"
	"holdfast/internal/shared/wait"
)

const (
	dialTimeout = 2 * time.Second
	awaitPause  = 50 * time.Millisecond
	// growthPatience covers the restart of the agents with a new list of nodes, and the moments in which their etcd takes in a member.
	growthPatience = 20 * time.Second
)

// Client gives the agents an operator's orders.
type Client struct {
	agents []string
	routes map[string]string
	tls    *tls.Config
	http   *http.Client
}

// NewClient connects to nothing yet.
func NewClient(cfg control.ClientConfig) (*Client, error) {
	identity, err := control.NewIdentity(cfg.Secret)
	if err != nil {
		return nil, err
	}
	return newClient(cfg.Agents, identity, cfg.Routes), nil
}

func newClient(agents []string, identity *control.Identity, routes map[string]string) *Client {
	c := &Client{agents: agents, routes: routes, tls: identity.ClientTLS()}
	c.http = &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := c.dial(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
		DisableKeepAlives: true,
	}}
	return c
}

func (c *Client) dial(ctx context.Context, network, addr string) (*tls.Conn, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout, Control: retransmit.Control}, Config: c.tls}
	conn, err := dialer.DialContext(ctx, network, cmp.Or(c.routes[addr], addr))
	if err != nil {
		return nil, err
	}
	return conn.(*tls.Conn), nil
}

func (c *Client) call(ctx context.Context, addr, path string, body *request, reply any) error {
	return httpjson.Call(ctx, c.http, http.MethodPost, "https://"+addr+path, body, reply)
}

func (c *Client) callAny(ctx context.Context, path, member string) (cluster.Record, error) {
	return c.askAny(ctx, path, &request{Member: member})
}

// askAny asks one agent after another until one of them obeys.
func (c *Client) askAny(ctx context.Context, path string, body *request) (record cluster.Record, err error) {
	var refused error
	for _, addr := range c.agents {
		if err = c.call(ctx, addr, path, body, &record); err == nil {
			return record, nil
		}
		if _, ok := errors.AsType[*httpjson.Refusal](err); ok {
			refused = err
		}
	}
	if refused != nil {
		return record, refused
	}
	return record, fmt.Errorf("no agent answers: %w", err)
}

// Record returns the cluster's record as it is now.
func (c *Client) Record(ctx context.Context) (cluster.Record, error) {
	return c.callAny(ctx, recordPath, "")
}

// EtcdSeats names the voting members of the embedded etcd, if one of the nodes says, and the nodes whose member may be working.
func (c *Client) EtcdSeats(ctx context.Context, nodes []control.NodeStatus) (seats, working []string) {
	for _, n := range nodes {
		var holding store.Holding
		asking, cancel := context.WithTimeout(ctx, control.QueryTimeout)
		err := c.call(asking, n.AgentAddr, holdingPath, nil, &holding)
		if cancel(); err != nil {
			continue
		}
		if holding.Seats != nil && (seats == nil || holding.Leads) {
			seats = holding.Seats
		}
		if holding.Joined { // status says so if it is out of touch
			working = append(working, n.Name)
		}
	}
	return seats, working
}

// Switchover hands the primary's role to a standby: the named one, or any if
// to is empty. Running transactions get the timeout to finish.
func (c *Client) Switchover(ctx context.Context, to string, timeout time.Duration, emptyUnlogged bool) (done cluster.Failover, err error) {
	err = c.callPrimary(ctx, switchoverPath, &request{Member: to, Timeout: timeout, EmptyUnlogged: emptyUnlogged}, &done)
	return done, err
}

func (c *Client) callPrimary(ctx context.Context, path string, body *request, reply any) error {
	record, err := c.Record(ctx)
	if err != nil {
		return err
	}
	primary, ok := record.Member(record.Primary)
	if !ok {
		return errors.New("the cluster has no primary")
	}
	return c.call(ctx, primary.AgentAddr, path, body, reply)
}

// AcceptLoss lets a primary that Patroni was forced to promote serve.
func (c *Client) AcceptLoss(ctx context.Context) error {
	_, err := c.callAny(ctx, AcceptLossPath, "")
	return err
}

// EndTrial has a trial take the place of the cluster that its database came from.
func (c *Client) EndTrial(ctx context.Context) error {
	_, err := c.callAny(ctx, endTrialPath, "")
	return err
}

// Remove takes a standby out of the cluster, and waits until no quorum counts on it.
func (c *Client) Remove(ctx context.Context, name string) error {
	if _, err := c.Record(ctx); err != nil { // the primary may be able to do without etcd's majority
		if _, refusal := c.callAny(ctx, removePath, name); refusal != nil {
			return fmt.Errorf("%w (%w)", err, refusal)
		}
	} else if err := c.callPrimary(ctx, removePath, &request{Member: name}, new(cluster.Record)); err != nil {
		return err
	}
	var member cluster.Member
	err := c.await(ctx, func(r cluster.Record) bool {
		member, _ = r.Member(name)
		return !member.Leaving
	})
	if err == nil && member.Name != "" {
		err = fmt.Errorf("%s has been added again meanwhile", name)
	}
	return err
}

// Add lets the named agent join even if it is leaving or was removed, and waits until it votes, or is listed as a node that does not.
func (c *Client) Add(ctx context.Context, name string) error {
	for began := time.Now(); ; {
		_, err := c.callAny(ctx, readmitPath, name)
		if err == nil {
			break
		}
		_, refused := errors.AsType[*httpjson.Refusal](err)
		if passing := refused || errors.Is(err, syscall.ECONNREFUSED); !passing || time.Since(began) > growthPatience || wait.Sleep(ctx, awaitPause) != nil {
			return err
		}
	}
	return c.await(ctx, func(r cluster.Record) bool {
		member, _ := r.Member(name)
		return r.Next == nil && (r.Votes(name) || member.NonVoter || r.Far(name)) && !member.Leaving
	})
}

func (c *Client) await(ctx context.Context, done func(cluster.Record) bool) error {
	for {
		if record, err := c.Record(ctx); err == nil && done(record) {
			return nil
		}
		if err := wait.Sleep(ctx, awaitPause); err != nil {
			return err
		}
	}
}
