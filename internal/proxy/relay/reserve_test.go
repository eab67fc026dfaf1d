package relay

import "holdfast/internal/shared/control"

func (w *simulation) Reserve(control.Reservation, func(bool)) {
	w.t.Error("the simulation has no sequences")
}
