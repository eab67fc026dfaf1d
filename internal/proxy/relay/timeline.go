package relay

import (
	"time"

	"holdfast/internal/proxy/relay/flow"
)

// tendTimeline is part of the sweep.
func (r *Relay) tendTimeline() {
	if !r.timeline.UnderWay() {
		return
	}
	var oldest time.Duration
	for _, s := range r.active {
		if w := s.w; w.clock.Began() != 0 && (w.wait == flow.ForPrimary || w.wait == flow.ForBackend || w.wait == flow.ForVerdict) {
			oldest = max(oldest, r.now-w.clock.Began())
		}
	}
	r.timeline.Tend(r.log, r.now, oldest, r.view.Epoch, r.counters.Replays)
}
