package tally

import (
	"errors"
	"testing"

	"holdfast/internal/shared/effects"
)

func TestOnlyAStandbyThatServesFailsAStatement(t *testing.T) {
	for _, serves := range []bool{false, true} {
		var g Gathered
		warning := g.Failed(Standby{Name: "b", Serves: serves}, errors.New("no answer"))
		g.Got("{}", true)
		if missing, failed := g.Flushed(StandbysUse); (warning == nil) != serves || (failed != nil) != serves || (missing != 0) != serves {
			t.Errorf("serves %v: warning %v, error %v, missing %v", serves, warning, failed, missing)
		}
	}
}

func TestStoredCodeIsRefusedOnlyWhereStandbysRead(t *testing.T) {
	for scope, want := range map[Scope]bool{{3, true, false}: true, {1, true, false}: false, {3, false, false}: false, {3, true, true}: false} {
		if _, refusal := scope.Admit(0, effects.ObjectUse); (refusal != nil) != want {
			t.Errorf("%+v: %v", scope, refusal)
		}
	}
}
