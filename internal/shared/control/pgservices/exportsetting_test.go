package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// GiveSetting has the lookups on that connection take the server to have a setting of a later release.
func GiveSetting(ctx context.Context, conn *pgx.Conn, name, value string) error {
	reader, err := readerOf(ctx, conn)
	if err == nil {
		reader.settings[name] = serverSetting{value: &value}
	}
	return err
}
