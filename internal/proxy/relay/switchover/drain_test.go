package switchover

import (
	"testing"
	"time"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

func TestABriefPinIsWaitedForOnlyEarlyInASwitchover(t *testing.T) {
	var d Drain
	view := control.View{Epoch: 2, Draining: true}
	for now := time.Second; now <= time.Second+pinPatience; now += time.Second {
		d.Follow(&view, now)
		if got := d.WaitsFor(session.AdvisoryLocks, now, now); got != (now < time.Second+pinPatience) {
			t.Errorf("at %v: %v", now, got)
		}
		if d.WaitsFor(session.Channels, now, now) || d.WaitsFor(session.AdvisoryLocks, now-briefPin, now) {
			t.Errorf("at %v it waits for a pin that will last", now)
		}
	}
	now := time.Minute
	if d.Follow(&view, now); !d.WaitsFor(session.AdvisoryLocks, now, now) {
		t.Error("another switchover has no patience")
	}
	if d.Idle(now); d.WaitsFor(session.AdvisoryLocks, now, now) {
		t.Error("something may start after all was idle")
	}
}
