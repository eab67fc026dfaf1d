package minidb_test

import (
	"database/sql"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	_ "github.com/lib/pq"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func oneLine(sql string) string { return strings.ReplaceAll(sql, "\n", " ") }

func TestWhatIsOutsideTheSubsetIsRefused(t *testing.T) {
	_, c, _ := startPair(t)
	for _, sql := range []string{
		"begin isolation level serializable", "set default_transaction_isolation = serializable", "set client_encoding = latin1",
		"create temp table u ()", "create unlogged table u ()", "create table u (id int references t)", "create table u (j jsonb)",
		"create table u (a text default current_setting('app.a'))", "create view v as select 1", "create schema s", "alter table t drop v",
		"create index on t (v) where v > 0", "listen a", "declare c cursor for select 1", "do $$ begin end $$", "copy t to stdout", "explain select 1",
		"select row_number() over ()", "select distinct on (v) id from t", "select 1 except select 2", "select * from t full join t u on true",
		"with recursive r as (select 1) select 1", "select (1, 2)", "select 'a' ~ 'a'", "select sqrt(2)", "select * from pg_proc",
		"select v from t group by rollup (v)", "select * from information_schema.tables", "begin; prepare transaction 'x'",
	} {
		expect(t, c, sql, "ERROR 0A000")
		c.Exec(t, "rollback")
	}
	expect(t, c, "select 1"+strings.Repeat("+1", 100_000), "ERROR 54001")
}

// Each case runs in order on PostgreSQL and here. They cover what the random statements do not.
func TestStatementsAnswerAsPostgreSQL(t *testing.T) {
	reads := []effects.Statement{{Flags: effects.ReadsSequence}}
	rewritten := string(effects.Rewrite([]byte("select lastval(), currval('s'), currval('g_id_seq')"), effects.Lexing{}, reads, 0, 0).Text)
	queries := []string{
		"create sequence s start 10 increment 5 maxvalue 20; create table g (id int generated always as identity, u uuid, unique (u))",
		"create table if not exists g ()", "create table s ()", "drop table if exists nothing", "drop table s", "drop sequence g_id_seq",
		"select pg_sequence_last_value('s'), has_sequence_privilege('s'::regclass::oid, 'select, usage'), has_sequence_privilege(1::oid, 'usage')",
		"select nextval('g_id_seq'), pg_sequence_last_value('g_id_seq'), pg_current_xact_id_if_assigned() is null; discard sequences",
		"select has_sequence_privilege('g'::regclass::oid, 'usage')",
		"select lastval()", "select currval('s')", "select nextval('s'), nextval('s'), nextval('s'), lastval()", "select nextval('s')",
		"select setval('s', 12, false), nextval('s'), setval('s', 13), currval('s')", "select nextval('g')",
		"insert into g (id) values (1)", "insert into g overriding system value values (7) returning *", "update g set id = 1",
		"insert into g (u) values ('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11') returning *", rewritten,
		"discard sequences", rewritten, "select set_config('holdfast.sequences', concat(',0=4,', 's'::regclass::oid, '=5,', 'g_id_seq'::regclass::oid, '=6,'), false) > ''", rewritten,
		"truncate g restart identity; insert into g default values returning id", "alter table g add column n int not null",
		"alter table g add column n serial, add check (n > 0); select * from g", "alter table g add check (n < 0)",
		"create table k (a int primary key, b int unique check (a < b), check (a > 0), check (a < 9 or a = 20)); create unique index k_own on k (a, b)",
		"alter table k drop constraint k_own", "alter table k drop constraint if exists k_own", "alter table k add constraint k_pkey check (a > 1)",
		"alter table k add constraint k_check unique (a)", "alter table k drop constraint k_a_check; insert into k values (0, 1)", "insert into k values (9, 10)",
		"alter table k drop constraint k_check, drop constraint k_b_key cascade; insert into k values (2, 1)", "insert into k values (2, 2)",
		"alter table k add primary key (a, b), drop constraint k_pkey; insert into k values (2, 2)", "insert into k values (2, 2)",
		"alter table k drop constraint k_pkey; insert into k values (null, 3)", "begin; alter table k drop constraint k_a_check1; rollback", "insert into k values (9, 10)",
		"select * from k order by a, b",
		"insert into g (n) values (1)", "create unique index on g (n)", "create index by_n on g (n); drop index by_n", "drop index by_n",
		"insert into g (u) select md5('1')::uuid from generate_series(1, 2) on conflict (u) do update set n = 5", "insert into g default values on conflict (n) do nothing",
		"select generate_series(5, 1, -2), 'x'", "select * from unnest(array['a', null, 'b c']) as w", "select array_agg(g), string_agg(g::text, '-') from generate_series(1, 3) g",
		"select '16/B374D848'::pg_lsn - '16/0', 's'::regclass, to_regclass('nothing'), 1e23::float8, 0.1::real, 2 ^ 10, 'NaN'::float8 > 1",
		"select extract(epoch from timestamptz '2020-01-01 00:00:01.5+00'), extract(epoch from interval '1 year 1 day'), now() = current_timestamp, current_date = now()::date",
		"select current_user, current_database(), pg_is_in_recovery(), txid_current_if_assigned()", "select pg_advisory_unlock(1)",
		"select pg_advisory_lock(1), pg_try_advisory_lock_shared(1, 2)", oneLine(probe.BuiltinHoldings), "discard all", oneLine(probe.BuiltinHoldings),
		"begin; lock g; vacuum", "rollback", "vacuum analyze g", "lock g", "set time zone 'Asia/Kolkata'; show timezone", "set work_mem = 2048; show work_mem",
		"select pg_advisory_unlock_all(); close all; unlisten *; reset all", "close nothing", "select inet_server_port() = current_setting('port')::int",
		"select t.oid, typarray, nspname from pg_type t join pg_namespace ns on typnamespace = ns.oid where typname in ('int4', 'hstore')",
		"select pg_table_is_visible(oid), pg_table_is_visible(0) from pg_class where relname = 'g'",
		"drop table g; select to_regclass('g_id_seq')",
	}
	steps := []string{
		"Run " + probe.Set(1, false) + " <- f 0x" + hex.EncodeToString([]byte("work_mem")) + " 0x" + hex.EncodeToString([]byte("8MB")) + " | Run " + probe.Get(1) + " <- work_mem | Sync",
		"Run " + probe.Set(2, true) + " <- t work_mem NULL app.other NULL | Run " + probe.Get(2) + " <- app.nothing transaction_isolation | Sync",
		"Run select nextval('s') | Run " + probe.Currval + " <- s | Run " + probe.Lastval + " | Sync",
		"Parse - (25) " + oneLine(probe.Marker) + " | Describe S - | Bind - - token | Execute - | Sync",
		"Parse - " + oneLine(probe.Backend) + " | Describe S - | Parse - " + probe.Set(1, false) + " | Describe S - | Parse - " + probe.Currval + " | Describe S - | Sync",
		"Parse - select $1 + 1, $2 || 'a', $3::date, 1 = any($4), $5 in (1.5, 2), coalesce($6, now()) limit $7 | Describe S - | Sync",
	}
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		pair := twins{pgtest.Connect(t, testkit.StartPostgres(t, version, "timezone=UTC").DSN), connect(t, startStandalone(t))}
		for _, sql := range queries {
			pair.compare(t, "Query "+sql)
		}
		for _, step := range steps {
			if !pair.compare(t, step) {
				t.Errorf("%s fails on both", step)
			}
		}
	})
}

