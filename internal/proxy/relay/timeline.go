package relay

import "time"

// tendTimeline is part of the sweep.
func (r *Relay) tendTimeline() {
	if !r.timeline.UnderWay() {
		return
	}
	var oldest time.Duration
	for _, s := range r.active {
		if w := s.w; w.clock.Began() != 0 && (w.wait == forPrimary || w.wait == forBackend || w.wait == forVerdict) {
			oldest = max(oldest, r.now-w.clock.Began())
		}
	}
	r.timeline.Tend(r.log, r.now, oldest, r.view.Epoch, r.counters.Replays)
}
