package pgservices

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
)

const (
	// A name need not be valid in our encoding. The short deadlock_timeout has autovacuum give way.
	unloggedSettings = `set synchronous_commit = local; set lock_timeout = '1s'; set deadlock_timeout = '10ms'; set client_encoding = 'SQL_ASCII'`

	thisDatabase = `(select oid from pg_database where datname = current_database())`

	// sequenceReadsQuery gives a statement for each unlogged sequence.
	sequenceReadsQuery = `select format('select %L::text, last_value, is_called from %s', pg_relation_filepath(oid), oid::regclass)
from pg_class where relpersistence = 'u' and relkind = 'S'`

	notesQuery = `select setdatabase from pg_db_role_setting, unnest(setconfig) s
where pg_get_userbyid(setrole) = session_user and starts_with(s, 'holdfast.unlogged=') and not pg_is_in_recovery()`
)

// SequenceState is what a sequence gives next.
type SequenceState struct {
	Last   int64
	Called bool
}

// SequenceStates is by the path of each one's file in the data directory.
type SequenceStates map[string]SequenceState

// SequencesAreAt reports whether each of those unlogged sequences of a database is seen to be in that state.
func (s *Services) SequencesAreAt(ctx context.Context, database uint32, states SequenceStates) bool {
	same := 0
	err := s.visitByOID(ctx, database, func(conn *pgx.Conn) error {
		rows, _ := conn.Query(ctx, sequenceReadsQuery) // the rows carry the error
		reads, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return err
		}
		results, err := conn.PgConn().Exec(ctx, strings.Join(reads, ";")).ReadAll()
		for _, result := range results {
			for _, row := range result.Rows {
				if state, listed := states[string(row[0])]; listed && string(row[1]) == fmt.Sprint(state.Last) && (string(row[2]) == "t") == state.Called {
					same++
				}
			}
		}
		return err
	})
	return err == nil && same == len(states)
}

// A primary of 18bf6ada that ends by plan makes its unlogged relations logged, and notes them in a setting of the agents' role, which pg_upgrade keeps.
//
//go:embed persistence.sql
var makeUnlogged string

// RestoreUnlogged implements server.UnloggedCarrier.
func (s *Services) RestoreUnlogged(ctx context.Context) (err error) {
	rows, _ := s.general.Query(ctx, notesQuery) // the rows carry the error
	noted, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	for _, database := range noted {
		visited := false
		failure := s.visitByOID(ctx, database, func(conn *pgx.Conn) error {
			visited = true
			// The commit is sent by itself, so that work which ctx has given up cannot take effect later.
			if err := conn.PgConn().Exec(ctx, beginUnannounced+";"+makeUnlogged).Close(); err != nil {
				return err
			}
			return conn.PgConn().Exec(context.WithoutCancel(ctx), "commit").Close()
		})
		if code := sqlState(failure); visited && code != "" && code != lockNotAvailable && code != deadlockDetected && !strings.HasPrefix(code, interventionClass) ||
			errors.Is(failure, control.ErrNoDatabase) {
			failure = fmt.Errorf("%w: %w", server.ErrStaysLogged, failure)
		}
		err = errors.Join(err, failure)
	}
	return err
}

const deadlockDetected, interventionClass = "40P01", "57"

// visitByOID passes over a database that is gone. It returns control.ErrNoDatabase for one that takes no connections.
func (s *Services) visitByOID(ctx context.Context, oid uint32, f func(conn *pgx.Conn) error) error {
	var database string
	if err := s.general.QueryRow(ctx, `select coalesce((select datname::text from pg_database where oid = $1 and datconnlimit <> -2), '')`, oid).Scan(&database); err != nil || database == "" {
		return err
	}
	err := s.visit(ctx, database, func(conn *pgx.Conn) error {
		if err := conn.PgConn().Exec(ctx, unloggedSettings).Close(); err != nil {
			return err
		}
		return f(conn)
	})
	if err != nil {
		return fmt.Errorf("the database %s: %w", database, err)
	}
	return nil
}
