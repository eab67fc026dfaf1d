package minidb_test

import (
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each list runs in order on PostgreSQL and here.
func TestCornersAnswerAsPostgreSQL(t *testing.T) {
	t.Parallel()
	dsn := testkit.StartPostgres(t, 15, "timezone=UTC").DSN
	for name, queries := range map[string][]string{
		"constraints": {
			"create table a (paid bool, waived bool, closed bool, check (closed is not distinct from (paid or waived)))",
			"insert into a values (true, true, false)", "insert into a values (false, true, true)",
			"select (paid and waived) is null from a group by paid and waived is null",
			"create table b (sizes numeric[] primary key, n int unique)", "insert into b values ('{1.5}')", "insert into b values ('{1.50}')",
			"drop index b_pkey", "drop index b_n_key", "create unique index by_n on b (n); drop index by_n",
		},
		"limits": {
			"create table jobs (id int, due int); insert into jobs values (1, 30), (2, 20), (3, 10); create sequence tickets",
			"select id, nextval('tickets') from jobs order by due limit 1", "select id, nextval('tickets') from jobs order by due",
			"select count(*), nextval('tickets') from jobs group by due order by due limit 1",
			"select * from (select nextval('tickets') from jobs) s limit 1", "with s as (select nextval('tickets') from jobs) select * from s a, s b limit 2",
			"with s as (update jobs set due = 0 returning due) select * from s limit 1", "select sum(due), nextval('tickets') from jobs",
			"select * from (select generate_series(1, 1000000000000)) s limit 1",
		},
		"queries": {
			"create table parcels (weight real); insert into parcels values (1.1), (2.2); create sequence draws",
			"select weight in (1.1, 2.2), weight not in (1.1, 3), weight in (1.1), abs(weight) from parcels",
			"select nextval('draws') from parcels order by nextval('draws')",
		},
		"times": {
			"create table offers (ends timestamptz default '2030-01-01 00:00' check (ends >= '2030-01-01'))",
			"set timezone = 'America/New_York'", "insert into offers values ('2030-01-01 01:00+00'), (default) returning *",
			"select timestamptz '2024-11-03 01:30', timestamptz '2024-03-10 02:30', timestamptz '2024-03-09 02:30' + interval '1 day'",
			"select timestamptz '2024-02-10 02:30' + interval '1 month 1 day', timestamptz '2024-10-03 01:30' + interval '1 month'",
			"set timezone = 'Europe/Berlin'", "select timestamptz '2024-10-27 02:30', timestamptz '2024-03-31 02:30'",
			"set timezone = 'America/Santiago'", "select timestamp '2024-09-08 00:30'::date, date '2024-09-08' + interval '12 hours', date '2024-09-08'::timestamptz",
			"select extract(epoch from date '2024-01-01'), interval '49 days' / 49, interval '1 month' / 7, interval '1.2 months', interval '1.5 years', interval '90'",
			"select interval '1 month 1 day' * 0.99, interval '-7 months 3 days 01:00' / 3", "select interval '1 day' / 0",
		},
	} {
		t.Run(name, func(t *testing.T) {
			pair := twins{pgtest.Connect(t, dsn), connect(t, startStandalone(t))}
			for _, sql := range queries {
				pair.compare(t, "Query "+sql)
			}
		})
	}
}

func TestWhatWouldBeMisreadIsRefused(t *testing.T) {
	_, c, _ := startPair(t)
	for _, sql := range []string{
		"select floor(random() * 20) from t group by 1", "select substring('a1b22' from '2')", "select v::real in (1.1, 2.2, id) from t",
		"select interval '3 04:05:06'", "select interval '1-2'", "select interval '1:02.5'", "select interval '1.1 years'", "select * from t for share for update",
	} {
		expect(t, c, sql, "ERROR 0A000")
	}
	expectStep(t, c, "Query copy t from stdin (format csv, header match) | until CopyInResponse", "ERROR 0A000")
}

func TestCopyReadsItsDataOrRefusesIt(t *testing.T) {
	_, c, _ := startPair(t)
	for _, test := range []struct{ options, data, outcome, rows string }{
		{"format csv, null 0", "1,0<0a>2,1<0a>", "", "1 NULL,2 1"},
		{"format csv, null 1, header 1", "id,v<0d><0a>2,1<0d><0a>", "", "2 NULL"},
		{"format csv", "1,2<0d>3", "ERROR 0A000", ""},
		{"format text", "1<09>2<0d>3<09>4<0d>", "ERROR 0A000", ""},
	} {
		c.Exec(t, "truncate t")
		expectStep(t, c, "Query copy t from stdin ("+test.options+") | CopyData "+test.data+" | CopyDone | until ReadyForQuery", test.outcome)
		expect(t, c, "select * from t", test.rows)
	}
}

func TestALimitLocksOnlyTheRowsThatItReads(t *testing.T) {
	_, a, b := startPair(t)
	const free = "(select id from t order by id for update skip locked)"
	for _, sql := range []string{"select id from " + free + " free limit 1", "with free as " + free + " select id from free limit 1"} {
		expect(t, a, "begin; "+sql, "1")
		expect(t, b, sql, "2")
		a.Exec(t, "rollback")
	}
}

func TestATimeoutEndsAnyPartOfAStatement(t *testing.T) {
	_, a, b := startPair(t)
	b.Exec(t, "set statement_timeout = 100")
	a.Exec(t, "begin; alter table t add w int")
	expect(t, b, "insert into t values (3, 0)", "ERROR 57014")
	expectStep(t, b, "Parse - insert into t values (3, 0) | Sync", "ERROR 57014")
	expect(t, b, "select repeat('a', 10000000) like repeat('%a', 2000) || 'b'", "ERROR 57014")
	b.Exec(t, "reset statement_timeout")
	expect(t, b, "select repeat('1', 20000000)::numeric", "ERROR 22003")
}

// An index still lists a row under its former keys. It must list it once under each.
func TestARowIsFoundOnceWhateverKeysItHasHad(t *testing.T) {
	_, c, _ := startPair(t)
	c.Exec(t, "create index on t (v); insert into t select g, 0 from generate_series(3, 3002) g",
		"update t set v = 1 where id > 2", "begin; update t set v = 2 where id < 9; rollback")
	for _, v := range strings.Fields("2 1 0 1") {
		c.Exec(t, "update t set v = "+v+" where id in (3, 4)")
		expect(t, c, "select count(*) from t where id < 5 and v = "+v, "2")
	}
}
