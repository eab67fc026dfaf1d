package observe

import (
	"testing"

	"holdfast/internal/shared/control"
)

func TestOnlyWhatEveryNamedStandbyHasIsSafe(t *testing.T) {
	for rule, want := range map[string]control.LSN{
		"a": 300, `"B"`: 200, `"""c.d"""`: 100, "2 (a,b)": 200, "ANY 1 (a,b)": 200, "2 (a,gone)": 0, "*": 0, "ANY 1 (*)": 0, "": 0,
	} {
		p := control.Positions{Flushed: 400, Rule: rule, Standbys: []control.Standby{
			{Name: "a", Flushed: 300, Counts: true}, {Name: "A", Flushed: 300, Counts: true}, {Name: "b", Flushed: 200}, {Name: `"c.d"`, Flushed: 100},
			{Name: "pg_recvlogical", Flushed: 400, Counts: true}, {Name: "*", Flushed: 400, Counts: true},
		}}
		if countNamed(p, rule); safeRecord(p) != want {
			t.Errorf("%q: got %d, want %d", rule, safeRecord(p), want)
		}
	}
}

func TestANewRuleIsOnDiskBeforeItIsAnswered(t *testing.T) {
	path := t.TempDir() + "/watermark.json"
	w, _ := loadWitness(path, 7)
	for _, told := range []watermark{{Epoch: 7, Rule: "a"}, {Epoch: 7, Serial: 5, RuledAt: 5, Rule: "b", Safe: 500}} {
		_, err := w.keep(told)
		if again, _ := loadWitness(path, 7); err != nil || again.latest != told {
			t.Errorf("%+v was kept as %+v: %v", told, again.latest, err)
		}
	}
}
