package main

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// totals is what the clients of a run were told, inside its window or not.
type totals struct {
	operations int64
	ids        int64 // the sum of the generated ids
}

// An audit is a figure of the database's, and how far a run must have raised it.
type audit struct {
	query  string
	growth func(totals) int64
}

func oneForEach(query string) audit {
	return audit{query, func(t totals) int64 { return t.operations }}
}

var stockAudit = oneForEach("select sum(stock) from bench_item")

// audited fails unless the primary has stored what run says was acknowledged.
func (b *bench) audited(ctx context.Context, audits []audit, run func() (totals, error)) error {
	conn, err := pgx.Connect(ctx, b.dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	read := func(a audit) (figure int64, err error) {
		err = conn.QueryRow(ctx, "select coalesce(("+a.query+"), 0)::bigint").Scan(&figure)
		return figure, err
	}
	before := make([]int64, len(audits))
	for i, a := range audits {
		if before[i], err = read(a); err != nil {
			return err
		}
	}
	told, err := run()
	if err != nil {
		return err
	}
	for i, a := range audits {
		after, err := read(a)
		if err != nil {
			return err
		}
		if got, want := after-before[i], a.growth(told); got != want {
			return fmt.Errorf("wrong answer: %q grew by %d, where the clients were told of %d", a.query, got, want)
		}
	}
	return nil
}