func TestDriversGetTheirValuesBack(t *testing.T) {
	t.Parallel()
	type row struct {
		Bool    bool
		Small   int16
		Big     int64
		Real    float32
		Double  float64
		Numeric float64
		Text    string
		Bytes   []byte
		At      time.Time
		Missing *int32
	}
	want := row{true, -3, 1 << 60, 1.5, 0.1, -12345.0067, "it's \\ \"é\"\n", []byte{0, '\\', 255}, time.UnixMicro(1_700_000_000_123_456).UTC(), nil}
	values := []any{want.Bool, want.Small, want.Big, want.Real, want.Double, want.Numeric, want.Text, want.Bytes, want.At, want.Missing}
	const insert = "insert into t values ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)"
	n, ctx := startStandalone(t), testkit.Context(t)
	conn := testkit.Connect(t, n.dsn)
	_, err := conn.Exec(ctx, "create table t (a bool, b int2, c int8, d real, e float8, f numeric, g text, h bytea, i timestamptz, j int)")
	testkit.Must(t, err)
	_, err = conn.CopyFrom(ctx, pgx.Identifier{"t"}, strings.Split("abcdefghij", ""), pgx.CopyFromRows([][]any{values}))
	testkit.Must(t, err)
	db, err := sql.Open("postgres", n.dsn)
	testkit.Must(t, err)
	defer db.Close()
	_, err = db.Exec(insert, values...)
	testkit.Must(t, err)
	for i, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		_, err = conn.Exec(ctx, insert, append([]any{mode}, values...)...)
		testkit.Must(t, err)
		rows, _ := conn.Query(ctx, "select * from t where c = any($1)", mode, []int64{1, want.Big})
		all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[row])
		if testkit.Must(t, err); len(all) != i+3 {
			t.Errorf("%v: %d rows", mode, len(all))
		}
		for j, got := range all {
			if got.At = got.At.UTC(); !reflect.DeepEqual(got, want) {
				t.Errorf("%v, row %d: got %+v", mode, j, got)
			}
		}
	}
}

// FuzzStatement requires that no text, with any argument, meets a bug or ends the session.
func FuzzStatement(f *testing.F) {
	random := generator{rand.New(rand.NewPCG(1, 0)), 40}
	for range 40 {
		f.Add(random.expand("STATEMENT", 3), []byte("1"))
	}
	for _, name := range []string{"numeric", "int[]", "interval", "timestamptz", "date", "uuid", "bytea", "pg_lsn", "regclass", "real"} {
		f.Add("select $1::"+name, []byte{0, 0, 0, 1, 0, 0, 0, 0})
		f.Add("select $1::"+name, []byte(`{"1",2} 2020-01-01 1:2:3`))
	}
	n := startStandalone(f)
	conn := testkit.Connect(f, n.dsn).PgConn()
	run := func(t testing.TB, err error) {
		if failure, _ := errors.AsType[*pgconn.PgError](err); err != nil && (failure == nil || failure.Code == "XX000" || failure.Severity != "ERROR") {
			t.Fatal(err)
		}
	}
	setup := strings.Join(randomSchema, ";") + "; set statement_timeout = 100;" + random.expand("insert into r values ROW, ROW, ROW on conflict do nothing", 2)
	testkit.Must(f, conn.Exec(f.Context(), setup).Close())
	f.Fuzz(func(t *testing.T, text string, argument []byte) {
		if lower := strings.ToLower(text); strings.Contains(lower, "copy") || strings.Contains(lower, "system") {
			text = "" // one would wait for data, and the other can crash the server on purpose
		}
		for format := range int16(2) {
			run(t, conn.Exec(testkit.Context(t), "rollback; begin").Close())
			args := slices.Repeat([][]byte{argument}, min(strings.Count(text, "$1"), 1))
			run(t, conn.ExecParams(testkit.Context(t), text, args, nil, []int16{format}, []int16{1 - format}).Read().Err)
		}
	})
}
