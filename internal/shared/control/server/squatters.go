package server

import (
	"context"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// Policed is a Database in which any role can take the lock that another backend's commit needs as its guard.
type Policed interface {
	// Squatters lists the backends that hold such a lock, if any commit may be waiting for one, and those that wait for a prepared transaction's.
	Squatters(ctx context.Context) ([]control.Backend, error)
}

// evictSquatters ends them, for as long as the term lasts.
func (t *term) evictSquatters() {
	db, policed := t.db.(Policed)
	for policed && wait.Sleep(t.ctx, time.Second) == nil {
		ctx, cancel := context.WithTimeout(t.ctx, control.QueryTimeout)
		squatters, _ := db.Squatters(ctx) // the next round asks again
		for _, b := range squatters {
			t.log.Warn("ending a session that holds an advisory lock of Holdfast's, or waits for a prepared transaction that does", "pid", b.PID, "database", b.Database, "error", t.db.Fence(ctx, b))
		}
		cancel()
	}
}
