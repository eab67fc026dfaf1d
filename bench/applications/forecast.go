package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/wait"
)

// forecasts runs each program alone, before any fault, and returns the share
// of its writing blocks that SHOW UNREPLAYABLE did not list meanwhile.
func (b *bench) forecasts(ctx context.Context, sites []*site) (map[*site]string, error) {
	const sample, patience = 100, 10 * time.Second
	shares := map[*site]string{}
	for _, s := range sites {
		before, err := b.unreplayable(ctx, s.name)
		if err != nil {
			return nil, err
		}
		earlier, began := s.recorder.writingBlocks(), time.Now()
		stop := load(ctx, b.think/30, s)
		for s.recorder.writingBlocks() < earlier+sample && time.Since(began) < patience && ctx.Err() == nil {
			wait.Sleep(ctx, 20*time.Millisecond)
		}
		stop()
		// Its background work, such as jobs, belongs to the sample.
		for last := 0; last != s.recorder.writingBlocks() && time.Since(began) < 2*patience; wait.Sleep(ctx, 250*time.Millisecond) {
			last = s.recorder.writingBlocks()
		}
		blocks := s.recorder.writingBlocks() - earlier
		after, err := b.unreplayable(ctx, s.name)
		if err != nil {
			return nil, err
		}
		var text strings.Builder
		listed := 0
		for row, n := range after {
			if n -= before[row]; n > 0 {
				listed += n
				fmt.Fprintf(&text, "%d of %d writing blocks:%s\n", n, blocks, row)
			}
		}
		b.save("forecast-"+s.name+".txt", text.String())
		shares[s] = percent(max(0, blocks-listed), blocks)
	}
	return shares, nil
}

// unreplayable adds up the proxies' SHOW UNREPLAYABLE for a database, by reason and statement.
func (b *bench) unreplayable(ctx context.Context, database string) (map[string]int, error) {
	counts := map[string]int{}
	for _, console := range b.cluster.proxies() {
		console.Path = "holdfast"
		conn, err := pgconn.Connect(ctx, console.String())
		if err != nil {
			return nil, err
		}
		results, err := conn.Exec(ctx, "SHOW UNREPLAYABLE").ReadAll()
		conn.Close(ctx)
		if err != nil {
			return nil, err
		}
		for _, values := range results[0].Rows {
			row := map[string]string{}
			for i, field := range results[0].FieldDescriptions {
				row[field.Name] = string(values[i])
			}
			n, err := strconv.Atoi(row["transactions"])
			if err != nil {
				return nil, err
			}
			if row["database"] == database {
				counts[" "+row["reason"]+": "+row["statement"]] += n
			}
		}
	}
	return counts, nil
}
