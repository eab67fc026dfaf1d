package minidb_test

import (
	"testing"

	"holdfast/test/pgtest"
)

func TestACommitBesideAWaitingDropLeavesALogThatReplays(t *testing.T) {
	a, b, c := startTrio(t, 2)
	worker, dropper := connect(t, a), connect(t, a)
	worker.Exec(t, "create table kept (v int)", "begin; insert into kept values (1); savepoint s; insert into t (v) values ('x'); rollback to s")
	c.settle(t)
	startCommit(t, a, dropper, "drop table t")
	startCommit(t, a, worker, "commit")
	c.follow(t, a, 2)
	expectStep(t, worker, collect, "")
	await(t, b, "select v, to_regclass('t_id_seq') from kept", "1 NULL")
}

func TestACommitLogsTheDrawsOfOtherTransactions(t *testing.T) {
	for _, end := range []string{"rollback", "select"} {
		t.Run(end, func(t *testing.T) {
			a, b, c := startTrio(t, 2)
			connect(t, a).Exec(t, "create sequence s", "begin; select nextval('t_id_seq'), setval('s', 1000)", end)
			pgtest.Exec(t, a.dsn, "insert into t values (1, 'x')")
			a.stop()
			b.promote(t, 3, 1, "c")
			c.follow(t, b, 3)
			expect(t, connect(t, b), "select nextval('t_id_seq'), nextval('s')", "2 1001")
		})
	}
}

func TestANewNameIsChosenUnderItsLock(t *testing.T) {
	for name, test := range map[string]struct{ holder, waiter, outcome, check, want string }{
		"a sequence": {"create table u_id_seq (n int); insert into u_id_seq values (7)", "create table u (id serial)", "", "select n, nextval('u_id_seq1') from u_id_seq", "7 1"},
		"an index":   {"create table u_pkey (n int)", "create table u (id int constraint u_pkey primary key)", "ERROR 42P07", "select to_regclass('u')", "NULL"},
	} {
		t.Run(name, func(t *testing.T) {
			n, a, b := startPair(t)
			a.Exec(t, "begin", test.holder)
			sendAndWait(t, n, b, test.waiter)
			a.Exec(t, "commit")
			expectStep(t, b, collect, test.outcome)
			expect(t, b, test.check, test.want)
		})
	}
}

func TestRepeatableReadDoesNotTakeInRowsFromAfterItsSnapshot(t *testing.T) {
	for _, change := range []string{"update t set v = 60 where id = 1", "delete from t where id = 1", "insert into t values (3, 0)", "truncate t"} {
		t.Run(change, func(t *testing.T) {
			_, a, b := startPair(t)
			a.Exec(t, "begin isolation level repeatable read; select * from t")
			b.Exec(t, change)
			expect(t, a, "create index on t (v)", "ERROR 40001")
			a.Exec(t, "rollback", "begin isolation level repeatable read; insert into t values (4, 0); create index on t (v); commit")
		})
	}
}

func TestRepeatableReadDoesNotCopyIntoATableThatItCannotSee(t *testing.T) {
	_, a, b := startPair(t)
	a.Exec(t, "begin isolation level repeatable read; select 1")
	b.Exec(t, "create index on t (v)")
	expectStep(t, a, "Query copy t from stdin | until CopyInResponse", "ERROR 40001")
}
