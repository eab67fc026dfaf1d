package placing

import (
	"testing"
	"time"
)

func TestFewCountsOpenSessionsAndGivesWayToACrowdedPrimary(t *testing.T) {
	for name, c := range map[string]struct{ leave, crowded, onPrimary bool }{
		"each leaves after its read": {leave: true, onPrimary: true}, "they stay": {}, "the primary is crowded": {leave: true, crowded: true},
	} {
		var run Few[int]
		served := false
		for i := 1; i < 2000; i++ {
			if served = run.Note(time.Duration(i)*time.Millisecond, i, 0, c.crowded && i%100 == 0) || served; c.leave {
				run.Left(i)
			}
		}
		if served != c.onPrimary {
			t.Errorf("%s: the primary has served a read: %t", name, served)
		}
	}
}
