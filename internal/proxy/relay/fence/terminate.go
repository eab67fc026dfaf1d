package fence

import (
	"log/slog"
	"slices"
	"time"

	"holdfast/internal/shared/control"
)

// A backend runs on when its connection ends, so it could commit after its client has had 08007 and looked. If no agent
// has fenced it shortly before that, the proxy logs in as its role and terminates it. That proves nothing of what it has committed.

// Termination is of some strays of one role on one node.
type Termination[R comparable] struct {
	Role     R
	Backends []control.Backend
	batch    []*Stray[R]
}

// Terminate returns the next that is due, or nil. There is one at a time, since its connection is outside the budget.
func (l *List[R]) Terminate(now time.Duration) *Termination[R] {
	var first *Stray[R]
	for _, s := range l.strays {
		if s.terminating {
			return nil
		}
		if !s.gone && s.terminateAt <= now && (first == nil || s.terminateAt < first.terminateAt) {
			first = s
		}
	}
	if first == nil {
		return nil
	}
	t := &Termination[R]{Role: first.role}
	for _, s := range l.strays {
		if s.terminating = !s.gone && s.terminateAt <= now && s.role == first.role && s.id.Node == first.id.Node; s.terminating {
			t.batch, t.Backends = append(t.batch, s), append(t.Backends, s.id)
		}
	}
	return t
}

// Done takes those that still live. They are tried again at retryAt, and so are all after an error.
func (t *Termination[R]) Done(alive []uint32, err error, retryAt time.Duration, log *slog.Logger) {
	for _, s := range t.batch {
		s.terminating, s.gone, s.terminateAt = false, err == nil && !slices.Contains(alive, s.id.PID), retryAt
		if !s.logged {
			s.logged = true
			log.Warn("no agent has fenced a backend in time, so the proxy tries to terminate it", "node", s.id.Node, "pid", s.id.PID, "gone", s.gone, "error", err)
		}
	}
}
