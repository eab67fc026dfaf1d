package reuse

import (
	"testing"

	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

func TestPlansOutlastAnUnjudgedSessionOnlyIfTheCatalogHasNotChanged(t *testing.T) {
	const version effects.Version = 1
	for _, lacking := range []string{"nothing", "the check", "the refresh", "the same catalog"} {
		var refreshes schemawatch.Refreshes
		var checks schemawatch.Checks
		checks.Invalidate(0, refreshes.Request(effects.Changes{}))
		p := codePlans{unjudged: checks.Next(), unjudgedAt: version}
		if checks.Send(false); lacking != "the check" {
			checks.Answer()
		}
		if refreshes.Begin(); lacking != "the refresh" {
			refreshes.Answered(control.Looked{Generation: 1, All: true}, nil)
			refreshes.Fetched(1)
		}
		if lacking == "the same catalog" {
			p.unjudgedAt++
		}
		if p.judge(&checks, &refreshes, version); (p.under[ofSettings].hash == 0) != (lacking == "nothing") {
			t.Errorf("lacking %s, the plans are under %v", lacking, p.under[ofSettings])
		}
	}
}
