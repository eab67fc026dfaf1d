package client

import (
	"testing"

	"holdfast/internal/shared/control"
)

func TestATakeoverOutranksTheEpochAndNamesAnotherCluster(t *testing.T) {
	withAgents(t, "the old home goes on failing over", func(a agents) {
		var shown []string
		a.events.View = func(v control.View) { shown = append(shown, v.Cluster) }
		a.configure(three, control.Binding{Cluster: "own", Voters: three})
		a.say("own", 200, three...)
		a.links["db3"].hear(a.t.Context(), &control.Update{Node: "db3", Cluster: "own", Takeover: 102, Epoch: 103, Primary: "db3", Known: three})
		a.wantAfter(0, 103)
		a.say("own", 201, "db1")
		a.wantAfter(0, 103)
		if len(shown) != 2 || shown[0] != "own" || shown[1] == "own" {
			a.t.Errorf("the proxy was shown %q, so its sessions would outlive the takeover", shown)
		}
	})
}
