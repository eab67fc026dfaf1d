package relay

import "holdfast/internal/effects"

// Statements that wait for one row's lock keep their backends, and can come
// faster than anything shows that they are stuck. So the last backend is kept
// from a shape that has many already. The shape soon counts as slow, and its
// queue then stands aside for other work.

// minGuardedShare is the smallest share that can spare a backend for that.
const minGuardedShare = 8

// holder is the last session to be sent to a backend, which is the one that may be left waiting.
type holder struct {
	s     *Session
	shape *effects.Query
	slow  bool
}

// setHolder keeps the counts of backends by shape in step. s may be nil.
func (b *Backend) setHolder(s *Session) {
	b.setSlow(s != nil && s.w.countsAsSlow())
	h := &b.holder
	if h.shape != nil {
		h.shape.Running--
	}
	if h.s, h.shape = s, nil; s != nil && s.w.first != nil {
		h.shape = s.w.first
		h.shape.Running++
	}
}

func (b *Backend) setSlow(slow bool) {
	if slow == b.holder.slow {
		return
	}
	n := -1
	if slow {
		n = 1
	}
	b.holder.slow, b.pool.slow, b.r.slowCount = slow, b.pool.slow+n, b.r.slowCount+n
}

// leaveLane stops counting the session's backend against its shape.
func (s *Session) leaveLane() {
	if b := s.backend; b != nil && b.holder.s == s {
		b.setHolder(nil)
	}
}

// mustLeaveOne reports whether the session may take one of the pool's backends
// only if another stays idle.
func (r *Relay) mustLeaveOne(p *pool, s *Session) bool {
	shape := s.w.first
	return shape != nil && !s.w.read && !s.w.recovered && r.guards(p) && int(shape.Running) >= r.view.Share/minGuardedShare
}

// noteStuck counts as slow the writes that have brought a pool to a standstill,
// without waiting for them to end. A small share cannot spare a backend for that:
// a few open transactions fill it, and a move from a replica looks like a standstill.
func (r *Relay) noteStuck() {
	if share := r.view.Share; share < minGuardedShare || len(r.backends) < nearlyAll(share) {
		return
	}
	for _, p := range r.hungry {
		if r.next(p) == nil || r.stillFor(p) < slowHold {
			continue
		}
		for _, b := range r.backends {
			if b.pool == p && len(b.users) > 0 {
				b.users[0].countAsSlow()
			}
		}
		p.setSlowAside()
	}
}

// setSlowAside moves to the slow lane those whose shape has turned out slow since they were queued.
func (p *pool) setSlowAside() {
	normal := &p.lanes[normalLane]
	for range normal.len() {
		switch w := normal.pop(); {
		case !w.valid():
		case w.s.w.hasSlowShape():
			*p.lanes[slowLane].push() = w
		default:
			*normal.push() = w
		}
	}
}

func (s *Session) countAsSlow() {
	if w := s.w; w != nil && w.started && !w.read && w.first != nil && s.r.now-w.sentAt >= slowHold {
		w.first.Cost = max(w.first.Cost, slowCost)
		s.backend.setSlow(true)
	}
}

// jammed reports whether a primary's pool has most of the share, and only one
// backend that is not held by slow work.
func (r *Relay) jammed(p *pool) bool {
	return p.node == r.view.Primary && r.guards(p) && p.count-p.slow == 1
}

// roomForSlow reports whether slow shapes have less of the share than they may.
func (r *Relay) roomForSlow() bool {
	return r.slowCount < max(1, r.view.Share-reserve(r.view.Share))
}

// guards reports whether a pool has so much of the share that its last backend is kept back.
func (r *Relay) guards(p *pool) bool {
	return r.view.Share >= minGuardedShare && p.count > r.view.Share/2
}

// countsAsSlow leaves out replays, which go first whatever their shape.
func (w *work) countsAsSlow() bool { return w.hasSlowShape() && !w.recovered }

func (w *work) hasSlowShape() bool { return w.first != nil && w.first.Cost >= slowCost }
