package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/fence"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

func (b *Backend) mayHoldLocks() bool {
	return b.status != wire.Idle || b.queue.Len() > 0 || b.reuse.Tainted() || len(b.users) > 0
}

// noteUnfenced follows the end of a connection.
func (b *Backend) noteUnfenced() {
	r, broken := b.r, b.mayHoldLocks()
	if b.State >= pool.Closing {
		broken = b.parting.Unheard(r.now)
	}
	if broken && !b.replica && b.id.PID != 0 {
		r.fences.Left(b.id, r.now)
	}
}

// fenceLeftovers is part of the sweep.
func (r *Relay) fenceLeftovers() {
	if world, able := r.world.(fence.Terminator); able {
		if t := r.fences.Terminate(r.now); t != nil {
			world.Terminate(t.Role.Identity, t.Backends, func(alive []uint32, err error) {
				r.tick()
				t.Done(alive, err, r.now+r.longWait()/4, r.log)
			})
		}
	}
	if !r.serving() {
		return
	}
	for s := range r.fences.Overdue() {
		r.world.Resolve(control.Doubt{Backend: s.Backend()}, r.longWait(), func(_ control.Verdict, err error) {
			r.tick()
			r.fences.AskedAgain(s, err == nil, r.now)
			r.openGate()
		})
	}
	for id := range r.fences.Due(r.now, r.view.Primary) {
		r.world.Resolve(control.Doubt{Backend: id}, r.cfg.Hold, func(control.Verdict, error) {})
	}
}

// fence has a session's lost backend ended, and any commit of its judged, by the session's deadline. mayCommit says that it could yet.
func (s *Session) fence(doubt control.Doubt, mayCommit bool, done func(control.Verdict, error)) {
	r, asked := s.r, s.r.now
	if doubt.Token != "" {
		r.counters.InDoubt++
	}
	var lost *fence.Stray[*class]
	if mayCommit {
		lost = r.fences.Strayed(doubt.Backend, s.class, s.w.clock.Due()-r.longWait())
	}
	r.world.Resolve(doubt, s.w.clock.Due()-r.now, func(v control.Verdict, err error) {
		if r.tick(); doubt.Token != "" {
			r.counters.LogVerdict(r.log, doubt, v, err, r.now-asked)
		}
		if mayCommit {
			r.fences.Asked(lost, err == nil)
		}
		done(v, err)
	})
}

func (r *Relay) awaitsFence(db *database) bool {
	return r.fences.HoldsUp(r.view.Primary, func(c *class) bool { return c.db == db })
}
