package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/placing"
)

// stackWrites gives a backend to a write that may be stacked, and to those behind it that no idle backend is left for.
func (r *Relay) stackWrites(s *Session, b *Backend) {
	for ; ; r.counters.StackedWrites++ {
		at, sent := placing.Alone, b.queue.Len()
		if len(b.users)+1 < r.cfg.StackDepth && r.sched.WillStack(&b.Backend) {
			at = placing.MayLead
		}
		r.attach(s, b, at)
		last := b.last()
		if last != nil {
			last.w.seat.Sent()
		}
		if last == nil || !last.w.seat.ReadyToLead() || !last.w.commit.Async || !b.needsNothingMore(last, sent) {
			return
		}
		next := r.sched.Behind(&b.Backend, pool.BehindWrites)
		if next == nil {
			return
		}
		last.lead()
		s = sessionOf(next)
	}
}

// runAgainAlone starts over with a write that has overrun and left its backend. It takes its turn like any other.
func (s *Session) runAgainAlone() {
	w := s.w
	s.r.counters.OverranWrites++
	w.keepOutOfStacks()
	s.freeze() // one that has made way may have replies to repeat
	s.reset()
	s.wake()
}

// keepOutOfStacks has a lone write run alone, and for a while the others of its shape.
func (w *work) keepOutOfStacks() {
	w.avoid.Note(placing.Overran)
	w.shape.Unstack()
}

// mayStackWrite reports whether the request may share a backend with other writes.
func (r *Relay) mayStackWrite(w *work) bool {
	return !w.history.Recovered() && w.plan.MayStackWrite(&w.avoid, w.shape, &r.frontier)
}
