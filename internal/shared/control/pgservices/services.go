// Package pgservices implements server.Database on PostgreSQL. All that it
// adds to a database's schema is the event trigger.
package pgservices

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/rawio"
	"holdfast/internal/shared/wait"
)

// ApplicationName marks the services' own connections in pg_stat_activity.
const ApplicationName = "holdfast control"

// The services' connections, by use.
const (
	generalConnections = 4 // a barrier, two scans and one to spare
	visitConnections   = 4 // brief ones, to the databases of applications
	watchConnections   = 6 // lasting ones, to those databases, and more as the server has room
)

// The SQLSTATEs that the services act on.
const (
	noSuchDatabase = "3D000"
	closedDatabase = "55000"
	undefinedFile  = "58P01"
	internalError  = "XX000"
)

// Services is the server.Database of one PostgreSQL server.
type Services struct {
	admin     *pgx.ConnConfig
	amend     func(*pgx.ConnConfig)
	positions *pgxpool.Pool // one connection, so that the frontier waits for nothing else
	flushes   *pgxpool.Pool // one too, whose commits do not wait for the standbys
	roles     *pgxpool.Pool // one connection, which keeps a temporary function
	scans     *pgxpool.Pool // one, so that the first scan of an epoch finds the connection that was made ready
	scanning  atomic.Bool   // on that one; other scans use general
	general   *pgxpool.Pool
	endings   wait.Batcher[uint32, endings]
	visits    chan struct{}
	scanners  map[string]string // by server_version, under borrowing; see scannerDeclaration
	borrowing *semaphore.Weighted

	places     placeholder
	rivals     atomic.Pointer[rivalWatch] // during the replays
	horizons   xidHorizons
	terminates terminates
	reservedIn atomic.Pointer[time.Time] // see lifeQuery
	stop       context.CancelFunc        // ends their following
	ddlSecret  string
	watchers   watchers
}

var (
	_ server.Database = (*Services)(nil)
	_ server.Surveyed = (*Services)(nil)
)

// New returns services that connect as admin says: a superuser in a maintenance
// database. They outlive restarts of the server. They connect ahead of need,
// also to a standby, so that a failover waits for no login.
func New(admin *pgx.ConnConfig) *Services { return NewAmended(admin, func(*pgx.ConnConfig) {}) }

// NewAmended is New for a server of which more is learnt later. amend may change the copy of admin for each login.
func NewAmended(admin *pgx.ConnConfig, amend func(*pgx.ConnConfig)) *Services {
	admin = Harden(admin)
	admin.DefaultQueryExecMode = pgx.QueryExecModeCacheStatement

	// PostgreSQL compares the names in a login byte by byte, and so must we.
	maintenance := admin.Copy()
	maintenance.RuntimeParams["client_encoding"] = "SQL_ASCII"
	maintenance.RuntimeParams["plan_cache_mode"] = "force_generic_plan" // planning costs more than our queries
	local := maintenance.Copy()
	local.RuntimeParams["synchronous_commit"] = "local"
	roles := maintenance.Copy()
	delete(roles.RuntimeParams, "default_transaction_isolation") // it reports the server's
	ctx, stop := context.WithCancel(context.Background())
	s := &Services{
		stop:      stop,
		admin:     admin,
		amend:     amend,
		ddlSecret: rand.Text()[:secretLength],
		positions: newPool(maintenance, func(c *pgx.ConnConfig) { amend(c); dialBy(c, rawio.Apart) }, 1, 1),
		flushes:   newPool(local, amend, 1, 1),
		roles:     newPool(roles, amend, 1, 1),
		scans:     newPool(maintenance, amend, 1, 1),
		general:   newPool(maintenance, amend, generalConnections, generalConnections),
		borrowing: semaphore.NewWeighted(1),
		visits:    make(chan struct{}, visitConnections),
		watchers:  watchers{logins: semaphore.NewWeighted(visitConnections), all: map[watched]*watcher{}, room: watchConnections},
	}
	s.places.connect, s.places.databases = s.connectBesideLimit, map[string]*placesIn{}
	s.endings.Run = s.listEndings
	s.terminates.looks.Run, s.terminates.databases = s.countTerminates, map[string]terminated{}
	s.horizons.streams = make(chan struct{})
	go s.horizons.follow(ctx, s.general, func() error { return s.general.SendBatch(ctx, s.givingSecret()).Close() })
	go s.followTerminates(ctx)
	return s
}

func newPool(conn *pgx.ConnConfig, amend func(*pgx.ConnConfig), least, most int32) *pgxpool.Pool {
	const forever = 100 * 365 * 24 * time.Hour
	cfg, err := pgxpool.ParseConfig(conn.ConnString())
	if err != nil {
		panic(err) // conn was made from this string
	}
	cfg.ConnConfig, cfg.MinConns, cfg.MaxConns = conn, least, most
	cfg.HealthCheckPeriod, cfg.MaxConnIdleTime, cfg.MaxConnLifetime = time.Second, time.Minute, forever
	cfg.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error {
		amend(c)
		dialBy(c, rawio.Conn)
		return nil
	}
	pool, err := pgxpool.NewWithConfig(context.Background(), cfg)
	if err != nil {
		panic(err) // only a size below 1 fails
	}
	return pool
}

func dialBy(c *pgx.ConnConfig, wrap func(net.Conn, error) (net.Conn, error)) {
	dial := c.DialFunc
	c.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		return wrap(dial(ctx, network, addr))
	}
}

// Refresh finds the connections that a restart of the server has ended, so that they are replaced ahead of need.
func (s *Services) Refresh(ctx context.Context) {
	for _, pool := range []*pgxpool.Pool{s.positions, s.flushes, s.roles, s.scans, s.general} {
		for _, conn := range pool.AcquireAllIdle(ctx) {
			_ = conn.Ping(ctx) // a failure closes it
			conn.Release()
		}
	}
}

// Close ends all connections. The contexts of all calls must have ended.
func (s *Services) Close() {
	s.stop()
	s.watchers.trim(0, s.watchers.keys())
	s.positions.Close()
	s.flushes.Close()
	s.roles.Close()
	s.scans.Close()
	s.general.Close()
}

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}
