package traffic

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/lib/pq"

	"holdfast/internal/tools/drill/history"
)

// DriverNames lists the ways in which a session can talk to the server.
func DriverNames() []string {
	return []string{"pgx-prepared", "pgx-describe", "pgx-extended", "pgx-simple", "pq"}
}

var pgxModes = map[string]pgx.QueryExecMode{
	"pgx-prepared": pgx.QueryExecModeCacheStatement,
	"pgx-describe": pgx.QueryExecModeDescribeExec,
	"pgx-extended": pgx.QueryExecModeExec,
	"pgx-simple":   pgx.QueryExecModeSimpleProtocol,
}

// conn is one connection of one driver. Its calls take no context, because
// watching one costs more than the rest of a short query; the session bounds
// them with a deadline on the socket.
type conn interface {
	// prepare readies the session's own lookup, and the other statements if the
	// driver keeps them.
	prepare(lookup string, others []string) error
	// keep prepares those statements, if the driver keeps any.
	keep(statements []string) error
	lookup(truck int32) row
	query(sql string, args ...any) row
	// each lends the reply to read.
	each(sql string, args []any, read func(rows) error) error
	exec(sql string, args ...any) error
	begin(options sql.TxOptions) error
	commit() error
	rollback() error
	// cancel sends a cancel request, if the driver can without giving up the
	// connection. Unlike the rest, it may be called from any goroutine.
	cancel(ctx context.Context)
	close()
}

type row interface{ Scan(into ...any) error }

type rows interface {
	row
	Next() bool
	Err() error
}

// identity overrides an address's user, and adds to its startup parameters.
type identity struct {
	user, password string
	parameters     map[string]string
}

// dialer remembers the first socket that it opens for a login, which is the
// session's. Later ones carry cancel requests.
type dialer struct {
	patience time.Duration
	socket   net.Conn
	loggedIn bool
}

func (d *dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&net.Dialer{Timeout: d.patience}).DialContext(ctx, network, address)
	if err != nil || d.loggedIn {
		return socket, err
	}
	d.socket = socket
	return socket, socket.SetDeadline(time.Now().Add(d.patience))
}

func (d *dialer) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}

func (d *dialer) DialTimeout(network, address string, _ time.Duration) (net.Conn, error) {
	return d.Dial(network, address)
}

// dial logs in, and returns the connection with the socket beneath it.
func dial(ctx context.Context, driverName, dsn string, who identity, patience time.Duration) (c conn, socket net.Conn, err error) {
	d := &dialer{patience: patience}
	if mode, ok := pgxModes[driverName]; ok {
		c, err = dialPgx(ctx, dsn, who, mode, d)
	} else {
		c, err = dialPq(ctx, dsn, who, d)
	}
	d.loggedIn = true
	return c, d.socket, err
}

type pgxConn struct {
	db        *pgx.Conn
	mode      pgx.QueryExecMode
	lookupSQL string // its text, or its name once prepared
}

func dialPgx(ctx context.Context, dsn string, who identity, mode pgx.QueryExecMode, d *dialer) (conn, error) {
	cfg, err := pgx.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	cfg.DefaultQueryExecMode, cfg.DialFunc = mode, d.DialContext
	cfg.DescriptionCacheCapacity = 0
	if who.user == "" {
		cfg.StatementCacheCapacity = 8
	} else {
		cfg.User, cfg.Password = who.user, who.password
		maps.Copy(cfg.RuntimeParams, who.parameters)
	}
	db, err := pgx.ConnectConfig(ctx, cfg)
	return &pgxConn{db: db, mode: mode}, err
}

func (c *pgxConn) prepare(lookup string, others []string) error {
	c.lookupSQL = lookup
	if c.mode == pgx.QueryExecModeExec || c.mode == pgx.QueryExecModeSimpleProtocol {
		return nil
	}
	// Every session uses this one name, for different texts.
	c.lookupSQL = "lookup"
	if _, err := c.db.Prepare(context.Background(), c.lookupSQL, lookup); err != nil {
		return err
	}
	return c.keep(others)
}

func (c *pgxConn) keep(statements []string) (err error) {
	for i := 0; err == nil && c.mode == pgx.QueryExecModeCacheStatement && i < len(statements); i++ {
		_, err = c.db.Prepare(context.Background(), statements[i], statements[i])
	}
	return err
}

func (c *pgxConn) each(sql string, args []any, read func(rows) error) error {
	reply, err := c.db.Query(context.Background(), sql, args...)
	if err != nil {
		return err
	}
	defer reply.Close()
	return read(reply)
}

func (c *pgxConn) lookup(truck int32) row { return c.query(c.lookupSQL, truck) }

func (c *pgxConn) query(sql string, args ...any) row {
	return c.db.QueryRow(context.Background(), sql, args...)
}

func (c *pgxConn) exec(sql string, args ...any) error {
	_, err := c.db.Exec(context.Background(), sql, args...)
	return err
}

func (c *pgxConn) begin(options sql.TxOptions) error {
	switch {
	case options.Isolation == sql.LevelRepeatableRead:
		return c.exec("BEGIN ISOLATION LEVEL REPEATABLE READ")
	case options.ReadOnly:
		return c.exec("BEGIN READ ONLY")
	}
	return c.exec("BEGIN")
}

