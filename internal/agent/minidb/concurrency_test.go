package minidb_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func startPair(t *testing.T) (n *node, a, b *pgtest.Client) {
	t.Parallel()
	n = startStandalone(t)
	a, b = connect(t, n), connect(t, n)
	a.Exec(t, "create table t (id int primary key, v int); insert into t values (1, 10), (2, 20)")
	return n, a, b
}

func sendAndWait(t *testing.T, n *node, c *pgtest.Client, sql string) {
	send(t, c, sql)
	await(t, n, "select count(*) from pg_locks where not granted", "1")
}

func TestAWaiterSeesWhatTheHolderCommitted(t *testing.T) {
	for name, test := range map[string]struct{ holder, waiter, want string }{
		"an update builds on it":    {"update t set v = 11 where id = 1", "update t set v = v + 1 where id = 1 returning v", "12"},
		"the condition is retested": {"update t set v = 99 where id = 1", "delete from t where v < 50 returning id", "2"},
		"a deleted row is skipped":  {"delete from t where id = 1", "select id from t order by id limit 1 for update", "2"},
		"a new key conflicts":       {"insert into t values (3, 0)", "insert into t values (3, 1)", "ERROR 23505"},
		"a freed key is taken":      {"delete from t where id = 1", "insert into t values (1, 5) returning v", "5"},
		"an upsert updates":         {"insert into t values (3, 1)", "insert into t values (3, 1) on conflict (id) do update set v = t.v + 1 returning v", "2"},
		"a new definition applies":  {"alter table t add w int default 7", "insert into t values (3, 0) returning w", "7"},
		"repeatable read fails":     {"update t set v = 11 where id = 1", "begin isolation level repeatable read; update t set v = 0", "ERROR 40001"},
	} {
		t.Run(name, func(t *testing.T) {
			n, a, b := startPair(t)
			a.Exec(t, "begin", test.holder)
			sendAndWait(t, n, b, test.waiter)
			a.Exec(t, "commit")
			expectStep(t, b, collect, test.want)
		})
	}
}

func TestADeadlockHasOneVictim(t *testing.T) {
	n, a, b := startPair(t)
	a.Exec(t, "set deadlock_timeout = '1h'; begin; update t set v = 1 where id = 1")
	b.Exec(t, "set deadlock_timeout = 1; begin; select pg_advisory_xact_lock(7)")
	sendAndWait(t, n, a, "select pg_advisory_xact_lock(7)")
	expect(t, b, "update t set v = 2 where id = 1", "ERROR 40P01")
	expectStep(t, a, collect, `""`)
}

func TestWaitsCanBeRefusedOrEnded(t *testing.T) {
	n, a, b := startPair(t)
	a.Exec(t, "begin; savepoint s; update t set v = 0 where id = 1")
	expect(t, b, "select id from t order by id for update skip locked", "2")
	expect(t, b, "select id from t for update nowait", "ERROR 55P03")
	expect(t, b, "set statement_timeout = 10; select pg_sleep(100)", "ERROR 57014")
	sendAndWait(t, n, b, "delete from t")
	testkit.Must(t, pgtest.Cancel(n.dsn, b.CancelRequest()))
	expectStep(t, b, collect, "ERROR 57014")
	sendAndWait(t, n, b, "delete from t returning v")
	a.Exec(t, "rollback to s")
	expectStep(t, b, collect, "10,20")

	a.Exec(t, "set idle_in_transaction_session_timeout = 10")
	expectStep(t, a, "until EOF", "FATAL 25P03")
	b.Exec(t, "set idle_session_timeout = 10")
	expectStep(t, b, "until EOF", "FATAL 57P05")
}

// Money moves between rows that are deleted and inserted again, so slots are
// freed and reused while snapshots, checkpoints and standbys read them.
func TestEverySnapshotBalances(t *testing.T) {
	a, b, _ := startTrio(t, 1)
	const accounts, writers, transfers = 50, 8, 400
	const audit = "select count(*), sum(balance), sum((select count(*) from account same where same.id = account.id)) from account"
	want := fmt.Sprintf("%d 0 %d", accounts, accounts)
	pgtest.Exec(t, a.dsn, fmt.Sprintf("create table account (id int primary key, balance int); insert into account select g, 0 from generate_series(1, %d) g", accounts))
	await(t, b, audit, want)
	old := connect(t, a)
	expect(t, old, "begin isolation level repeatable read; select max(balance) from account", "0")

	var group errgroup.Group
	for i := range writers {
		c, random := connect(t, a), rand.New(rand.NewPCG(uint64(i), 0))
		c.Exec(t, "set deadlock_timeout = 1")
		group.Go(func() error {
			for range transfers {
				replies, err := c.Do(fmt.Sprintf("Query begin isolation level repeatable read; "+
					"with gone as (delete from account where id = %d returning *) insert into account select id, balance - 1 from gone; "+
					"update account set balance = balance + 1 where id = %d; commit | Query rollback", 1+random.IntN(accounts), 1+random.IntN(accounts)))
				if err != nil || !slices.Contains([]string{"", "ERROR 40001", "ERROR 40P01"}, replies.Failure()) {
					return errors.Join(err, errors.New(replies.String()))
				}
			}
			return nil
		})
	}
	done := make(chan error, 1)
	go func() { done <- group.Wait() }()
	readers := []*pgtest.Client{connect(t, a), connect(t, b)}
	for round := 0; len(done) == 0; round++ {
		if expect(t, readers[round%2], audit, want); round%51 == 0 {
			readers[round%2].Exec(t, "checkpoint")
		}
		if round == 100 {
			expect(t, old, "select max(balance) from account; commit", "0")
		}
	}
	testkit.Must(t, <-done)

	const dump = "select md5(string_agg(id || '=' || balance, ',')), bool_or(balance <> 0) from (select * from account order by id) a"
	final := readers[0].Exec(t, dump)[0]
	a.stop()
	a.start(t).promote(t, 3, 1, "b")
	expect(t, connect(t, a), dump, final)
	b.stop()
	b.start(t).follow(t, a, 3)
	await(t, b, dump, final)
	if final[len(final)-1] != 't' {
		t.Error("no money moved")
	}
}
