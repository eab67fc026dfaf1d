package server

import (
	"context"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/wait"
)

// TerminateCounter is a Database that counts the backends that have been terminated.
type TerminateCounter interface {
	// LastTerminates gives, by database, when a call last found that anybody but Fence had ended one more.
	LastTerminates(ctx context.Context) (map[string]time.Time, error)
}

// followTerminates keeps an old one from passing for new.
func (t *term) followTerminates() {
	db, counts := t.db.(TerminateCounter)
	for counts && wait.Sleep(t.ctx, 5*time.Second) == nil {
		ctx, cancel := context.WithTimeout(t.ctx, control.QueryTimeout)
		_, _ = db.LastTerminates(ctx) // the next round asks again
		cancel()
	}
}

// mayBeTerminated follows the fence, by when the backend's end has been counted.
func (t *term) mayBeTerminated(ctx context.Context, d control.Doubt) bool {
	db, counts := t.db.(TerminateCounter)
	if !counts || d.Unwatched == 0 || d.Backend.Node != t.node {
		return false
	}
	last, err := db.LastTerminates(ctx)
	return err != nil || time.Since(last[d.Backend.Database]) < d.Unwatched
}
