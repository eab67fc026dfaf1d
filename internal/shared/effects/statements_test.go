package effects_test

import (
	"slices"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/tools/testkit"
)

func sameWords(a, b string) bool {
	return slices.EqualFunc(strings.Split(a, ";"), strings.Split(b, ";"), func(a, b string) bool {
		return slices.Equal(slices.Sorted(strings.FieldsSeq(a)), slices.Sorted(strings.FieldsSeq(b)))
	})
}

// One analyzer sees every case twice, so a constant that the cache wrongly
// ignores gives one case the answer of another.
func TestStatements(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		f := fixtureFor(t, version)
		a := AnalyzerOf(t, f.snapshot)
		for range 2 {
			for _, c := range ReadCases(t) {
				if c.Only18 && version < 18 {
					continue
				}
				query := a.Analyze([]byte(c.Text), Lexing{})
				if got := Describe(query, f.sequences); !sameWords(got, c.Want) {
					t.Errorf("%s\n got: %s\nwant: %s", c.Text, got, c.Want)
				}
				if spans := sqltext.Split([]byte(c.Text), Lexing{}, nil); c.Want != "Unparsed" && len(spans) != len(query.Statements) {
					t.Errorf("%s: %d spans for %d statements", c.Text, len(spans), len(query.Statements))
				}
			}
			if t.Failed() {
				return
			}
		}
	})
}

func TestQuickAgreesWithAnalyzeOrDeclines(t *testing.T) {
	f := fixtureFor(t, 15)
	a := AnalyzerOf(t, f.snapshot)
	for text, answers := range map[string]bool{
		"select * from plain where id = 1": true, "insert into serials (v) values (1)": true, "select set_config('a.b', '', true)": true,
		"select reads()": false, "update audited set id = 1": false, "do 'begin end'": false, "select run('select 1')": false,
		"select " + strings.Repeat("1, ", 1000) + "1": true, "values (" + strings.Repeat("1, ", 1000) + "1)": false,
	} {
		if got := AnalyzerOf(t, f.snapshot).Quick([]byte(text), Lexing{}); (got != nil) != answers {
			t.Errorf("%.50s: got %v", text, got)
		}
	}
	for _, c := range ReadCases(t) {
		if got := a.Quick([]byte(c.Text), Lexing{}); got != nil && !c.Only18 && !sameWords(Describe(got, f.sequences), c.Want) {
			t.Errorf("%s: got %s, want %s", c.Text, Describe(got, f.sequences), c.Want)
		}
		a.Analyze([]byte(c.Text), Lexing{})
	}
}

func TestRunsCode(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		a := AnalyzerOf(t, fixtureFor(t, version).snapshot)
		for text, want := range map[string]bool{
			"select lower(v), digest(v, 'md5'), tags -> 'k' from plain where mail = 'x'": false, "insert into serials (v) values ('x')": false,
			"select * from tenant_view, guarded": false, "insert into audited values (1)": false, "create table t (id int)": false,
			"select alias_of_nextval('counter')": false, "begin": false,
			"select pure(1)": true, "select atomic_reader()": true, "select set_any('a.b', 'c')": true, "select 1 ### 2": true,
			"select 1::wrapped": true, "select 1::noisy": true, "select writing_sum(1)": true, "select * from writing_view": true,
			"update audited set id = 1": true, "delete from parents": true, "insert into checked values (1)": true,
			"insert into indexed values (1)": true, "insert into defaulted default values": true, "select * from policed": true,
			"do 'begin end'": true, "call stays()": true, "select * from missing": true, "select nothing_so_named()": true, "selec": true,
		} {
			if got := a.Analyze([]byte(text), Lexing{}).Statements[0].RunsCode; got != want {
				t.Errorf("%s: RunsCode is %v", text, got)
			}
		}
	})
}

func TestCodeThatOnlyTestsForAValueCannotTellUnsetFromEmpty(t *testing.T) {
	a := AnalyzerOf(t, fixtureFor(t, 15).snapshot)
	for condition, want := range map[string]bool{
		"@ = 'on'": true, "pg_trigger_depth() > 1 or (true and @ = 'on')": true, "not @ is distinct from 'on'": true, "coalesce(@, 'off') <> 'on'": true,
		"exists (select where @ = 'on')": true, "not (case when @ = 'on' then true end)": true,
		"@ <> 'on'": false, "not @ = 'on'": false, "(@ = 'on') is null": false, "@ = ''": false, "@ is distinct from ''": false, "@ is distinct from null": false,
		"coalesce(@, 'on') = 'on'": false, "coalesce(@, 'off') = ''": false, "(case false when @ = 'on' then true end)": false, "(select @ = 'on') is null": false,
	} {
		text := "do $$ begin if " + strings.ReplaceAll(condition, "@", "current_setting('a.b', true)") + " then null; end if; end $$"
		if gets := a.Analyze([]byte(text), Lexing{}).Statements[0].Gets; len(gets) != 1 || gets[0].Lenient != want {
			t.Errorf("%s reads %+v", condition, gets)
		}
	}
}

func TestComputedNamesOfSettings(t *testing.T) {
	a := AnalyzerOf(t, fixtureFor(t, 15).snapshot)
	for text, want := range map[string][2]bool{
		"select current_setting('a.b'), set_config('a.b', '', true), current_setting($1) from missing": {},
		"select current_setting('a.' || v) from plain":                                                 {true, false}, "select get_any(v) from plain": {true, false},
		"select set_config('a.' || v, '', true) from plain": {false, true}, "select set_any_local(v, '') from plain": {false, true},
	} {
		if s := a.Analyze([]byte(text), Lexing{}).Statements[0]; [2]bool{slices.ContainsFunc(s.Gets, func(get Setting) bool { return get.Computed }), s.SetsAny} != want {
			t.Errorf("%s: Gets is %v, and SetsAny %v", text, s.Gets, s.SetsAny)
		}
	}
}

func TestWhichStatementsHaveAPolicy(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, dependencySchema)
		a := AnalyzerOf(t, load(t, conn))
		for text, want := range map[string]bool{
			"select * from jobs": false, "update stamped set tries = 1": false, "select * from late": false, "select today()": false,
			"select * from tenants": true, "delete from tenants where id = 1": true,
		} {
			if st := a.Analyze([]byte(text), Lexing{}).Statements[0]; st.Secured != want {
				t.Errorf("%s: Secured is %v", text, st.Secured)
			}
		}
	})
}
