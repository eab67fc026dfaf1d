package pgservices

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/effects"
)

// DROP DATABASE, a rename and the use of a database as a template wait five
// seconds for other sessions to leave it. A watcher leaves well within that.
const (
	watcherIdleLimit = time.Second
	yieldInterval    = 250 * time.Millisecond
)

// inTheWayQuery tells whether such a command has locked our database. Our next
// connection then waits behind that lock.
const inTheWayQuery = `select exists (select from pg_locks
where locktype = 'object' and classid = 'pg_database'::regclass and mode in ('AccessExclusiveLock', 'ShareLock')
  and objid = (select oid from pg_database where datname = current_database()))`

// takesPlaceQuery tells whether the database's CONNECTION LIMIT is reached only because of the agent's own connections.
const takesPlaceQuery = `select exists (select from pg_database d
where datname = current_database() and datconnlimit between 0 and pg_stat_get_db_numbackends(oid)
  and datconnlimit > (select count(*) from pg_stat_activity where datid = d.oid and backend_type = 'client backend'
                         and (usename, application_name) <> (session_user, '` + ApplicationName + `')))`

// watcher keeps a connection to a database whose catalog is being polled.
type watcher struct {
	mu      sync.Mutex
	conn    *pgx.Conn
	checked time.Time // for being in the way
	counted time.Time // the database's connections
	cramped bool      // it took a client's place then, so it leaves after each use
	idle    *time.Timer
	retired bool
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

// inDatabase runs f on the database's watcher or, if all watchers are taken, on a visit.
func (s *Services) inDatabase(ctx context.Context, database string, f func(*pgx.Conn) error) (err error) {
	w := s.lockWatcher(database)
	if w == nil {
		return s.visit(ctx, database, f)
	}
	defer w.mu.Unlock()
	defer w.idle.Reset(watcherIdleLimit)

	if w.conn != nil && time.Since(w.checked) >= yieldInterval {
		var inTheWay bool
		if w.checked = time.Now(); w.conn.QueryRow(ctx, inTheWayQuery).Scan(&inTheWay) != nil || inTheWay {
			w.disconnect()
		}
	}
	if w.conn == nil {
		if w.conn, err = s.connect(ctx, database); err != nil {
			return err
		}
		w.checked = time.Now()
	}
	if err = f(w.conn); err != nil || w.takesPlace(ctx) {
		w.disconnect()
	}
	return err
}

func (w *watcher) takesPlace(ctx context.Context) bool {
	if time.Since(w.counted) < yieldInterval {
		return w.cramped
	}
	w.counted = time.Now()
	return w.conn.QueryRow(ctx, takesPlaceQuery).Scan(&w.cramped) != nil || w.cramped
}

func (s *Services) lockWatcher(database string) *watcher {
	for {
		s.mu.Lock()
		w := s.watchers[database]
		if w == nil && len(s.watchers) < watchConnections {
			w = &watcher{}
			w.idle = time.AfterFunc(watcherIdleLimit, func() { s.retire(database, w) })
			s.watchers[database] = w
		}
		s.mu.Unlock()
		if w == nil {
			return nil
		}
		if w.mu.Lock(); !w.retired {
			w.idle.Stop()
			return w
		}
		w.mu.Unlock()
	}
}

func (s *Services) retire(database string, w *watcher) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.retired {
		return
	}
	w.retired = true
	w.disconnect()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.watchers, database)
}

func (w *watcher) disconnect() {
	if w.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		w.conn.Close(ctx)
		w.conn = nil
	}
}
