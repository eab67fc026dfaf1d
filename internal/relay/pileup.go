package relay

import "slices"

// Statements that wait for one row's lock keep their backends, and can come
// faster than anything shows that they are stuck. So the last backend is kept
// from a shape that has many already. The shape soon counts as slow, and its
// queue then stands aside for other work.

// minGuardedShare is the smallest share that can spare a backend for that.
const minGuardedShare = 8

// mustLeaveOne reports whether the session may take one of the pool's backends
// only if another stays idle.
func (r *Relay) mustLeaveOne(p *pool, s *Session) bool {
	shape := s.w.first
	if shape == nil || s.w.read || s.w.recovered || !r.guards(p) {
		return false
	}
	many := r.view.Share / minGuardedShare
	for _, b := range r.backends {
		// The last user is the one that may be left waiting.
		if n := len(b.users); n > 0 && b.users[n-1].w != nil && b.users[n-1].w.first == shape {
			if many--; many == 0 {
				return true
			}
		}
	}
	return false
}

// noteStuck counts as slow the writes that have brought a pool to a standstill,
// without waiting for them to end. A small share cannot spare a backend for that:
// a few open transactions fill it, and a move from a replica looks like a standstill.
func (r *Relay) noteStuck() {
	if r.view.Share < minGuardedShare {
		return
	}
	for _, p := range r.hungry {
		if !r.standsStill(p) {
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

// standsStill reports whether a pool's queue has not moved for long, and no login can help it.
func (r *Relay) standsStill(p *pool) bool {
	share, lane := r.view.Share, r.next(p)
	return lane != nil && r.now-max(p.served, lane.front().s.w.since) >= slowHold &&
		p.opening == 0 && len(r.backends) >= share-reserve(share)/2 && r.serving()
}

func (s *Session) countAsSlow() {
	if r, w := s.r, s.w; w != nil && w.started && !w.read && w.first != nil && r.now-w.sentAt >= slowHold {
		if w.first.Cost = max(w.first.Cost, slowCost); !w.slow {
			w.slow = true
			r.slowCount++
		}
	}
}

// jammed reports whether a primary's pool has most of the share, and only one
// backend that is not held by slow work.
func (r *Relay) jammed(p *pool) bool {
	if p.node != r.view.Primary || !r.guards(p) || r.slowCount < p.count-1 {
		return false
	}
	return p.count-r.heldBySlow(p) == 1
}

// roomForSlow reports whether slow shapes have less of the share than they may.
func (r *Relay) roomForSlow() bool {
	most := max(1, r.view.Share-reserve(r.view.Share))
	return r.slowCount < most || r.heldBySlow(nil) < most // two can be on one backend
}

// heldBySlow counts the backends that slow shapes have in a pool, or with nil in all.
func (r *Relay) heldBySlow(p *pool) (n int) {
	for _, b := range r.backends {
		if (p == nil || b.pool == p) && slices.ContainsFunc(b.users, func(s *Session) bool { return s.w != nil && s.w.slow }) {
			n++
		}
	}
	return n
}

// guards reports whether a pool has so much of the share that its last backend is kept back.
func (r *Relay) guards(p *pool) bool {
	return r.view.Share >= minGuardedShare && p.count > r.view.Share/2
}

func (w *work) hasSlowShape() bool { return w.first != nil && w.first.Cost >= slowCost }
