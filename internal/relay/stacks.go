package relay

import "slices"

// stackable reports whether the request may share a backend. Its cost may have changed while it was queued.
func (w *work) stackable() bool { return w.short && (w.first == nil || w.first.Cost < unstackableCost) }

// unblockStacks moves reads from behind one that is slow, or has a slow reader.
func (r *Relay) unblockStacks() {
	for i := 0; i < len(r.stacks); {
		b := r.stacks[i]
		if b.state == busy && b.queue.len() > 0 && len(b.users) > 0 {
			// Where there is a queue, a second run takes the turn of others.
			if !b.paused && r.now-b.progress < b.pool.patience()+min(b.pool.delay, 2*slowHold) {
				i++
				continue
			}
			b.evict()
		}
		r.stacks = slices.Delete(r.stacks, i, i+1)
	}
}

// evict reruns elsewhere every read but the one that the backend is working on.
func (b *Backend) evict() {
	paused, running := b.paused, b.queue.front().s
	for _, s := range snapshot(b.users) {
		if s != running && s.backend == b && s.w.read {
			b.r.counters.Evicted++
			w := s.w
			w.unstacked, w.evicted, w.missed = w.unstacked || w.evicted, true, w.fresh
			s.rerun()
		}
	}
	if paused && running != nil {
		b.pause()
	}
}
