package store

import "testing"

func TestOnlyAWorkingMajorityOutvotesAMember(t *testing.T) {
	own, other, stalled := State{3, 7, "own"}, State{4, 7, "other"}, State{2, 5, "other"}
	for name, c := range map[string]struct {
		states []State
		want   State
	}{
		"a former leader has stalled": {[]State{stalled, own, own, own, own}, own},
		"a majority has stalled":      {[]State{stalled, stalled, stalled, own, own}, State{}},
		"two of five answer alike":    {[]State{other, other, own}, State{}},
		"a majority has no leader":    {[]State{{}, {}, {}, own, other}, State{}},
		"a majority has gone on":      {[]State{other, other, other, own}, other},
	} {
		if got, _ := own.common(c.states, 5); got != c.want {
			t.Errorf("%s: the common state is %v, want %v", name, got, c.want)
		}
	}
}
