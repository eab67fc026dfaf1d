package traffic

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/drill/history"
)

// No table has a unique index on op: a write that runs twice must leave two
// rows, not an error.
var schema = []string{
	"DROP TABLE IF EXISTS drill_trucks",
	"DROP TABLE IF EXISTS drill_loads",
	"DROP TABLE IF EXISTS drill_pings",
	"CREATE TABLE drill_trucks (id int PRIMARY KEY, moves bigint NOT NULL, last_op bigint NOT NULL, prev_op bigint NOT NULL, notes text NOT NULL)",
	"CREATE TABLE drill_loads (id bigserial PRIMARY KEY, op bigint NOT NULL, truck int NOT NULL)",
	"CREATE TABLE drill_pings (op bigint, truck int, tenant text, expected text)",
}

// tables has the queries for what the check needs of a mix's rows. {OURS} stands for a condition.
type tables struct{ trucks, loads, pings string }

var freightTables = tables{
	trucks: "SELECT id, moves, last_op, prev_op FROM drill_trucks WHERE {OURS}",
	loads:  "SELECT 0, id, op FROM drill_loads WHERE {OURS}",
	pings:  "SELECT op, tenant, expected FROM drill_pings WHERE {OURS}",
}

func where(query, ours string) string { return strings.ReplaceAll(query, "{OURS}", ours) }

// copyBatch is the number of trucks loaded by one transaction.
const copyBatch = 100_000

// CreateTables replaces the tables of the mix.
func (c *Config) CreateTables(ctx context.Context, dsn string, trucks, noteBytes int) error {
	if c.App {
		return createAppTables(ctx, dsn, trucks, noteBytes)
	}
	if c.ORM {
		return c.createORMTables(ctx, dsn, trucks, noteBytes)
	}
	return CreateTables(ctx, dsn, trucks, noteBytes)
}

// CreateTables replaces the three drill_ tables, and loads trucks that each
// carry noteBytes of padding.
func CreateTables(ctx context.Context, dsn string, trucks, noteBytes int) error {
	if trucks < 1 || noteBytes < 0 {
		return fmt.Errorf("cannot make %d trucks with %d bytes of notes each", trucks, noteBytes)
	}
	return withConn(ctx, dsn, func(db *pgx.Conn) error {
		for _, statement := range schema {
			if _, err := db.Exec(ctx, statement); err != nil {
				return fmt.Errorf("create the tables: %w", err)
			}
		}
		notes := strings.Repeat("n", noteBytes)
		for first := 0; first < trucks; first += copyBatch {
			if err := copyTrucks(ctx, db, first, min(first+copyBatch, trucks), notes); err != nil {
				return fmt.Errorf("load the trucks: %w", err)
			}
		}
		return nil
	})
}

func copyTrucks(ctx context.Context, db *pgx.Conn, first, end int, notes string) error {
	rows, pipe := io.Pipe()
	defer rows.Close()
	go func() {
		out := bufio.NewWriterSize(pipe, 1<<16)
		for id := first; id < end; id++ {
			fmt.Fprintf(out, "%d\t0\t0\t0\t%s\n", id, notes)
		}
		pipe.CloseWithError(out.Flush())
	}()
	_, err := db.PgConn().CopyFrom(ctx, rows, "COPY drill_trucks FROM STDIN")
	return err
}

// withConn lends out a connection that leaves no state behind it, so that any
// pooler can carry it.
func withConn(ctx context.Context, dsn string, use func(*pgx.Conn) error) error {
	cfg, err := pgx.ParseConfig(dsn)
	if err != nil {
		return err
	}
	cfg.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol
	db, err := pgx.ConnectConfig(ctx, cfg)
	if err != nil {
		return err
	}
	defer db.Close(ctx)
	return use(db)
}

func forEachRow(ctx context.Context, db *pgx.Conn, query string, into []any, each func()) error {
	rows, _ := db.Query(ctx, query) // ForEachRow returns the query's error too
	_, err := pgx.ForEachRow(rows, into, func() error { each(); return nil })
	return err
}

func (t *Traffic) readTrucks(ctx context.Context, db *pgx.Conn) (map[int32]history.Truck, error) {
	trucks := map[int32]history.Truck{}
	var id int32
	var truck history.Truck
	query := where(t.tables.trucks, fmt.Sprintf("moves > 0 AND id %% %d = %d", t.cfg.Shards, t.cfg.Shard))
	err := forEachRow(ctx, db, query, []any{&id, &truck.Moves, &truck.Op, &truck.PrevOp}, func() { trucks[id] = truck })
	return trucks, err
}

func (t *Traffic) countTrucks(ctx context.Context, db *pgx.Conn) (int, error) {
	if t.cfg.App {
		return t.readAppSetup(ctx, db)
	}
	if t.cfg.ORM {
		return countOrders(ctx, db)
	}
	var last int
	if err := db.QueryRow(ctx, "SELECT max(id) FROM drill_trucks").Scan(&last); err != nil {
		return 0, fmt.Errorf("read drill_trucks, which `holdfast drill init` creates: %w", err)
	}
	return last + 1, nil
}

// readStart notes how many trucks there are and where earlier runs left them.
func (t *Traffic) readStart(ctx context.Context) error {
	return withConn(ctx, t.cfg.DSNs[0], func(db *pgx.Conn) (err error) {
		count, err := t.countTrucks(ctx, db)
		if err != nil {
			return err
		}
		if t.trucks = count / t.cfg.Shards; t.trucks == 0 {
			return fmt.Errorf("%d trucks in a table are too few for %d shards", count, t.cfg.Shards)
		}
		// Shards start together, and would collide in replacing the same functions.
		if t.cfg.Varied {
			if _, err := db.Exec(ctx, "LOCK drill_trucks IN SHARE UPDATE EXCLUSIVE MODE; "+strings.Join(pingFunction, "; ")); err != nil {
				return fmt.Errorf("create the functions for varied writes, which need PostgreSQL: %w", err)
			}
		}
		if err := t.prepareHazards(ctx, db); err != nil {
			return err
		}
		t.before, err = t.readTrucks(ctx, db)
		return err
	})
}

// ReadTables returns the rows that belong to this run, as the server at dsn has them.
func (t *Traffic) ReadTables(ctx context.Context, dsn string) (history.Tables, error) {
	var tables history.Tables
	err := withConn(ctx, dsn, func(db *pgx.Conn) (err error) {
		if tables.Trucks, err = t.readTrucks(ctx, db); err != nil {
			return err
		}
		ours := fmt.Sprintf("op > %d AND op <= %d", t.firstID, t.lastID.Load())
		var load history.LoadRow
		err = forEachRow(ctx, db, where(t.tables.loads, ours), []any{&load.Table, &load.ID, &load.Op},
			func() { tables.Loads = append(tables.Loads, load) })
		if err != nil {
			return err
		}
		if tables.Receipts, err = t.storedReceipts(ctx, db, ours); err != nil {
			return err
		}
		var ping history.PingRow
		return forEachRow(ctx, db, where(t.tables.pings, ours), []any{&ping.Op, &ping.Tenant, &ping.Expected},
			func() { tables.Pings = append(tables.Pings, ping) })
	})
	return tables, err
}
