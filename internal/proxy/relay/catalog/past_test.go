package catalog

import (
	"testing"

	"holdfast/internal/shared/effects"
)

func TestATextIsJudgedByAStateThatHasBeenReplaced(t *testing.T) {
	define := func(f, other effects.Flags) []byte {
		return effects.BuildCatalog(nil, nil, []effects.Function{{Name: "f", Flags: f}, {Name: "other", Flags: other}})
	}
	analyze := func(a *effects.Analyzer) *effects.Query { return a.Analyze([]byte("select f()"), effects.Lexing{}) }
	first, err := effects.NewAnalyzer(define(0, 0))
	if err != nil {
		t.Fatal(err)
	}
	db, reached := &Copy{analyzer: first}, analyze(first).Reached()
	change := func(f, other effects.Flags) {
		if db.analyzer, err = db.analyzer.Update(define(f, other)); err != nil {
			t.Fatal(err)
		}
		db.past.add(db.analyzer, &effects.Changes{All: true})
		analyze(db.analyzer) // so the cache has the latest
	}
	change(0, effects.Writes)
	change(effects.Writes, effects.Writes)
	change(0, effects.Writes)
	between := db.Between(first.Version(), reached)
	if between == nil || analyze(between).Statements[0].Flags != effects.Writes {
		t.Fatal("the definition that wrote is not the first that is found")
	}
	if db.Between(between.Version(), reached) != nil || analyze(db.analyzer).Statements[0].Flags != 0 {
		t.Fatal("it shows in a later state")
	}

	for range mostPast / 2 {
		change(0, 0)
		change(0, effects.Writes)
	}
	if len(db.past.states) != mostPast || analyze(db.Between(first.Version(), reached)).Statements[0].Flags&effects.Opaque == 0 {
		t.Fatalf("with %d states kept, a text that has met others is not taken to do anything", len(db.past.states))
	}
}
