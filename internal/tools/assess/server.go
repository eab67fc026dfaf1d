package assess

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/effects"
)

// server is what has been learnt of the one that is assessed.
type server struct {
	config          *pgx.ConnConfig
	database        string // the URL's, which stands for any that the log does not name
	release, prefix string
	isolation       map[[2]string]effects.Isolation // the defaults, by role and database, of which either may be empty

	obstacles, notes, logNotes []Finding
}

func examine(ctx context.Context, dsn string) (*server, error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.ConnectTimeout, config.DefaultQueryExecMode = cmp.Or(config.ConnectTimeout, 10*time.Second), pgx.QueryExecModeExec
	config.RuntimeParams["application_name"] = "holdfast assess"
	s := &server{config: config, isolation: map[[2]string]effects.Isolation{}}
	var databases []string
	err = s.in(ctx, config.Database, func(conn *pgx.Conn) error {
		if err := conn.QueryRow(ctx, `select current_database(), current_setting('server_version'), current_setting('log_line_prefix'),
			array(select datname::text from pg_database where datallowconn order by 1)`).Scan(&s.database, &s.release, &s.prefix, &databases); err != nil {
			return err
		}
		if err := s.readIsolation(ctx, conn); err != nil {
			return err
		}
		return s.apply(ctx, conn, serverChecks, "")
	})
	if err != nil {
		return nil, err
	}
	for _, name := range databases {
		if err := s.in(ctx, name, func(conn *pgx.Conn) error { return s.apply(ctx, conn, databaseChecks, name+": ") }); err != nil {
			add(&s.notes, "These databases were not examined", "Grant the role CONNECT on them, and admit it in pg_hba.conf.", name+": "+brief(err))
		}
	}
	return s, ctx.Err()
}

// in uses a connection that can write nothing, and gives up a lock rather than keep others waiting behind it.
func (s *server) in(ctx context.Context, database string, use func(*pgx.Conn) error) error {
	config := s.config.Copy()
	config.Database = database
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, "set default_transaction_read_only = on; set lock_timeout = '2s'; set search_path = pg_catalog, pg_temp"); err != nil {
		return err
	}
	return use(conn)
}

// catalog returns nil, and leaves a note, if it cannot be read.
func (s *server) catalog(ctx context.Context, database string) (catalog *effects.Analyzer) {
	err := s.in(ctx, database, func(conn *pgx.Conn) (err error) {
		catalog, err = effects.ReadAsGuest(ctx, conn.PgConn())
		return err
	})
	if err != nil {
		add(&s.notes, "The catalogs of these databases were not read", "Their transactions count as unknown.", database+": "+brief(err))
	}
	return catalog
}

func brief(err error) string {
	lines := strings.Split(err.Error(), "\n")
	_, last, _ := strings.Cut(lines[len(lines)-1], "server error: ")
	return cmp.Or(last, strings.TrimSpace(lines[len(lines)-1]))
}

func (s *server) readIsolation(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, `select '', '', setting from pg_settings where name = 'default_transaction_isolation' and source not in ('database', 'user', 'database user')
		union all select coalesce(rolname::text, ''), coalesce(datname::text, ''), split_part(s, '=', 2) from pg_db_role_setting
		left join pg_roles r on r.oid = setrole left join pg_database d on d.oid = setdatabase, unnest(setconfig) s where s like 'default\_transaction\_isolation=%'`)
	var role, database, level string
	_, err := pgx.ForEachRow(rows, []any{&role, &database, &level}, func() error {
		if s.isolation[[2]string{role, database}] = effects.ReadCommitted; usesSnapshot.MatchString(level) {
			s.isolation[[2]string{role, database}] = effects.Snapshot
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("read the roles' defaults: %w", err)
	}
	return nil
}

func (s *server) isolationOf(role, database string) effects.Isolation {
	return cmp.Or(s.isolation[[2]string{role, database}], s.isolation[[2]string{role, ""}], s.isolation[[2]string{"", database}], s.isolation[[2]string{}])
}
