package client

import (
	"context"
	"fmt"
	"net"

	"holdfast/internal/shared/control"
)

// Reveal calls Warden.Reveal. It waits for a primary until ctx ends.
func (c *Client) Reveal(ctx context.Context, p control.Proof) (verifier string, err error) {
	err = c.callPrimary(ctx, control.PathReveal, p, &verifier)
	return verifier, err
}

// Renew calls Warden.Renew. It waits for a primary until ctx ends.
func (c *Client) Renew(ctx context.Context, p control.Proof) (pass string, err error) {
	err = c.callPrimary(ctx, control.PathRenew, p, &pass)
	return pass, err
}

// DialDoor connects to the Warden.ServeDoor of a View's node, as a *tls.Conn over dial's connection.
func (c *Client) DialDoor(ctx context.Context, node control.Node, dial control.DialFunc) (net.Conn, error) {
	conn, err := control.OpenStream(ctx, dial, c.tls, node.AgentAddr, control.PathDoor)
	if err != nil {
		return nil, fmt.Errorf("agent of %s: %w", node.Name, err)
	}
	return conn, nil
}
