package replayqueue

import (
	"testing"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
)

func TestEachStepOfAReplayIsHeadway(t *testing.T) {
	var q Queue[int]
	q.Add(1, nil)
	for i, now := range []Standing{
		{Locks: replay.Doubted}, {Locks: replay.Regaining}, {Locks: replay.Regaining, HasBackend: true},
		{Locks: replay.Regaining, HasBackend: true, CaughtUp: CatchUp{1}},
	} {
		var first, again control.FrontierRequest
		standing := func(int) Standing { return now }
		q.Tell(&first, 0, standing)
		q.Tell(&again, 0, standing)
		if behind := now.CaughtUp.ticket == 0; first.Gaining != (i > 0) || again.Gaining || first.Replaying != behind || first.ProvesNothing != behind {
			t.Errorf("at step %d the proxy said %+v, and then %+v", i, first, again)
		}
		if q.Tables(1, standing) != nil {
			t.Errorf("at step %d it names the tables of a first run that is not known", i)
		}
	}
}
