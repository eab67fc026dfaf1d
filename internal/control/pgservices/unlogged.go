package pgservices

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// unloggedDataQuery lists the unlogged tables that have a page, and the unlogged sequences that have been used, unless one only serves such a table.
const unloggedDataQuery = `select format('%s.%I', relnamespace::regnamespace, relname), relkind = 'S' from pg_class c
where case when relpersistence <> 'u' then false when relkind = 'r' then pg_relation_size(oid) > 0
  when relkind = 'S' then pg_sequence_last_value(oid) is not null and not exists (select from pg_depend join pg_class t on t.oid = refobjid
    where classid = 'pg_class'::regclass and objid = c.oid and refclassid = classid and t.relpersistence = 'u') end`

var errRow = errors.New("the table has a row")

// rowDetector ends a COPY at its first row.
type rowDetector struct{}

func (rowDetector) Write([]byte) (int, error) { return 0, errRow }

// UnloggedData describes a relation of that database whose content a promotion would discard, or returns "".
func (s *Services) UnloggedData(ctx context.Context, oid uint32) (found string, err error) {
	var database string
	if err := s.general.QueryRow(ctx, `select coalesce((select datname::text from pg_database where oid = $1), '')`, oid).Scan(&database); err != nil || database == "" {
		return "", err
	}
	err = s.visit(ctx, database, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, unloggedDataQuery) // the rows carry the error
		relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
			Name     string
			Sequence bool
		}])
		for _, r := range relations {
			if !r.Sequence { // to plan a SELECT would run the functions in the table's indexes, as a superuser
				_, err = conn.PgConn().CopyTo(ctx, rowDetector{}, "copy "+r.Name+" to stdout")
			}
			if r.Sequence || errors.Is(err, errRow) {
				found = r.Name + " in the database " + database
				return nil
			} else if err != nil {
				break
			}
		}
		return err
	})
	if err != nil {
		return "", fmt.Errorf("the database %s: %w", database, err)
	}
	return found, nil
}
