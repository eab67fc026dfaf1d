package control

import (
	"context"
	"errors"
	"log/slog"
	"net"
)

// ClientConfig says how a proxy or a tool reaches the agents.
type ClientConfig struct {
	Agents []string // host:port of some agents; the others are learnt from them
	Secret string
	Name   string // of this proxy, for display
	Logger *slog.Logger
	// Routes maps an address that the cluster advertises to the one to dial in
	// its place. Views carry the mapped addresses.
	Routes map[string]string
}

// Events receives what the agents announce. The functions are called one at a
// time and must not block. Any may be nil.
type Events struct {
	View   func(View)
	Cancel func(CancelKey) // also one that this client broadcast
	// Catalog says that Frontier.Catalog has changed and someone waits for this
	// proxy to quote it: ask now, and again when the new value has come.
	Catalog func()
}

// Client is a proxy's link to the agents.
type Client struct{}

var errPending = errors.ErrUnsupported

// NewClient checks the configuration. It connects to nothing.
func NewClient(cfg ClientConfig) (*Client, error) { return &Client{}, nil }

// Run follows the cluster until ctx ends.
func (c *Client) Run(ctx context.Context, events Events) {}

// SetUsage notes what the proxy holds and wants.
func (c *Client) SetUsage(u Usage) {}

// DialFrontier opens a frontier connection to the view's primary.
func (c *Client) DialFrontier(ctx context.Context, v View, dial func(ctx context.Context, network, addr string) (net.Conn, error)) (net.Conn, error) {
	return nil, errPending
}

// Resolve settles a doubt.
func (c *Client) Resolve(ctx context.Context, d Doubt) (Verdict, error) { return Verdict{}, errPending }

// Cancel interrupts a backend's statement.
func (c *Client) Cancel(ctx context.Context, b Backend) error { return errPending }

// BroadcastCancel hands the key to every proxy.
func (c *Client) BroadcastCancel(ctx context.Context, key CancelKey) error { return errPending }

// Role looks a user up.
func (c *Client) Role(ctx context.Context, user, database string) (Role, error) {
	return Role{}, errPending
}

// Catalog returns a database's snapshot.
func (c *Client) Catalog(ctx context.Context, database string, have uint64) (snapshot []byte, version uint64, err error) {
	return nil, 0, errPending
}

// CatalogChanged invalidates every proxy's catalog.
func (c *Client) CatalogChanged(ctx context.Context) error { return errPending }

// Status describes the cluster.
func (c *Client) Status(ctx context.Context) (Status, error) { return Status{}, errPending }

// Close ends idle connections.
func (c *Client) Close() {}
