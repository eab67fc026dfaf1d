package generated

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

const sequence = 20001

// transaction stands for the relay. test/commit has the rules that need a server's catalog.
type transaction struct {
	Values
	t             *testing.T
	scope         effects.Scope
	sent          []Statement
	output, limit int
}

func begin(t *testing.T) *transaction {
	table := effects.Table{Name: "t", Sequences: []uint32{sequence}, Columns: []effects.Column{{Name: "id", Sequence: sequence}, {Name: "v"}, {Name: "at", Clock: "now()"}}}
	a, err := effects.NewAnalyzer(effects.BuildCatalog([]effects.Table{table}, []effects.Sequence{{Name: "s", OID: sequence}}, nil))
	if err != nil {
		t.Fatal(err)
	}
	return &transaction{t: t, limit: 1 << 10, scope: effects.Scope{Analyzer: a, Lexing: effects.Lexing{Encoding: "UTF8"}}}
}

// run is a first run, which gives rows of one column.
func (x *transaction) run(text string, rows ...string) {
	q := x.scope.Analyze([]byte(text), x.scope.Lexing)
	st := Statement{At: Place{Message: len(x.sent)}, Query: q, Effects: &q.Statements[0], Text: []byte(text)}
	x.sent = append(x.sent, st)
	x.answer(st, rows...)
}

func (x *transaction) answer(st Statement, rows ...string) {
	ticket := x.Note(st)
	for _, row := range rows {
		msg, _ := (&pgproto3.DataRow{Values: [][]byte{[]byte(row)}}).Encode(nil)
		x.output += len(msg)
		x.Rows(ticket, msg, x.output, x.limit)
	}
	x.output++
	x.Completed(ticket, fmt.Append(nil, "SELECT ", len(rows)), x.output)
}

// again returns the text that a replay sends for a statement.
func (x *transaction) again(i int) (string, replay.Cause) {
	p := x.Plan(x.sent[i], x.scope)
	if !p.Made() {
		p.Make()
		x.Take(p)
	}
	return string(p.Rewritten()), x.Admit(p)
}

func (x *transaction) want(i int, part string) {
	x.t.Helper()
	if text, cause := x.again(i); cause != "" || !strings.Contains(text, part) || part == "" && text != "" {
		x.t.Errorf("%s: got %q and %q, want a text with %q", x.sent[i].Text, text, cause, part)
	}
}

const insert = "insert into t (v) values ('a') returning id"

func TestTextsKeepTheirMeaning(t *testing.T) {
	for text, want := range map[string]string{
		insert: "INSERT INTO t (v, id) OVERRIDING SYSTEM VALUE VALUES ('a', '7') RETURNING id",
		`insert into t ("v") values (E'it''s \\ é;--') returning t.id`:               `(E'it''s \\ é;--', '7')`,
		"select nextval('s')::int as n":                                              "CASE WHEN true THEN '7'::bigint ELSE nextval('s') END",
		"insert into t (v) select $1 where $2 returning id":                          "SELECT $1, COALESCE(",
		"select nextval('s') + 1":                                                    "'6'::bigint",
		"insert into t (v) values ('a') returning to_char(id, 'FM000')::varchar(40)": "",
		"select nextval('s') % 10":                                                   "",
		"insert into t (v) values ('a') returning abs(id)":                           "",
		"insert into t (v) values ('a') returning old.id":                            "",
		"insert into t overriding user value values (1) returning id":                "",
	} {
		x := begin(t)
		x.run(text, "7")
		x.Rewind(x.output)
		x.want(0, want)
	}
}

func TestReturningWithSurvivesTheParser(t *testing.T) {
	tree := parse([]byte(`delete from t returning with (OLD as new, new as "N") "N".id, 'returning with (x)'`), effects.Lexing{})
	if got, want := string(deparseExactly(tree, effects.Lexing{})), `DELETE FROM t RETURNING WITH (old AS new, new AS "N") "N".id, 'returning with (x)'`; got != want {
		t.Errorf("got %s", got)
	}
}

func TestShownTextIsNeverSQL(t *testing.T) {
	x := begin(t)
	x.run(insert, "7'); drop table t; --")
	x.Rewind(x.output)
	x.want(0, "")
}

