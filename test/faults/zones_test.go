package faults_test

import (
	"testing"

	"holdfast/internal/tools/drill/fault"
)

// Each fault's first round strikes the primary's zone.
func TestSevenNodesSurviveTheLossOfAZone(t *testing.T) {
	t.Parallel()
	r := runDrill(t, 18, "--faults", fault.ZoneGroup, "--zones", "3", "--replicas", "6", "--duration", "1s", "--calm", "2s", "--sessions", "90", "--rate", sized(800))
	for _, f := range r.Faults {
		if f.Failovers == 0 {
			t.Errorf("%s caused no failover", f.Name)
		}
	}
	// Most of this run is failovers, after which reads rightly take the first replica that is back.
	if r.CalmZoneShare < 0.9 {
		t.Errorf("only %.2f of the reads between faults stayed in their zone", r.CalmZoneShare)
	}
}
