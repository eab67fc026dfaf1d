package cluster_test

import (
	"slices"
	"testing"
	"time"
)

func TestAHostThatIsShortOfCPUIsNotTheSuccessor(t *testing.T) {
	for _, c := range []struct {
		own, other int
		stays      bool
	}{{25, 7, false}, {18, 1, true}, {30, 22, true}} {
		w, primary, standbys := calm(t, 3)
		successor := w.host(primary.node.Snapshot().Successor)
		successor.stolen, standbys[1-slices.Index(standbys, successor)].stolen = c.own, c.other
		w.run(time.Second)
		if primary.powerOff(); !w.opensWithin(time.Second) || (w.record.Primary == successor.member.Name) != c.stays {
			t.Errorf("%+v: %s was the successor, and %s has won", c, successor.member.Name, w.record.Primary)
		}
	}
}
