package pgservices

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wait"
)

// Placeholder implements server.Witness.
func (s *Services) Placeholder() server.Placeholder { return &s.places }

// connectBesideLimit leaves all of a database's CONNECTION LIMIT to the holders. It asks on the new
// connection, since the pools are busy at a failover.
func (s *Services) connectBesideLimit(ctx context.Context, database string) (*pgx.Conn, error) {
	conn, err := s.connect(ctx, database)
	if err != nil {
		return nil, err
	}
	limits, err := conn.PgConn().Exec(ctx, "select from pg_database where datname = current_database() and datconnlimit > 0").ReadAll()
	if err != nil {
		conn.Close(ctx)
		return nil, err
	}
	if limits[0].CommandTag.RowsAffected() == 0 {
		return conn, nil
	}
	if sender, err := s.connectAsSender(ctx, database); err == nil { // otherwise the first does for all but a full database
		conn.Close(ctx)
		conn = sender
	}
	return conn, nil
}

// placeholder has a connection to each database in which it holds locks.
type placeholder struct {
	connect func(ctx context.Context, database string) (*pgx.Conn, error)

	mu        sync.Mutex
	databases map[string]*placesIn
}

// placesIn is one of those connections, and what it has.
type placesIn struct {
	mu     sync.Mutex
	conn   *pgx.Conn
	held   map[probe.AdvisoryLock]bool   // since the server was a standby
	passed map[probe.AdvisoryLock]uint32 // to that PID
}

// in returns nil if there is no such connection. There are no more of them than watchers have yet to open.
func (p *placeholder) in(database string, add bool) *placesIn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.databases[database] == nil && add && len(p.databases) < watchConnections {
		p.databases[database] = &placesIn{}
	}
	return p.databases[database]
}

// Take implements server.Placeholder.
func (p *placeholder) Take(ctx context.Context, database string, locks []probe.AdvisoryLock) (err error) {
	d := p.in(database, ctx.Err() == nil)
	if d == nil {
		return errors.New("too many databases have some")
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.conn == nil || d.conn.IsClosed() {
		d.held, d.passed = map[probe.AdvisoryLock]bool{}, map[probe.AdvisoryLock]uint32{}
		if d.conn, err = p.connect(ctx, database); err != nil {
			return err
		}
	}
	var wanted []probe.AdvisoryLock
	var calls []string
	for _, lock := range locks {
		if _, tried := d.held[lock]; !tried {
			d.held[lock], wanted, calls = false, append(wanted, lock), append(calls, lock.Call("pg_try_advisory_lock"))
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	results, err := d.conn.PgConn().Exec(ctx, "select unnest(array["+strings.Join(calls, ",")+"]); select where pg_is_in_recovery()").ReadAll()
	if err != nil {
		return err
	}
	if results[1].CommandTag.RowsAffected() == 0 {
		return errors.New("the server has been promoted already")
	}
	for i, row := range results[0].Rows {
		d.held[wanted[i]] = string(row[0]) == "t"
	}
	return nil
}

// queueQuery gives no row until a backend has asked for a lock. Then it tells whether that has it, and whether nobody else is in its way.
const queueQuery = `select granted, granted or pg_blocking_pids(pid) = array[pg_backend_pid()] from pg_locks
where locktype = 'advisory' and pid = $1 and concat_ws(':', classid, objid, objsubid, mode) = $2`

// Pass implements server.Placeholder. The server gives a lock to the first in its queue as it is freed, so nobody can come between.
func (p *placeholder) Pass(ctx context.Context, to control.Backend, locks []probe.AdvisoryLock) (bool, error) {
	d := p.in(to.Database, false)
	if d == nil {
		return false, nil
	}
	for _, lock := range slices.Compact(slices.Clone(locks)) {
		passed, err := d.pass(ctx, to.PID, lock)
		for errors.Is(err, pgx.ErrNoRows) && wait.Sleep(ctx, 500*time.Microsecond) == nil {
			passed, err = d.pass(ctx, to.PID, lock)
		}
		if !passed {
			return false, err
		}
	}
	return len(locks) > 0, nil
}

func (d *placesIn) pass(ctx context.Context, pid uint32, lock probe.AdvisoryLock) (bool, error) {
	// A cancel would close the connection, which has the other holders' locks too.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), control.QueryTimeout)
	defer cancel()
	exclusive, shared := lock, lock
	exclusive.Shared, shared.Shared = false, true
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.held[lock] {
		return d.passed[exclusive] == pid, nil
	}
	var granted, first bool
	if err := d.conn.QueryRow(ctx, queueQuery, pid, lock.String()).Scan(&granted, &first); err != nil || !first {
		return false, err
	}
	var calls []string
	for _, own := range []probe.AdvisoryLock{shared, exclusive} {
		if d.held[own] && own.ConflictsWith(lock) {
			d.held[own], calls = false, append(calls, own.Call("pg_advisory_unlock"))
		}
	}
	if len(calls) == 0 {
		return granted, nil
	}
	if err := d.conn.PgConn().Exec(ctx, "select "+strings.Join(calls, ",")).Close(); err != nil {
		return false, fmt.Errorf("pass a lock on: %w", err)
	}
	d.passed[lock] = pid
	return true, nil
}

// Release implements server.Placeholder.
func (p *placeholder) Release() {
	p.mu.Lock()
	databases := p.databases
	p.databases = map[string]*placesIn{}
	p.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), control.QueryTimeout)
	defer cancel()
	for _, d := range databases {
		d.mu.Lock()
		if d.held = nil; d.conn != nil {
			_ = d.conn.PgConn().Exec(ctx, "select pg_advisory_unlock_all()").Close() // the close frees them too, a moment later
			d.conn.Close(ctx)
		}
		d.mu.Unlock()
	}
}

// exclusivelyPassed lists the locks that nobody but their holders has had since the promotion, each behind its PID and a colon.
func (p *placeholder) exclusivelyPassed() []string {
	p.mu.Lock()
	databases := slices.Collect(maps.Values(p.databases))
	p.mu.Unlock()
	list := []string{}
	for _, d := range databases {
		d.mu.Lock()
		for lock, pid := range d.passed {
			if !lock.Shared {
				list = append(list, fmt.Sprint(pid, ":", lock))
			}
		}
		d.mu.Unlock()
	}
	return list
}
