package netloop

import (
	"math"
	"testing"
	"time"
)

func TestOnlyAPollThatSleptIsIdleTime(t *testing.T) {
	const turn = 100 * time.Microsecond
	for _, c := range []struct {
		poll     time.Duration
		maySleep bool
		want     float64
	}{{turn / 4, true, 0.75}, {turn / 4, false, 1}, {turn / 10, true, 1}, {turn, true, 0}} {
		var m busyMeter
		for now := turn; now < time.Second; now += turn {
			m.woke(now-c.poll, now, c.maySleep)
		}
		if math.Abs(m.part-c.want) > 0.01 {
			t.Errorf("%+v: it is %.2f", c, m.part)
		}
	}
}
