package client

import (
	"context"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Catalog returns the database's catalog for one who has that digest, or ErrNoDatabase.
// With a digest it costs the server nothing. It waits for a primary until ctx ends.
func (c *Client) Catalog(ctx context.Context, database string, have effects.Digest) (reply control.Catalog, err error) {
	if control.PlainName(database) == "" {
		return reply, control.ErrNoDatabase
	}
	err = c.callPrimary(ctx, control.PathCatalog, control.CatalogRequest{Database: database, Have: have}, &reply)
	return reply, err
}

// CatalogNews takes the generation that the proxy has of each of its databases.
func (c *Client) CatalogNews(ctx context.Context, have map[string]uint64) (reply control.CatalogNews, err error) {
	err = c.callPrimary(ctx, control.PathCatalogNews, have, &reply)
	return reply, err
}

// LookAtCatalog has the agent read some objects now.
func (c *Client) LookAtCatalog(ctx context.Context, look control.Look) (reply control.Looked, err error) {
	err = c.callPrimary(ctx, control.PathCatalogLook, look, &reply)
	return reply, err
}

// Announce returns once every proxy, this one too, knows that the change is under way or has its
// result, or else has no lease left from before it.
func (c *Client) Announce(ctx context.Context, change control.SchemaChange) error {
	return c.callPrimary(ctx, control.PathCatalogChange, change, &struct{}{})
}
