package proxy

import (
	"context"

	"holdfast/internal/shared/control"
)

func (w world) Reserve(r control.Reservation, done func(granted bool)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		granted, err := w.agents.Reserve(ctx, r)
		return func() { done(granted && err == nil) }
	})
}
