package relay

import (
	"time"

	"holdfast/internal/control"
)

// If the path to the primary's server breaks, the server keeps a backend's locks until its own keepalives fail.
// The agent sees no reason to end it, since it still hears the proxy. So the proxy asks it to.

// unfenced is a backend whose connection has ended, and which may live on with locks.
type unfenced struct {
	id  control.Backend
	due time.Duration
}

// fenceLeftovers is part of the sweep. A verdict ends the backend, unless that is committing.
func (r *Relay) fenceLeftovers() {
	for r.serving() && r.unfenced.len() > 0 && r.unfenced.front().due <= r.now {
		if left := r.unfenced.pop(); left.id.Epoch == r.view.Epoch {
			r.world.Resolve(control.Doubt{Backend: left.id}, r.cfg.Hold, func(control.Verdict, error) {})
		}
	}
}
