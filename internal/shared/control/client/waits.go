package client

import (
	"context"

	"holdfast/internal/shared/control"
)

// WaitingForTables counts those of some backends on a node that wait for a table's lock.
func (c *Client) WaitingForTables(ctx context.Context, node string, pids []uint32) (n int, err error) {
	err = c.callNode(ctx, node, control.PathTableWaits, pids, &n)
	return n, err
}

// LockWaits lists all of its clients that wait for any lock.
func (c *Client) LockWaits(ctx context.Context, node string) (waits []control.LockWait, err error) {
	err = c.callNode(ctx, node, control.PathLockWaits, struct{}{}, &waits)
	return waits, err
}

// AwaitSignals returns once each commit that has freed its locks has also signalled a listening backend, if it is to.
func (c *Client) AwaitSignals(ctx context.Context, b control.Backend) error {
	return c.callNode(ctx, b.Node, control.PathSignalled, b.PID, &struct{}{})
}

// Load measures a node's server.
func (c *Client) Load(ctx context.Context, node string, request control.LoadRequest) (load control.Load, err error) {
	err = c.callNode(ctx, node, control.PathLoad, request, &load)
	return load, err
}
