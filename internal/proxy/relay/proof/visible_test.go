package proof

import (
	"testing"
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
)

func TestWhatASessionHasSeenLastsAsLongAsItsPrimary(t *testing.T) {
	var v Visibility
	var s Sight
	v.NewEpoch("db1")
	v.SawReplica(&s, 100)
	if v.Follow(&control.Frontier{Fresh: 100, Visible: 99}, 0); v.ShowsEnough(&s) {
		t.Error("the primary shows less than the session has seen")
	}
	if v.Follow(&control.Frontier{Fresh: 100, Visible: 100}, 0); !v.ShowsEnough(&s) {
		t.Error("the primary shows as much")
	}
	if v.NewEpoch("db1"); v.ShowsEnough(&s) {
		t.Error("in a new epoch the same server has yet to say what it shows")
	}
	if v.NewEpoch("db2"); !v.ShowsEnough(&s) {
		t.Error("a promoted server shows all that it has")
	}
	if v.Inherit(&s, 200, "db1"); v.Seen(&s) != 0 {
		t.Error("a position of another primary's history is kept")
	}
}

func TestAProbeThatACancelMayHaveHitPausesNoOthers(t *testing.T) {
	var p Probes
	var pause Pause
	first, _ := p.Next(&route.Frontier{}, "db2", pause, time.Second)
	p.Cancelled()
	p.Failed(first.Number, &pause, time.Second)
	second, may := p.Next(&route.Frontier{}, "db2", pause, time.Second)
	if !may || second.Prepare == nil {
		t.Fatal("the next must be sent, and prepared again")
	}
	p.Failed(second.Number, &pause, time.Second)
	if _, may := p.Next(&route.Frontier{}, "db2", pause, 2*time.Second); may {
		t.Error("one that has failed by itself has paused nothing")
	}
}
