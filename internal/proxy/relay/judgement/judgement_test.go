package judgement

import (
	"testing"
	"time"

	"holdfast/internal/shared/wire"
)

func TestRemedies(t *testing.T) {
	for _, c := range []struct {
		found  Finding
		remedy Remedy
		cause  *wire.Error
	}{
		{Finding{}, Stand, nil},
		{Finding{Leaves: true, Beside: true, Harmless: true}, Discard, nil},
		{Finding{Harmless: true}, Rerun, nil},
		{Finding{Lacked: true, Movable: true}, Rerun, nil},
		{Finding{Lacked: true}, Fail, ErrChanged},
		{Finding{Lacked: true, Movable: true, Committed: true}, Fail, errCommittedWithout},
		{Finding{Lacked: true, Movable: true, Committed: true, Marked: true}, Stand, nil},
	} {
		if remedy, cause := c.found.Remedy(); remedy != c.remedy || cause != c.cause {
			t.Errorf("%+v gives %d and %v", c.found, remedy, cause)
		}
	}
}

func TestOnlyALapsedLeaseIsWaitedForBriefly(t *testing.T) {
	const start, left = time.Hour, 10 * time.Second
	var lapsed, doubted Attempt
	doubted.AlsoAwait(1)
	for _, c := range []struct {
		after           time.Duration
		lapsed, doubted Patience
	}{{0, Wait, Wait}, {time.Second, GoOn, Wait}, {left / 2, GoOn, LoseBackend}} {
		if a, b := lapsed.Patience(start+c.after, left, false), doubted.Patience(start+c.after, left, false); a != c.lapsed || b != c.doubted {
			t.Errorf("after %v they are %d and %d", c.after, a, b)
		}
	}
}
