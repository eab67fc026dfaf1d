package builtin

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/minidb"
)

// Database returns the server as the services for proxies need it.
func (s *Server) Database() control.Database { return database{s.admin} }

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

func (d database) Clients(ctx context.Context, before time.Time) ([]control.Backend, error) {
	return minidb.Call[[]control.Backend](ctx, d.admin, "Clients", time.Since(before))
}

func (d database) Fence(ctx context.Context, b control.Backend) error {
	_, err := minidb.Call[minidb.None](ctx, d.admin, "Fence", b)
	return err
}

func (d database) Cancel(ctx context.Context, b control.Backend) error {
	_, err := minidb.Call[minidb.None](ctx, d.admin, "Cancel", b)
	return err
}

func (d database) Committed(ctx context.Context, from, to control.LSN, tokens []string) ([]bool, error) {
	return minidb.Call[[]bool](ctx, d.admin, "Committed", minidb.Search{From: from, To: to, Tokens: tokens})
}

func (d database) Roles(ctx context.Context, logins []control.Login) ([]control.Role, error) {
	return minidb.Call[[]control.Role](ctx, d.admin, "Roles", logins)
}

// Fingerprint hashes the snapshot itself, which is only a list of names.
func (d database) Fingerprint(ctx context.Context, name string) (string, error) {
	snapshot, err := d.Catalog(ctx, name)
	return fmt.Sprintf("%x", sha256.Sum256(snapshot)), err
}

func (d database) Catalog(ctx context.Context, name string) ([]byte, error) {
	return minidb.Call[[]byte](ctx, d.admin, "Catalog", name)
}
