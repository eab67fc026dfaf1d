package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
)

// schema makes items 0 to %d. An item's code follows from its id, so that every answer can be checked.
const schema = `
drop table if exists bench_item, bench_sink;
create table bench_item (id bigint not null, code bigint not null, stock bigint not null, note text not null) with (fillfactor = 80);
insert into bench_item select g, g * 31 + 7, 0, repeat(md5(g::text), 3) from generate_series(0::bigint, %d) g;
alter table bench_item add primary key (id);
create table bench_sink (id bigint, note text)`

const noteBytes = 96

func code(id int64) int64 { return id*31 + 7 }

const pointSQL = "select code from bench_item where id = "

func text(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

// expect reads a result that must be one row with the given values.
func expect(r *pgconn.ResultReader, want ...[]byte) error {
	rows := 0
	for r.NextRow() {
		rows++
		for i, value := range want {
			if got := r.Values()[i]; !bytes.Equal(got, value) {
				return fmt.Errorf("wrong answer: %q in place of %q", got, value)
			}
		}
	}
	if _, err := r.Close(); err != nil {
		return err
	}
	if rows != 1 {
		return fmt.Errorf("wrong answer: %d rows in place of one", rows)
	}
	return nil
}

// expectEach reads one single-value result for each of want.
func expectEach(results *pgconn.MultiResultReader, want ...[]byte) error {
	for _, value := range want {
		if !results.NextResult() {
			return fmt.Errorf("a result is missing: %w", results.Close())
		}
		if err := expect(results.ResultReader(), value); err != nil {
			return err
		}
	}
	return results.Close()
}

func prepare(sql string) operation {
	return func(ctx context.Context, c *client) error {
		_, err := c.Prepare(ctx, "s", sql, nil)
		return err
	}
}

// pointReads reads one item by its key, in one of the protocol's three modes.
func pointReads(mode string, clients int) workload {
	w := workload{clients: clients}
	switch mode {
	case "simple":
		w.op = func(ctx context.Context, c *client) error {
			id := c.key()
			return expectEach(c.Exec(ctx, pointSQL+strconv.FormatInt(id, 10)), text(code(id)))
		}
	case "extended":
		w.op = func(ctx context.Context, c *client) error {
			id := c.key()
			return expect(c.ExecParams(ctx, pointSQL+"$1", [][]byte{text(id)}, nil, nil, nil), text(code(id)))
		}
	case "prepared":
		w.setup = prepare(pointSQL + "$1")
		w.op = func(ctx context.Context, c *client) error {
			id := c.key()
			return expect(c.ExecPrepared(ctx, "s", [][]byte{text(id)}, nil, nil), text(code(id)))
		}
	}
	return w
}

// pointWrites adds one to an item's stock. The comparison checks the sum.
func pointWrites(clients int) workload {
	return workload{
		clients: clients, writes: true,
		setup: prepare("update bench_item set stock = stock + 1 where id = $1"),
		op: func(ctx context.Context, c *client) error {
			return c.ExecPrepared(ctx, "s", [][]byte{text(c.key())}, nil, nil).Read().Err
		},
	}
}

// simpleWrites is pointWrites in the simple protocol.
func simpleWrites(clients int) workload {
	return workload{clients: clients, writes: true, op: func(ctx context.Context, c *client) error {
		return c.Exec(ctx, "update bench_item set stock = stock + 1 where id = "+strconv.FormatInt(c.key(), 10)).Close()
	}}
}

// transactions reads one item and adds one to the stock of another, each statement in a round trip of its own.
// The second is drawn evenly, since a hot row would be all that is measured.
func transactions(clients int) workload {
	read := pointReads("extended", clients).op
	w := pointWrites(clients)
	w.op = func(ctx context.Context, c *client) error {
		return errors.Join(
			c.Exec(ctx, "begin").Close(),
			read(ctx, c),
			c.ExecPrepared(ctx, "s", [][]byte{text(rand.Int64N(c.rows))}, nil, nil).Read().Err,
			c.Exec(ctx, "commit").Close())
	}
	return w
}

// novelTexts never repeats a statement, nor its shape: each has an alias of its own.
func novelTexts(clients int) workload {
	return workload{clients: clients, op: func(ctx context.Context, c *client) error {
		id := c.key()
		sql := fmt.Sprintf("select code as c%d_%d from bench_item where id = %d", c.id, c.sent, id)
		return expectEach(c.Exec(ctx, sql), text(code(id)))
	}}
}

// novelLiterals repeats one shape, with a comment and constants that never repeat.
func novelLiterals(clients int) workload {
	return workload{clients: clients, op: func(ctx context.Context, c *client) error {
		id := c.key()
		sql := fmt.Sprintf("%s%d and note <> 'n%d_%d' /* trace %[3]d.%[4]d */", pointSQL, id, c.id, c.sent)
		return expectEach(c.Exec(ctx, sql), text(code(id)))
	}}
}

// pipelines sends depth point reads with one Sync.
func pipelines(clients, depth int) workload {
	return workload{clients: clients, setup: prepare(pointSQL + "$1"), op: func(ctx context.Context, c *client) error {
		var batch pgconn.Batch
		want := make([][]byte, depth)
		for i := range want {
			id := c.key()
			batch.ExecPrepared("s", [][]byte{text(id)}, nil, nil)
			want[i] = text(code(id))
		}
		return expectEach(c.ExecBatch(ctx, &batch), want...)
	}}
}

// ranges reads results of the given number of rows, about 120 bytes each.
func ranges(clients int, rows int64) workload {
	setup := prepare("select code, note from bench_item where id >= $1 and id < $2")
	return workload{clients: clients, setup: setup, op: func(ctx context.Context, c *client) error {
		first := min(c.key(), c.rows-rows)
		r := c.ExecPrepared(ctx, "s", [][]byte{text(first), text(first + rows)}, nil, nil)
		var sum, size int64
		for r.NextRow() {
			n, err := strconv.ParseInt(string(r.Values()[0]), 10, 64)
			if err != nil {
				return err
			}
			sum, size = sum+n, size+int64(len(r.Values()[1]))
		}
		if _, err := r.Close(); err != nil {
			return err
		}
		if want := (code(first) + code(first+rows-1)) * rows / 2; sum != want || size != rows*noteBytes {
			return fmt.Errorf("wrong answer: the codes add up to %d in place of %d, with %d bytes of notes", sum, want, size)
		}
		return nil
	}}
}

// copiesIn loads rows of about 100 bytes.
func copiesIn(clients int, rows int64) workload {
	var data []byte
	for id := range rows {
		data = fmt.Appendf(data, "%d\t%0*d\n", id, noteBytes, id)
	}
	return workload{clients: clients, op: func(ctx context.Context, c *client) error {
		tag, err := c.CopyFrom(ctx, bytes.NewReader(data), "copy bench_sink from stdin")
		if err == nil && tag.RowsAffected() != rows {
			return fmt.Errorf("wrong answer: %s for %d rows", tag, rows)
		}
		return err
	}}
}

type byteCounter int64

func (n *byteCounter) Write(p []byte) (int, error) {
	*n += byteCounter(len(p))
	return len(p), nil
}

// copiesOut dumps the notes of the first rows items.
func copiesOut(clients int, rows int64) workload {
	sql := fmt.Sprintf("copy (select note from bench_item where id < %d) to stdout", rows)
	return workload{clients: clients, op: func(ctx context.Context, c *client) error {
		var size byteCounter
		_, err := c.CopyTo(ctx, &size, sql)
		if err == nil && int64(size) != rows*(noteBytes+1) {
			return fmt.Errorf("wrong answer: %d bytes for %d rows", size, rows)
		}
		return err
	}}
}

// logins connects with SCRAM, reads one item and disconnects.
func logins(clients int, offer []tls.CurveID) workload {
	read := pointReads("simple", 1).op
	return workload{clients: clients, tls: offer, op: func(ctx context.Context, c *client) error {
		conn, err := pgconn.ConnectConfig(ctx, c.config)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		visitor := *c
		visitor.PgConn = conn
		return read(ctx, &visitor)
	}}
}
