package client

import (
	"context"

	"holdfast/internal/shared/control"
)

// Admit asks whether the connection limits leave room for a client. It tries until ctx ends.
func (c *Client) Admit(ctx context.Context, a control.Admission) (full control.Full, err error) {
	err = c.retry(ctx, func(ctx context.Context, addr string) error { return c.call(ctx, addr, control.PathAdmit, a, &full) })
	return full, err
}
