package server

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

func TestVisibleStaysBelowEachCommitThatIsUnderWay(t *testing.T) {
	var s shown
	for i, reading := range []struct {
		end     control.LSN
		unshown []string
		visible control.LSN
	}{
		{10, []string{"a"}, 0}, // nothing is known of when it began
		{20, []string{"b"}, 10},
		{30, []string{"b", "c"}, 10},
		{40, []string{"c", "d"}, 20},
		{50, nil, 50},
		{60, []string{"c"}, 50},
	} {
		if visible := s.observe(reading.end, reading.unshown); visible != reading.visible {
			t.Errorf("reading %d gives %d, want %d", i, visible, reading.visible)
		}
	}
}

func TestAPositionIsVisibleOnceItsTransactionsHaveEnded(t *testing.T) {
	var v visibility
	for i, step := range []struct {
		end, visible control.LSN
		oldest, next uint64
		keptBack     bool
	}{
		{10, 10, 5, 5, false},
		{20, 10, 5, 7, false},
		{25, 10, 6, 7, false},
		{30, 10, 6, 9, true},
		{40, 25, 8, 10, false},
		{50, 50, 11, 11, false},
	} {
		s := sample{Positions: control.Positions{Inserted: step.end, OldestXID: step.oldest, NextXID: step.next}}
		if v.follow(time.Unix(1, 0).Add(time.Duration(i)*visiblePatience/2), &s); s.visible != step.visible || s.keptBack != step.keptBack {
			t.Errorf("sample %d gives %d and %v", i, s.visible, s.keptBack)
		}
	}
}
