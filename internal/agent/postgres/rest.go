package postgres

import (
	"time"

	"holdfast/internal/shared/cluster"
)

// A server rests once nothing that Status reads has changed for restsAfter. Chores that follow such changes are then done every restingInterval.
const restsAfter, restingInterval = 2 * time.Second, 500 * time.Millisecond

type restingState struct {
	instance  string
	flushed   cluster.Position
	replayed  cluster.LSN
	streaming bool
	senders   int
	loaded    int64
	databases int64
}

// rest belongs to Status.
type rest struct {
	state        restingState
	since, dueAt time.Time
}

// due reports whether to do those chores now.
func (r *rest) due(state restingState) bool {
	now := time.Now()
	if state != r.state {
		r.state, r.since = state, now
	}
	if now.Sub(r.since) > restsAfter && now.Before(r.dueAt) {
		return false
	}
	r.dueAt = now.Add(restingInterval)
	return true
}
