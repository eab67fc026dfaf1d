package advisory

import (
	"testing"
	"time"

	"holdfast/internal/proxy/relay/lifesigns"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

func TestOnlyAStepThatTheClientKnowsOfIsCountedOn(t *testing.T) {
	var h Holder[int]
	if unlogged := h.Add(LateStep(true), 0, false); !unlogged || h.CountedOn() {
		t.Error("a step that is not followed must be unlogged, and not yet counted on")
	}
	if h.NoteOffered(false); h.CountedOn() {
		t.Error("a reply that is only set aside is counted on")
	}
	if h.NoteTold(); !h.CountedOn() {
		t.Error("a reply that the client has is not counted on")
	}
	if _, outlives := h.Lose(&lifesigns.Signs{}, false, true); outlives {
		t.Error("locks that were never listed are claimed")
	}
}

func TestAClaimNeedsTheNextEpochWhileItReplays(t *testing.T) {
	for name, c := range map[string]struct {
		latest control.Frontier
		is     Facts
		want   Move
	}{
		"the next epoch":     {control.Frontier{Epoch: 2, Follows: 1, Replaying: true}, Facts{Serving: true, Unproven: true}, Retake},
		"the same epoch":     {control.Frontier{Epoch: 1}, Facts{Serving: true, Unproven: true}, Wait},
		"no primary yet":     {control.Frontier{Epoch: 2, Follows: 1, Replaying: true}, Facts{Unproven: true}, Wait},
		"an epoch between":   {control.Frontier{Epoch: 3, Follows: 1, Replaying: true}, Facts{Serving: true, Unproven: true}, Refuse},
		"other work is sent": {control.Frontier{Epoch: 2, Follows: 1}, Facts{Serving: true, Unproven: true}, Refuse},
		"an unknown end":     {control.Frontier{Epoch: 2, Follows: 1, Replaying: true}, Facts{Serving: true}, Refuse},
		"too late":           {control.Frontier{Epoch: 2, Follows: 1, Replaying: true}, Facts{Now: time.Second, Serving: true, Unproven: true}, Refuse},
	} {
		var h Holder[int]
		h.Add(LateStep(true), 0, false)
		claim := h.Reclaim(new(int), Loss{}, &lifesigns.Signs{}, 1, time.Second)
		claim.AgentAgrees()
		if got := claim.Next(&route.Frontier{Latest: c.latest}, c.is); got != c.want {
			t.Errorf("%s: move %d, not %d", name, got, c.want)
		}
	}
}

func TestAnErrorBehindARowRetakesNothing(t *testing.T) {
	replies := wire.AppendText(wire.AppendText(nil, wire.DataRow, ""), wire.ErrorResponse, "")
	if new(Claim).Retaken(replies, &route.Frontier{}) {
		t.Error("the locks count as retaken")
	}
}

// Hidden text has taken a lock in an earlier transaction, and an unlock of another has had that listed.
func TestALockThatNoStepHasTakenIsClaimed(t *testing.T) {
	var h Holder[int]
	step := &Step{calls: []effects.LockCall{{Action: effects.FreeLock, KeyKnown: true, Sure: true}}}
	h.Add(step, session.AdvisoryLocks, false)
	step.Hear(wire.AppendText(nil, wire.CommandComplete, "SELECT 1"))
	h.GotList(step, []byte("0:7:1:ExclusiveLock"), false, session.AdvisoryLocks)
	h.NoteOffered(true)
	h.NoteTold()
	loss, outlives := h.Lose(&lifesigns.Signs{}, true, true)
	if !outlives || len(loss.Locks) != 1 || !h.ForgetUntold(loss) || !h.Any() {
		t.Fatalf("it outlives the loss: %v, of %v, and has a holder: %v", outlives, loss.Locks, h.Any())
	}
	h.Reclaim(new(int), loss, &lifesigns.Signs{}, 1, time.Second)
}

func TestAStepThatWentWithItsAttemptIsNotCountedAgain(t *testing.T) {
	var h Holder[struct{}]
	for range 2 {
		h.BackendGivenUp(false, false)
		h.Add(&Step{takes: true, calls: []effects.LockCall{{Action: effects.TakeLock, Sure: true, KeyKnown: true}}}, 0, false)
		h.Count()
	}
	if held, exact := h.expected(len(h.steps)); !exact || len(held) != 1 || held[0].Count != 1 {
		t.Errorf("the session has %+v, exactly: %t", held, exact)
	}
}
