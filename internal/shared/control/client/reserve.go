package client

import (
	"context"

	"holdfast/internal/shared/control"
)

// Reserve tells whether the quorum has the reservation, and will for control.ReservationLife.
func (c *Client) Reserve(ctx context.Context, r control.Reservation) (granted bool, err error) {
	err = c.callPrimary(ctx, control.PathReserve, r, &granted)
	return granted, err
}
