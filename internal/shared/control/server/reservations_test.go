package server

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

func TestReservationsAreBoundedInNumberAndInValues(t *testing.T) {
	for span, want := range map[int64]int{control.MinSpan: 512, control.MaxSpan: 4} {
		held := map[control.Reservation]time.Time{}
		for sequence := uint32(0); withinBounds(held); sequence++ {
			held[control.Reservation{Sequence: sequence, Span: span}] = time.Time{}
		}
		if len(held)-1 != want {
			t.Errorf("there is room for %d of %d values", len(held)-1, span)
		}
	}
}
