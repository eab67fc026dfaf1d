package faults_test

import (
	"fmt"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The replay stands still on its way to the new primary.
func TestASlowReplayKeepsOnlyItsOwnTables(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, tap := pgtest.StartTapped(t, local.Options{PGBin: testkit.PGBin(t, version), Proxies: 2})
		pgtest.Exec(t, cluster.DSN(0), `create table owners (id int primary key); create table rates (n int); create table others (n int);
			create table accounts (id int primary key, owner int references owners, n int); create table entries (account int references accounts);
			create table orders (n int); create function book() returns trigger language plpgsql as 'begin update accounts set n = 0; return new; end';
			create trigger book before insert on orders for each row execute function book();
			insert into owners values (1); insert into rates values (1); insert into accounts values (1, 1, 0)`)
		for i, c := range []struct {
			rivals  []string
			failure string // of the replay, for which they wait as long as any work does
		}{
			{nil, ""},
			{[]string{
				"update accounts set n = 0", "update rates set n = 1", "select from owners for update", "insert into entries values (1)",
				"insert into orders values (1)", "begin; lock accounts; commit", "do $$ begin execute 'update acc' || lower('OUNTS') || ' set n = 0'; end $$",
			}, "ERROR 40001"},
		} {
			cluster.Healthy(t)
			slow, other := pgtest.Connect(t, cluster.DSN(0)), pgtest.Connect(t, cluster.DSN(1))
			var rivals []*pgtest.Client
			for range c.rivals {
				rivals = append(rivals, pgtest.Connect(t, cluster.DSN(1)))
			}
			slow.Exec(t, "begin", fmt.Sprintf("insert into accounts select %d, 1, n from rates -- slow", 2+i))
			release := tap.Hold("-- slow")
			defer release()
			cluster.KillPrimary(t)
			other.Exec(t, "begin", "insert into others values (1)", "commit")
			answered := make(chan error)
			for j, sql := range c.rivals {
				go func() {
					_, err := rivals[j].Must("Query " + sql)
					answered <- err
				}()
			}
			for range c.rivals {
				testkit.Must(t, testkit.Receive(t, answered))
				release() // the first that got past would leave the replay in time
			}
			release()
			wantFailure(t, slow, "commit", c.failure)
		}
	})
}
