package pgservices

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// unloggedDataQuery lists the unlogged tables that have a page, and the unlogged sequences, unless one only serves such a table.
const unloggedDataQuery = `select oid, format('%s.%I', relnamespace::regnamespace, relname), relkind = 'S' from pg_class c
where case when relpersistence <> 'u' then false when relkind = 'r' then pg_relation_size(oid) > 0
  when relkind = 'S' then not exists (select from pg_depend join pg_class t on t.oid = refobjid
    where classid = 'pg_class'::regclass and objid = c.oid and refclassid = classid and t.relpersistence = 'u')
    or exists (select from pg_depend left join pg_attrdef d on classid = 'pg_attrdef'::regclass and d.oid = objid left join pg_class t on t.oid = adrelid
    where refclassid = 'pg_class'::regclass and refobjid = c.oid and t.relpersistence is distinct from 'u') end`

// preparedDataQuery names an unlogged table that a prepared transaction has written to, or a relation that one may have made unlogged.
const preparedDataQuery = `select coalesce(min(relation::regclass::text), '') from pg_locks left join pg_class c on c.oid = relation
where pid is null and locktype = 'relation' and database = (select oid from pg_database where datname = current_database())
  and (mode = 'AccessExclusiveLock' or mode = 'RowExclusiveLock' and relpersistence = 'u' and relkind = 'r')`

// Only a SELECT shows where setval(..., false) has put a sequence. But its owner could put something else under that name, whose functions
// would run as a superuser. A view holds on to a relation, and runs nothing until it is read.
const (
	viewSequence = `set local session_replication_role = replica; create temporary view place as select last_value, is_called from `
	isViewOf     = `select exists (select from pg_rewrite r join pg_depend on classid = 'pg_rewrite'::regclass and objid = r.oid
  where ev_class = 'pg_temp.place'::regclass and refclassid = 'pg_class'::regclass and refobjid = $1)`
	hasMoved = `select is_called or last_value <> seqstart from pg_temp.place, pg_sequence where seqrelid = $1`
)

type unloggedRelation struct {
	OID      uint32
	Name     string
	Sequence bool
}

func (r unloggedRelation) hasData(ctx context.Context, conn *pgx.Conn) (bool, error) {
	if r.Sequence {
		return r.hasMoved(ctx, conn)
	}
	// To plan a SELECT would run the functions in the table's indexes, as a superuser.
	_, err := conn.PgConn().CopyTo(ctx, rowDetector{}, "copy "+r.Name+" to stdout")
	if errors.Is(err, errRow) {
		return true, nil
	}
	return false, err
}

func (r unloggedRelation) hasMoved(ctx context.Context, conn *pgx.Conn) (moved bool, err error) {
	tx, err := conn.Begin(ctx)
	if err != nil {
		return false, err
	}
	defer tx.Rollback(ctx) //nolint:errcheck // a failure closes the connection, to the same effect
	if _, err := tx.Exec(ctx, viewSequence+r.Name); err != nil {
		return false, err
	}
	var same bool
	if err := tx.QueryRow(ctx, isViewOf, pgx.QueryExecModeExec, r.OID).Scan(&same); err != nil {
		return false, err
	} else if !same {
		return false, fmt.Errorf("%s has just been replaced", r.Name)
	}
	err = tx.QueryRow(ctx, hasMoved, pgx.QueryExecModeExec, r.OID).Scan(&moved)
	return moved, err
}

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
		// It comes first, so that one which commits meanwhile is seen either way.
		if err := conn.QueryRow(ctx, preparedDataQuery).Scan(&found); err != nil {
			return err
		} else if found != "" {
			found += ", which a prepared transaction has changed, in the database " + database
			return nil
		}
		rows, _ := conn.Query(ctx, unloggedDataQuery) // the rows carry the error
		relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[unloggedRelation])
		for _, r := range relations {
			if has, err := r.hasData(ctx, conn); err != nil {
				return err
			} else if has {
				found = r.Name + " in the database " + database
				return nil
			}
		}
		return err
	})
	if err != nil {
		return "", fmt.Errorf("the database %s: %w", database, err)
	}
	return found, nil
}
