package relay

import (
	"time"

	"holdfast/internal/control"
	"holdfast/internal/pool"
	"holdfast/internal/wire"
)

// If the path to the primary's server breaks, the server keeps a backend's locks until its own keepalives fail.
// The agent sees no reason to end it, since it still hears the proxy. So the proxy asks it to.

// fenceDelay is how long a server gets to close a connection, and an epoch to end, before that is asked.
const fenceDelay = time.Second

// unfenced is a backend whose connection has ended, and which may live on with locks.
type unfenced struct {
	id  control.Backend
	due time.Duration
}

// parting is what a backend was like when the relay hung up on it.
type parting struct {
	at     time.Duration
	locked bool
}

func (b *Backend) mayHoldLocks() bool {
	return b.status != wire.Idle || b.queue.len() > 0 || b.tainted || len(b.users) > 0
}

// noteUnfenced follows the end of a connection.
func (b *Backend) noteUnfenced() {
	r, broken := b.r, b.mayHoldLocks()
	if b.State >= pool.Closing {
		broken = b.parting.locked && r.now-b.parting.at > fenceDelay
	}
	if broken && !b.replica && b.id.PID != 0 {
		*r.unfenced.push() = unfenced{b.id, r.now + fenceDelay}
	}
}

// fenceLeftovers is part of the sweep. A verdict ends the backend, unless that is committing.
func (r *Relay) fenceLeftovers() {
	for r.serving() && r.unfenced.len() > 0 && r.unfenced.front().due <= r.now {
		if left := r.unfenced.pop(); left.id.Epoch == r.view.Epoch {
			r.world.Resolve(control.Doubt{Backend: left.id}, r.cfg.Hold, func(control.Verdict, error) {})
		}
	}
}
