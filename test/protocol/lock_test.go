package protocol

import (
	"errors"
	"fmt"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The only backend has last drawn for another session. Clearing that takes the snapshot, so it must follow the lock.
func TestALeadingLockSeesWhatItsLastHolderCommitted(t *testing.T) {
	const number = "insert into invoices (n) select max(n) + 1 from invoices returning n"
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		holder := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		pgtest.Exec(t, dsn, "create table invoices (id serial, n int)")
		for i, c := range []struct{ before, step string }{
			{"", "Query lock invoices; " + number + " | until nothing"},
			{"", "Query set local lock_timeout = '1h'; lock invoices; " + number + " | until nothing"},
			{"", "Query notify news; lock invoices; " + number + " | until nothing"},
			{"", "Query set work_mem = '5MB'; savepoint s; lock invoices; " + number + " | until nothing"},
			{"", "Run reset all | Sync | Run lock invoices | Sync | Run " + number + " | Sync | until nothing"},
			{"create temp table basket ()", "Query set constraints all deferred | Query lock invoices | Query " + number + " | until nothing"},
			{"create temp table basket ()", "Query lock invoices | Query " + number + " | until nothing"},
		} {
			pgtest.Exec(t, dsn, "insert into invoices (n) values (0)")
			client := pgtest.Connect(t, dsn)
			client.Exec(t, c.before, "begin isolation level repeatable read")
			holder.Exec(t, "begin", "lock invoices", fmt.Sprintf("insert into invoices (n) values (%d)", 10*i+10))
			_, err := client.Do(c.step)
			testkit.Must(t, err)
			testkit.Eventually(t, "the lock to wait", func() error {
				if holder.Exec(t, "select from pg_locks where relation = 'invoices'::regclass and mode = 'AccessExclusiveLock' and not granted") == nil {
					return errors.New("it does not")
				}
				return nil
			})
			holder.Exec(t, "commit")
			wantRows(t, client, "until DataRow", fmt.Sprint(10*i+11))
			client.Close()
		}
	})
}
