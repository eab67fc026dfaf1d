package forecast

import (
	"maps"
	"strconv"
	"testing"

	"holdfast/internal/shared/effects"
)

func TestUnreplayableShapesPastTheLimitShareARow(t *testing.T) {
	var f Forecast
	for i := range 10_000 {
		f.Count(new(Listing), "app", &effects.Query{Shape: strconv.Itoa(i)}, "why")
	}
	counts := maps.Collect(f.Counts())
	if others := counts[Shape{"app", "(others)", "why"}]; len(counts) != 1001 || others != 9000 {
		t.Errorf("%d rows, and %d others", len(counts), others)
	}
}

func TestOnlyALaterWriteOfAnotherSessionOvertakes(t *testing.T) {
	var f Forecast
	var earlier, r Resting
	tables := []effects.TableChanges{{OID: 1, Changes: effects.NewKey}}
	one, other, write := Client{"app", 1}, Client{"app", 2}, &effects.Statement{WritesTo: tables}
	f.Watch(&earlier, "app", &effects.Query{}, tables)
	f.Writes(other, write)
	f.Watch(&r, "app", &effects.Query{}, tables)
	if f.Writes(one, write); f.Overtaken(&r, one, tables) {
		t.Error("an earlier write or its own has overtaken it")
	}
	f.Writes(other, write)
	if f.Writes(one, write); !f.Overtaken(&r, one, tables) {
		t.Error("its own write has hidden another's")
	}
}
