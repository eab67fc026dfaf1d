package main

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// A witness finds the transactions that had read a row which another client then changed.
// As the primary dies, and before any program sends more, it runs their reads again on a standby.
type witness struct {
	standby string
	conn    *pgconn.PgConn
	r       *recorder
	hit     []*transaction
}

func (w *witness) connect(ctx context.Context) error {
	conn, err := pgconn.Connect(ctx, w.standby)
	if err == nil {
		w.conn = conn
	}
	return err
}

// catchUp gives the standby a moment to replay what it has received, which may end within a record.
const catchUp = `select pg_sleep(0.002) from generate_series(1, 10) where pg_last_wal_replay_lsn() < pg_last_wal_receive_lsn()`

var (
	lockingPattern = regexp.MustCompile(`(?i)\bfor (no key update|update|share|key share)\b.*`)
	// unstablePattern finds reads whose result can differ although no row has changed.
	unstablePattern = regexp.MustCompile(`(?i)\b(now|random|nextval|currval|lastval|pg_\w+)\s*\(|current_timestamp|skip locked|pg_locks`)
)

// judge marks the transactions. The election may end its connection.
func (w *witness) judge(ctx context.Context) error {
	_ = w.conn.Exec(ctx, catchUp).Close() // the first check notices a closed connection
	for _, t := range w.hit {
		for err := w.check(ctx, t); err != nil; err = w.check(ctx, t) {
			if !w.conn.IsClosed() || w.connect(ctx) != nil {
				return err
			}
		}
	}
	return nil
}

// check passes over a read that names a table which its transaction had written, so it marks too few.
func (w *witness) check(ctx context.Context, t *transaction) error {
	var before []*statement
	w.r.locked(func() { before = t.statements[:t.before] })
	if err := w.conn.Exec(ctx, strings.Join(t.settings, ";")).Close(); err != nil {
		return err
	}
	written := map[string]bool{}
	for i, s := range before {
		for _, write := range s.writes {
			written[write.table] = true
		}
		if !s.begins("select") || unstablePattern.MatchString(s.sql) ||
			slices.ContainsFunc(wordPattern.FindAllString(s.sql, -1), func(word string) bool { return written[word] }) {
			continue
		}
		sql := lockingPattern.ReplaceAllString(s.sql, "")
		now := w.conn.ExecParams(ctx, sql, s.bind.Parameters, s.types, s.bind.ParameterFormatCodes, s.bind.ResultFormatCodes).Read()
		if now.Err != nil {
			return fmt.Errorf("%w, in %s", now.Err, sql)
		}
		if !slices.Equal(sortedRows(now.Rows), sortedRows(s.rows)) {
			w.r.locked(func() {
				t.changed = fmt.Sprintf("statement %d would give %.40q", i+1, now.Rows[:min(2, len(now.Rows))])
			})
			break
		}
	}
	return nil
}

func sortedRows(rows [][][]byte) (sorted []string) {
	for _, row := range rows {
		sorted = append(sorted, fmt.Sprintf("%q", row))
	}
	slices.Sort(sorted)
	return sorted
}
