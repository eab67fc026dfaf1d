package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
)

// The tests are outside the package, because their kit depends on it.
var Freeze = freeze

// ReadRoles makes one lookup on a connection of the test's own.
func ReadRoles(ctx context.Context, conn *pgx.Conn, logins ...control.Login) ([]control.Role, error) {
	reader, err := readerOf(ctx, conn)
	if err != nil {
		return nil, err
	}
	return reader.readRoles(ctx, conn, logins)
}
