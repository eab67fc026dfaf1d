package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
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
	checked map[control.Reservation]int64     // the widest span that Reserve has allowed, for each MaxSpan of floors
}

// adopt keeps what earlier agents have granted, which proxies may rely on still.
func (h *reservations) adopt(ctx context.Context, db Reserver, barrier func(context.Context) (control.LSN, error), found []control.Reservation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ctx, h.db, h.barrier, h.until = ctx, db, barrier, map[control.Reservation]time.Time{}
	h.checked = map[control.Reservation]int64{}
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
	_, _ = h.drop(func(_ control.Reservation, until time.Time) bool { return now.After(until) }) // the next call tries again
}

// dropFloors keeps a failover from undoing a setval. Every proxy must have heard of that since the time given, and so have given up what it was granted before.
func (h *reservations) dropFloors(ctx context.Context, database string, before time.Time) error {
	dropped, err := h.drop(func(r control.Reservation, until time.Time) bool {
		return r.Database == database && r.Floor.File != 0 && until.Before(before.Add(reservationKept))
	})
	if dropped && err == nil {
		_, err = h.barrier(ctx)
	}
	return err
}

func (h *reservations) drop(unneeded func(control.Reservation, time.Time) bool) (dropped bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := len(h.until)
	maps.DeleteFunc(h.until, unneeded)
	if dropped = h.strays || len(h.until) < before; dropped {
		err = h.db.KeepReservations(h.ctx, slices.Collect(maps.Keys(h.until)))
		h.strays = err != nil
	}
	return dropped, err
}

// grant does not end with its request, so that no change is left under way when the lock is given up.
func (h *reservations) grant(r control.Reservation) (granted bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, granted = h.until[r]; !granted && h.db != nil && r.Span >= control.MinSpan && r.Span <= control.MaxSpan {
		granted, err = h.add(r)
		h.strays = h.strays || err != nil
	}
	if granted {
		h.until[r] = time.Now().Add(reservationKept)
	}
	return granted, err
}

// check tells whether a sequence allows a reservation. Asking takes a login, so one answer serves for nearby floors.
func (h *reservations) check(r control.Reservation) (bool, error) {
	nearby := r
	nearby.Span, nearby.Floor.Value = 0, r.Floor.Value/control.MaxSpan
	if h.checked[nearby] >= r.Span {
		return true, nil
	}
	added, err := h.db.Reserve(h.ctx, r)
	if len(h.checked) >= 2*mostReservations {
		clear(h.checked)
	}
	if added && err == nil && r.Floor.File != 0 {
		h.checked[nearby] = r.Span
	}
	return added, err
}

// add stores a reservation in place of those that it covers.
func (h *reservations) add(r control.Reservation) (bool, error) {
	next := maps.Clone(h.until)
	maps.DeleteFunc(next, func(old control.Reservation, _ time.Time) bool { return r.Covers(old) })
	if next[r] = (time.Time{}); !withinBounds(next) {
		return false, nil
	}
	if allowed, err := h.check(r); !allowed || err != nil {
		return false, err
	}
	if err := h.db.KeepReservations(h.ctx, slices.Collect(maps.Keys(next))); err != nil {
		return false, err
	}
	if _, err := h.barrier(h.ctx); err != nil {
		return false, err
	}
	h.until = next
	return true, nil
}

func withinBounds(all map[control.Reservation]time.Time) bool {
	var total int64
	widest := map[control.Reservation]int64{}
	for r := range all {
		sequence := control.Reservation{Database: r.Database, Sequence: r.Sequence}
		total += max(0, r.Span-widest[sequence])
		widest[sequence] = max(widest[sequence], r.Span)
	}
	return len(all) <= mostReservations && total <= mostReserved
}

func (t *term) reserve(_ context.Context, r control.Reservation) (bool, error) {
	return t.reserved.grant(r)
}
