package relay

import (
	"slices"

	"holdfast/internal/shared/control"
)

// A backend runs on when its connection ends, so it could commit after its client has had 08007 and looked. If no agent
// has fenced it shortly before that, the proxy logs in as its role and terminates it. That proves nothing of what it has committed.

// Terminator is a World that can reach a server whose agent is away.
type Terminator interface {
	// Terminate ends some of a role's backends on one node, and tells which still live a moment later.
	Terminate(who Identity, backends []control.Backend, done func(alive []uint32, err error))
}

// terminateStrays is part of the sweep. It takes one connection at a time, which is outside the budget.
func (r *Relay) terminateStrays() {
	var first *stray
	for _, s := range r.strays {
		if s.terminating {
			return
		}
		if !s.gone && s.terminateAt <= r.now && (first == nil || s.terminateAt < first.terminateAt) {
			first = s
		}
	}
	world, able := r.world.(Terminator)
	if first == nil || !able {
		return
	}
	var batch []*stray
	var ids []control.Backend
	for _, s := range r.strays {
		if s.terminating = !s.gone && s.terminateAt <= r.now && s.class == first.class && s.id.Node == first.id.Node; s.terminating {
			batch, ids = append(batch, s), append(ids, s.id)
		}
	}
	world.Terminate(first.class.Identity, ids, func(alive []uint32, err error) {
		r.now = r.world.Now()
		for _, s := range batch {
			s.terminating, s.gone, s.terminateAt = false, err == nil && !slices.Contains(alive, s.id.PID), r.now+r.longWait()/4
			if !s.logged {
				s.logged = true
				r.log.Warn("no agent has fenced a backend in time, so the proxy tries to terminate it", "node", s.id.Node, "pid", s.id.PID, "gone", s.gone, "error", err)
			}
		}
	})
}
