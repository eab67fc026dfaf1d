package control_test

import (
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

func TestAKilledHolderOutlivesOnlyCommitsThatSayNothingOfItsLock(t *testing.T) {
	locks := []probe.AdvisoryLock{{Key: 7}}
	for name, c := range map[string]struct {
		event          control.Event
		killed, stands bool
	}{
		"a transaction's lock":               {control.Event{Assurance: control.NoNotification}, true, true},
		"the same, with no proof of a kill":  {control.Event{Assurance: control.NoNotification}, false, false},
		"a direct connection's commit":       {control.Event{}, true, false},
		"another session's list of its lock": {control.Event{Kind: control.LocksEvent, PID: 2, Locks: locks}, true, false},
	} {
		claim := control.Claim{Since: control.Position{LSN: 10}, Locks: locks, Killed: c.killed}
		c.event.End = 20
		if refusal, _ := claim.Judge(control.Backend{PID: 1}, 10, []control.Event{c.event}); (refusal == "") != c.stands {
			t.Errorf("%s: the claim should stand: %t, and its refusal is %q", name, c.stands, refusal)
		}
	}
}