func (c *pgxConn) commit() error {
	tag, err := c.db.Exec(context.Background(), "COMMIT")
	if err == nil && tag.String() != "COMMIT" {
		return pgx.ErrTxCommitRollback
	}
	return err
}

func (c *pgxConn) rollback() error {
	if c.db.PgConn().TxStatus() == 'I' {
		return nil
	}
	return c.exec("ROLLBACK")
}

func (c *pgxConn) cancel(ctx context.Context) { _ = c.db.PgConn().CancelRequest(ctx) }
func (c *pgxConn) close()                     { _ = c.db.Close(context.Background()) }

// pqConn holds one connection of database/sql, so that the pool cannot hide a
// dropped session by running the statement again on another.
type pqConn struct {
	pool *sql.DB
	db   *sql.Conn
	stmt *sql.Stmt
	tx   *sql.Tx

	lookupSQL string
}

func dialPq(ctx context.Context, dsn string, who identity, d *dialer) (conn, error) {
	cfg, err := pq.NewConfig(dsn)
	if err != nil {
		return nil, err
	}
	if cfg.SSLMode == "" {
		cfg.SSLMode = pq.SSLModePrefer // as every other driver reads the same address
	}
	if who.user != "" {
		cfg.User, cfg.Password = who.user, who.password
		parameters := maps.Clone(who.parameters)
		maps.Copy(parameters, cfg.Runtime)
		cfg.Runtime = parameters
	}
	connector, err := pq.NewConnectorConfig(cfg)
	if err != nil {
		return nil, err
	}
	connector.Dialer(d)
	pool := sql.OpenDB(connector)
	db, err := pool.Conn(ctx)
	if err != nil {
		return nil, errors.Join(err, pool.Close())
	}
	return &pqConn{pool: pool, db: db}, nil
}

func (c *pqConn) prepare(lookup string, _ []string) (err error) {
	c.lookupSQL = lookup
	c.stmt, err = c.db.PrepareContext(context.Background(), lookup) //nolint:sqlclosecheck // It lives as long as the connection.
	return err
}

func (c *pqConn) keep([]string) error { return nil }

func (c *pqConn) each(sql string, args []any, read func(rows) error) error {
	query := c.db.QueryContext
	if c.tx != nil {
		query = c.tx.QueryContext
	}
	reply, err := query(context.Background(), sql, args...)
	if err != nil {
		return err
	}
	defer reply.Close()
	return cmp.Or(read(reply), reply.Err())
}

func (c *pqConn) lookup(truck int32) row {
	if c.tx != nil {
		// database/sql deadlocks if a connection's own statement fails inside a transaction.
		return c.query(c.lookupSQL, truck)
	}
	return c.stmt.QueryRowContext(context.Background(), truck)
}

func (c *pqConn) query(sql string, args ...any) row {
	if c.tx != nil {
		return c.tx.QueryRowContext(context.Background(), sql, args...)
	}
	return c.db.QueryRowContext(context.Background(), sql, args...)
}

func (c *pqConn) exec(sql string, args ...any) (err error) {
	if c.tx != nil {
		_, err = c.tx.ExecContext(context.Background(), sql, args...)
	} else {
		_, err = c.db.ExecContext(context.Background(), sql, args...)
	}
	return err
}

func (c *pqConn) begin(options sql.TxOptions) (err error) {
	c.tx, err = c.db.BeginTx(context.Background(), &options)
	return err
}

func (c *pqConn) commit() error   { return c.end((*sql.Tx).Commit) }
func (c *pqConn) rollback() error { return c.end((*sql.Tx).Rollback) }

func (c *pqConn) end(how func(*sql.Tx) error) error {
	tx := c.tx
	if c.tx = nil; tx == nil {
		return nil
	}
	return how(tx)
}

// lib/pq gives up a connection on which it has cancelled a statement.
func (c *pqConn) cancel(context.Context) {}

func (c *pqConn) close() {
	_ = c.rollback() // closing waits for an open transaction
	_ = c.db.Close()
	_ = c.pool.Close()
}

// describe turns any driver's error into a code, and says whether the
// connection went with it.
func describe(err error) (failure history.Failure, dropped bool) {
	failure.Message = err.Error()
	var pgxErr *pgconn.PgError
	var pqErr *pq.Error
	var netErr net.Error
	switch {
	case errors.As(err, &pgxErr):
		failure.Code, dropped = pgxErr.Code, cmp.Or(pgxErr.SeverityUnlocalized, pgxErr.Severity) != "ERROR"
		failure.Message = strings.TrimSpace(failure.Message + " " + pgxErr.Detail)
	case errors.As(err, &pqErr):
		failure.Code, dropped = string(pqErr.Code), pqErr.Fatal()
		failure.Message = strings.TrimSpace(failure.Message + " " + pqErr.Detail)
	case errors.Is(err, pgx.ErrTxCommitRollback), errors.Is(err, pq.ErrInFailedTransaction):
		failure.Code = history.CodeRolledBack
	case errors.Is(err, os.ErrDeadlineExceeded), pgconn.Timeout(err):
		failure.Code, dropped = history.CodeTimeout, true
	case errors.As(err, &netErr), errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF),
		errors.Is(err, driver.ErrBadConn), errors.Is(err, sql.ErrConnDone), errors.Is(err, pgconn.ErrConnClosed):
		failure.Code, dropped = history.CodeClosed, true
	default:
		failure.Code, dropped = history.CodeDriver, true
	}
	return failure, dropped
}
