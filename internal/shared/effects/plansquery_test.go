package effects_test

import (
	"fmt"
	"testing"

	. "holdfast/internal/shared/effects"
)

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
