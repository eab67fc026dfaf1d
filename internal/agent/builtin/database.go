package builtin

import (
	"context"

	"holdfast/internal/agent/minidb"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/effects"
)

// Database returns the server as the services for proxies need it.
func (s *Server) Database() server.Database { return database{s.admin} }

type database struct{ admin *minidb.Client }

func (d database) Positions(ctx context.Context) (control.Positions, error) {
	return minidb.Call[control.Positions](ctx, d.admin, "Positions", minidb.None{})
}

func (d database) Barrier(ctx context.Context) (control.LSN, error) {
	return minidb.Call[control.LSN](ctx, d.admin, "Barrier", minidb.None{})
}

func (d database) Flush(ctx context.Context, padding int) error {
	_, err := minidb.Call[minidb.None](ctx, d.admin, "Flush", padding)
	return err
}

func (d database) Committing(ctx context.Context) ([]string, error) {
	return minidb.Call[[]string](ctx, d.admin, "Committing", minidb.None{})
}

// Unshown has nobody to name. This server shows a commit as soon as the quorum has it, and needs no word from the committer.
func (d database) Unshown(context.Context) ([]string, error) { return nil, nil }

func (d database) Gone(ctx context.Context, b control.Backend) (bool, error) {
	return minidb.Call[bool](ctx, d.admin, "Gone", b)
}

func (d database) Fence(ctx context.Context, b control.Backend) error {
	_, err := minidb.Call[minidb.None](ctx, d.admin, "Fence", b)
	return err
}

func (d database) Cancel(ctx context.Context, b control.Backend) error {
	_, err := minidb.Call[minidb.None](ctx, d.admin, "Cancel", b)
	return err
}

func (d database) Search(ctx context.Context, s control.Search) (control.Found, error) {
	return minidb.Call[control.Found](ctx, d.admin, "Search", s)
}

func (d database) WatchRivals(context.Context) server.RivalWatch { return d }

// Overtaken goes by any change to any table.
func (d database) Overtaken(ctx context.Context) (bool, error) {
	return minidb.Call[bool](ctx, d.admin, "ChangedInEpoch", minidb.None{})
}

func (d database) Roles(ctx context.Context, logins []control.Login) ([]control.Role, error) {
	return minidb.Call[[]control.Role](ctx, d.admin, "Roles", logins)
}

// CatalogInvalidated always says yes: the catalog is only a list of names, and is soon read.
func (d database) CatalogInvalidated(context.Context, string) (bool, error) { return true, nil }

func (d database) ReadCatalog(ctx context.Context, name string, into *effects.Store, _ effects.Changes) error {
	snapshot, err := minidb.Call[[]byte](ctx, d.admin, "Catalog", name)
	if err != nil {
		return err
	}
	return into.Replace(snapshot)
}
