package pgservices

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/control/server"
)

var _ server.Witness = (*Services)(nil)

const (
	// A backend adds its login to the count just before it is first idle.
	loginsQuery = `select datname, pg_stat_get_db_sessions(oid), concat(pg_postmaster_start_time(), pg_stat_get_db_stat_reset_time(oid)) from pg_database`
	// A background worker is listed though it is not counted, so that a new one shows as a login too many.
	attendeesQuery = `select pid, datname, usename is not distinct from '` + engine.AgentRole + `',
  case when state = 'idle' then (extract(epoch from state_change) * 1e6)::int8 else 0 end
from pg_stat_activity where datname is not null and state <> 'starting' and backend_type !~ '^(autovacuum|parallel|walsender|logical replication|slotsync)'`
)

// ownLogins is those that this process has lately made, on any server.
var ownLogins loginList

type loginList struct {
	mu   sync.Mutex
	list []ownLogin
}

type ownLogin struct {
	server   string
	database string
	pid      uint32
	at       time.Time
}

func serverOf(conn net.Conn) string { return conn.RemoteAddr().String() }

// TraceConnectStart implements pgx.ConnectTracer.
func (*loginList) TraceConnectStart(ctx context.Context, _ pgx.TraceConnectStartData) context.Context {
	return ctx
}

// TraceConnectEnd implements pgx.ConnectTracer.
func (l *loginList) TraceConnectEnd(_ context.Context, data pgx.TraceConnectEndData) {
	if data.Err != nil {
		return
	}
	conn, now := data.Conn.PgConn(), time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.list = slices.DeleteFunc(l.list, func(old ownLogin) bool { return now.Sub(old.at) > time.Minute })
	l.list = append(l.list, ownLogin{serverOf(conn.Conn()), data.Conn.Config().Database, conn.PID(), now})
}

// TraceQueryStart does nothing, and nor does TraceQueryEnd. pgx takes only a tracer that has them.
func (*loginList) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	return ctx
}
func (*loginList) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}

// beside returns the databases of those on a connection's server, by PID.
func (l *loginList) beside(conn *pgconn.PgConn) map[uint32]string {
	l.mu.Lock()
	defer l.mu.Unlock()
	known, here := map[uint32]string{}, serverOf(conn.Conn())
	for _, login := range l.list {
		if login.server == here {
			known[login.pid] = login.database
		}
	}
	return known
}

// Attendance implements server.Witness. It reads again if a login has come between the list and the counts.
func (s *Services) Attendance(ctx context.Context) (a server.Attendance, err error) {
	conn, err := s.general.Acquire(ctx)
	if err != nil {
		return a, err
	}
	defer conn.Release()
	for {
		before := map[string]server.Logins{}
		a = server.Attendance{Sessions: map[uint32]server.Attendee{}, Logins: map[string]server.Logins{}, Known: ownLogins.beside(conn.Conn().PgConn())}
		var batch pgx.Batch
		queueLogins(&batch, before)
		batch.Queue(attendeesQuery).Query(func(rows pgx.Rows) error {
			var pid uint32
			var who server.Attendee
			_, err := pgx.ForEachRow(rows, []any{&pid, &who.Database, &who.Agent, &who.IdleSince}, func() error {
				a.Sessions[pid] = who
				return nil
			})
			return err
		})
		batch.Queue(`select pg_stat_clear_snapshot()`)
		queueLogins(&batch, a.Logins)
		batch.Queue(`select pg_is_in_recovery()`).QueryRow(func(row pgx.Row) error { return row.Scan(&a.Standby) })
		if err := conn.SendBatch(ctx, &batch).Close(); err != nil || maps.Equal(before, a.Logins) {
			return a, err
		}
	}
}

func queueLogins(batch *pgx.Batch, into map[string]server.Logins) {
	batch.Queue(loginsQuery).Query(func(rows pgx.Rows) error {
		var database string
		var logins server.Logins
		_, err := pgx.ForEachRow(rows, []any{&database, &logins.Count, &logins.Since}, func() error {
			into[database] = logins
			return nil
		})
		return err
	})
}
