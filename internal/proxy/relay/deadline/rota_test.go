package deadline

import (
	"testing"
	"time"
)

func TestManySessionsAreCheckedLessOftenAndLoseNoTime(t *testing.T) {
	const every, sweeps = 10 * time.Millisecond, 110
	for _, c := range []struct {
		sessions, checks int
		queue            time.Duration
	}{{255, 110, hold}, {256, 55, hold}, {1024, 22, hold}, {40_000, 10, hold}, {40_000, 110, 500 * time.Millisecond}} {
		var r Rota
		checks, counted := 0, time.Duration(0)
		for range sweeps {
			if since, due := r.Due(every, every, c.sessions, Limits{Hold: hold, Queue: c.queue}); due {
				if checks, counted = checks+1, counted+since; since > every+r.Gap() {
					t.Fatalf("%+v: a check came after %v, with a gap of %v", c, since, r.Gap())
				}
			}
		}
		if checks != c.checks || counted != sweeps*every {
			t.Errorf("%+v: %d checks have counted %v", c, checks, counted)
		}
	}
}
