package relay

import (
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/deadline"
)

// A request's limits, and a block's, run on across a change of worker.

// times are readings of World.Clock, which all of a proxy's processes share. One that is zero is of nothing.
type times struct {
	began   time.Time // the request
	blockAt time.Time
	// waitingSince is when the request's waits would have begun, had they come all together and lasted until now.
	waitingSince time.Time
	backlog      deadline.Backlog // of the requests behind it
}

func (t *times) all() [3]*time.Time { return [...]*time.Time{&t.began, &t.blockAt, &t.waitingSince} }

func (t *times) append(dst []byte) []byte {
	for _, at := range t.all() {
		dst = checkpoint.AppendTime(dst, *at)
	}
	return dst
}

func (t *times) read(r *checkpoint.Reader) {
	for _, at := range t.all() {
		*at = r.Time()
	}
}

// idleFrom takes the moment since which this worker has seen the session idle, and returns the true one.
func (s *Session) idleFrom(seen time.Duration) time.Duration {
	if s.kept != nil && s.kept.idleSince != 0 {
		return s.kept.idleSince
	}
	return seen
}

func (s *Session) noteIdleness(p *progress) {
	at := s.idleFrom(s.readyAt) // zero if it is not known
	if p.idleSince = (time.Time{}); at != 0 && !s.request.UnderWay() && (s.w == nil || len(s.w.unread()) == 0) {
		p.idleSince = s.r.world.Clock().Add(at - s.r.world.Now())
	}
}

// adoption is what a request has behind it when this worker gets it.
type adoption struct {
	request time.Duration // its value of Clock.Began
	began   time.Duration // when it truly did, which may be before this process
	waited  time.Duration
	// ifOutage takes the place of waited if this worker finds no primary, since the last may not have lived to notice that.
	ifOutage time.Duration
}

// countOutage is part of the sweep. As in deadline.Request.OutageStart, that is for an outage that turns out to be long.
func (a *adoption) countOutage(s *Session) {
	r, w := s.r, s.w
	here := r.now - a.request
	if a.request != w.clock.Began() || a.ifOutage <= a.waited || r.serving() || r.frontier.KeptUp() > a.request || here < r.longWait() || here+a.waited < 2*r.longWait() {
		return
	}
	w.clock.LengthenOutage(a.ifOutage - a.waited)
	if a.waited = a.ifOutage; s.judgesInherited() {
		w.clock.Shorten(a.request + r.timeForVerdict(a.waited))
	}
}

// adopted is that for the present request.
func (s *Session) adopted() adoption {
	if k := s.kept; k != nil && k.heir != nil && k.heir.adoption.request == s.w.clock.Began() {
		return k.heir.adoption
	}
	return adoption{began: s.w.clock.Began()}
}

// waitedByNow takes in an outage that NoteWait has yet to count.
func (s *Session) waitedByNow() time.Duration {
	switch {
	case s.w.clock.Began() == 0:
		return 0
	case s.r.serving():
		return s.timing().Waited()
	}
	start := s.timing().OutageStart()
	if s.backend == nil { // a successor could not tell when this outage has become a long one
		start = s.timing().LongOutageStart()
	}
	return max(s.timing().Waited(), s.adopted().waited+s.r.now-start)
}

// followWait is part of the sweep. A checkpoint of a request that waits is so recent that all the time since is the proxy's absence.
func (s *Session) followWait(elapsed time.Duration) {
	if k := s.kept; k != nil && k.heir != nil {
		k.heir.adoption.countOutage(s)
	}
	if now, step := s.r.now, s.r.limits().Step(); s.kept != nil && now/step != (now-elapsed)/step && s.waitedByNow() >= step {
		s.kept.touch()
	}
}

func (s *Session) noteTimes(t *times) {
	r, w := s.r, s.w
	if s.noteWaits(t); w.clock.Began() == 0 && !w.HasBlock() {
		return
	}
	clock, now := r.world.Clock(), r.world.Now()
	if w.clock.Began() != 0 {
		t.began = clock.Add(s.adopted().began - now)
	}
	if w.HasBlock() && w.blockAt != 0 {
		t.blockAt = clock.Add(w.blockAt - now)
	}
}

// noteWaits leaves out a brief wait, unless workers that die in a row could each add one.
func (s *Session) noteWaits(t *times) {
	r, w := s.r, s.w
	lasts := w.clock.Began() != 0 && (s.judgesInherited() || w.wait == forPrimary && !r.serving() && !r.isPaused(s.class.db))
	waited := s.waitedByNow()
	if t.backlog = s.timing().Backlog(r.world, waited); lasts || waited >= r.limits().Step() {
		t.waitingSince = r.world.Clock().Add(-waited)
	}
}

// adoptRequest follows the last of the input that came before this worker had the session.
func (s *Session) adoptRequest(h *heir) {
	r, w := s.r, s.w
	var behind time.Duration
	if !h.midRequest {
		behind = h.backlog.AdoptNext(&w.clock, w.unread(), r.now)
	}
	if w.clock.Began() == 0 {
		return
	}
	clock := r.world.Clock()
	if h.adoption = (adoption{request: w.clock.Began(), began: w.clock.Began(), waited: behind}); !h.began.IsZero() {
		h.adoption.began = min(w.clock.Began(), r.world.Now()-clock.Sub(h.began))
	}
	if !h.waitingSince.IsZero() {
		h.adoption.waited = max(behind, clock.Sub(h.waitingSince))
	}
	a, age := &h.adoption, w.clock.Began()-h.adoption.began
	if a.ifOutage = max(a.waited, min(age, clock.Sub(h.silentAt))); age-a.ifOutage < r.cfg.Hold/2 { // it was not long by itself
		a.ifOutage = age
	}
	if h.cancelled {
		w.cancelOwed = w.clock.Began()
	}
}

// resumeBlockClock is startBlockClock for a block that an earlier worker has begun.
func (s *Session) resumeBlockClock(t *times) {
	if s.startBlockClock(); !t.blockAt.IsZero() {
		s.w.blockAt -= max(0, s.r.world.Clock().Sub(t.blockAt))
	}
}

// timeForVerdict is what a new worker has for a request that has waited so long. If the limit has
// passed while there was no worker, the client is better served by a verdict than by a refusal that is late anyway.
func (r *Relay) timeForVerdict(waited time.Duration) time.Duration {
	if left := r.cfg.Hold - waited; left > 0 {
		return max(r.holdLimit()-waited, left/2)
	}
	return r.longWait()
}
