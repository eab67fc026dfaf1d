package blockread

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/wire"
)

func TestOnlyAWholeResultInTimeIsTaken(t *testing.T) {
	result := wire.AppendText(nil, wire.CommandComplete, "SELECT 0")
	notice := wire.AppendText(nil, wire.NoticeResponse, "")
	for name, c := range map[string]struct {
		reply []byte
		at    Progress
		now   time.Duration
		want  Outcome
	}{
		"whole":         {slices.Concat(result, readyAndIdle), Done, 0, Answered},
		"with a notice": {slices.Concat(notice, result, readyAndIdle), Done, 0, Failed},
		"running":       {nil, Running, 0, GoesOn},
		"slow":          {nil, Running, time.Second, Failed},
		"never sent":    {nil, Waiting, time.Second, Dropped},
	} {
		var e Errand
		var block Block
		e.Begin(&Errands{}, time.Second)
		e.Write(c.reply)
		outcome := e.Check(c.at, true, false, c.now)
		if reply := e.Take(&block); outcome != c.want || slices.Equal(reply, result) != (c.want == Answered) || block.over != (c.want == GoesOn) {
			t.Errorf("%s: the outcome is %d, with %q", name, outcome, reply)
		}
	}
}

func TestAnEmptyQueryHasAText(t *testing.T) {
	if req := Parse(wire.AppendText(nil, wire.Query, "")); req.Text == nil || !req.Single {
		t.Errorf("it is %+v", req)
	}
}
