package slots

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

func TestAnAbsentStandbysSlotIsNotAwaited(t *testing.T) {
	var chooser standbyChooser
	if got := chooser.choose(time.Now(), 2, []string{"b", "c"}, map[string]cluster.LSN{"b": 7}); !slices.Equal(got, []string{noStandby}) {
		t.Errorf("consumers wait for %v", got)
	}
}
