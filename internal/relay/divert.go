package relay

// divert queues a read for the primary because no replica can serve it now. A
// replica that catches up before its turn comes takes it after all, so that a
// backlog of reads does not stay on a primary that is already short of backends.
func (s *Session) divert() {
	r, w := s.r, s.w
	if s.enqueue(s.class.pool(r.view.Primary)); s.w != w || w.wait != forBackend {
		return
	}
	if w.fresh == 0 {
		w.fresh = r.frontier.LazyTicket()
	}
	*r.diverted.push() = waiter{s, s.serial}
}

// recallDiverted moves diverted reads to replicas that have caught up with them.
func (r *Relay) recallDiverted() {
	for r.diverted.len() > 0 {
		if oldest := *r.diverted.front(); oldest.valid() && !oldest.s.tryReplica(false) {
			return // the rest are younger
		}
		r.diverted.pop()
	}
}