func TestOnlyWhatTheClientHasIsKept(t *testing.T) {
	x := begin(t)
	x.run(insert, "7")
	told := x.output
	x.run(insert, "8") // no quorum need have this one
	x.Rewind(told)
	x.want(0, "'7'")
	x.want(1, "")

	x.output = told
	x.answer(x.sent[1], "40")
	x.Rewind(0) // a second failure, before the replay had caught up
	x.want(0, "'7'")
	x.want(1, "")

	x.answer(x.sent[1], "90")
	x.Rewind(x.output)
	x.want(0, "'7'")
	x.want(1, "'90'")
	if last, _ := x.Left(session.Lastval); last != "90" || !x.Behind(sequence, 89, false) || x.Behind(sequence, 90, false) || !x.Behind(sequence, 8, true) {
		t.Errorf("lastval is %s, and the kept values are %v", last, x.reached)
	}
}

func TestAnErrorLeavesCurrvalUnknown(t *testing.T) {
	x := begin(t)
	x.run(insert, "7")
	x.Rewind(x.output)
	x.want(0, "'7'")
	x.Answered()
	x.run("insert into t (v) values (1 / 0)")
	x.run("select lastval()")
	x.want(1, "")
	x.Failed("22012")
	if _, cause := x.again(2); cause != replay.HiddenCurrval {
		t.Errorf("got %q", cause)
	}
}

func TestRowsStayWithinTheirLimit(t *testing.T) {
	x := begin(t)
	x.run(insert, strings.Repeat("7", 1<<10))
	if x.Rewind(x.output); x.Size() != 0 || x.Keeps() || x.Divergence() != replay.JournalFull {
		t.Errorf("%d bytes are kept", x.Size())
	}
}

func TestTooManyValuesAreRefused(t *testing.T) {
	x := begin(t)
	x.limit = 4 << 20
	x.run("select gen_random_uuid() from t", slices.Repeat([]string{uuid.NewString()}, longestText/30)...)
	x.Rewind(x.output)
	if _, cause := x.again(0); cause != replay.ShowsGenerated {
		t.Errorf("got %q", cause)
	}
}

// Rewriting takes time, and the whole fleet waits.
func TestNothingIsKeptUntilItSeemsToHaveBeenSeen(t *testing.T) {
	x := begin(t)
	x.run("insert into t (v) values ('a')")
	x.run("select id from t where v = 'a'", "7")
	if x.Rewind(x.output); x.Keeps() || !x.Retry() {
		t.Fatal("only a second replay should keep anything")
	}
	x.Rewind(0)
	x.want(0, "'7'")
}

// FuzzMake looks for a panic, which would end a session in the middle of a failover.
func FuzzMake(f *testing.F) {
	for _, text := range []string{insert, "select", "values (1)", "select 1 from t, t", "select * from (select 1) x", "insert into t select", "insert into t (v) table t returning *",
		"with i as (delete from t) select x from i", "insert into t (v, id) values (1) returning id", "update t set (id, v) = (nextval('s'), 1) returning id",
		"insert into t (v) select 1, 2 returning id", "declare c cursor for select now(), currval(v) from t", "call f(now())", "select * from now()",
		"insert into t default values returning with (new as n) n::text, to_json(n) -> 'id', array[id], 'a' || id, row(n.*)",
		"with i as (insert into t values (default), (default) returning *) select json_agg(i), array_agg(i), (select string_agg(id::text, ',') from i) from i join t using (v)"} {
		f.Add(text, "7")
		f.Add(text, `{"(7,\"a\",)"}`)
	}
	f.Fuzz(func(t *testing.T, text, shown string) {
		x := begin(t)
		if len(x.scope.Analyze([]byte(text), x.scope.Lexing).Statements) == 1 {
			x.run("insert into t (v) values ('a')")
			x.run(text, shown)
			x.Began([]byte("\x00\x03 times"))
			x.Rewind(x.output)
			x.keepsTime, x.keepsDoubtful = true, true
			x.again(0)
			x.again(1)
		}
	})
}
