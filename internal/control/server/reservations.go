package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/wait"
)

const (
	// reservationKept is how long one outlasts its latest request. The record that drops
	// it follows in the log every draw that relied on it, so neither survives alone.
	reservationKept = control.ReservationLife * 3 / 2
	// These bound what a failover has to do. Past them, replies wait for the quorum.
	mostReservations, mostReserved = 512, 4 * control.MaxSpan
)

// reservations is those of one epoch's primary.
type reservations struct {
	mu      sync.Mutex // held while the database is changed
	ctx     context.Context
	db      Reserver // nil until the earlier epochs' are sealed
	barrier func(context.Context) (control.LSN, error)
	until   map[control.Reservation]time.Time // those that the quorum has
	strays  bool                              // the database may have others
}

// adopt keeps what earlier agents have granted, which proxies may rely on still.
func (h *reservations) adopt(ctx context.Context, db Reserver, barrier func(context.Context) (control.LSN, error), found []control.Reservation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ctx, h.db, h.barrier, h.until = ctx, db, barrier, map[control.Reservation]time.Time{}
	for _, r := range found {
		h.until[r] = time.Now().Add(reservationKept)
	}
}

// expire runs until the epoch is over.
func (h *reservations) expire() {
	for wait.Sleep(h.ctx, time.Second) == nil {
		h.dropLapsed(time.Now())
	}
}

func (h *reservations) dropLapsed(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := len(h.until)
	maps.DeleteFunc(h.until, func(_ control.Reservation, until time.Time) bool { return now.After(until) })
	if h.strays || len(h.until) < before {
		h.strays = h.db.KeepReservations(h.ctx, slices.Collect(maps.Keys(h.until))) != nil
	}
}

// grant does not end with its request, so that no change is left under way when the lock is given up.
func (h *reservations) grant(r control.Reservation) (bool, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, held := h.until[r]; !held {
		if h.db == nil || r.Span < control.MinSpan || r.Span > control.MaxSpan || !h.hasRoomFor(r) {
			return false, nil
		}
		added, err := h.db.Reserve(h.ctx, r)
		if added && err == nil {
			_, err = h.barrier(h.ctx)
		}
		if h.strays = h.strays || err != nil; !added || err != nil {
			return false, err
		}
	}
	h.until[r] = time.Now().Add(reservationKept)
	return true, nil
}

func (h *reservations) hasRoomFor(r control.Reservation) bool {
	var total int64
	for _, reserved := range widest(append(slices.Collect(maps.Keys(h.until)), r)) {
		for _, r := range reserved {
			total += r.Span
		}
	}
	return len(h.until) < mostReservations && total <= mostReserved
}

func (t *term) reserve(_ context.Context, r control.Reservation) (bool, error) {
	return t.reserved.grant(r)
}
