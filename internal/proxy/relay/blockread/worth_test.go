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

func TestReadsStayOnThePrimaryOnlyForAFullerThread(t *testing.T) {
	var b Balance
	kept := func() (percent int) {
		for i := range 10_000 {
			if b.Keeps(time.Duration(i) * 37 * time.Microsecond) {
				percent++
			}
		}
		return (percent + 50) / 100
	}
	for _, step := range []struct {
		thread, primary float64
		sweeps, percent int
	}{{0.7, 0.1, 500, 0}, {0.95, 1, 500, 0}, {1, 0.5, 50, 50}, {0.9, 0.9, 500, 50}, {1, 0.5, 500, 100}, {0.5, 0.5, 100, 0}} {
		for range step.sweeps {
			b.Sample(step.thread, step.primary, 10*time.Millisecond)
		}
		if kept() != step.percent {
			t.Errorf("after %+v it keeps %d%%", step, kept())
		}
	}
}
