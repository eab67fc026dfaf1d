package effects_test

import (
	"fmt"
	"testing"

	. "holdfast/internal/shared/effects"
)

func TestWhichRecordsHaveTheSameFieldsInEverySession(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, `create table t (n int); create function g() returns record language sql as 'select 1, 2'`)
	for body, steady := range map[string]bool{
		"r record; begin for r in select * from t loop x := r.n; end loop":                                     true,
		`r record; "S" record; begin select n into strict r from t; select r.n into "S"; x := "S".n; r.n := 1`: true,
		"r record; begin select n into r from t; select 1::int8 as n into R":                                   false,
		"r record; begin select n into r from t; for r in select 'a' as n loop end loop":                       false,
		"r record; begin r := g()":    false,
		"r record := g(); begin null": false,
		"begin <<l>> declare r record; begin select n into r from t; l.r := g(); end":                          false,
		"r record; s alias for r; begin select n into r from t; select 'a' as n into s":                        false,
		"r record; begin execute 'select 1 as n' into r":                                                       false,
		"r record; c refcursor; begin fetch c into r":                                                          false,
		"r record; begin select n into r from t; x := (select 1 from to_json(null::record))":                   false,
		"r record; begin select n into r from t; perform set_config('search_path', 'public', true); x := r.n":  false,
		"r record; begin select n into r from t; perform set_config('search_' || x, 'public', true); x := r.n": false,
	} {
		execute(t, conn, "create or replace function f() returns int language plpgsql as $$ declare x int; "+body+"; return x; end $$")
		if st := AnalyzerOf(t, load(t, conn)).Analyze([]byte("select f()"), Lexing{}).Statements[0]; st.Traits&(PlansByMoment|Unread) == 0 != steady {
			t.Errorf("%s: traits %b", body, st.Traits)
		}
	}
}

func TestWhichCodeLeavesThePlannerAChoice(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, `create table t (n int, at timestamptz); create function atomic() returns int return (select max(n) from t);
		create function callee() returns int language plpgsql as 'begin perform; return 1; end'`)
	for body, want := range map[string]bool{
		"new.at := now()": false, "if tg_op = 'UPDATE' and new.n is distinct from old.n then new.at := clock_timestamp(); end if": false,
		"new.n := n from t": true, "new.n := (select 1)": true, "delete from t": true, "new.n := atomic()": true, "new.n := callee()": true,
	} {
		execute(t, conn, fmt.Sprintf(`create or replace function touch() returns trigger language plpgsql as $$ begin %s; return new; end $$;
			create or replace trigger touch before update on t for each row execute function touch()`, body))
		st := AnalyzerOf(t, load(t, conn)).Analyze([]byte("update t set n = 1"), Lexing{}).Statements[0]
		if st.Traits&PlansQuery != 0 != want || !st.RunsCode {
			t.Errorf("%s: traits %b", body, st.Traits)
		}
	}
}
