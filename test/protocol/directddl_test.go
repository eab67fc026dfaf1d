package protocol

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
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
			"create table parent (n numeric); drop table prices; create table prices () inherits (parent); alter table parent alter n type numeric(20, %d)",
			"alter table parent alter n type numeric(20, %d)",
			"create type shape as (n numeric); drop table parent cascade; create table prices of shape; alter type shape alter attribute n type numeric(20, %d) cascade",
			"alter type shape alter attribute n type numeric(20, %d) cascade",
			"create table next (n numeric(20, %d)); drop type shape cascade; alter table next rename to prices",
			"alter table prices alter n type numeric(20, %d)",
			"create table next (n numeric(20, %d)); drop table prices; alter table next rename to prices",
			"alter table prices drop n; alter table prices add n numeric(20, %d)",
		}
		for places := 1; places <= len(changes); places++ {
			pgtest.Exec(t, inShop(dsn), call)
			session := pgtest.Connect(t, inShop(dsn))
			direct.Exec(t, fmt.Sprintf(changes[places-1], places))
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
		attempts := 0
		other.Exec(t, named(`create sequence if not exists s; create table t@ with (autovacuum_enabled = off) as select 0 n;
			create function f@() returns trigger language plpgsql as $$ begin perform `+c.code+`; return null; end $$`))
		testkit.Eventually(t, "the write has failed by its check", func() error {
			other.Exec(t, "set app.step = 1", named("update t@ set n = current_setting('app.step')::int"))
			client.Exec(t, named("update t@ set n = n + 1"))
			attempts++
			write := named(fmt.Sprintf("update t@ as new_shape_%d set n = n + 1", attempts)) // which counts as quick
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
			direct.Exec(t, named("create trigger g after update on t@ execute function f@()"), "commit")
			replies, err := client.Do("until ReadyForQuery")
			testkit.Must(t, err)
			if checkFailures(t, cluster) == failures {
				other.Exec(t, named("drop trigger g on t@"))
				return errors.New("the proxy had news of the catalog meanwhile")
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

// The event trigger lets the change pass, and the statements come when the next agent serves, before it has read the catalog.
func TestStatementsMeetAChangeThatWasMadeWithoutAnAgent(t *testing.T) {
	t.Parallel()
	cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18), Replicas: -1, Proxies: 1, Backends: 1})
	dsn := cluster.DSN(0)
	pgtest.Exec(t, dsn, `create table prices (n numeric(20, 0));
		create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$;
		create type mood as enum ('calm'); create table moods as select 'calm'::mood m;
		create function tune(mood) returns text language sql as $$ select set_config('work_mem', '77MB', false) $$`)
	for _, c := range []struct{ statement, change, check, want string }{
		{"select price(1.11)", "alter table prices alter n type numeric(20, 1)", "", "1.1"},
		{"select m::text from moods", "create cast (mood as text) with function tune", "select current_setting('work_mem') from txid_current()", "4MB 77MB"},
	} {
		node := cluster.PrimaryNode(t)
		pgtest.Exec(t, dsn, c.statement, c.statement)
		client := pgtest.Connect(t, dsn)
		testkit.Must(t, cluster.Hold(node.Name))
		testkit.Must(t, syscall.Kill(node.AgentPID, syscall.SIGKILL))
		direct := pgtest.Connect(t, node.DSN)
		direct.Exec(t, c.change, "begin; lock pg_settings") // the agent reads that together with the casts
		testkit.Must(t, cluster.Release(node.Name))
		client.Exec(t, "select 1") // the proxy has a lease again
		answer := make(chan pgtest.Replies, 1)
		go func() {
			replies, _ := client.Do("Query " + c.statement) // it then has no row
			answer <- replies
		}()
		testkit.Eventually(t, "the statement is answered, or the agent is asked for the casts", func() error {
			const byName = "select 1 from pg_stat_activity where wait_event = 'relation' and query ^@ 'set local enable_seqscan = false'"
			if len(answer) == 0 && len(direct.Exec(t, "select pg_stat_clear_snapshot()", byName)) == 0 {
				return errors.New("neither")
			}
			return nil
		})
		direct.Exec(t, "commit")
		got := testkit.Receive(t, answer).Of("DataRow")
		if c.check != "" {
			got = append(pgtest.Exec(t, dsn, c.check), client.Exec(t, c.check)...) // a stranger's, and its own
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("after %s, got %s, want %s", c.change, got, c.want)
		}
		cluster.Healthy(t)
	}
}

// The standbys' agents stand still meanwhile, so that the failover comes only after the change.
func TestStatementsMeetACastThatWasMadeWithoutAnAgentBeforeAFailover(t *testing.T) {
	t.Parallel()
	cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18), Proxies: 1, Backends: 3})
	dsn, node, standbys := cluster.DSN(0), cluster.PrimaryNode(t), cluster.Standbys(t)
	pgtest.Exec(t, dsn, `create type mood as enum ('calm'); create table moods as select 'calm'::mood m;
		create function tune(mood) returns text language sql as $$ select set_config('work_mem', '77MB', false) $$`,
		// These keep the new primary's agent busy with its first reading.
		`do $$ begin for i in 1 .. 3000 loop execute format('create view v%s as select m, m < m as less from moods', i); end loop; end $$`)
	const statement = "select m::text from moods, txid_current()"
	client, direct := pgtest.Connect(t, dsn), pgtest.Connect(t, node.DSN)
	client.Exec(t, statement, statement)
	signalStandbys := func(signal syscall.Signal) {
		for _, standby := range standbys {
			testkit.Must(t, syscall.Kill(standby.AgentPID, signal))
		}
	}
	signalStandbys(syscall.SIGSTOP)
	testkit.Must(t, cluster.Hold(node.Name))
	testkit.Must(t, syscall.Kill(node.AgentPID, syscall.SIGKILL))
	direct.Exec(t, "create cast (mood as text) with function tune")
	local.KillServer(node.DataDir)
	signalStandbys(syscall.SIGCONT)
	client.Exec(t, statement)
	wantRows(t, pgtest.Connect(t, dsn), "Query select current_setting('work_mem') from txid_current()", "4MB")
	wantRows(t, client, "Query select current_setting('work_mem') from txid_current()", "77MB")
}

// The trigger takes an advisory lock for DDL that it holds.
func TestTheEventTriggerHoldsNoDDLThatComesThroughAProxy(t *testing.T) {
	t.Parallel()
	_, _, dsn := startSmall(t, 18, 4)
	createRoles(t, dsn)
	pgtest.Exec(t, dsn, "grant create on schema public to alice")
	const locked = "exists (select from pg_locks where classid = x'68664400'::int)"
	alice := pgtest.Connect(t, pgtest.As(t, dsn, "alice"))
	wantRows(t, alice, "Query create table a (); select "+locked, "f")
	alice.Exec(t, "begin", "select 1")
	wantRows(t, alice, "Run create table b () | Run select "+locked+" | Sync", "f")
	alice.Exec(t, "commit", "do $$ begin commit; create table c (); assert not "+locked+"; end $$")
}
