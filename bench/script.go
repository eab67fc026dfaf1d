package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// A script sends one operation's statements, each in a round trip of its own, and stops at the first error.
type script struct {
	*client
	ctx  context.Context
	mode string // simple, extended or prepared
	err  error
}

// scripted is a workload of the application's ordinary role.
func scripted(mode string, play func(*script)) workload {
	return workload{clients: manyClients, ordinary: true, op: func(ctx context.Context, c *client) error {
		s := script{client: c, ctx: ctx, mode: mode}
		play(&s)
		return s.err
	}}
}

// say sends a simple query, as drivers do for BEGIN and COMMIT, and returns its first result that has rows, or its last.
func (s *script) say(sql string) (result *pgconn.Result) {
	var results []*pgconn.Result
	if s.err == nil {
		results, s.err = s.Exec(s.ctx, sql).ReadAll()
	}
	if s.err != nil {
		return new(pgconn.Result)
	}
	for _, result = range results {
		if len(result.Rows) > 0 {
			break
		}
	}
	return result
}

func (s *script) run(sql string, args ...int64) (result *pgconn.Result) {
	values := make([][]byte, len(args))
	for i, arg := range args {
		values[i] = text(arg)
	}
	if s.mode == "prepared" && s.prepared[sql] == "" && s.err == nil {
		s.prepared[sql] = fmt.Sprint("s", len(s.prepared))
		_, s.err = s.Prepare(s.ctx, s.prepared[sql], sql, nil)
	}
	switch {
	case s.err != nil:
		return new(pgconn.Result)
	case s.mode == "prepared":
		result = s.ExecPrepared(s.ctx, s.prepared[sql], values, nil, nil).Read()
	case s.mode == "extended":
		result = s.ExecParams(s.ctx, sql, values, nil, nil, nil).Read()
	default:
		for i, value := range values {
			sql = strings.ReplaceAll(sql, fmt.Sprint("$", i+1), string(value))
		}
		return s.say(sql)
	}
	s.err = result.Err
	return result
}

func (s *script) check(sql string, got, want int64) {
	if s.err == nil && got != want {
		s.err = fmt.Errorf("wrong answer: %d in place of %d, from %s", got, want, sql)
	}
}

// changes runs a statement that must change so many rows.
func (s *script) changes(rows int64, sql string, args ...int64) {
	s.check(sql, s.run(sql, args...).CommandTag.RowsAffected(), rows)
}

// gives runs a statement whose first column must add up to want.
func (s *script) gives(want int64, sql string, args ...int64) {
	s.check(sql, s.sum(s.run(sql, args...)), want)
}

func (s *script) sum(result *pgconn.Result) (sum int64) {
	for _, row := range result.Rows {
		n, err := strconv.ParseInt(string(row[0]), 10, 64)
		if sum += n; err != nil {
			s.err = fmt.Errorf("wrong answer: %w", err)
		}
	}
	return sum
}

func (s *script) block(begin string, body func()) {
	s.say(begin)
	body()
	s.say("commit")
}
