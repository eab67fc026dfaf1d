package client

import (
	"context"
	"net"
	"net/url"
	"slices"
	"strings"

	"holdfast/internal/shared/control"
)

// DialVoter opens the connection for rounds to a node's agent, as a *tls.Conn over dial's connection.
func (c *Client) DialVoter(ctx context.Context, v control.View, node string, dial control.DialFunc) (net.Conn, error) {
	cluster, _, _ := strings.Cut(v.Cluster, takeoverMark)
	conn, err := control.OpenStream(ctx, dial, c.tls, v.AgentAddr(node), control.PathRounds+"?"+url.Values{"cluster": {cluster}}.Encode())
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// hideVotesInUpgrade leaves a proxy to its lease while some agent is of a release that answers no rounds. It needs Client.mu.
func (c *Client) hideVotesInUpgrade(nodes []control.Node) {
	if slices.ContainsFunc(nodes, func(n control.Node) bool { l := c.links[n.AgentAddr]; return l != nil && l.older }) {
		for i := range nodes {
			nodes[i].Votes = 0
		}
	}
}
