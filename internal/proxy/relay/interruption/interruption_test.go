package interruption

import (
	"slices"
	"testing"

	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/session"
)

func TestACancelIsOwedAgainOnlyToItsOwnRequest(t *testing.T) {
	var c Cancel
	if c.Asked(0) {
		t.Error("no request has been cancelled")
	}
	c.Signal(1)
	if c.Restart(2); c.AnyOwed() {
		t.Error("a later request owes it")
	}
	if c.Restart(1); !c.Owed(1) {
		t.Error("the next attempt does not owe it")
	}
}

func TestDrawsOfAllAttemptsReachASuccessor(t *testing.T) {
	var h History
	var p takeover.Progress
	h.ThrowAway(&session.Delta{Advanced: []uint32{1}}, true, false)
	h.Ends(true)
	h.Save(&p, &session.Delta{Advanced: []uint32{2}}, false)
	if next := Restarted(&p); !slices.Equal(next.Drawn(), []uint32{1, 2}) || !next.Unmarked() || !slices.Equal(h.Drawn(), []uint32{1}) {
		t.Errorf("%+v has become %+v", h, next)
	}
}

func TestOnlyTwoBackendsMayRefuseTheSettings(t *testing.T) {
	var h History
	if got := []bool{h.Misfit(), h.Misfit(), h.Misfit()}; !slices.Equal(got, []bool{true, true, false}) {
		t.Error(got)
	}
}
