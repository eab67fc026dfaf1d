package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/relay/advisory"
	"holdfast/internal/proxy/relay/lifesigns"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// The fleet stops waiting for a proxy that has made no headway for a second.
func TestEachStageOfAClaimIsHeadway(t *testing.T) {
	r, c := newSimulation(t, 1, 1).relay, &lockClaim{}
	r.claims = []*lockClaim{c}
	var locks lockHolder
	next := route.Frontier{Latest: control.Frontier{Epoch: 2, Follows: 1, Replaying: true}}
	locks.Add(advisory.LateStep(true), 0, false)
	stages := []func(){
		func() { c.Claim = locks.Reclaim(c, advisory.Loss{}, &lifesigns.Signs{}, 1, time.Second) },
		c.AgentAgrees,
		func() { c.Next(&next, advisory.Facts{Serving: true, Unproven: true}) },
		func() { c.SentTo(control.Backend{}) },
		c.AgentAgrees,
		func() { c.Retaken(wire.AppendText(nil, wire.DataRow, ""), &next) },
	}
	for stage, enter := range stages {
		enter()
		var first, again control.FrontierRequest
		r.tellOfReplays(&first)
		r.tellOfReplays(&again)
		if first.Gaining != (stage > 0) || again.Gaining || first.Replaying != (stage < len(stages)-1) {
			t.Errorf("at stage %d the proxy said %+v, and then %+v", stage, first, again)
		}
	}
}
