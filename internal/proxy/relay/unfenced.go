package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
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
	return b.status != wire.Idle || b.queue.Len() > 0 || b.tainted || len(b.users) > 0
}

// noteUnfenced follows the end of a connection.
func (b *Backend) noteUnfenced() {
	r, broken := b.r, b.mayHoldLocks()
	if b.State >= pool.Closing {
		broken = b.parting.locked && r.now-b.parting.at > fenceDelay
	}
	if broken && !b.replica && b.id.PID != 0 {
		*r.unfenced.Push() = unfenced{b.id, r.now + fenceDelay}
	}
}

// fenceLeftovers is part of the sweep. A verdict ends the backend, unless that is committing.
func (r *Relay) fenceLeftovers() {
	r.terminateStrays()
	r.fenceStrays()
	for r.serving() && r.unfenced.Len() > 0 && r.unfenced.Front().due <= r.now {
		if left := r.unfenced.Pop(); left.id.Node == r.view.Primary { // of whatever epoch
			r.world.Resolve(control.Doubt{Backend: left.id}, r.cfg.Hold, func(control.Verdict, error) {})
		}
	}
}

// fence has a session's lost backend ended, and any commit of its judged, by the session's deadline. mayCommit says that it could yet.
func (s *Session) fence(doubt control.Doubt, mayCommit bool, done func(control.Verdict, error)) {
	r, asked := s.r, s.r.now
	if doubt.Token != "" {
		r.counters.InDoubt++
	}
	lost := &stray{id: doubt.Backend, class: s.class, terminateAt: s.w.clock.Due() - r.longWait()}
	if mayCommit {
		r.strays = append(r.strays, lost)
	}
	r.world.Resolve(doubt, s.w.clock.Due()-r.now, func(v control.Verdict, err error) {
		if r.now = r.world.Now(); doubt.Token != "" {
			r.logVerdict(doubt, v, err, r.now-asked)
		}
		if lost.overdue = err != nil; err == nil {
			r.forgetStray(lost)
		}
		done(v, err)
	})
}

// stray is a lost backend that may yet commit.
type stray struct {
	id    control.Backend
	class *class
	// overdue says that no agent could be asked in time, so its client has had 08007. That client
	// is to look whether it committed, so the backend is fenced before its database is served again.
	overdue bool
	asked   bool // since then

	terminateAt               time.Duration // see terminateStrays
	terminating, gone, logged bool
}

func (r *Relay) forgetStray(s *stray) {
	r.strays = slices.DeleteFunc(r.strays, func(other *stray) bool { return other == s })
}

func (r *Relay) awaitsFence(db *database) bool {
	return slices.ContainsFunc(r.strays, func(s *stray) bool { return s.overdue && s.class.db == db && s.id.Node == r.view.Primary })
}

// fenceStrays keeps nobody waiting for long. One that takes longer to end becomes a leftover.
func (r *Relay) fenceStrays() {
	for _, s := range r.strays {
		if !s.overdue || s.asked || !r.serving() {
			continue
		}
		s.asked = true
		r.world.Resolve(control.Doubt{Backend: s.id}, r.longWait(), func(_ control.Verdict, err error) {
			if r.now = r.world.Now(); err != nil {
				*r.unfenced.Push() = unfenced{s.id, r.now}
			}
			r.forgetStray(s)
			r.openGate()
		})
	}
}
