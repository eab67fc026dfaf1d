package relay

import (
	"slices"
	"time"
)

// drain reports whether a switchover may go ahead, as far as this relay goes.
func (r *Relay) drain() bool {
	if !r.switchover.Follow(&r.view, r.now) {
		return false
	}
	// A wait for an advisory lock may last for as long as its holder lives, and begins again on the next primary.
	if slices.ContainsFunc(r.active, func(s *Session) bool { return s.w.busy() && !s.onlyAwaitsLock() }) || len(r.claims) > 0 ||
		slices.ContainsFunc(r.backends, func(b *Backend) bool { return len(b.users) == 1 && b.users[0].mayFinish() }) {
		return false
	}
	idleSince, heardAll := r.switchover.Idle(r.now), true
	for _, b := range r.backends {
		if len(b.users) == 1 && b.users[0].hub != nil && !b.class.db.Analyzer().Builtin() {
			heardAll = heardAll && b.life.HeardAll(idleSince)
			b.ping() // again and again, since other proxies may still commit
		}
	}
	return heardAll || r.switchover.GivesUpOnHubs(r.now)
}

// hasOnlyBriefWork reports whether another long attempt may see the end of all that is running.
func (r *Relay) hasOnlyBriefWork() bool {
	const long = 4 * time.Second
	return !slices.ContainsFunc(r.active, func(s *Session) bool { return s.w.busy() && !s.onlyAwaitsLock() && r.now-s.w.sentAt >= long })
}

// mayFinish reports whether the session has a pin that a switchover waits for.
func (s *Session) mayFinish() bool {
	return s.r.switchover.WaitsFor(s.pin, s.pinnedAt, s.r.now) && !s.r.isPaused(s.class.db)
}
