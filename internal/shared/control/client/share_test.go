package client

import (
	"testing"

	"holdfast/internal/shared/control"
)

// The proxy's loop hears of a view later than the client does, and may open
// connections under the old share meanwhile.
func TestALoweredShareIsBoundedByTheOldOneUntilItIsQuoted(t *testing.T) {
	var s share
	high, low := control.View{Grant: 1, Share: 50}, control.View{Grant: 2, Share: 10}
	s.shown(high, false)
	s.shown(low, false)
	for _, step := range []struct {
		usage control.Usage
		bound int
	}{{control.Usage{Grant: 1, Held: 5}, 50}, {control.Usage{Grant: 2, Held: 30}, 30}, {control.Usage{Grant: 2, Held: 5}, 10}} {
		if s.used(step.usage, low); s.report(low, true).Bound != step.bound {
			t.Errorf("after %+v the bound is %d, not %d", step.usage, s.report(low, true).Bound, step.bound)
		}
	}
}
