package blockread

import (
	"testing"
	"time"

	"holdfast/internal/shared/effects"
)

func TestOnlyManyClientsForAWhileAreACrowd(t *testing.T) {
	var c Crowd
	for _, step := range []struct {
		waiting, sweeps int
		large           bool
	}{{2, 1000, false}, {32, 1, false}, {8, 25, true}, {3, 25, true}, {2, 100, false}} {
		for range step.sweeps {
			c.Sample(step.waiting, 10*time.Millisecond)
		}
		if c.Large() != step.large {
			t.Errorf("after %+v it is large: %v", step, c.Large())
		}
	}
}

func TestBlocksThatSoonWriteStayOnThePrimary(t *testing.T) {
	read := &effects.Query{ShapeID: 1, Statements: []effects.Statement{{Tables: []string{"t"}, Detachable: true}}}
	var h Habits
	for _, step := range []struct {
		reads         int
		writes, stays bool
	}{{1, true, true}, {1, false, false}, {2, true, true}, {14, true, false}} {
		for range 8 {
			var b Block
			for range step.reads {
				b.Note(read, read.Statements, 0)
			}
			if step.writes {
				b.Note(nil, []effects.Statement{{Flags: effects.Writes}}, 0)
			}
			h.Learn(&b)
		}
		if got := h.SoonWrites(&Block{}, read); got != step.stays {
			t.Errorf("after blocks like %+v the next stays: %v", step, got)
		}
	}
}
