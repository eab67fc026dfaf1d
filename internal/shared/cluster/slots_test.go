package cluster_test

import (
	"slices"
	"testing"
)

func TestTheStandbyWithMoreSlotsWins(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	for _, h := range standbys {
		h.slots = 2
	}
	poorer := w.host(primary.node.Snapshot().Successor)
	primary.append(w.record.Epoch)
	poorer.slots, poorer.disk.log = 1, slices.Clip(primary.disk.log)
	if primary.powerOff(); !w.opensWithin(2*failureTimeout) || w.record.Primary == poorer.member.Name {
		t.Errorf("%s has won", w.record.Primary)
	}
}
