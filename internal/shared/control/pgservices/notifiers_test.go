package pgservices_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

func TestTheAgentWaitsForACommitThatIsRemovingFiles(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		ctx, dsn := testkit.LongContext(t), testkit.StartPostgres(t, version).DSN
		admin, err := pgx.ParseConfig(dsn)
		testkit.Must(t, err)
		services := pgservices.New(admin)
		t.Cleanup(services.Close)
		writer, listener := testkit.Connect(t, dsn), testkit.Connect(t, dsn)
		pid := int(writer.PgConn().PID())
		exec := func(conn *pgx.Conn, sql string) error {
			_, err := conn.Exec(ctx, sql)
			return err
		}
		testkit.Must(t, exec(writer, `create table t (n int primary key, s text) partition by list (n);
			do $$ begin for i in 1..300 loop execute format('create table t%s partition of t for values in (%1$s)', i); end loop; end $$`))

		for caught := false; !caught; { // the files may be gone before the backend stops
			testkit.Must(t, exec(writer, "begin; truncate t"))
			testkit.Eventually(t, "an open block not to be waited for", func() error { return services.AwaitSignals(ctx, listener.PgConn().PID()) })
			committed := make(chan error, 1)
			go func() { committed <- exec(writer, "commit") }()
			testkit.Must(t, exec(listener, "begin; lock only t in access share mode; rollback"))
			resume := testkit.Freeze(t, pid)
			// A backend that has stopped with a lock in shared memory blocks the others, and that round shows nothing.
			blocked := time.AfterFunc(10*time.Second, resume)
			err := listener.QueryRow(ctx, "select xact_start is not null from pg_stat_activity where pid = $1", pid).Scan(&caught)
			passed := caught && services.AwaitSignals(ctx, listener.PgConn().PID()) == nil
			if caught = blocked.Stop() && caught; caught && passed {
				t.Error("the agent did not wait for a commit that has yet to signal")
			}
			resume()
			testkit.Must(t, errors.Join(err, testkit.Receive(t, committed)))
		}
		testkit.Eventually(t, "the wait to end with the commit", func() error { return services.AwaitSignals(ctx, listener.PgConn().PID()) })
	})
}
