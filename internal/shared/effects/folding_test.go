package effects_test

import (
	"fmt"
	"testing"

	. "holdfast/internal/shared/effects"
)

func TestAChoiceThatThePlannerMakesMayFoldASetting(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	var f follower
	for expression, want := range map[string]bool{
		"coalesce(1/3.0, f)": true, "case when true then 'ab' else b end": true, "greatest(1/3.0, null::float8)": true,
		"quote_ident(case when 1 is not null then 'a' end)": true, "case when true or f > 0 then 1/3.0 else f end": true,
		"coalesce(f, 0)": false, "case when f is null then 1 else 2 end": false, "greatest(f, 0)": false,
		"b::text ~ '^[0-9]{3}-[a-z0-9]{2,4}$'": false, "'[2020-10-9,2020-10-10]'::text = b::text": true,
	} {
		execute(t, conn, fmt.Sprintf("create or replace function shown(f float8, b bytea) returns text language plpgsql as $$begin return (%s)::text; end$$", expression))
		f.read(t, conn, Changes{All: true})
		if folds := f.analyzer.Analyze([]byte("select shown($1, $2)"), Lexing{}).Statements[0].Traits&FoldsSetting != 0; folds != want {
			t.Errorf("%s may fold a setting: %t", expression, folds)
		}
	}
}
