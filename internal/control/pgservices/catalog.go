package pgservices

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/effects"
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

// watcher keeps a connection to a database whose catalog is being polled.
type watcher struct {
	mu      sync.Mutex
	conn    *pgx.Conn
	checked time.Time // for being in the way
	idle    *time.Timer
	retired bool
}

// momentQuery gives the same text for as long as no writing transaction ends
// and the settings are not reloaded, and so for as long as no catalog can change.
const momentQuery = `select concat(pg_current_snapshot(), pg_conf_load_time())`

// lastFingerprint is the key of a connection's fingerprintAt.
const lastFingerprint = "last fingerprint"

type fingerprintAt struct{ moment, fingerprint string }

// Fingerprint implements control.Database. On a server that nobody writes to,
// it does not read the catalog again.
func (s *Services) Fingerprint(ctx context.Context, database string) (fingerprint string, err error) {
	err = s.inDatabase(ctx, database, func(conn *pgconn.PgConn) error {
		now := conn.ExecParams(ctx, momentQuery, nil, nil, nil, nil).Read()
		if now.Err != nil {
			return now.Err
		}
		moment := string(now.Rows[0][0])
		if last, _ := conn.CustomData()[lastFingerprint].(fingerprintAt); last.moment == moment {
			fingerprint = last.fingerprint
			return nil
		}
		if fingerprint, err = effects.Fingerprint(ctx, conn); err == nil {
			conn.CustomData()[lastFingerprint] = fingerprintAt{moment, fingerprint}
		}
		return err
	})
	return fingerprint, err
}

// Catalog implements control.Database.
func (s *Services) Catalog(ctx context.Context, database string) (snapshot []byte, err error) {
	err = s.inDatabase(ctx, database, func(conn *pgconn.PgConn) error {
		snapshot, err = effects.LoadCatalog(ctx, conn)
		return err
	})
	return snapshot, err
}

// inDatabase runs f on the database's watcher or, if all watchers are taken, on a visit.
func (s *Services) inDatabase(ctx context.Context, database string, f func(*pgconn.PgConn) error) (err error) {
	w := s.lockWatcher(database)
	if w == nil {
		return s.visit(ctx, database, func(conn *pgx.Conn) error { return f(conn.PgConn()) })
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
	if err = f(w.conn.PgConn()); err != nil {
		w.disconnect()
	}
	return err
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
