package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// neighboursQuery needs no look at partitions, each of which has its own row in pg_constraint.
const neighboursQuery = `select unnest($1::text[])
union select unnest(array[child.relname, parent.relname])::text collate "default"
from pg_constraint join pg_class child on child.oid = conrelid join pg_class parent on parent.oid = confrelid
where array[child.relname, parent.relname]::text[] && $1`

// WithNeighbours implements server.Keyed.
func (s *Services) WithNeighbours(ctx context.Context, database string, tables []string) (all []string, err error) {
	err = s.inDatabase(ctx, database, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, neighboursQuery, tables) // the rows carry the error
		all, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	return all, err
}
