package server

import (
	"context"
	"time"

	"holdfast/internal/shared/control"
)

// TerminateCounter is a Database that counts the backends that have been terminated.
type TerminateCounter interface {
	// LastTerminates gives, by database, when a call last found that anybody but Fence had ended one more.
	LastTerminates(ctx context.Context) (map[string]time.Time, error)
	// Ended reports whether Fence has lately found that backend alive, and terminated it.
	Ended(b control.Backend) bool
}

// mayBeTerminated follows the fence, by when the backend's end has been counted.
func (t *term) mayBeTerminated(ctx context.Context, d control.Doubt) bool {
	db, counts := t.db.(TerminateCounter)
	if !counts || d.Unwatched == 0 || d.Backend.Node != t.node {
		return false
	}
	last, err := db.LastTerminates(ctx)
	return !db.Ended(d.Backend) && (err != nil || time.Since(last[d.Backend.Database]) < d.Unwatched)
}
