package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// request is what one client sent and got.
type request struct {
	proxy        int
	began, ended time.Time
	wrote        int64 // the id of its row, or zero for a read
	failure      string
}

// load is sessions that write alone, write in blocks, and read the newest row that any has had acknowledged.
type load struct {
	ids, newest atomic.Int64
	split       atomic.Bool // both regions may take writes, so a read need not have the newest
	mu          sync.Mutex
	requests    []request
}

func (l *load) session(ctx context.Context, proxy int, dsn string) {
	for ctx.Err() == nil {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		name := fmt.Sprint(rand.Int64())
		for _, err = conn.Exec(ctx, "set app.name = '"+name+"'"); err == nil && !conn.IsClosed() && ctx.Err() == nil; time.Sleep(rand.N(40 * time.Millisecond)) {
			r := request{proxy: proxy, began: time.Now()}
			if err := l.work(context.WithoutCancel(ctx), conn, name, &r); err != nil {
				r.failure = err.Error()
				if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
					r.failure = refusal.Severity + " " + refusal.Code
				}
			} else if r.wrote != 0 {
				l.newest.Store(r.wrote)
			}
			r.ended = time.Now()
			l.mu.Lock()
			l.requests = append(l.requests, r)
			l.mu.Unlock()
		}
		conn.Close(ctx)
	}
}

func (l *load) work(ctx context.Context, conn *pgx.Conn, name string, r *request) (err error) {
	const insert = "insert into rows values ($1, repeat('x', 500))"
	switch rand.N(3) {
	case 0:
		r.wrote = l.ids.Add(1)
		_, err = conn.Exec(ctx, insert, r.wrote)
	case 1:
		r.wrote = l.ids.Add(1)
		err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, insert, r.wrote); err != nil {
				return err
			}
			_, err := tx.Exec(ctx, "update rows set body = 'y' where id = $1", r.wrote)
			return err
		})
	default:
		id, found, setting := l.newest.Load(), false, ""
		err = conn.QueryRow(ctx, "select $1::int8 = 0 or exists (select from rows where id = $1), current_setting('app.name')", id).Scan(&found, &setting)
		if err == nil && !found && !l.split.Load() {
			err = errors.New("STALE READ")
		} else if err == nil && setting != name {
			err = errors.New("LOST SETTING")
		}
	}
	return err
}

// endedSince returns the requests that have.
func (l *load) endedSince(t time.Time) []request {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.requests), func(r request) bool { return r.ended.Before(t) })
}

// summary gives each proxy's requests since then.
func (l *load) summary(since time.Time) (text string) {
	for proxy := range 2 {
		var waits []time.Duration
		failures := map[string]int{}
		for _, r := range l.endedSince(since) {
			if r.proxy == proxy {
				if waits = append(waits, r.ended.Sub(r.began).Round(time.Millisecond)); r.failure != "" {
					failures[r.failure]++
				}
			}
		}
		if slices.Sort(waits); len(waits) > 0 {
			text += fmt.Sprintf(" | proxy%d: %d requests, median %s, longest %s, errors %v", proxy+1, len(waits), waits[len(waits)/2], waits[len(waits)-1], failures)
		}
	}
	return text
}

// lost returns the acknowledged writes that the database lacks.
func (l *load) lost(ctx context.Context, dsn string) (lost []request, acknowledged int) {
	writes := slices.DeleteFunc(l.endedSince(time.Time{}), func(r request) bool { return r.wrote == 0 || r.failure != "" })
	conn, err := pgx.Connect(ctx, dsn)
	check(err)
	defer conn.Close(ctx)
	var ids []int64
	check(conn.QueryRow(ctx, "select array_agg(id order by id) from rows").Scan(&ids))
	if len(slices.Compact(slices.Clone(ids))) != len(ids) {
		check(errors.New("a write has run twice"))
	}
	for _, r := range writes {
		if _, found := slices.BinarySearch(ids, r.wrote); !found {
			lost = append(lost, r)
		}
	}
	return lost, len(writes)
}
