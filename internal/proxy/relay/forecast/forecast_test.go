package forecast

import (
	"maps"
	"strconv"
	"testing"
	"time"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/replay"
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

func TestConstantMigrationsBringFewRehearsalsAndLoseNoCount(t *testing.T) {
	const blocks = 10_000
	var f Forecast
	kind, rehearsed, cause := Kind{"app", 1}, 0, replay.ShowsGenerated
	end := func(schema int, now time.Duration) {
		stage := func() *generated.Rehearsal { return &generated.Rehearsal{Cause: cause, At: &effects.Query{}} }
		if r := f.Ended(kind, effects.Version(schema), now, stage); r != nil {
			rehearsed++
			f.Rehearsed(kind, r)
		}
	}
	for i := range blocks {
		end(i, time.Duration(i)*time.Millisecond)
	}
	if rehearsed > 100 || f.Total() != blocks {
		t.Errorf("%d rehearsals have counted %d blocks", rehearsed, f.Total())
	}
	cause = ""
	if end(blocks, time.Minute); f.Total() != blocks {
		t.Error("a block is counted though the schema now lets it be replayed")
	}
}
