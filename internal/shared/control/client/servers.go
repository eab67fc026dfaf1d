package client

import (
	"context"

	"holdfast/internal/shared/control"
)

// Backends has the proxies name theirs on a node from Status. Like that, it needs no Run.
func (c *Client) Backends(ctx context.Context, n control.Node) (map[uint32]bool, error) {
	var reply control.PollReply
	err := c.call(ctx, c.route(n.AgentAddr), control.PathPoll, control.Question{Node: n.Name}, &reply)
	pids := map[uint32]bool{}
	for _, owner := range merge(&reply).Owners {
		pids[owner.Backend] = true
	}
	return pids, err
}

// RunServers reports whether the agents run their servers themselves, which those under Patroni do not.
func (c *Client) RunServers() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.view.Cluster != ""
}
