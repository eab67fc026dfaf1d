package protocol

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestReplicasAnswerReadsWithinBlocks(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster := testkit.StartCluster(t, local.Options{
			Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: 20,
			Configure: func(_ string, f *config.File) { f.Proxy.BlockReads = true },
		})
		cluster.Healthy(t)
		client, direct := pgtest.Connect(t, cluster.DSN(0)), pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		client.Exec(t, `create table t as select n, 'now' as word, timestamptz '2020-01-01' as at from generate_series(0, 9) n; create table u as select 1 as n;
			create table parts (n int) partition by list (n); create table one partition of parts for values in (1); create table two partition of parts default;
			create table beneath (n int); create view above as select (select count(*) from beneath)`)
		const count = "select count(*) from t"
		// away leaves the client in a block in which a replica has just answered the step.
		away := func(t *testing.T, begin, step string) (replies pgtest.Replies) {
			t.Helper()
			testkit.Eventually(t, "a replica to answer "+step, func() (err error) {
				client.Exec(t, "rollback", begin)
				before := metric(t, cluster, "holdfast_block_reads_total")
				if replies, err = client.Must(step); err == nil && metric(t, cluster, "holdfast_block_reads_total") == before {
					return errors.New("the primary did")
				}
				return err
			})
			return replies
		}
		same := func(t *testing.T, step string) {
			t.Helper()
			got, err := client.Do(step)
			want, errDirect := direct.Do(step)
			if testkit.Must(t, errors.Join(err, errDirect)); !slices.Equal(got.Brief(), want.Brief()) {
				t.Fatalf("%s\ngave\n%s\nand not\n%s", step, got, want)
			}
		}

		t.Run("replies", func(t *testing.T) {
			same(t, "Query set timezone = 'Asia/Tokyo' | Parse q select 90 / n, at from t where n = $1 | Sync")
			for _, read := range []string{"Query select at from t", "Run select at from t where n < $1 <- 3 | Sync", "Call q 3 | Sync"} {
				for _, next := range []string{
					"Execute - | Sync", "Describe P - | Execute - | Sync", "Bind - - 2 | Execute - | Sync", "Query select 1 | Execute - | Sync",
					"Query select 1 / n from t", "Query select nothing from t", "Call q 1 | Sync | Call q 2 | Sync", "Bind - q 1 | Execute - 1 | Sync",
					"Query set local timezone = 'UTC' | Call q 1 | Sync", "Query select set_config('timezone', 'UTC', true) | Call q 1 | Sync",
					"Query insert into t values (30) | Call q 30 | Sync",
					"Query set transaction isolation level serializable", "Query begin isolation level repeatable read", "Query set transaction read only",
					"Query savepoint a | Query select from u | Query rollback to a | Call q 1 | Sync", "Query commit and chain | Call q 1 | Sync",
				} {
					got := away(t, "begin", read)
					direct.Exec(t, "rollback", "begin")
					want, err := direct.Must(read)
					if testkit.Must(t, err); got.String() != want.String() {
						t.Fatalf("%s\ngave\n%s\nand not\n%s", read, got, want)
					}
					same(t, next)
				}
			}
			same(t, "Query rollback")
		})
		t.Run("errors", func(t *testing.T) {
			locker := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
			client.Exec(t, "create schema aside create table hidden (n int)", "create role clerk", "grant select (n) on t to clerk")
			locker.Exec(t, "begin; lock u")
			for _, step := range []string{
				"Query select 'é', u.n from t, u", "Run select u.n from t join public.u using (n) where n = $1 <- 1 | Sync",
				"Query select hidden.n from t, hidden", "Query select from aside.hidden", "Query select n from t", "Query select word from t",
			} {
				var replies [2]pgtest.Replies
				for i, c := range []*pgtest.Client{client, direct} {
					c.Exec(t, "rollback", "set role clerk", "set lock_timeout = 50", "begin")
					var err error
					replies[i], err = c.Do(step + " | Query select 1 | Query rollback | Query reset role | Query reset lock_timeout")
					testkit.Must(t, err)
				}
				if replies[0].String() != replies[1].String() {
					t.Errorf("%s\ngave\n%s\nand not\n%s", step, replies[0], replies[1])
				}
			}
			locker.Exec(t, "rollback")
		})
		t.Run("time", func(t *testing.T) {
			away(t, "begin read only", "Query "+count)
			began := client.Exec(t, "select now()")
			for _, read := range []string{"now() from t limit 1", "word::timestamptz from t limit 1", "greatest(at, $1) from t limit 1 <- now"} {
				wantRows(t, client, "Run select "+read+" | Sync", began...)
			}
		})
		t.Run("locks", func(t *testing.T) {
			away(t, "begin read only", "Query select from above")
			client.Exec(t, count, "select from u", "select from parts where n = 1", "select from parts where n = 2")
			for _, table := range []string{"beneath", "t", "u", "two"} {
				replies, err := direct.Do("Query begin; lock " + table + " nowait | Query rollback")
				if testkit.Must(t, err); replies.Failure() != "ERROR 55P03" {
					t.Errorf("the block has read %s, and holds no lock on it", table)
				}
			}
		})
		t.Run("snapshots", func(t *testing.T) {
			away(t, "begin", "Query "+count)
			for n := 10; n < 30; n++ {
				direct.Exec(t, fmt.Sprintf("insert into t values (%d)", n))
				wantRows(t, client, "Query "+count, fmt.Sprint(n+1))
			}
			away(t, "begin", "Query "+count)
			client.Exec(t, "rollback", "begin isolation level repeatable read", count)
			direct.Exec(t, "delete from t where n >= 10")
			for range 20 {
				wantRows(t, client, "Query "+count, "30")
			}
		})
		t.Run("names", func(t *testing.T) {
			client.Exec(t, "rollback", "create schema first", "set search_path = first, public")
			away(t, "begin", "Query "+count)
			pgtest.Exec(t, cluster.DSN(0), "create table first.t ()")
			other := pgtest.Connect(t, cluster.DSN(0))
			testkit.Eventually(t, "replicas to serve the new table", func() error {
				before := metric(t, cluster, `holdfast_reads_total{served_by="replica"}`)
				if other.Exec(t, "select from first.t"); metric(t, cluster, `holdfast_reads_total{served_by="replica"}`) == before {
					return errors.New("the primary did")
				}
				return nil
			})
			wantRows(t, client, "Query "+count, "0")
			wantRows(t, direct, "Query select count(*) from pg_locks where relation = 'first.t'::regclass", "1")
			client.Exec(t, "rollback", "reset search_path")

			other.Exec(t, "create temp table u ()")
			for range 20 {
				away(t, "begin", "Query "+count)
				other.Exec(t, "begin")
				wantRows(t, other, "Query select count(*) from u | Query rollback", "0")
			}
		})
		t.Run("timeouts", func(t *testing.T) {
			away(t, "begin", "Query "+count)
			client.Exec(t, "rollback", "set idle_in_transaction_session_timeout = 950", "begin")
			for began := time.Now(); time.Since(began) < time.Second; {
				client.Exec(t, count)
			}
			client.Exec(t, "rollback", "reset all")
		})
		t.Run("failover", func(t *testing.T) {
			away(t, "begin", "Run select at from t where n < $1 <- 3 | Sync")
			cluster.KillPrimary(t)
			client.Exec(t, "insert into u values (2)", "commit")
			wantRows(t, client, "Query select count(*) from u", "2")
		})
	})
}
