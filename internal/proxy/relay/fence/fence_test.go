package fence

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

func TestStraysAreTerminatedByRoleAndNodeUntilTheyAreGone(t *testing.T) {
	var l List[string]
	log := slog.New(slog.DiscardHandler)
	pids := func(next *Termination[string]) (pids []uint32) {
		if next != nil {
			for _, b := range next.Backends {
				pids = append(pids, b.PID)
			}
		}
		return pids
	}
	want := func(now int, want ...uint32) *Termination[string] {
		t.Helper()
		next := l.Terminate(delay * time.Duration(now))
		if !slices.Equal(pids(next), want) {
			t.Fatalf("at %d: %v, and not %v", now, pids(next), want)
		}
		return next
	}
	l.Strayed(control.Backend{Node: "a", PID: 1}, "app", delay)
	l.Strayed(control.Backend{Node: "a", PID: 2}, "app", 2*delay)
	l.Strayed(control.Backend{Node: "a", PID: 3}, "other", 2*delay)
	want(0)
	first := want(2, 1, 2)
	want(2) // one at a time
	first.Done([]uint32{2}, nil, 3*delay, log)
	want(2, 3).Done(nil, errors.New("no login"), 4*delay, log)
	want(3, 2).Done(nil, nil, 4*delay, log)
	want(4, 3)
}

func TestAnOverdueStrayHoldsUpItsRoleUntilItHasBeenAskedAboutAgain(t *testing.T) {
	var l List[string]
	id, isApp := control.Backend{Node: "a", PID: 1}, func(role string) bool { return role == "app" }
	s := l.Strayed(id, "app", 0)
	if l.HoldsUp("a", isApp) {
		t.Error("it does while its client still waits")
	}
	if l.Asked(s, false); !l.HoldsUp("a", isApp) || l.HoldsUp("b", isApp) {
		t.Error("it must on its own node, and only there")
	}
	if len(slices.Collect(l.Overdue())) != 1 || len(slices.Collect(l.Overdue())) != 0 {
		t.Error("it must be asked about once")
	}
	if l.AskedAgain(s, false, 0); l.HoldsUp("a", isApp) || !slices.Equal(slices.Collect(l.Due(0, "a")), []control.Backend{id}) {
		t.Error("it must have become a leftover")
	}
}
