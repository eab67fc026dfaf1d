package relay

import "time"

// clearedAge is the longest that any request may have been queued for once a failover's backlog counts as cleared.
const clearedAge = 50 * time.Millisecond

// timeline is a failover as this proxy's clients meet it. See "The timeline of a failover" in docs/monitoring.md.
type timeline struct {
	began                  time.Duration // the last answer of the old primary's agent; zero unless a failover is under way
	epoch, lease, replayed time.Duration
	longestWait            time.Duration
	replaysBefore          uint64
}

// beginTimeline comes before the frontier of the last epoch is forgotten.
func (r *Relay) beginTimeline() {
	if r.timeline.began == 0 {
		r.timeline = timeline{began: r.frontier.Heard(), replaysBefore: r.counters.Replays}
	}
	r.timeline.epoch, r.timeline.lease, r.timeline.replayed = r.now, 0, 0
}

// noteAnswer follows each frontier.
func (l *timeline) noteAnswer(now time.Duration, replaying bool) {
	if l.lease == 0 {
		l.lease = now
	}
	if l.replayed == 0 && !replaying {
		l.replayed = now
	}
}

// tendTimeline is part of the sweep.
func (r *Relay) tendTimeline() {
	l := &r.timeline
	if l.began == 0 {
		return
	}
	var oldest time.Duration
	for _, s := range r.active {
		if w := s.w; w.clock.Began() != 0 && (w.wait == forPrimary || w.wait == forBackend || w.wait == forVerdict) {
			oldest = max(oldest, r.now-w.clock.Began())
		}
	}
	if l.longestWait = max(l.longestWait, oldest); l.replayed == 0 || oldest > clearedAge {
		return
	}
	after := func(at time.Duration) time.Duration { return (at - l.began).Round(time.Millisecond) }
	r.log.Info("the failover is over", "epoch", r.view.Epoch, "promoted", after(l.epoch), "lease", after(l.lease), "replays", after(l.replayed),
		"backlog", after(r.now), "longest_queued", l.longestWait.Round(time.Millisecond), "replayed", r.counters.Replays-l.replaysBefore)
	l.began = 0
}
