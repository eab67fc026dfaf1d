package cluster

import "testing"

// A node with files and no database to start reports Empty, and pleads anew after each restart.
func TestALeaveDoesNotOutliveItsPlea(t *testing.T) {
	s := &standby{holding: holding{leave: 1}}
	for _, step := range []struct{ plea, want uint64 }{{1, 1}, {0, 1}, {2, 0}} {
		if new(Node).noteHolding(s, Report{Empty: true, Plea: Plea{ID: step.plea}}, true); s.holding.leave != step.want {
			t.Errorf("after plea %d the leave is %d, want %d", step.plea, s.holding.leave, step.want)
		}
	}
}
