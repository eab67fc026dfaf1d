package pgservices

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"holdfast/internal/shared/effects"
)

// inTheWayQuery counts the connections that the server has left, and lists the databases that watchers must leave.
// DROP DATABASE, a rename and the use of a database as a template lock it, and wait five seconds for other sessions to go.
// Our next connection then waits behind that lock.
const inTheWayQuery = `select current_setting('max_connections')::int - (select count(*) from pg_stat_get_backend_idset()),
array(select datname::text from pg_database d where ` + takesPlace + ` or oid in (select objid from pg_locks
  where locktype = 'object' and classid = 'pg_database'::regclass and mode in ('AccessExclusiveLock', 'ShareLock')))`

// takesPlace tells whether a database's CONNECTION LIMIT is reached only because of the agent's own connections.
const takesPlace = `datconnlimit >= 0 and datconnlimit <= pg_stat_get_db_numbackends(oid)
  and datconnlimit > (select count(*) from pg_stat_activity where datid = d.oid and backend_type = 'client backend'
                         and (usename, application_name) <> (session_user, '` + ApplicationName + `'))`

// othersConnections is left free for operators, and for the services' brief connections.
const othersConnections = 20

// watchers is the lasting connections to applications' databases. A backend hears of every change to
// its catalog while it is idle, so to keep one costs nothing, and its next poll answers for all that time.
type watchers struct {
	logins *semaphore.Weighted // a failover asks for all at once, and needs the server's time itself

	mu   sync.Mutex
	all  map[watched]*watcher
	room int // for that many
}

type watched struct {
	database string
	scans    bool // which would keep a look waiting
}

type watcher struct {
	turn sync.Mutex
	conn *pgx.Conn // under turn
	// name stands for the database's as of the login, until the server is known to be a primary. Nobody waits for us to leave a standby's.
	name  string
	users int // these are under watchers.mu
	used  time.Time
	ends  bool // with its present use
}

// CatalogInvalidated implements server.Database.
func (s *Services) CatalogInvalidated(ctx context.Context, database string) (invalidated bool, err error) {
	err = s.inDatabase(ctx, database, func(conn *pgx.Conn) error {
		invalidated, err = effects.Invalidated(ctx, conn.PgConn())
		return err
	})
	return invalidated, err
}

// ReadCatalog implements server.Database. A first reading of the whole can
// take seconds, for which it must not keep the watcher from others.
func (s *Services) ReadCatalog(ctx context.Context, database string, into *effects.Store, c effects.Changes) error {
	read := func(conn *pgx.Conn) error { return into.Read(ctx, conn.PgConn(), c) }
	if c.All && !into.Whole() {
		return s.visit(ctx, database, read)
	}
	return s.inDatabase(ctx, database, read)
}

// ScanCatalog implements server.Surveyed.
func (s *Services) ScanCatalog(ctx context.Context, database string, into *effects.Store, full bool) (finish func(context.Context) error, err error) {
	var scan *effects.Scan
	err = s.onWatcher(ctx, watched{database: database, scans: true}, func(conn *pgx.Conn) error {
		scan, err = into.Scan(ctx, conn.PgConn(), full)
		return err
	})
	return func(ctx context.Context) error {
		return s.inDatabase(ctx, database, func(conn *pgx.Conn) error { return into.ReadScanned(ctx, conn.PgConn(), scan) })
	}, err
}

func (s *Services) inDatabase(ctx context.Context, database string, f func(*pgx.Conn) error) error {
	return s.onWatcher(ctx, watched{database: database}, f)
}

