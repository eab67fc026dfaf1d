package relay

import (
	"testing"

	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

func TestPlansOutlastAnUnjudgedSessionOnlyIfTheCatalogHasNotChanged(t *testing.T) {
	analyzer, err := effects.NewAnalyzer(testCatalog)
	if err != nil {
		t.Fatal(err)
	}
	for _, lacking := range []string{"nothing", "the check", "the refresh", "the same catalog"} {
		db := &database{analyzer: analyzer}
		var checks schemawatch.Checks
		checks.Invalidate(0, db.refreshes.Request(effects.Changes{}))
		p := codePlans{unjudged: checks.Next(), unjudgedAt: db.analyzer.Version()}
		if checks.Send(false); lacking != "the check" {
			checks.Answer()
		}
		if db.refreshes.Begin(); lacking != "the refresh" {
			db.refreshes.Answered(control.Looked{Generation: 1, All: true}, nil)
			db.refreshes.Fetched(1)
		}
		if lacking == "the same catalog" {
			p.unjudgedAt++
		}
		if p.judge(&checks, db); (p.under[ofSettings].hash == 0) != (lacking == "nothing") {
			t.Errorf("lacking %s, the plans are under %v", lacking, p.under[ofSettings])
		}
	}
}
