package agent

import (
	"math"
	"testing"

	"github.com/prometheus/procfs"
)

func TestStealIsAShareOfTheTimeThatWasWanted(t *testing.T) {
	for _, c := range []struct{ user, steal, idle, seconds, want float64 }{
		{75, 25, 0, 60, 0.25}, {45, 15, 40, 60, 0.25}, {1, 1, 98, 60, 0.02}, {0, 100, 0, 1, 0.1},
	} {
		var m stealMeter
		for n := 1.0; n <= 1+c.seconds; n++ {
			m.add(procfs.CPUStat{User: n * c.user, Steal: n * c.steal, Idle: n * c.idle})
		}
		if math.Abs(m.share-c.want) > 0.01 {
			t.Errorf("%+v: got %.2f", c, m.share)
		}
	}
}
