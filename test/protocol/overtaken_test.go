package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each read takes its snapshot on a replica, and waits there until that has replayed the change.
// It counts 100 rows, and adds 1000 if it is answered from the primary.
func TestAReplicaReadIsNotOvertakenByAnIndexOrARewrite(t *testing.T) {
	t.Parallel()
	const (
		count     = "(select count(*) from t@ where item <= 100)"
		index     = "create index concurrently i@ on t@ (item)"
		onPrimary = "1100"
		sleeping  = "select pid from pg_stat_activity where wait_event = 'PgSleep' and query ~ 'report@'"
	)
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 20)
		client, proxied, direct := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn), pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		servers := []*pgtest.Client{direct}
		for _, node := range cluster.Standbys(t) {
			servers = append(servers, pgtest.Connect(t, node.DSN))
		}
		for i, c := range []struct {
			before, body, change, want string
			by                         *pgtest.Client
		}{
			{"", "n = " + count, index, onPrimary, proxied},
			{"", "n = " + count, index, onPrimary, direct},
			{"", "n = 10000 / " + count, index, onPrimary, proxied},
			{"create table p@ (item int); alter table t@ inherit p@; create view v@ as table p@", "n = count(*) from v@ where item <= 100", index, onPrimary, direct},
			{index, "n = " + count, "reindex index concurrently i@", onPrimary, proxied},
			{index, "n = " + count, "drop index concurrently i@", onPrimary, direct},
			{"", "n = " + count, "vacuum full t@", onPrimary, proxied},
			{"", "n = " + count, "truncate t@; insert into t@ select generate_series(1, 100)", onPrimary, direct},
			{"", "n = " + count, "analyze t@; create temp table x@ (id int primary key); create index on other@ (id)", "100", direct},
		} {
			named := strings.NewReplacer("@", fmt.Sprint(i)).Replace
			// The function cannot see a later row, so it learns that the change is over by a name that the catalog gains. Each new lock refreshes its caches.
			client.Exec(t, named(`create table t@ as select item, 1 amount from generate_series(1, 20000) item; analyze t@; create table gate@ (); create table other@ (id int);
				create function report@() returns int stable language plpgsql as $$ declare n int; begin
					while to_regclass('over@') is null loop
						begin perform pg_sleep(0.005), (select 1 from gate@); raise division_by_zero; exception when division_by_zero then end;
					end loop;
					`+c.body+`; return n + case when current_setting('holdfast.node') = '`+cluster.PrimaryNode(t).Name+`' then 1000 else 0 end;
				end $$`), named(c.before))
			testkit.Eventually(t, "the read waits on a replica", func() error { // it goes to the primary until they have its function
				_, err := client.Do(named("Query select report@() | until nothing"))
				testkit.Must(t, err)
				var at int
				testkit.Eventually(t, "the read runs", func() error {
					if at = slices.IndexFunc(servers, func(server *pgtest.Client) bool { return len(server.Exec(t, named(sleeping))) > 0 }); at < 0 {
						return errors.New("it does not")
					}
					return nil
				})
				if at == 0 {
					wantCancelled(t, dsn, client)
					return errors.New(c.body + " is on the primary")
				}
				return nil
			})
			c.by.Exec(t, named("update t@ set amount = 2 where item <= 100"), named(c.change))
			direct.Exec(t, named("create table over@ ()"))
			replies, err := client.Do("until ReadyForQuery")
			if testkit.Must(t, err); !slices.Equal(replies.Of("DataRow"), []string{c.want}) {
				t.Errorf("beside %s, want %s, got\n%s", c.change, c.want, replies)
			}
		}
	})
}
