package effects_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/tools/testkit"
)

func provenRead(q *Query) bool {
	return len(q.Statements) == 1 && q.Statements[0].Kind == Plain && q.Statements[0].Flags&^TransactionTime == 0
}

// traces shows what a statement has left in its transaction and its session.
const traces = `select concat_ws(' ', pg_current_xact_id_if_assigned(),
	(select md5(string_agg(name || setting, '' order by name)) from pg_settings where name !~ '\.'),
	(select count(*) from pg_locks where pid = pg_backend_pid() and mode not in ('AccessShareLock', 'ExclusiveLock')),
	(select count(*) from pg_locks where pid = pg_backend_pid() and locktype = 'advisory'),
	(select count(*) from pg_cursors), (select count(*) from pg_prepared_statements))`

// generatedReads reads every relation, and calls every function whose arguments
// have an easy value, PostgreSQL's and the extensions' included.
const generatedReads = `select format('select count(*) from (select * from %s offset 0) r', oid::regclass)
	from pg_class where relkind in ('r', 'v', 'm', 'p', 'f', 'S')
union all select format('select count(*) from (select %s.%I(%s) offset 0) r', pronamespace::regnamespace, proname,
	(select string_agg(case when t = 'regclass'::regtype then '''counter''::regclass' else format('%L::%s', '1', t::regtype) end, ', ' order by i)
	 from unnest(proargtypes) with ordinality a(t, i)))
	from pg_proc where prokind = 'f' and prorettype not in ('internal'::regtype, 'trigger'::regtype) and proname !~ '^pg_sleep'
	and (provolatile <> 'i' or oid >= 16384) and proargtypes::oid[] <@ '{16,19,20,21,23,25,26,701,2205}'`

// Whatever is called a proven read must leave no trace on the primary, and must
// succeed on a standby if it does on the primary.
func TestProvenReadsRunOnAStandby(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		f := fixtureFor(t, version)
		a := AnalyzerOf(t, f.snapshot)
		primary, standby := connect(t, f.DSN), connect(t, f.StartStandby(t, "standby").DSN)
		var texts []string
		for _, r := range execute(t, primary, generatedReads) {
			texts = append(texts, string(r[0]))
		}
		generated := len(texts)
		for _, c := range ReadCases(t) {
			if !c.DontRun && (!c.Only18 || version >= 18) {
				texts = append(texts, c.Text)
			}
		}
		clean, checked := string(execute(t, primary, traces)[0][0]), 0
		for i, text := range texts {
			if !provenRead(a.Analyze([]byte(text), Lexing{})) {
				continue
			}
			execute(t, primary, "begin")
			if err := primary.Exec(testkit.Context(t), text).Close(); err == nil {
				checked++
				if left := string(execute(t, primary, traces)[0][0]); left != clean {
					t.Errorf("%s left %q on the primary, which had %q", text, left, clean)
				}
				if err := standby.Exec(testkit.Context(t), text).Close(); err != nil {
					t.Errorf("%s failed on the standby: %v", text, err)
				}
			} else if i >= generated {
				t.Errorf("%s failed on the primary: %v", text, err)
			}
			execute(t, primary, "rollback")
		}
		if t.Logf("%d proven reads ran on both servers", checked); checked < 300 {
			t.Errorf("only %d statements were checked", checked)
		}
	})
}

// A volatile function that no list names is Unknown, and so pins a backend.
func TestEveryBuiltinThatSQLCanCallIsUnderstood(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn := connect(t, fixtureFor(t, version).DSN)
		for _, r := range execute(t, conn, `select distinct proname from pg_proc where oid < 16384 and provolatile = 'v'
			and not 'internal'::regtype = any (proargtypes) and proname !~ '^(binary_upgrade_|RI_FKey_|plpgsql_|pg_stop_making)'`) {
			if BuiltinEffects(string(r[0]), true) == Unknown {
				t.Errorf("%s is in no list", r[0])
			}
		}
	})
}

func rewriteSequences(text string) *Rewritten {
	return Rewrite([]byte(text), Lexing{}, []Statement{{Flags: ReadsSequence}}, 0, 0)
}

// To scan to the end of each would take hours.
func TestNestedCallsAreNotScannedOverAndOver(t *testing.T) {
	const depth = 300_000
	nested, done := strings.Repeat("currval(", depth)+"1"+strings.Repeat(", 1)", depth), make(chan string, 1)
	go func() { done <- string(rewriteSequences("select " + nested + ", lastval()").Text) }()
	if text := testkit.Receive(t, done); !strings.Contains(text, nested) || !strings.Contains(text, "holdfast.sequences") {
		t.Error("the calls that do not fit were changed, or the one after them was not")
	}
}

