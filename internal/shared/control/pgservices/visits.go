package pgservices

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/rawio"
)

// A server lets a superuser past a database's CONNECTION LIMIT, but counts it against others, unless it is
// a WAL sender. Such a one takes only simple queries.

func (s *Services) loginTo(database string) *pgx.ConnConfig {
	cfg := s.admin.Copy()
	cfg.Database = database
	s.amend(cfg)
	dialBy(cfg, rawio.Conn)
	return cfg
}

// connect opens a connection to one of the application's databases.
func (s *Services) connect(ctx context.Context, database string) (*pgx.Conn, error) {
	conn, err := pgx.ConnectConfig(ctx, s.loginTo(database))
	if code := sqlState(err); code == noSuchDatabase || code == closedDatabase {
		return nil, fmt.Errorf("%w: %s", control.ErrNoDatabase, database)
	}
	return conn, err
}

func (s *Services) connectAsSender(ctx context.Context, database string) (*pgx.Conn, error) {
	cfg := s.loginTo(database)
	cfg.RuntimeParams["replication"], cfg.DefaultQueryExecMode = "database", pgx.QueryExecModeSimpleProtocol
	return pgx.ConnectConfig(ctx, cfg)
}

// visit runs f on a connection of its own to that database.
func (s *Services) visit(ctx context.Context, database string, f func(*pgx.Conn) error) error {
	return s.visitBy(ctx, s.connect, database, f)
}

// visitBesideLimit is visit for an f that simple queries serve. It takes no client's place while the server has a WAL sender to spare.
func (s *Services) visitBesideLimit(ctx context.Context, database string, f func(*pgx.Conn) error) error {
	rows, _ := s.general.Query(ctx, "select datname::text from pg_database where datconnlimit > 0") // the rows carry the error
	limited, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	if !slices.Contains(limited, database) { // a name need not be valid in our encoding, so it is no parameter
		return s.visit(ctx, database, f)
	}
	return s.visitBy(ctx, func(ctx context.Context, database string) (*pgx.Conn, error) {
		if sender, err := s.connectAsSender(ctx, database); err == nil {
			return sender, nil
		}
		return s.connect(ctx, database)
	}, database, f)
}

func (s *Services) visitBy(ctx context.Context, connect func(context.Context, string) (*pgx.Conn, error), database string, f func(*pgx.Conn) error) error {
	select {
	case s.visits <- struct{}{}:
		defer func() { <-s.visits }()
	case <-ctx.Done():
		return ctx.Err()
	}
	conn, err := connect(ctx, database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return f(conn)
}
