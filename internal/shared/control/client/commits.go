package client

import (
	"context"

	"holdfast/internal/shared/control"
)

// LastCommits asks the primary's agent, once.
func (c *Client) LastCommits(ctx context.Context, request control.CommitsRequest) (commits control.Commits, err error) {
	status, err := c.Status(ctx)
	if err != nil {
		return commits, err
	}
	var addr string
	for _, n := range status.Nodes {
		if status.Serving && n.Name == status.Primary {
			addr = c.route(n.AgentAddr)
		}
	}
	err = c.call(ctx, addr, control.PathCommits, request, &commits)
	return commits, err
}
