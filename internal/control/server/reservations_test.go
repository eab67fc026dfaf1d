package server

import (
	"testing"
	"time"

	"holdfast/internal/control"
)

func TestReservationsAreBoundedInNumberAndInValues(t *testing.T) {
	for span, want := range map[int64]int{control.MinSpan: 512, control.MaxSpan: 4} {
		h := reservations{until: map[control.Reservation]time.Time{}}
		for sequence := range uint32(2 * want) {
			if r := (control.Reservation{Sequence: sequence, Span: span}); h.hasRoomFor(r) {
				h.until[r] = time.Time{}
			}
		}
		if len(h.until) != want {
			t.Errorf("there is room for %d of %d values", len(h.until), span)
		}
	}
}
