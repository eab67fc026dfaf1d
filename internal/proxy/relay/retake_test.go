package relay

import (
	"testing"

	"holdfast/internal/shared/control"
)

// The fleet stops waiting for a proxy that has made no headway for a second.
func TestEachStageOfAClaimIsHeadway(t *testing.T) {
	r, c := newSimulation(t, 1, 1).relay, &lockClaim{}
	r.claims = []*lockClaim{c}
	for c.stage = askingAboutOld; c.stage <= provingInTime; c.stage++ {
		var first, again control.FrontierRequest
		r.tellOfReplays(&first)
		r.tellOfReplays(&again)
		if first.Gaining != (c.stage > askingAboutOld) || again.Gaining || first.Replaying != (c.stage < provingInTime) {
			t.Errorf("at stage %d the proxy said %+v, and then %+v", c.stage, first, again)
		}
	}
}
