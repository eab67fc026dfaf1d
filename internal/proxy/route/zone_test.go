package route

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

func TestAZoneIsWaitedForOnlyWhileItKeepsUp(t *testing.T) {
	view := &control.View{Primary: "p", Nodes: []control.Node{{Name: "p", Zone: "b"}, {Name: "near", Zone: "a"}, {Name: "far", Zone: "b"}}}
	var f Frontier
	var z Zone
	end := control.LSN(10_000) // it grows by one each millisecond
	for _, c := range []struct {
		lag   control.LSN
		waits bool
	}{{2, true}, {15, false}, {2000, false}, {3, true}} {
		for i := range 100 {
			end, f.heard = end+1, f.heard+time.Millisecond
			f.Latest.Replicas = []control.Replica{{Name: "near", Replayed: end - c.lag}, {Name: "far", Replayed: end}}
			if z.Follow("a", view, &f, 10*time.Millisecond); i > 30 && z.WillReach(end) != c.waits {
				t.Fatalf("%d ms into a lag of %d ms, a read waits: %t", i, uint64(c.lag), !c.waits)
			}
		}
	}
	if z.Follow("c", view, &f, time.Second); z.WillReach(end+1) || z.Primary {
		t.Error("a zone without a node is waited for")
	}
}
