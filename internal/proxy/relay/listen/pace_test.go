package listen

import (
	"testing"
	"time"
)

func TestSignOffsKeepTheLockForAQuarterOfTheTimeAtMost(t *testing.T) {
	for _, c := range []struct{ every, takes time.Duration }{
		{100 * time.Microsecond, 100 * time.Microsecond}, {time.Millisecond, time.Millisecond}, {5 * time.Millisecond, 5 * time.Millisecond}, {20 * time.Millisecond, 2 * time.Millisecond},
	} {
		const length = 100 * time.Second
		var p Pace
		var locked time.Duration
		skipped := 0
		for now := c.every; now < length; now += c.every {
			var n SignOffTime
			if p.Name(&n, now) {
				locked += c.takes
			} else {
				skipped++
			}
			p.Over(&n, now+c.takes, false)
		}
		if locked > length/4 || locked < length/20 || skipped > 0 && c.every >= 10*c.takes {
			t.Errorf("a commit of %v every %v: the lock is kept for %v, and %d have no sign-off", c.takes, c.every, locked, skipped)
		}
	}
}
