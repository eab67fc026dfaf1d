package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"holdfast/internal/shared/control"
)

// IsNode reports whether a node has that name, in upper or lower case.
func (c *Client) IsNode(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.view.Nodes, func(n control.Node) bool { return strings.EqualFold(n.Name, name) })
}

// WithPrimary repeats an attempt on whichever node is the primary, until one succeeds.
// The context that it returns ends when another epoch is known, or the link to that node's agent breaks.
func (c *Client) WithPrimary(ctx context.Context, attempt func(context.Context, control.Node) error) (epoch context.Context, err error) {
	err = c.retry(ctx, func(ctx context.Context, _ string) error {
		c.mu.Lock()
		view := c.view
		epoch = c.reach
		c.mu.Unlock()
		i := slices.IndexFunc(view.Nodes, func(n control.Node) bool { return n.Name == view.Primary })
		if i < 0 {
			return errors.New("no primary is known")
		}
		return attempt(ctx, view.Nodes[i])
	})
	return epoch, err
}

// AwaitSlotCopies waits until a logical slot that has just been made would survive a failover.
func (c *Client) AwaitSlotCopies(ctx context.Context, slot string) error {
	var lacking []string
	err := c.retry(ctx, func(ctx context.Context, addr string) error {
		return c.call(ctx, addr, control.PathSlotCopies, slot, &lacking)
	})
	if err == nil && len(lacking) > 0 {
		return fmt.Errorf("%s is not on %s", slot, strings.Join(lacking, ", "))
	}
	return err
}
