package generated

import (
	"testing"

	"holdfast/internal/shared/effects"
)

func TestAGuardRepeatsItsCondition(t *testing.T) {
	const text = "update issue set n = (select count(*) from comment c where issue = $1 and kind > 0) where id = $1"
	const want = "UPDATE issue SET n = (SELECT count(*) FROM comment c WHERE issue = $1 AND kind > 0 AND " +
		"CASE WHEN c.xmin OPERATOR(pg_catalog.=) ANY('{7,8}'::pg_catalog.xid[]) THEN " +
		"CASE WHEN issue = $1 AND kind > 0 THEN c.xmin::pg_catalog.text::boolean ELSE true END ELSE true END) WHERE id = $1"
	if got := Guarded([]byte(text), effects.Lexing{}, []string{"comment"}, "7,8"); string(got) != want {
		t.Errorf("got %s", got)
	}
	if got := Guarded([]byte(text), effects.Lexing{}, []string{"other"}, "7"); got != nil {
		t.Errorf("with nothing to guard, got %s", got)
	}
}
