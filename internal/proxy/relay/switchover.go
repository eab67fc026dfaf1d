package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/session"
)

// A switchover holds new transactions back, and waits for the running ones. A pin that has only just begun is most likely part of
// one request of an application's. So its session may go on, and is waited for, unless the switchover has been put off for long.

const (
	briefPin = 2 * time.Second
	// pinPatience is counted from a switchover's first attempt. It ends within the first long attempt that the agent makes.
	pinPatience = 4 * time.Second
	// attemptsApart is more than the time between the attempts of one switchover.
	attemptsApart = 2 * time.Second
	// pulsesApart is more than the time for which the agent lets single statements through within an attempt.
	pulsesApart = 100 * time.Millisecond
	// hubPatience is how long a hub gets to learn that it has had every notification.
	hubPatience = 100 * time.Millisecond
)

// switchover is the relay's part in one.
type switchover struct {
	epoch       uint64
	first, last time.Duration // when it was asked to drain
	idleSince   time.Duration // zero until nothing has been running in this attempt; then nothing starts
}

// drain reports whether a switchover may go ahead, as far as this relay goes.
func (r *Relay) drain() bool {
	d := &r.switchover
	if !r.view.Draining {
		d.idleSince = 0
		return false
	}
	if d.epoch != r.view.Epoch || r.now-d.last > attemptsApart {
		*d = switchover{epoch: r.view.Epoch, first: r.now}
	}
	d.last = r.now
	// A wait for an advisory lock may last for as long as its holder lives, and begins again on the next primary.
	if slices.ContainsFunc(r.active, func(s *Session) bool { return s.busy() && !s.onlyAwaitsLock() }) || len(r.claims) > 0 ||
		slices.ContainsFunc(r.backends, func(b *Backend) bool { return len(b.users) == 1 && b.users[0].mayFinish() }) {
		return false
	}
	if d.idleSince == 0 {
		d.idleSince = r.now
	}
	heardAll := true
	for _, b := range r.backends {
		if len(b.users) == 1 && b.users[0].hub != nil && !b.class.db.analyzer.Builtin() {
			heardAll = heardAll && b.life.answeredAt >= max(d.idleSince, b.life.newsAt)
			b.ping() // again and again, since other proxies may still commit
		}
	}
	return heardAll || r.now-d.idleSince > hubPatience
}

// hasOnlyBriefWork reports whether another long attempt may see the end of all that is running.
func (r *Relay) hasOnlyBriefWork() bool {
	const long = 4 * time.Second
	return !slices.ContainsFunc(r.active, func(s *Session) bool { return s.busy() && !s.onlyAwaitsLock() && r.now-s.w.sentAt >= long })
}

// awaitsNextPulse reports whether the session would begin a block while a switchover is only letting the open ones finish.
func (s *Session) awaitsNextPulse() bool {
	r, d := s.r, &s.r.switchover
	return s.w.block && d.epoch == r.view.Epoch && r.now-d.last < pulsesApart
}

// mayFinish reports whether the session has a pin that a switchover waits for.
func (s *Session) mayFinish() bool {
	r, d := s.r, &s.r.switchover
	return s.pin != 0 && s.pin&(session.Unnamed|session.Channels) == 0 && r.now-s.pinnedAt < briefPin &&
		d.idleSince == 0 && r.now-d.first < pinPatience && !r.isPaused(s.class.db)
}