func TestRewriteSequenceCalls(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, `create table t (id serial); create sequence s start 100; select nextval('t_id_seq'), nextval('s')`)
		oid := execute(t, conn, `select 't_id_seq'::regclass::oid`)[0][0]
		run := func(text string, params ...[]byte) *pgconn.Result {
			return conn.ExecParams(testkit.Context(t), text, params, nil, nil, nil).Read()
		}
		for _, c := range []struct{ text, want string }{
			{`select lastval()`, "7"},
			{`SELECT pg_catalog . "lastval" ( /* none */ )::int`, "7"},
			{`select * from lastval()`, "7"},
			{`select(lastval())+1`, "8"},
			{`SELECT CURRVAL(pg_get_serial_sequence('"t"','id'))`, "42"},
			{"select currval('t_id_seq' -- why\n) as id", "42"},
			{`select currval($1)`, "42"},
			{`select currval('s')`, "100"},
			{`with currval(n) as (select 1) insert into t values (currval('t_id_seq')) returning id`, "42"},
		} {
			var params [][]byte
			if strings.Contains(c.text, "$1") {
				params = [][]byte{[]byte("t_id_seq")}
			}
			rewritten := string(rewriteSequences(c.text).Text)
			execute(t, conn, "reset all")
			direct, unset := run(c.text, params...), run(rewritten, params...)
			execute(t, conn, fmt.Sprintf("set holdfast.sequences = ',1%s=9,0=7,%[1]s=42,'", oid))
			set := run(rewritten, params...)
			testkit.Must(t, errors.Join(direct.Err, unset.Err, set.Err))
			if fmt.Sprint(direct.FieldDescriptions, direct.Rows) != fmt.Sprint(unset.FieldDescriptions, unset.Rows) {
				t.Errorf("%s: without the setting, got %v %s, want %v %s", c.text, unset.FieldDescriptions, unset.Rows, direct.FieldDescriptions, direct.Rows)
			}
			if got := string(set.Rows[0][0]); got != c.want {
				t.Errorf("%s: got %s, want %s", c.text, got, c.want)
			}
		}
		for _, text := range []string{`select 'é', currval('missing')`, `select lastval(), 'é', currval('s'), oops`, `select oops, lastval()`, `select lastval() +`} {
			var direct, rewritten *pgconn.PgError
			if !errors.As(run(text).Err, &direct) || !errors.As(run(string(rewriteSequences(text).Text)).Err, &rewritten) {
				t.Fatalf("%s did not fail", text)
			}
			if got := rewriteSequences(text).PositionBefore(int(rewritten.Position)); got != int(direct.Position) {
				t.Errorf("%s: the error is at %d, want %d", text, got, direct.Position)
			}
		}
		execute(t, conn, "set holdfast.sequences = ',0=lost,'")
		if err := run(string(rewriteSequences("select lastval()").Text)).Err; err == nil || !strings.Contains(err.Error(), "lost") {
			t.Errorf("a lost value gave %v", err)
		}
	})
}

func TestRewriteLeavesOtherTextAlone(t *testing.T) {
	for _, text := range []string{
		`select 'lastval()', "LASTVAL"(), other.currval('s'), lastval, currval(1, 2) -- lastval()`,
		`create table t (n bigint default currval('s'))`,
		`create view v as select lastval()`,
		`create function f() returns bigint begin atomic select 1; select lastval(); end`,
		`do $$ begin perform lastval(); end $$`,
		`insert into currval (a) values (1)`,
		`select currval('s'`,
	} {
		if got := rewriteSequences(text); got != nil {
			t.Errorf("%s became %s", text, got.Text)
		}
	}
}

func TestSplitAgreesWithTheServer(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		a := SmallAnalyzer(t)
		for _, c := range AwkwardTexts {
			var got []string
			for _, span := range sqltext.Split([]byte(c.Text), c.Lexing, nil) {
				got = append(got, c.Text[span.Start:span.End])
			}
			if query := a.Analyze([]byte(c.Text), c.Lexing); !slices.Equal(got, c.Want) || len(query.Statements) != len(got) || Describe(query, nil) == "Unparsed" {
				t.Errorf("%q: split into %q, analysed as %s", c.Text, got, Describe(query, nil))
			}
			execute(t, conn, "reset all; set backslash_quote = on")
			if c.Lexing.Encoding != "" {
				execute(t, conn, "set client_encoding = "+c.Lexing.Encoding)
			}
			if c.Lexing.BackslashEscapes {
				execute(t, conn, "set standard_conforming_strings = off")
			}
			if results, err := conn.Exec(testkit.Context(t), c.Text).ReadAll(); err != nil || len(got) > 0 && len(results) != len(got) {
				t.Errorf("%q: the server ran %d statements: %v", c.Text, len(results), err)
			}
		}
	})
}
