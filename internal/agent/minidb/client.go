package minidb

import (
	"context"
	"errors"
	"net/rpc"
	"sync"

	"holdfast/internal/shared/control"
)

// Client calls a server's Admin over one connection, which it opens when it
// needs to. It is safe for concurrent use.
type Client struct {
	Peer Peer

	mu      sync.Mutex
	conn    *rpc.Client
	changed chan struct{} // closed when the last Change has been answered
}

// Call calls a method of Admin. If ctx ends first, the server still finishes the call.
func Call[Result any](ctx context.Context, c *Client, method string, argument any) (Result, error) {
	var none Result
	conn, err := c.connect(ctx)
	if err != nil {
		return none, err
	}
	result := new(Result)
	select {
	case <-ctx.Done():
		return none, ctx.Err()
	case call := <-conn.Go("Admin."+method, argument, result, make(chan *rpc.Call, 1)).Done:
		err = call.Error
	}
	if _, answered := errors.AsType[rpc.ServerError](err); err != nil && !answered {
		c.drop(conn)
	}
	for _, known := range []error{control.ErrNoEvidence, control.ErrNoDatabase} {
		if errors.Is(err, rpc.ServerError(known.Error())) {
			err = known
		}
	}
	return *result, err
}

// Change is Call for a method that changes the server's role, and is used by
// one goroutine at a time. The server runs calls concurrently, so Change waits
// for the answer to an abandoned one: a late Follow must not undo a Settle.
func Change[Result any](ctx context.Context, c *Client, method string, argument any) (Result, error) {
	var none, result Result
	var err error
	await := func() bool {
		select {
		case <-c.changed:
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	if c.changed != nil && !await() {
		return none, ctx.Err()
	}
	done := make(chan struct{})
	c.changed = done
	go func() {
		defer close(done)
		result, err = Call[Result](context.WithoutCancel(ctx), c, method, argument)
	}()
	if !await() {
		return none, ctx.Err()
	}
	return result, err
}

func (c *Client) connect(ctx context.Context) (*rpc.Client, error) {
	c.mu.Lock()
	conn := c.conn
	c.mu.Unlock()
	if conn != nil {
		return conn, nil
	}
	raw, err := c.Peer.dial(ctx, serviceAdmin)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil {
		c.conn = rpc.NewClient(raw)
	} else {
		raw.Close()
	}
	return c.conn, nil
}

func (c *Client) drop(conn *rpc.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn != nil && (conn == nil || conn == c.conn) {
		c.conn.Close()
		c.conn = nil
	}
}

// Close closes the connection. A later call opens another.
func (c *Client) Close() { c.drop(nil) }
