package operate

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestACancelStopsAQueryThatWaitsInTheProxy(t *testing.T) {
	t.Parallel()
	in, ctx := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None}), testkit.Context(t)
	direct, clerk := testkit.Connect(t, in.PrimaryNode(t).DSN), dsn(t, in.DSN(0), "clerk", "")
	run(t, testkit.Connect(t, in.DSN(0)), "create user clerk password 'secret'", "create table orders (id int)", "grant all on orders to clerk")
	conn := testkit.Connect(t, clerk)
	run(t, conn, "begin", "insert into orders values (1)")
	run(t, testkit.Connect(t, clerk), "listen news")
	rows, _ := direct.Query(ctx, "select pid from pg_stat_activity where usename = 'clerk' and backend_xid is null")
	withHub, err := pgx.CollectRows(rows, pgx.RowTo[int])
	testkit.Must(t, err)
	defer testkit.Freeze(t, withHub...)()
	ended := make(chan error, 1)
	go func() { ended <- conn.PgConn().Exec(ctx, "listen jobs; commit").Close() }()
	testkit.Eventually(t, "a cancel to find the Query", func() error {
		if testkit.Must(t, conn.PgConn().CancelRequest(ctx)); len(ended) == 0 {
			return errors.New("it runs on")
		}
		return nil
	})
	if err := <-ended; sqlState(err) != "57014" {
		t.Errorf("it got %v", err)
	}
}
