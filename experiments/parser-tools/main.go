// Command parser-tools tries the ready-made tools that internal/effects does
// without: the parser's normaliser, fingerprint and PL/pgSQL parser, and
// PostgreSQL's functions that turn stored expressions back into SQL.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
)

const pointQuery = "SELECT abalance FROM pgbench_accounts WHERE aid = 4711;"

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: parser-tools DSN")
	}
	cacheKeys()
	ctx := context.Background()
	conn, other := must(pgx.Connect(ctx, os.Args[1])), must(pgx.Connect(ctx, os.Args[1]))
	plpgsql(ctx, conn)
	deparseUnderLock(ctx, conn, other)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func cacheKeys() {
	timed := func(name string, f func()) {
		result := testing.Benchmark(func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
		fmt.Printf("%-12s %6d ns\n", name, result.NsPerOp())
	}
	timed("Normalize", func() { must(pg.Normalize(pointQuery)) })
	timed("Fingerprint", func() { must(pg.FingerprintToUInt64(pointQuery)) })
	timed("Parse", func() { must(pg.Parse(pointQuery)) })
	fmt.Println("nextval('a') and nextval('b') share a fingerprint:",
		must(pg.Fingerprint("select nextval('a')")) == must(pg.Fingerprint("select nextval('b')")))
}

func plpgsql(ctx context.Context, conn *pgx.Conn) {
	rows := must(conn.Query(ctx, `select pg_get_functiondef(p.oid) from pg_proc p
		join pg_language l on l.oid = prolang where lanname = 'plpgsql'`))
	definitions, refused := must(pgx.CollectRows(rows, pgx.RowTo[string])), 0
	for _, definition := range definitions {
		if _, err := pg.ParsePlPgSqlToJSON(definition); err != nil {
			refused++
			fmt.Println("  refused:", err)
		}
	}
	fmt.Printf("PL/pgSQL functions refused: %d of %d\n", refused, len(definitions))
}

func deparseUnderLock(ctx context.Context, conn, migration *pgx.Conn) {
	must(conn.Exec(ctx, `create table locked_table (id serial); create view locked_view as table locked_table; set lock_timeout = '1s'`))
	must(migration.Exec(ctx, `begin; lock locked_table`))
	for _, query := range []string{
		`select pg_get_viewdef('locked_view')`,
		`select pg_get_expr(adbin, adrelid) from pg_attrdef where adrelid = 'locked_table'::regclass`,
		`select ev_action from pg_rewrite where ev_class = 'locked_view'::regclass`,
	} {
		start := time.Now()
		_, err := conn.Exec(ctx, query)
		fmt.Printf("%.40s: %v, error: %v\n", query, time.Since(start).Round(time.Millisecond), err)
	}
	must(migration.Exec(ctx, `rollback; drop table locked_table cascade`))
}
