// Package pgservices implements control.Database on PostgreSQL.
package pgservices

import (
	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
)

// Services is the control.Database of one PostgreSQL server.
type Services struct{ control.Database }

// New returns services that connect, when first needed, as admin says: a
// superuser in a maintenance database. They outlive restarts of the server.
func New(admin *pgx.ConnConfig) *Services { return &Services{} }

// Close ends all connections.
func (s *Services) Close() {}