// onWatcher runs f on a watcher or, if there is no room and all are at work, on a visit.
func (s *Services) onWatcher(ctx context.Context, key watched, f func(*pgx.Conn) error) (err error) {
	w := s.watchers.take(key)
	if w == nil {
		return s.visit(ctx, key.database, f)
	}
	w.turn.Lock()
	defer s.watchers.give(key, w)
	if w.conn != nil && w.name != "" && w.nameNow(ctx) != w.name {
		w.disconnect()
	} else if w.conn != nil && !onStandby(w.conn) {
		w.name = ""
	}
	if w.conn != nil {
		if err = f(w.conn); err == nil {
			return nil
		}
		ended := w.conn.IsClosed() // perhaps long ago
		if w.disconnect(); !ended || ctx.Err() != nil {
			return err
		}
	}
	if err = s.watchers.logins.Acquire(ctx, 1); err != nil {
		return err
	}
	w.conn, err = s.connect(ctx, key.database)
	if s.watchers.logins.Release(1); err != nil {
		return err
	}
	if w.name = ""; onStandby(w.conn) {
		w.name = w.nameNow(ctx)
	}
	if err = f(w.conn); err != nil || takesClientsPlace(ctx, w.conn) {
		w.disconnect()
	}
	return err
}

func onStandby(conn *pgx.Conn) bool { return conn.PgConn().ParameterStatus("in_hot_standby") == "on" }

// nameNow is empty after a failure.
func (w *watcher) nameNow(ctx context.Context) (name string) {
	_ = w.conn.QueryRow(ctx, "select hashnameextended(current_database(), 0)::text").Scan(&name)
	return name
}

// takesClientsPlace asks in two steps, since the second is slow to plan on a new connection.
func takesClientsPlace(ctx context.Context, conn *pgx.Conn) bool {
	for _, condition := range []string{"datconnlimit >= 0", takesPlace} {
		found, err := conn.PgConn().Exec(ctx, "select from pg_database d where datname = current_database() and "+condition).ReadAll()
		if err != nil || found[0].CommandTag.RowsAffected() == 0 {
			return err != nil
		}
	}
	return true
}

// KeepWatchers implements server.Surveyed.
func (s *Services) KeepWatchers(ctx context.Context, wanted func(database string) bool, reserved int) error {
	keys := s.watchers.keys()
	if len(keys) == 0 {
		return nil
	}
	var free int
	var inTheWay []string
	if err := s.general.QueryRow(ctx, inTheWayQuery).Scan(&free, &inTheWay); err != nil {
		return err
	}
	room := max(watchConnections, len(keys)+free-reserved-othersConnections)
	s.watchers.trim(room, slices.DeleteFunc(keys, func(key watched) bool { return wanted(key.database) && !slices.Contains(inTheWay, key.database) }))
	return nil
}

func (all *watchers) keys() []watched {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Collect(maps.Keys(all.all))
}

// take returns nil if there is no room. Otherwise the caller must lock the watcher's turn, and give it back.
func (all *watchers) take(key watched) *watcher {
	all.mu.Lock()
	defer all.mu.Unlock()
	w := all.all[key]
	if w == nil {
		if len(all.all) >= all.room && !all.dropOldest() {
			return nil
		}
		w = &watcher{}
		all.all[key] = w
	}
	w.users++
	return w
}

func (all *watchers) give(key watched, w *watcher) {
	defer w.turn.Unlock()
	all.mu.Lock()
	defer all.mu.Unlock()
	if w.ends {
		w.disconnect()
	}
	if w.users, w.used, w.ends = w.users-1, time.Now(), false; w.users == 0 && w.conn == nil {
		delete(all.all, key)
	}
}

func (all *watchers) trim(room int, leaving []watched) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, key := range leaving {
		all.drop(key)
	}
	for all.room = room; len(all.all) > room && all.dropOldest(); {
	}
}

// drop closes a watcher as soon as it is idle. The caller holds mu.
func (all *watchers) drop(key watched) {
	switch w := all.all[key]; {
	case w == nil:
	case w.users > 0:
		w.ends = true
	default:
		w.disconnect()
		delete(all.all, key)
	}
}

// dropOldest reports whether any watcher was idle. The caller holds mu.
func (all *watchers) dropOldest() bool {
	var oldest *watcher
	var its watched
	for key, w := range all.all {
		if w.users == 0 && (oldest == nil || w.used.Before(oldest.used)) {
			oldest, its = w, key
		}
	}
	if oldest != nil {
		all.drop(its)
	}
	return oldest != nil
}

// disconnect does not wait for the server.
func (w *watcher) disconnect() {
	if w.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		w.conn.Close(ctx)
		w.conn = nil
	}
}
