package expiry

import (
	"testing"
	"time"

	"holdfast/internal/shared/wire"
)

func TestOnlyTimersThatRunOutEndTheirSessions(t *testing.T) {
	const now = time.Minute
	var timers Timers[string]
	timers.Idle("inherited", 0, time.Second, now)
	timers.Idle("idle", now, time.Second, now)
	timers.Idle("busy", now, time.Second, now)
	timers.Stop("busy")
	ended := map[string]time.Duration{}
	for at := now; at < 2*now; at += 10 * time.Millisecond {
		timers.Expire(at, func(s string, _ *wire.Error) {
			ended[s] = at - now
			timers.Stop(s)
		})
	}
	if len(ended) != 2 || ended["inherited"] != DoomDelay || ended["idle"] != time.Second {
		t.Errorf("ended after %v", ended)
	}
}
