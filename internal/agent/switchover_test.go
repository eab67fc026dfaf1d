package agent

import (
	"testing"
	"time"
)

func TestASwitchoverThatMeetsALongTransactionHoldsTrafficLongOnlyOnce(t *testing.T) {
	var long []time.Duration
	for attempt := range 100 {
		if window := windowOf(attempt); window >= drainRest {
			long = append(long, window)
		}
	}
	if len(long) != 1 || long[0] >= 5*time.Second {
		t.Errorf("the long holds are %v", long)
	}
}
