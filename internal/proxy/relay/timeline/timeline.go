// Package timeline measures a failover as this proxy's clients meet it. See "The timeline of a failover" in docs/monitoring.md.
package timeline

import (
	"log/slog"
	"time"
)

// clearedAge is the longest that any request may have been queued for once a failover's backlog counts as cleared.
const clearedAge = 50 * time.Millisecond

// Failover has the times of one.
type Failover struct {
	began                  time.Duration // the last answer of the old primary's agent; zero unless a failover is under way
	epoch, lease, replayed time.Duration
	longestWait            time.Duration
	replaysBefore          uint64
}

// NewEpoch takes when the old primary was last heard, and the count of replays so far.
func (l *Failover) NewEpoch(now, heard time.Duration, replays uint64) {
	if l.began == 0 {
		*l = Failover{began: heard, replaysBefore: replays}
	}
	l.epoch, l.lease, l.replayed = now, 0, 0
}

// NoteAnswer follows each frontier.
func (l *Failover) NoteAnswer(now time.Duration, replaying bool) {
	if l.lease == 0 {
		l.lease = now
	}
	if l.replayed == 0 && !replaying {
		l.replayed = now
	}
}

// UnderWay reports whether a failover is.
func (l *Failover) UnderWay() bool { return l.began != 0 }

// Tend takes the age of the oldest request that is queued, and logs the timeline once the backlog has cleared.
func (l *Failover) Tend(log *slog.Logger, now, oldest time.Duration, epoch, replays uint64) {
	if l.longestWait = max(l.longestWait, oldest); l.replayed == 0 || oldest > clearedAge {
		return
	}
	after := func(at time.Duration) time.Duration { return (at - l.began).Round(time.Millisecond) }
	log.Info("the failover is over", "epoch", epoch, "promoted", after(l.epoch), "lease", after(l.lease), "replays", after(l.replayed),
		"backlog", after(now), "longest_queued", l.longestWait.Round(time.Millisecond), "replayed", replays-l.replaysBefore)
	l.began = 0
}
