package protocol

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/testkit"
	"holdfast/test/pgtest"
)

// The only backend has compiled the function for an earlier session. The database is new, and its template lacks the event trigger.
func TestAVariableHasTheTypeThatADirectConnectionHasJustGivenIt(t *testing.T) {
	t.Parallel()
	const call = "select price(1.111111111111)::text where pg_current_xact_id() is not null"
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		pgtest.Exec(t, cluster.PrimaryNode(t).DSN, "create database shop template template0")
		inShop := strings.NewReplacer("/app", "/shop").Replace
		pgtest.Exec(t, inShop(dsn), `create table prices (n numeric(20, 0));
			create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$`)
		direct := pgtest.Connect(t, inShop(cluster.PrimaryNode(t).DSN))
		changes := []string{
			"alter table prices alter n type numeric(20, %d)",
			"create table next (n numeric(20, %d)); drop table prices; alter table next rename to prices",
			"alter table prices drop n; alter table prices add n numeric(20, %d)",
		}
		for places := 1; places < 10; places++ {
			pgtest.Exec(t, inShop(dsn), call)
			session := pgtest.Connect(t, inShop(dsn))
			direct.Exec(t, fmt.Sprintf(changes[places%len(changes)], places))
			wantRows(t, session, "Query "+call, "1."+strings.Repeat("1", places))
		}
	})
}

// The backend knows a custom setting that the session lacks, so the write is sent with a check that fails it. By then
// the proxy knows that the trigger may leave something in the session, or act outside the transaction.
func TestAWriteThatFailsByTheSchemaCheckIsNotToldSo(t *testing.T) {
	t.Parallel()
	cluster, _, dsn := startSmall(t, 18, 1)
	direct, other := pgtest.Connect(t, cluster.PrimaryNode(t).DSN), pgtest.Connect(t, dsn)
	for i, c := range []struct{ code, want string }{{"set_config('work_mem', '77MB', false)", ""}, {"setval('s', 1)", notReplayed}} {
		named, client := strings.NewReplacer("@", fmt.Sprint(i)).Replace, pgtest.Connect(t, dsn)
		write := named("update t@ set n = n + 1")
		other.Exec(t, named(`create sequence if not exists s; create table t@ with (autovacuum_enabled = off) as select 0 n;
			create function f@() returns trigger language plpgsql as $$ begin perform `+c.code+`; return null; end $$`))
		testkit.Eventually(t, "the write has failed by its check", func() error {
			other.Exec(t, "set app.step = 1", named("update t@ set n = current_setting('app.step')::int"))
			for range 50 {
				client.Exec(t, write)
			}
			failures := checkFailures(t, cluster)
			direct.Exec(t, named("begin; lock t@"))
			_, err := client.Do("Query " + write + " | until nothing")
			testkit.Must(t, err)
			testkit.Eventually(t, "the write waits", func() error {
				if len(direct.Exec(t, "select 1 from pg_locks where not granted")) == 0 {
					return errors.New("it does not")
				}
				return nil
			})
			direct.Exec(t, named("create trigger g after update on t@ for each row execute function f@()"), "commit")
			replies, err := client.Do("until ReadyForQuery")
			testkit.Must(t, err)
			if checkFailures(t, cluster) == failures {
				other.Exec(t, named("drop trigger g on t@"))
				return errors.New("it was not known to be quick")
			}
			if replies.Failure() != c.want || len(replies) != 2 {
				t.Errorf("after a trigger that runs %s, the write got\n%s", c.code, replies)
			}
			return nil
		})
	}
}

// checkFailures counts those that the primary has logged.
func checkFailures(t *testing.T, cluster *testkit.Cluster) int {
	log, err := os.ReadFile(filepath.Join(cluster.PrimaryNode(t).DataDir, "../server.log"))
	testkit.Must(t, err)
	return strings.Count(string(log), `parameter "holdfast: the schema may have changed`)
}
